#pragma once

#include <optional>

#include "link/rate/lane_pool.h"

namespace wovenline {

// What a region pair may show without being congested.
struct CongestionThresholds {
  double path_loss = 0;
  double loss = 0;
  Duration queue_delay{};
  // For how many consecutive periods the loss must be clearly exceeded. The delay needs fewer.
  double loss_period_count = 0;
};

// A cumulative-sum test each for loss and for queue delay. One period adds a bounded amount, so an outage or a host's
// stall is no signal however deep it is: congestion affects every period.
class CongestionDetector {
 public:
  // Forgets the evidence, and ignores the datagrams that were sent until now.
  void restart_detection(Instant now);
  // Returns the range of the congested samples, once they are a signal.
  std::optional<SampleRange> detect_congestion(Instant now, const LanePool& pool,
                                               const CongestionThresholds& thresholds);
  bool has_evidence() const { return loss_.score > 0 || queue_.score > 0; }
  bool has_lasting_loss() const { return loss_.score > 1; }
  bool has_queue() const { return queue_.score > 0; }

 private:
  struct Test {
    double score = 0;
    // The end of the last period after which the score was zero.
    Instant start_time = kDistantPast;

    void add_period(Instant now, double excess);
  };

  SampleRange period_;
  Test loss_;
  Test queue_;
};

class AckDelayDetector {
 public:
  AckDelayState update_state(Instant now, const PoolLoad& load);

 private:
  // At the last step.
  Duration round_trip_rise_{};
  int step_count_ = 0;
  Instant growth_time_ = kDistantPast;
};

}  // namespace wovenline
