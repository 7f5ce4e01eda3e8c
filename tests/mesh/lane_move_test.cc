#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"
#include "relay/lane_layout.h"
#include "wire/datagram_header.h"

namespace wovenline {
namespace {

// The parameter is the trunk's delay in milliseconds. With the longer one, both ends dial at once.
class LaneMoveTest : public testing::TestWithParam<int> {};

TEST_P(LaneMoveTest, BothEndsMoveALaneOffABusyWorkerWithoutLoss) {
  constexpr size_t kWorkerCount = 4;
  MemoryMesh mesh({{.worker_count = kWorkerCount}, {.worker_count = kWorkerCount}});
  const size_t busy_index = LaneLayout({.self = {.id = 1}, .worker_count = kWorkerCount}).get_lane_worker(2, 0);
  std::map<SocketAddress, size_t> lane_workers;
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    if (std::minmax(datagram.source, datagram.destination) != std::minmax(mesh.get_address(1), mesh.get_address(2)))
      return true;
    datagram.arrival_time = mesh.get_time() + GetParam() * 1ms;
    if (datagram.bytes.size() > 1000) lane_workers[datagram.destination] = datagram.bytes[kSteeringByteOffset];
    return true;
  };
  std::vector<std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&>> calls;
  for (CallId call_id = 1; call_id <= 4; ++call_id) {
    const auto& [first, second] = calls.emplace_back(mesh.add_call(call_id));
    first.payload_sizes = second.payload_sizes = {120, 700, 1100};
  }
  mesh.run_for(8s);
  const auto first_indexes = calls[0].first.offered_counts;
  for (int count = 0; count < 80; ++count) {
    for (const RelayId id : {1, 2})
      mesh.get_relay(id).record_load(busy_index, {.interval = 50ms, .cpu_time = 30ms, .load = 0.6});
    mesh.run_for(50ms);
  }
  const auto end_indexes = calls[0].first.offered_counts;
  mesh.run_for(kDeliveryDeadline);

  for (const RelayId id : {1, 2}) EXPECT_EQ(mesh.get_counter(id, RelayCounter::kLaneMoves), 1);
  EXPECT_NE(lane_workers.at(mesh.get_address(1)), busy_index);
  for (const auto& [first, second] : calls) {
    for (size_t layer = 0; layer < 3; ++layer) {
      for (uint32_t index = first_indexes[layer]; index < end_indexes[layer]; ++index)
        ASSERT_TRUE(first.deliveries[layer][index] == 1 && second.deliveries[layer][index] == 1)
            << layer << " " << index;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, LaneMoveTest, testing::Values(5, 120));

}  // namespace
}  // namespace wovenline
