#pragma once

#include "link/congestion/delay_monitor.h"

namespace wovenline {

// Finds the datagrams that arrived while a queue grew. The bottleneck was busy throughout, so they measure its rate
// whatever the sender has done since. A longer path and a stalled host raise the delay in one step instead.
class QueueGrowth {
 public:
  // delay has seen the feedback of span.
  void add_sample(const DeliverySpan& span, const DelayMonitor& delay);

  // The datagrams since the queue began, if the last sample raised its delay to a new maximum; otherwise null.
  const DeliverySpan* get_span() const { return is_growing_ ? &span_ : nullptr; }

 private:
  bool is_growing_ = false;
  Duration max_growth_{};
  DeliverySpan span_;
  Duration max_step_{};
  Duration excluded_step_{};
};

}  // namespace wovenline
