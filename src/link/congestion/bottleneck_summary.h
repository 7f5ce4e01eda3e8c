#pragma once

#include <algorithm>
#include <tuple>

#include "common/units.h"

namespace wovenline {

// What the trunks from one region to another, which probably cross the same bottleneck, know of it. The default value
// describes no trunk, and is what a trunk without media contributes.
struct BottleneckSummary {
  bool has_bottleneck = false;
  bool is_policed = false;
  // A trunk with no video left to shed still has a congestion signal.
  bool is_audio_at_risk = false;
  bool carries_video = false;
  // The least loss that a trunk has accepted as random.
  uint8_t random_loss_percent = 100;

  bool operator==(const BottleneckSummary&) const = default;
  auto tie_fields() {
    return std::tie(has_bottleneck, is_policed, is_audio_at_risk, carries_video, random_loss_percent);
  }

  void merge_with(const BottleneckSummary& other) {
    has_bottleneck |= other.has_bottleneck;
    is_policed |= other.is_policed;
    is_audio_at_risk |= other.is_audio_at_risk;
    carries_video |= other.carries_video;
    random_loss_percent = std::min(random_loss_percent, other.random_loss_percent);
  }
};

// A summary that is not renewed within this time no longer applies.
inline constexpr Duration kBottleneckSummaryLifetime = 600ms;

}  // namespace wovenline
