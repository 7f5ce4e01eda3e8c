#pragma once

#include "link/congestion/delivery_span.h"

namespace wovenline {

// Hides the variance of loss that comes in recurring outages. The tests for a bottleneck assume independent loss; they
// would take a few outages in a row for a policer, and the pause after them for relief.
class OutageFilter {
 public:
  // Returns span unchanged, or with the mean loss of the last seconds in place of its own.
  DeliverySpan filter_span(Instant now, const DeliverySpan& span, Duration burst_duration);

 private:
  double fast_loss_ = 0;
  double slow_loss_ = 0;
  // The share of the last few spans that had severe loss.
  double severe_share_ = 0;
  Instant interval_start_time_ = kDistantPast;
  // One bit per recent interval, the newest lowest: whether it had loss.
  uint16_t lossy_intervals_ = 0;
};

}  // namespace wovenline
