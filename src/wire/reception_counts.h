#pragma once

#include <tuple>

#include "common/ids.h"

namespace wovenline {

// What one participant received, counted since its SDK started.
struct ReceptionCounts {
  std::array<uint32_t, kLayerCount> expected_packets{};
  std::array<uint32_t, kLayerCount> on_time_packets{};
  uint32_t longest_audio_gap_ms = 0;
  uint16_t failover_count = 0;

  auto tie_fields() { return std::tie(expected_packets, on_time_packets, longest_audio_gap_ms, failover_count); }
};

}  // namespace wovenline
