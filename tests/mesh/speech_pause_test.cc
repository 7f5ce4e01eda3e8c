// Callers that send no audio in silence (DTX).
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

TEST(SpeechPauseTest, RandomLossDoesNotLimitALinkBelowTheRateOfSpeech) {
  MemoryMesh mesh({{}, {}});
  std::vector<std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&>> calls;
  for (CallId call_id = 1; call_id <= 40; ++call_id) calls.push_back(mesh.add_call(call_id, {64}));
  Random random(1);
  double loss_fraction = 0;
  const auto is_relay = [&](const SocketAddress& address) {
    return address == mesh.get_address(1) || address == mesh.get_address(2);
  };
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    if (is_relay(datagram.source) && is_relay(datagram.destination)) return true;
    datagram.arrival_time += 15ms;
    return !random.draw_chance(loss_fraction);
  };
  const auto send_audio_for = [&](Duration duration, size_t size) {
    for (const auto& [first, second] : calls) first.payload_sizes[0] = second.payload_sizes[0] = size;
    mesh.run_for(duration);
  };
  send_audio_for(3s, 0);
  for (int index = 0; index < 12; ++index) {
    send_audio_for(600ms, 120);
    loss_fraction = 0.25;
    send_audio_for(1500ms, 0);
  }
  double min_share = 1;
  double share_sum = 0;
  for (const auto& [sender, receiver] : calls) {
    const double share = static_cast<double>(receiver.deliveries[0].size()) / sender.offered_counts[0];
    min_share = std::min(min_share, share);
    share_sum += share;
  }
  EXPECT_GE(share_sum / static_cast<double>(calls.size()), 0.993);
  EXPECT_GE(min_share, 0.98);
}

}  // namespace
}  // namespace wovenline
