#pragma once

#include <optional>

#include "link/rate/access_sample.h"
#include "link/rate/recent_minimum.h"

namespace wovenline {

// Limits a call whose last mile is overloaded by several senders. One sender's slowdown hardly changes the loss or the
// queue of such a link, so its own tests take that loss for random. This limit depends on no test: like TCP's window,
// it falls while the loss is more than random loss explains, and grows otherwise.
class SharedLinkLimiter {
 public:
  // queue_delay and jitter are those of AccessDelayDetector.
  void add_sample(Instant now, const AccessSample& sample, Duration queue_delay, Duration jitter);

  // The rate of which video may take what audio leaves, or nullopt without a limit.
  std::optional<DataRate> get_limit() const { return limit_; }
  // Whether a long queue stands that has recently grown faster than TCP fills one.
  bool has_contended_queue(Instant now) const;

 private:
  // Heavy loss without a queue, on a link that had no limit.
  struct LossBurst {
    Instant start_time;
    // Of its first interval.
    DataRate throughput;
    bool has_outlasted_reduction = false;
  };

  void track_loss_burst(Instant now, const AccessSpan& span, bool has_queue);
  void update_limit(Instant now, const AccessSpan& span, Duration queue_delay);
  double get_tolerated_loss(Instant now, bool has_queue) const;
  void reduce_limit(Instant now, const AccessSpan& span);
  void raise_limit(Instant now, const AccessSpan& span, Duration queue_delay);

  RecentMinimum base_delay_;
  AccessSample interval_start_;
  Duration queue_delay_sum_{};
  // Of the running interval and of the one before it.
  Duration min_queue_delay_ = Duration::max();
  Duration previous_min_queue_delay_{};
  Instant queue_growth_time_ = kDistantPast;
  Instant long_queue_time_ = kDistantPast;
  Instant contention_time_ = kDistantPast;
  // The mean loss of the intervals without a queue.
  double unqueued_loss_fraction_ = 0.02;
  // A CUSUM statistic.
  double excess_loss_sum_ = 0;
  std::optional<DataRate> limit_;
  Instant reduction_time_ = kDistantPast;
  AccessSample reduction_sample_;
  // Since the loss was last tolerable, or too high to be random.
  int reduction_count_ = 0;
  std::optional<LossBurst> burst_;
};

}  // namespace wovenline
