#pragma once

#include <gtest/gtest.h>

#include "support/link_chain.h"

namespace wovenline {

inline const std::vector<double> kThreeLayers{300, 500, 800};
inline constexpr Priority kAudioPriority = make_priority(Layer::kAudio, 0);
inline constexpr Priority kVideoPriority = make_priority(Layer::kVideo0, 0);
inline constexpr LinkDirection kForward = LinkDirection::kForward;
inline constexpr LinkDirection kReverse = LinkDirection::kReverse;

inline LinkChainConfig make_single_hop(const std::string& conditions, LinkKind kind = LinkKind::kTrunk) {
  return {.hops = {{conditions, kind}}};
}

// Runs the flows for duration, and then until everything in flight has arrived or expired.
inline void run_and_drain(LinkChain& chain, Duration duration) {
  chain.run_for(duration);
  chain.stop_flows();
  chain.run_for(1s);
  EXPECT_EQ(chain.get_violation_count(), 0);
}

inline double get_on_time_percent(const LinkChain& chain, Layer layer, Duration begin = {}) {
  return chain.count_deliveries(layer, begin).get_on_time_percent();
}

inline double get_wire_bytes_per_payload_byte(LinkChain& chain, size_t hop = 0) {
  uint64_t payload_bytes = 0;
  for (const Layer layer : kAllLayers) payload_bytes += chain.count_deliveries(layer).on_time_bytes;
  return static_cast<double>(chain.get_wire_bytes(hop)) / static_cast<double>(payload_bytes);
}

inline double get_repair_fraction(const LinkStatistics& statistics) {
  return static_cast<double>(statistics.retransmitted_bytes + statistics.redundant_bytes) /
         static_cast<double>(statistics.sent_bytes);
}

}  // namespace wovenline
