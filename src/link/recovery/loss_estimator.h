#pragma once

#include <tuple>
#include <utility>

#include "common/units.h"

namespace wovenline {

// Estimates how often and for how long the sending direction loses datagrams.
class LossEstimator {
 public:
  // Call in sending order. A datagram that is missing now may still turn out to be reordered.
  void record_arrival_pattern(Instant send_time, bool is_missing) {
    if (is_missing || is_in_run_) record_run(send_time, is_missing);
    previous_send_time_ = send_time;
  }
  void record_outcomes(Instant now, uint32_t delivered_count, uint32_t lost_count);

  // Takes the estimates, but not the sums, of an earlier link on the same path.
  void inherit_estimates(const LossEstimator& previous) {
    const auto counts = std::pair(delivered_count_, lost_count_);
    *this = previous;
    std::tie(delivered_count_, lost_count_) = counts;
    is_in_run_ = false;
  }

  // The mean over about a second; longer under bursts, and up to 20 s on an idle link.
  double get_loss_fraction() const { return slow_.get_fraction(); }
  // As above, but it rises within about 100 ms of a jump.
  double get_recent_loss_fraction() const;
  // The mean over the last 100 to 400 ms, if it is clearly beyond what repair is designed for; otherwise 0.
  double get_severe_loss_fraction() const;
  // The mean over about 30 ms, whatever the bursts.
  double get_instant_loss_fraction() const { return instant_.get_fraction(); }
  // The time over which losses are correlated: near the mean outage, and near zero for independent loss.
  Duration get_burst_duration() const { return burst_duration_; }
  // The sums of all record_outcomes calls.
  uint64_t get_delivered_count() const { return delivered_count_; }
  uint64_t get_lost_count() const { return lost_count_; }

 private:
  // Exponentially decayed counts.
  struct Average {
    double lost = 0;
    double total = 0;
    double get_fraction() const;
  };

  void record_run(Instant send_time, bool is_missing);

  Average instant_;
  Average fast_;
  Average slow_;
  Instant last_update_time_ = kDistantPast;
  uint64_t delivered_count_ = 0;
  uint64_t lost_count_ = 0;

  Instant previous_send_time_;
  Instant run_start_time_;
  bool is_in_run_ = false;
  uint32_t run_length_ = 0;
  // Means over recent runs of consecutive missing datagrams.
  double continued_fraction_ = 0;
  double run_seconds_ = 0;
  uint32_t run_count_ = 0;
  Duration burst_duration_{};
};

}  // namespace wovenline
