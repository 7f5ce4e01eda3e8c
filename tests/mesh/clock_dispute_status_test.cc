// The status of a call whose callers contradict each other's mesh time.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

TEST(ClockDisputeStatusTest, ClockOffersAloneDoNotKeepACallConnected) {
  MemoryMesh mesh{{{.max_wall_clock_error = 300ms}, {.max_wall_clock_error = 300ms}}};
  auto [sender, receiver] = mesh.add_call(5);
  mesh.run_for(3s);
  ASSERT_EQ(receiver.client->get_status(), CallStatus::kConnected);

  // The bounds are within the relays' intervals, and wide enough that the offers continue.
  const auto add_false_sample = [&mesh](Client& client, Duration error) {
    const MeshTime time{mesh.get_time().time_since_epoch() + 500'000h + error};
    client.add_clock_sample(mesh.get_time(), {time - 40ms, time + 40ms}, mesh.get_time());
  };
  add_false_sample(*sender.client, 150ms);
  add_false_sample(*receiver.client, -150ms);
  mesh.run_for(2s);
  ASSERT_EQ(mesh.measure_delivery(sender, receiver, 5s)[0], 0);
  EXPECT_EQ(receiver.client->get_status_reason(), StatusReason::kPeerSilent);
}

}  // namespace
}  // namespace wovenline
