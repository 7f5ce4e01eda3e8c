#pragma once

#include <algorithm>
#include <optional>

#include "common/units.h"

namespace wovenline {

// The smoothed round trip time and its variation as in RFC 6298, and its minimum over the last 0.5 to 1 s.
class RoundTripEstimator {
 public:
  explicit RoundTripEstimator(Instant now, std::optional<Duration> first_sample) {
    if (first_sample) add_sample(now, *first_sample);
  }

  void add_sample(Instant now, Duration sample) {
    if (interval_start_ == kDistantPast) {
      smoothed_ = sample;
      variation_ = sample / 8;
    }
    // A sample stands for the time since the last one, so a link that probes once a second follows a change too.
    const int64_t divisor = now - interval_start_ >= kMinimumInterval ? 2 : 8;
    variation_ += (std::chrono::abs(sample - smoothed_) - variation_) / 4;
    smoothed_ += (sample - smoothed_) / divisor;

    if (now - interval_start_ >= kMinimumInterval) {
      previous_minimum_ = now - interval_start_ < 3 * kMinimumInterval ? minimum_ : sample;
      minimum_ = sample;
      interval_start_ = now;
    }
    minimum_ = std::min(minimum_, sample);
    latest_ = sample;
  }

  Duration get_smoothed() const { return smoothed_; }
  Duration get_latest() const { return latest_; }
  Duration get_variation() const { return variation_; }
  Duration get_minimum() const { return std::min(minimum_, previous_minimum_); }
  // Few round trips take longer.
  Duration get_upper_bound() const { return smoothed_ + 2 * variation_; }

 private:
  static constexpr Duration kMinimumInterval = 500ms;
  // Until the first sample: the 90th percentile between cloud regions.
  static constexpr Duration kInitialRoundTripTime = 250ms;

  Duration smoothed_ = kInitialRoundTripTime;
  Duration latest_ = kInitialRoundTripTime;
  Duration variation_{};
  Duration minimum_ = kInitialRoundTripTime;
  Duration previous_minimum_ = kInitialRoundTripTime;
  Instant interval_start_ = kDistantPast;
};

}  // namespace wovenline
