// One bottleneck that the trunks of a relay to two different regions share.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

// Returns whether video1 to one region displaces video0 to the other. The trunks run for settling_time first.
bool displaces_base_layer(Duration settling_time) {
  MemoryMesh mesh({{}, {}, {}});
  const auto add_call = [&](CallId call_id, RelayId egress, const std::array<size_t, kLayerCount>& payload_sizes) {
    MemoryMesh::Caller& sender = mesh.add_caller(mesh.issue_ticket(call_id, 0, {1}, {egress}));
    sender.payload_sizes = payload_sizes;
    return std::pair(&sender, &mesh.add_caller(mesh.issue_ticket(call_id, 1, {egress}, {1})));
  };
  const auto [layered_sender, layered_receiver] = add_call(5, 2, {120, 100, 400, 1000});
  const auto [base_sender, base_receiver] = add_call(6, 3, {120, 700});
  Instant idle_time = mesh.get_time();
  // 727 kbit/s, which holds the audio and video0 of both calls.
  const Duration time_per_byte = 11us;
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    const bool is_to_relay = datagram.destination == mesh.get_address(2) || datagram.destination == mesh.get_address(3);
    return datagram.source != mesh.get_address(1) || !is_to_relay ||
           mesh.pass_bottleneck(datagram, time_per_byte, idle_time);
  };
  mesh.run_for(settling_time);
  const auto base = mesh.measure_delivery(*base_sender, *base_receiver, 5s);
  const auto layered = mesh.measure_delivery(*layered_sender, *layered_receiver, 5s);
  EXPECT_GE(base[0], 0.98);
  EXPECT_GE(layered[0], 0.98);
  return base[1] < 0.9 && layered[2] > 0.5;
}

// Two controllers compete for the bottleneck, and which of them has more of it changes with time.
TEST(SharedBottleneckTest, UpperLayersOfOneRegionPairYieldToLowerLayersOfAnother) {
  bool is_displaced = false;
  for (Duration settling_time = 10s; settling_time <= 60s && !is_displaced; settling_time += 5s)
    is_displaced = displaces_base_layer(settling_time);
  report_expected_failure(is_displaced, "video1 to one region displaces video0 to another");
}

}  // namespace
}  // namespace wovenline
