#pragma once

#include <optional>

#include "link/rate/access_sample.h"

namespace wovenline {

// Limits a call whose last mile is overloaded by several senders. One sender's slowdown hardly changes the loss or the
// queue of such a link, so its own tests take that loss for random. This limit depends on no test: like TCP's window,
// it falls while the loss is more than random loss explains, and grows otherwise.
class SharedLinkLimiter {
 public:
  // queue_delay is the part of the sample's delay that jitter does not explain.
  void add_sample(Instant now, const AccessSample& sample, Duration queue_delay);

  // The rate of which video may take what audio leaves, or nullopt without a limit.
  std::optional<DataRate> get_limit() const { return limit_; }

 private:
  AccessSample interval_start_;
  Duration queue_delay_sum_{};
  // The mean loss of the intervals without a queue.
  double unqueued_loss_fraction_ = 0.02;
  // A CUSUM statistic.
  double excess_loss_sum_ = 0;
  std::optional<DataRate> limit_;
  Instant reduction_time_ = kDistantPast;
};

}  // namespace wovenline
