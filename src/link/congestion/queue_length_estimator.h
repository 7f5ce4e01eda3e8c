#pragma once

#include "link/congestion/delay_monitor.h"

namespace wovenline {

// Learns the delay at which the bottleneck's queue overflows.
class QueueLengthEstimator {
 public:
  // The present delay came with loss that a bottleneck caused.
  void record_overflow(Instant now, const DelayMonitor& delay);
  // Lowers threshold so that the most important traffic reacts before a short queue overflows.
  Duration scale_threshold(Instant now, Duration threshold) const;

 private:
  // Excludes the noise margin.
  Duration queue_length_{};
  Instant overflow_time_ = kDistantPast;
};

}  // namespace wovenline
