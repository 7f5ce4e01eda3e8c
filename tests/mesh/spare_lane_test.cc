#include <gtest/gtest.h>

#include <set>

#include "mesh/memory_mesh.h"
#include "wire/datagram_header.h"

namespace wovenline {
namespace {

// Relay 2 opens four lanes, of which relay 1 sends on only the first. Each lane in turn has an outage.
TEST(SpareLaneTest, OutageOfOneLaneLeavesTheTrunkUsableForEveryWorker) {
  constexpr uint32_t kWorkerCount = 4;
  for (uint32_t worker_index = 0; worker_index < kWorkerCount; ++worker_index) {
    MemoryMesh mesh({{.worker_count = kWorkerCount}, {.worker_count = kWorkerCount, .lanes_per_trunk = kWorkerCount}});
    mesh.run_for(2s);
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      return datagram.destination != mesh.get_address(1) ||
             datagram.bytes[kSteeringByteOffset] % kWorkerCount != worker_index;
    };
    mesh.run_for(4s);

    std::vector<std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&>> calls;
    std::set<SocketAddress> senders;
    for (CallId call_id = 1; call_id <= kWorkerCount; ++call_id)
      senders.insert(calls.emplace_back(mesh.add_call(call_id)).first.address);
    // Each caller reaches only its own relay.
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      const bool is_from_relay = datagram.source == mesh.get_address(1) || datagram.source == mesh.get_address(2);
      return is_from_relay || datagram.destination == mesh.get_address(senders.contains(datagram.source) ? 1 : 2);
    };
    mesh.run_for(4s);
    for (const auto& [sender, receiver] : calls) EXPECT_EQ(mesh.measure_delivery(sender, receiver, 200ms)[0], 1);
  }
}

}  // namespace
}  // namespace wovenline
