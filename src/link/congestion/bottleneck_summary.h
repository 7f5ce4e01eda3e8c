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
  uint32_t capacity_kbit_s = 0;
  // The video that is shed although a higher layer may be carried, and the video that could make room for it.
  uint32_t shed_video0_kbit_s = 0;
  uint32_t shed_video1_kbit_s = 0;
  uint32_t carried_video1_kbit_s = 0;
  uint32_t carried_video2_kbit_s = 0;

  bool operator==(const BottleneckSummary&) const = default;
  auto tie_fields() {
    return std::tie(has_bottleneck, is_congested, carries_video, capacity_kbit_s, shed_video0_kbit_s,
                    shed_video1_kbit_s, carried_video1_kbit_s, carried_video2_kbit_s);
  }

  void merge_with(const BottleneckSummary& other) {
    has_bottleneck |= other.has_bottleneck;
    is_congested |= other.is_congested;
    carries_video |= other.carries_video;
    capacity_kbit_s += other.capacity_kbit_s;
    shed_video0_kbit_s += other.shed_video0_kbit_s;
    shed_video1_kbit_s += other.shed_video1_kbit_s;
    carried_video1_kbit_s += other.carried_video1_kbit_s;
    carried_video2_kbit_s += other.carried_video2_kbit_s;
  }
};

// A summary that is not renewed within this time no longer applies.
inline constexpr Duration kBottleneckSummaryLifetime = 600ms;

}  // namespace wovenline
