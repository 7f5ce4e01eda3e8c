// The rate of one direction of a caller's last mile. docs/access-links.md explains the method. Rates are in IP bytes.
#pragma once

#include "link/rate/access/access_prober.h"
#include "link/rate/access/fade_ceiling.h"
#include "link/rate/access/overload_limiter.h"
#include "link/rate/access/rate_ceiling.h"

namespace wovenline {

// Keeps one estimate of the capacity. A queue of the link's own datagrams measures it, deliveries without one raise it,
// and overload that depends on the rate bounds it.
class AccessRateController {
 public:
  // history already holds the deliveries of feedback.
  void record_feedback(Instant now, const LinkFeedback& feedback, const DeliveryHistory& history,
                       const AccessDemand& demand);
  // Starts a pulse if the capacity is below the ceiling and what demand and spare_rate need, and withdraws a limit far
  // above that.
  void update_probing(Instant now, const AccessDemand& demand, DataRate spare_rate);
  // Feedback on the datagrams that were sent until now yields no signal.
  void discard_pending_feedback(Instant now);
  // Takes over a capacity that was not measured here.
  void adopt_capacity(Instant now, DataRate capacity);
  // The capacity is probably far too low.
  void expedite_pulses() { prober_.expedite_pulses(); }

  // nullopt while the link has shown no limit that matters to the call.
  std::optional<DataRate> get_capacity() const;
  // The capacity, whether or not it is a limit. It is zero at first.
  DataRate get_proven_rate() const { return get_capacity().value_or(capacity_); }
  // Whether a capacity bounds the rate, other than one that only paces frames as a test.
  bool bounds_rate() const { return is_limited_ || (limiter_.is_testing() && !limiter_.is_in_pacing_round()); }
  // What media may use of the capacity on average.
  std::optional<DataRate> get_media_rate() const;
  // Zero outside a pulse.
  DataRate get_pulse_rate(Instant now) const { return prober_.get_pulse_rate(now); }
  bool is_probing() const { return prober_.is_active(); }
  // Whether a queue stands that the link's own datagrams have built.
  bool has_own_queue() const { return queue_.get_source() == QueueClassifier::Source::kOwnTraffic; }
  bool has_cross_traffic() const { return queue_.has_cross_traffic() && !has_own_queue(); }
  // Whether the bottleneck drops a burst instead of queueing it, and whether it has no queue at all.
  bool has_short_queue(Instant now) const { return limiter_.has_overflowed(now) && !limiter_.counts_packets(); }
  bool is_policed(Instant now) const { return get_capacity() && limiter_.is_policed(now); }
  // Only ever true for an adaptive encoder on a stalling link.
  bool has_deep_fades(Instant now) const { return fade_ceiling_.has_deep_fades(now); }
  bool has_lost_burst(Instant now) const { return limiter_.has_lost_burst(now); }
  bool counts_packets() const { return limiter_.counts_packets(); }
  double get_random_loss_fraction() const { return limiter_.get_random_loss_fraction(); }

 private:
  DataRate filter_capacity(const AccessMeasurement& measurement, DataRate sample) const;
  void update_ceilings(const AccessMeasurement& measurement);
  DataRate get_ceiling() const { return std::min(ceiling_.get_rate(), fade_ceiling_.get_rate()); }
  void set_measured_capacity(Instant now, DataRate capacity);

  DataRate capacity_;
  // The highest sustained rate of the last seconds.
  DataRate recent_rate_;
  bool is_limited_ = false;
  Instant measurement_time_ = kDistantPast;
  Instant min_send_time_ = kDistantPast;
  Instant update_time_ = kDistantPast;
  QueueClassifier queue_;
  OverloadLimiter limiter_;
  // At most one of these is active.
  RateCeiling ceiling_;
  FadeCeiling fade_ceiling_;
  AccessProber prober_;
};

}  // namespace wovenline
