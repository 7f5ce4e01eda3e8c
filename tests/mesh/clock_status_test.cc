// The status of a call that has no deadline proof.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

void expect_reason(bool trusts_wall_clock, Duration trunk_delay, StatusReason expected_reason) {
  MemoryMesh mesh{{{.trusts_wall_clock = trusts_wall_clock}, {.trusts_wall_clock = trusts_wall_clock}}};
  const auto is_at_first_relay = [&](const SocketAddress& address) {
    return address == mesh.get_address(1) || address.port == 1;
  };
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    if (is_at_first_relay(datagram.source) != is_at_first_relay(datagram.destination))
      datagram.arrival_time += trunk_delay;
    return true;
  };
  mesh.run_for(6s);
  // The trunk would keep the bounds of its short route.
  mesh.restart_relay(1, mesh.get_address(1));
  mesh.run_for(6s);
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(3s);
  EXPECT_EQ(mesh.measure_delivery(first, second, 3s)[0], expected_reason == StatusReason::kNone);
  EXPECT_EQ(first.client->get_status_reason(), expected_reason);
  EXPECT_EQ(second.client->get_status_reason(), expected_reason);
}

TEST(ClockStatusTest, LongCallWorksWithWallClocks) { expect_reason(true, 230ms, StatusReason::kNone); }

TEST(ClockStatusTest, LongCallWithoutWallClocksNamesTheClock) {
  expect_reason(false, 230ms, StatusReason::kClockUncertain);
}

TEST(ClockStatusTest, LateCallDoesNotNameTheClock) { expect_reason(true, 420ms, StatusReason::kPathTooSlow); }

}  // namespace
}  // namespace wovenline
