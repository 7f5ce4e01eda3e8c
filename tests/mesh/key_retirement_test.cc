#include <gtest/gtest.h>

#include <set>

#include "mesh/memory_mesh.h"
#include "relay/lane_layout.h"
#include "wire/handshake.h"

namespace wovenline {
namespace {

TEST(KeyRetirementTest, RelayReplacesALaneThatOnlyItsNeighbourNeeds) {
  const MeshKey old_key{1, {7}};
  const MeshKey new_key{2, {8}};
  MemoryMesh mesh({{.worker_count = 2}, {.worker_count = 2}});
  std::vector<MemoryMesh::Caller*> senders;
  for (CallId call_id = 1; call_id <= 60; ++call_id) senders.push_back(&mesh.add_call(call_id, {64, 6000}).second);
  // By the ID of the relay that dials.
  std::map<RelayId, std::set<int>> dialled_lanes;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    ByteReader reader(datagram.bytes);
    if (read_datagram_header(reader).value().type == DatagramType::kTrunkHello)
      dialled_lanes[datagram.source == mesh.get_address(1) ? 1 : 2].insert(
          datagram.bytes[kSteeringByteOffset] - LaneLayout({.self = {.id = 1}}).get_steering_byte(2, 0));
    return true;
  };
  // 288 Mbit/s make relay 2 open a second lane.
  for (int frame_index = 0; dialled_lanes[2].empty(); ++frame_index) {
    ASSERT_LT(frame_index, 500);
    for (MemoryMesh::Caller* sender : senders) mesh.send_frame(*sender, Layer::kVideo0, 10, 1200);
    mesh.run_for(20ms);
  }
  mesh.run_for(50ms);
  mesh.get_relay(2).set_keys({{new_key, old_key}});
  mesh.get_relay(1).set_keys({{new_key}});
  mesh.run_for(2s);
  EXPECT_EQ(dialled_lanes[1], (std::set{0, 1}));
}

}  // namespace
}  // namespace wovenline
