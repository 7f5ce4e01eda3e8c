#pragma once

#include <optional>

#include "link/congestion/bottleneck_summary.h"

namespace wovenline {

// The shares of a trunk's established and new audio that it may keep.
struct AudioShares {
  double established_share = 1;
  double new_share = 1;
};

// Tells when the audio between two regions exceeds their bottleneck. One trunk cannot: its share of a full link shrinks
// whenever another trunk repairs harder. All trunks see the same sums, so they shed the same share at the same time.
class AudioOverloadDetector {
 public:
  // Called about every 100 ms. Returns the shares to keep when audio must be shed.
  std::optional<AudioShares> update_state(Instant now, const BottleneckSummary& summary);
  // Shedding did not lower the loss, which is therefore random.
  bool is_shedding_useless(Instant now) const { return now < useless_end_time_; }

 private:
  Instant overload_start_time_ = kNever;
  Instant congestion_time_ = kDistantPast;
  Instant shed_time_ = kDistantPast;
  Instant useless_end_time_ = kDistantPast;
  double loss_before_shedding_ = 0;
  double delivered_rate_before_shedding_ = 0;
};

}  // namespace wovenline
