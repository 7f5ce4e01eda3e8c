#pragma once

#include <algorithm>
#include <array>
#include <tuple>

#include "common/ids.h"

namespace wovenline {

// Load reports and the HTTP API count packets in 64 bits.
inline std::array<uint64_t, kLayerCount> widen_counts(const std::array<uint32_t, kLayerCount>& counts) {
  std::array<uint64_t, kLayerCount> wide_counts{};
  std::copy(counts.begin(), counts.end(), wide_counts.begin());
  return wide_counts;
}

// What one participant received, counted since its SDK started.
struct ReceptionCounts {
  std::array<uint32_t, kLayerCount> expected_packets{};
  std::array<uint32_t, kLayerCount> on_time_packets{};
  uint32_t longest_audio_gap_ms = 0;
  // Spans of 5 s with under 98% of audio on time.
  uint32_t bad_window_count = 0;
  uint32_t video_freeze_count = 0;
  uint32_t failover_count = 0;

  bool operator==(const ReceptionCounts&) const = default;
  auto tie_fields() {
    return std::tie(expected_packets, on_time_packets, longest_audio_gap_ms, bad_window_count, video_freeze_count,
                    failover_count);
  }
};

}  // namespace wovenline
