#pragma once

#include "link/congestion/delay_monitor.h"

namespace wovenline {

// Finds the datagrams that arrived while a queue grew or overflowed. The bottleneck was busy throughout, so they
// measure its rate whatever the sender has done since. A longer path and a stalled host raise the delay in one step
// instead.
class BusyPeriod {
 public:
  // delay has seen the feedback of span.
  void add_sample(const DeliverySpan& span, const DelayMonitor& delay);

  // Null unless the last sample showed further growth or overflow.
  const DeliverySpan* get_span() const;

 private:
  void track_growth(const DeliverySpan& span, const DelayMonitor& delay);
  void track_overflow(const DeliverySpan& span, Duration queue_delay);

  bool is_growing_ = false;
  bool is_overflowing_ = false;
  int lossy_feedback_count_ = 0;
  Duration max_growth_{};
  Duration max_step_{};
  Duration excluded_step_{};
  // Since the queue began, and since its severe loss began.
  DeliverySpan growth_span_;
  DeliverySpan overflow_span_;
};

}  // namespace wovenline
