// Measures the loss and the queue of one access path, in a way that is comparable between paths.
#pragma once

#include <cmath>

#include "client/paths/access_path.h"
#include "link/link_types.h"
#include "link/rate/recent_minimum.h"

namespace wovenline {

class LinkMeter {
 public:
  void add_sample(Instant now, Duration round_trip_time, const std::array<DatagramCounts, 2>& counts,
                  bool is_call_interrupted) {
    const double decay = std::exp(-to_seconds(now - std::exchange(sample_time_, now)) / to_seconds(kRecentTime));
    const double mean_decay = std::pow(decay, to_seconds(kRecentTime) / to_seconds(kMaxQueueTime));
    mean_total_ *= mean_decay;
    mean_lost_ *= mean_decay;
    estimate_ = {.delay = round_trip_time, .sample_count = INFINITY};
    for (size_t index = 0; index < counts.size(); ++index) {
      Direction& direction = directions_[index];
      const DatagramCounts previous = std::exchange(direction.counts, counts[index]);
      const auto delivered = static_cast<double>(counts[index].delivered - previous.delivered);
      // One outage is no lasting loss.
      const double total = std::min(static_cast<double>(counts[index].total - previous.total), 2 * delivered + 2);
      direction.total = direction.total * decay + total;
      direction.lost = direction.lost * decay + total - delivered;
      mean_total_ += total;
      mean_lost_ += total - delivered;
      estimate_.sample_count = std::min(estimate_.sample_count, direction.total);
      estimate_.loss_fraction = std::max(estimate_.loss_fraction, direction.lost / (direction.total + kPriorCount));
    }
    path_minimum_.add_sample(now, round_trip_time, kMaxQueueTime);
    recent_minimum_.add_sample(now, round_trip_time, kRecentTime);
    // A handover to a longer path looks like a queue. A delay with which the call was whole explains no interruption.
    if ((!is_call_interrupted && round_trip_time <= kMaxLinkDelay) ||
        recent_minimum_.get_minimum() < harmless_round_trip_time_)
      harmless_round_trip_time_ = recent_minimum_.get_minimum();
    queue_start_time_ = get_queue_delay() > kMaxJitter ? std::min(queue_start_time_, now) : kNever;
  }

  const PathEstimate& get_estimate() const { return estimate_; }
  double get_mean_loss_fraction() const { return mean_lost_ / (mean_total_ + kPriorCount); }
  Duration get_min_round_trip_time() const { return path_minimum_.get_minimum(); }
  Duration get_queue_delay() const {
    return estimate_.delay - std::max(path_minimum_.get_minimum(), harmless_round_trip_time_);
  }
  // kNever without a queue.
  Instant get_queue_start_time() const { return queue_start_time_; }

 private:
  static constexpr Duration kRecentTime = 1s;
  // A delay that has lasted for one to two of these is a longer path.
  static constexpr Duration kMaxQueueTime = 10s;
  // Assumed to be delivered, so that one loss on an idle link means little.
  static constexpr double kPriorCount = 8;

  struct Direction {
    DatagramCounts counts;
    // Decayed sums.
    double total = 0;
    double lost = 0;
  };

  PathEstimate estimate_;
  Instant sample_time_ = kDistantPast;
  std::array<Direction, 2> directions_;
  // Sums of both directions that decay in kMaxQueueTime.
  double mean_total_ = 0;
  double mean_lost_ = 0;
  RecentMinimum path_minimum_;
  RecentMinimum recent_minimum_;
  Duration harmless_round_trip_time_{};
  Instant queue_start_time_ = kNever;
};

}  // namespace wovenline
