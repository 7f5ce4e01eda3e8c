#pragma once

#include "clock/offset_bounds.h"

namespace wovenline {

// Measures whether the offset between two clocks changes faster than kMaxClockDriftPpm allows. A queue moves one bound
// of the offset, and a standstill moves both once. Only a wrong rate keeps moving both in one direction.
class ClockRateMonitor {
 public:
  // bounds include exchange.
  void add_exchange(const ClockExchange& exchange, const OffsetBounds& bounds);
  // An upper bound on the change of the offset per unit of time, or 0 while both clocks are within their limit.
  double get_rate_error() const { return rate_error_; }

 private:
  // The bounds at the end of the last displacement.
  std::optional<RelativeInterval> reference_;
  std::optional<RelativeInterval> last_bounds_;
  // The consecutive displacements in one direction, and the signed rate of the last.
  int displacement_count_ = 0;
  double last_rate_ = 0;
  double rate_error_ = 0;
};

}  // namespace wovenline
