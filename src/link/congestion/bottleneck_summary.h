#pragma once

#include <cstdint>
#include <tuple>

#include "common/units.h"

namespace wovenline {

// What the trunks from one region to another, which probably cross the same bottleneck, know of it. The default value
// describes no trunk, and is what a trunk without media or a congestion signal contributes.
struct BottleneckSummary {
  bool has_bottleneck = false;
  // The present loss or delay is a bottleneck's, as opposed to random loss or a longer path.
  bool is_congested = false;
  bool carries_video = false;
  // The audio that is carried, without repair, and all IP bytes that were recently sent and that arrived.
  uint32_t established_audio_kbit_s = 0;
  uint32_t new_audio_kbit_s = 0;
  uint32_t sent_kbit_s = 0;
  uint32_t delivered_kbit_s = 0;

  bool operator==(const BottleneckSummary&) const = default;
  auto tie_fields() {
    return std::tie(has_bottleneck, is_congested, carries_video, established_audio_kbit_s, new_audio_kbit_s,
                    sent_kbit_s, delivered_kbit_s);
  }

  void merge_with(const BottleneckSummary& other) {
    has_bottleneck |= other.has_bottleneck;
    is_congested |= other.is_congested;
    carries_video |= other.carries_video;
    established_audio_kbit_s += other.established_audio_kbit_s;
    new_audio_kbit_s += other.new_audio_kbit_s;
    sent_kbit_s += other.sent_kbit_s;
    delivered_kbit_s += other.delivered_kbit_s;
  }
};

// A summary that is not renewed within this time no longer applies.
inline constexpr Duration kBottleneckSummaryLifetime = 600ms;

}  // namespace wovenline
