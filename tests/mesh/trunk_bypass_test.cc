#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

// The ID of a call selects its worker.
class TrunkBypassTest : public testing::TestWithParam<CallId> {};

INSTANTIATE_TEST_SUITE_P(CallIds, TrunkBypassTest, testing::Values(4, 5, 6, 7));

TEST_P(TrunkBypassTest, CallersOnAnyWorkerBypassTheirNarrowTrunk) {
  MemoryMesh mesh({{.worker_count = 4}, {.worker_count = 4}});
  const std::array calls{mesh.add_call(GetParam()), mesh.add_call(GetParam() + 4), mesh.add_call(GetParam() + 8),
                         mesh.add_call(GetParam() + 12)};
  mesh.run_for(5s);
  Instant trunk_idle_time = mesh.get_time();
  // 125 kbit/s.
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    if (datagram.source != mesh.get_address(1) || datagram.destination != mesh.get_address(2)) return true;
    return mesh.pass_bottleneck(datagram, 64us, trunk_idle_time);
  };
  mesh.run_for(4s);
  const auto routes = mesh.get_relay(1).get_status().routes;
  ASSERT_FALSE(routes.empty());
  for (const auto& route : routes) EXPECT_EQ(route.route.size(), 1U);
  for (const auto& [sender, receiver] : calls) EXPECT_EQ(mesh.measure_delivery(sender, receiver, 1s)[0], 1);
}

}  // namespace
}  // namespace wovenline
