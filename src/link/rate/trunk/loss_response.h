#pragma once

#include "link/rate/trunk/lane_pool.h"

namespace wovenline {

// Compares severe loss before and after a rise of the send rate. Random loss keeps its fraction, whereas a bottleneck
// keeps its delivered rate. Unlike PathModel, it ignores the delay, in which the onset of jitter resembles a queue.
class LossResponse {
 public:
  // may_be_raised is false while the period's datagrams were sent before the rate could rise.
  void add_period(const Delivery& period, bool may_be_raised);

  // Whether the loss before the rise is in the range that the comparison can judge.
  bool has_severe_loss() const;
  // Whether severe loss has been measured at two rates.
  bool is_measured() const;
  // Whether the loss at the higher rate is that of a path without a bottleneck. Until is_final, it must clearly be.
  bool indicates_random_loss(bool is_final) const;
  // Whether the loss has risen too little for a bottleneck, and more datagrams may still show it to be random.
  bool is_ambiguous() const;

 private:
  struct PeriodSum {
    double datagram_count = 0;
    double sent_bytes = 0;
    double lost_bytes = 0;
    // The mean over the datagrams.
    DataRate send_rate;

    void add_period(const Delivery& period);
    double get_loss() const { return lost_bytes / std::max(sent_bytes, 1.0); }
  };

  bool is_loss_below(double threshold) const;

  PeriodSum reference_;
  PeriodSum raised_;
};

}  // namespace wovenline
