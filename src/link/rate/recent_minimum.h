#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

// The lowest duration of the last one to two windows.
class RecentMinimum {
 public:
  void add_sample(Instant time, Duration sample, Duration window) {
    if (time - window_start_time_ >= window) {
      previous_ = current_;
      current_ = sample;
      window_start_time_ = time;
    }
    current_ = std::min(current_, sample);
  }
  // Duration::max() before the first sample.
  Duration get_minimum() const { return std::min(current_, previous_); }

 private:
  Duration current_ = Duration::max();
  Duration previous_ = Duration::max();
  Instant window_start_time_ = kDistantPast;
};

}  // namespace wovenline
