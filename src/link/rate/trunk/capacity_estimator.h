#pragma once

#include "link/rate/trunk/cross_traffic_detector.h"
#include "link/rate/trunk/loss_response.h"
#include "link/rate/trunk/path_model.h"

namespace wovenline {

struct RateNeeds {
  // The least that must arrive for the admitted audio.
  DataRate audio_rate;
  // What all offered media would cost.
  DataRate media_cost;
  Duration round_trip_time{};
  // The region pair is cut, or has just been.
  bool follows_outage = false;
};

// Chooses the rate at which the lanes of a region pair may send together, from the evidence of a PathModel. See
// docs/congestion.md.
class CapacityEstimator {
 public:
  // Starts from the capacity that another estimator has found, which may be zero.
  void adopt_capacity(Instant now, DataRate capacity);
  void update_estimate(Instant now, const LanePool& pool, const RateNeeds& needs);

  // Zero while unlimited.
  DataRate get_send_rate() const;
  // Before random loss. Zero until a bottleneck is confirmed.
  DataRate get_capacity() const {
    return is_backing_off() && displaced_capacity_ == DataRate() ? DataRate() : capacity_;
  }
  // What can arrive. It is known from the start of a backoff, and zero while unlimited.
  DataRate get_deliverable_rate() const {
    return capacity_ * (1 - (is_backing_off() ? get_fit().random_loss : path_loss_));
  }
  double get_path_loss() const { return path_loss_; }
  // Beyond the path's own delay.
  Duration get_queue_delay() const { return queue_delay_; }
  bool is_policed() const;

  bool is_competing() const { return phase_ == Phase::kCompete; }
  bool expects_overflow() const { return cross_traffic_.expects_overflow(); }
  bool is_backing_off() const { return phase_ == Phase::kBackoff; }
  bool is_probing() const { return phase_ == Phase::kProbe; }
  // When a backoff last found the delay and the loss to be those of the path.
  Instant get_lossy_path_time() const { return lossy_path_time_; }
  bool needs_reports() const;

 private:
  enum class Phase : uint8_t {
    kUnlimited,
    // A bottleneck is likely. A rate below it drains its queue, and shows whether the rate was the cause.
    kBackoff,
    kHold,
    // Padding raises the rate until the evidence of a bottleneck returns, or until all media fits.
    kProbe,
    // Other traffic, such as TCP, keeps a long queue and takes what the trunks yield. PathModel has no such state.
    kCompete,
  };

  const PathFit& get_fit() const;
  bool has_severe_random_loss() const;
  void add_period(Instant now, const Delivery& period);
  void bound_capacity_after_outage(Instant now, const LanePool& pool);
  DataRate measure_throughput(Instant now, const LanePool& pool, Duration window) const;
  Phase choose_phase(Instant now, const LanePool& pool) const;
  Phase evaluate_test(Instant now, const LanePool& pool) const;
  double get_required_evidence(Instant now) const;
  bool is_test_complete(const LanePool& pool) const;
  bool is_probe_due(Instant now) const;
  bool is_probed_capacity_valid(Instant now, const LanePool& pool) const;
  void enter_phase(Instant now, Phase phase);
  void continue_probe(Instant now, const LanePool& pool);

  PathModel model_;
  // Of the running backoff.
  LossResponse loss_response_;
  CrossTrafficDetector cross_traffic_;
  Phase phase_ = Phase::kUnlimited;
  Instant phase_start_time_ = kDistantPast;
  Instant period_start_time_ = kDistantPast;
  Instant update_time_ = kDistantPast;
  Instant lossy_path_time_ = kDistantPast;

  RateNeeds needs_;
  // While set, severe loss has displaced this known capacity.
  DataRate displaced_capacity_;
  DataRate rate_before_outage_;
  DataRate peak_demand_;
  DataRate capacity_;
  // The mean, with the outages that the model ignores.
  double mean_loss_ = 0;
  double path_loss_ = 0;
  Duration period_delay_{};
  Duration queue_delay_{};
  // The decaying peak of the queue delay of a full bottleneck.
  Duration buffer_delay_{};
  DataRate probe_rate_;
  DataRate probe_start_capacity_;
  // What the last probe has delivered. Zero once a queue or loss has refuted it.
  DataRate probed_capacity_;
  int failed_probe_count_ = 0;
  // In the last period, by the likeliest bottleneck.
  bool is_bottleneck_full_ = false;
};

}  // namespace wovenline
