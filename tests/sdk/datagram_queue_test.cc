#include "runtime/relay/datagram_queue.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

NetworkPath make_path(uint16_t port) { return {.remote = {IpAddress::from_ipv4(0x7f000001), port}}; }

TEST(DatagramQueue, FloodingStreamsLeaveRoomForAnotherAndTheirExcessIsCounted) {
  DatagramQueue queue;
  for (int index = 0; index < 40'000; ++index) queue.push_datagram(make_path(index % 8), to_bytes("flood"));
  for (int index = 0; index < 100; ++index)
    ASSERT_EQ(queue.push_datagram(make_path(8), to_bytes("audio")), DatagramQueue::PushResult::kQueued);
  size_t queued_count = 0;
  queue.drain_datagrams([&](const NetworkPath&, Bytes) { ++queued_count; });
  EXPECT_EQ(queued_count + queue.get_drop_count(), 40'100);
  EXPECT_EQ(queue.push_datagram(make_path(0), to_bytes("audio")), DatagramQueue::PushResult::kQueuedFirst);
}

}  // namespace
}  // namespace wovenline
