#include "lab/emulator/tunnel_header.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

TEST(TunnelHeaderTest, KeepsTimesWhenTheLowBitsOfTheClockWrap) {
  const Duration start_time = Duration{int64_t{7} << 32} - 10s;
  Transit transit(9990ms, 128);
  transit.arrival_time = 10030ms;
  transit.copy_count = 3;
  transit.corrupted = true;
  transit.reorder_delay_us = 45'000;
  const auto header = TunnelHeader::for_datagram(TunnelRecordKind::kDelivery, {}, {}, transit, start_time, 100);
  for (const Duration now : {9980ms, 10010ms, 15000ms}) {
    const Transit received = header.to_transit(now, start_time);
    EXPECT_EQ(received.send_time, transit.send_time);
    EXPECT_EQ(received.arrival_time, transit.arrival_time);
    EXPECT_EQ(received.ip_size, 128);
    EXPECT_EQ(received.copy_count, 3);
    EXPECT_TRUE(received.corrupted);
    EXPECT_EQ(received.reorder_delay_us, 45'000);
  }
}

}  // namespace
}  // namespace wovenline
