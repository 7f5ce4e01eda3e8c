#pragma once

#include "link/rate/access/queue_classifier.h"

namespace wovenline {

// The rate for an encoder that follows its target on a stalling link. A standing queue lowers it below the throughput.
// Otherwise the mean queue delay sets its growth: datagrams wait longer for a slower radio, so that delay shows a fade,
// and its end, at rates far below the capacity.
class FadeCeiling {
 public:
  void update_rate(const AccessMeasurement& measurement, const QueueClassifier& queue);
  DataRate get_rate() const { return rate_; }
  bool has_deep_fades(Instant now) const;

 private:
  void reduce_rate(const AccessMeasurement& measurement, DataRate throughput);
  // As a share of rate_ per second. It is negative behind a long mean delay.
  double compute_growth(Instant now, Duration delay) const;

  DataRate rate_ = kMaxAccessCapacity;
  // Growth is fast up to this rate, which the link carried before the last episode of congestion.
  DataRate recovery_rate_;
  Duration mean_delay_{};
  RecentMinimum min_mean_delay_;
  Instant congestion_time_ = kDistantPast;
  Instant deep_fade_time_ = kDistantPast;
};

}  // namespace wovenline
