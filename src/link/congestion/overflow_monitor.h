#pragma once

#include "link/congestion/delay_monitor.h"

namespace wovenline {

// Recognises a full queue without an experiment, which one of many trunks through a bottleneck cannot perform: its own
// rate changes neither the delay nor the loss.
class OverflowMonitor {
 public:
  void add_sample(const DeliverySpan& span);
  // Records the present delay as the queue's length if it comes with more loss than random_loss_fraction explains.
  void update_queue_length(Instant now, const DelayMonitor& delay, double random_loss_fraction);

  // The lost datagrams are larger than the delivered ones. A full queue or a policer has that effect; random loss has
  // not.
  bool has_size_bias() const;
  // Lowers threshold so that the most important traffic reacts before a short queue overflows.
  Duration scale_threshold(Instant now, Duration threshold) const;

 private:
  bool is_size_ratio_significant() const;

  // Exponentially weighted; only the counts and the bytes are meaningful.
  DeliverySpan recent_span_;
  // How long the size ratio has been significant without interruption.
  Duration bias_duration_{};
  // Excludes the noise margin.
  Duration queue_length_{};
  Instant overflow_time_ = kDistantPast;
};

}  // namespace wovenline
