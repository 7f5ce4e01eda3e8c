#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

TEST(UnmuteTest, LossDuringAMuteDoesNotLimitTheAudioThatFollows) {
  MemoryMesh mesh({{}, {}});
  std::vector<std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&>> calls;
  for (CallId call_id = 1; call_id <= 40; ++call_id) calls.push_back(mesh.add_call(call_id, {256}));
  const auto set_audio_size = [&](size_t size) {
    for (const auto& [first, second] : calls) first.payload_sizes[0] = second.payload_sizes[0] = size;
  };
  set_audio_size(600);
  mesh.run_for(3s);
  set_audio_size(0);
  mesh.run_for(8s);
  Random random(1);
  mesh.filter = [&](const MemoryMesh::Datagram&) { return !random.draw_chance(0.15); };
  mesh.run_for(4s);
  mesh.filter = [](const MemoryMesh::Datagram&) { return true; };
  mesh.run_for(4s);
  const uint32_t first_index = calls[0].first.offered_counts[0];
  set_audio_size(600);
  mesh.run_for(2s);
  set_audio_size(0);
  mesh.run_for(1s);
  for (const auto& [sender, receiver] : calls) {
    const std::map<uint32_t, int>& deliveries = receiver.deliveries[0];
    EXPECT_EQ(std::distance(deliveries.lower_bound(first_index), deliveries.end()),
              sender.offered_counts[0] - first_index);
  }
}

}  // namespace
}  // namespace wovenline
