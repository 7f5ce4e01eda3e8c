#pragma once

#include <algorithm>
#include <utility>

#include "common/random.h"
#include "link/recovery/loss_estimator.h"

namespace wovenline {

// Decides when the sending direction needs a probe and when it is suspect. Only acknowledgements count as evidence.
class LivenessMonitor {
 public:
  LivenessMonitor(Instant now, Duration round_trip_bound, Duration idle_probe_interval, uint64_t seed);

  // Call for each ack-eliciting datagram, and after record_progress again for those that are still unreported.
  void record_outstanding_datagram(Instant send_time, bool is_acknowledged_immediately);
  // True once further outstanding datagrams would change nothing.
  bool has_enough_outstanding() const { return outstanding_count_ >= required_count_; }
  // An acknowledgement reported a newer datagram than any before.
  void record_progress(Instant now, Duration round_trip_bound);
  // Takes effect unless a datagram is outstanding.
  void set_loss(const LossEstimator& loss);
  void record_arrival(Instant now) { last_arrival_time_ = now; }
  void record_eliciting_send(Instant now) { last_eliciting_time_ = now; }

  // Returns true if the next datagram must ask for an immediate acknowledgement, and be sent now.
  bool take_probe(Instant now);
  void set_idle_trunk(bool is_idle_trunk) { is_idle_trunk_ = is_idle_trunk; }
  void request_probe(Instant now) {
    requested_probe_time_ = std::min(requested_probe_time_, now);
    is_probe_requested_ = true;
  }
  // For the time in which this process did not run.
  void postpone_timeouts(Duration duration);
  void set_timeout_extension(Duration extension) {
    postpone_timeouts(extension - std::exchange(extension_, extension));
  }
  // The peer's address changed, so the earlier silence says nothing.
  void reset_backoff(Instant now);
  void set_background(bool is_background) { is_background_ = is_background; }
  // Behind a bottleneck, a peer that is heard but acknowledges nothing more often has a full queue before it than a
  // failure, and failover would add to the load.
  void set_congested(bool is_congested) { is_congested_ = is_congested; }
  // Suspicion waits this much longer, since queues delay all that the peer sends.
  void set_queue_delay(Duration delay) { queue_delay_ = delay; }
  // Applies to the probes that suspicion does not need.
  void set_min_retry_interval(Duration interval) { min_retry_interval_ = interval; }
  // A full datagram has arrived on a caller's link. A peer that hears nothing stops its video, so overdue
  // acknowledgements are waiting behind such datagrams in the peer's queue, and failover would add to the load.
  void record_full_datagram(Instant now);
  void update_suspicion(Instant now) { is_suspect_ = is_suspect_ || now >= get_suspicion_time(); }
  Instant get_next_timeout() const {
    return std::min(std::min(timeout_time_, requested_probe_time_),
                    std::min(get_idle_probe_time(), is_suspect_ ? kNever : get_suspicion_time()));
  }

  Instant get_last_arrival_time() const { return last_arrival_time_; }
  bool is_background() const { return is_background_; }
  bool is_suspect() const { return is_suspect_; }
  // How often take_probe has found the acknowledgement overdue since the last progress.
  uint32_t get_timeout_count() const { return timeout_count_; }
  bool is_idle(Instant now) const { return now >= get_idle_probe_time(); }

 private:
  // Over one round of a congestion backoff. Each further 100 ms costs five audio packets per flow when a relay crashes.
  static constexpr Duration kCongestedSuspicionDelay = 200ms;

  Instant get_suspicion_time() const {
    if (suspicion_time_ == kNever) return kNever;
    const Duration max_delay = is_congested_ ? kCongestedSuspicionDelay : 0us;
    return std::max(
        std::clamp(last_arrival_time_ + suspicion_delay_, suspicion_time_, suspicion_time_ + max_delay) + queue_delay_,
        min_suspicion_time_);
  }
  Instant get_idle_probe_time() const { return last_eliciting_time_ + next_idle_interval_; }

  Instant last_eliciting_time_;
  Instant last_arrival_time_;
  Instant min_suspicion_time_ = kDistantPast;
  Instant last_progress_time_ = kDistantPast;
  Instant first_due_time_ = kNever;
  Instant timeout_time_ = kNever;
  Instant suspicion_time_ = kNever;
  Instant requested_probe_time_ = kNever;
  Duration round_trip_bound_;
  Duration extension_{};
  Duration suspicion_delay_;
  Duration queue_delay_{};
  Duration min_retry_interval_{};
  Duration idle_probe_interval_;
  Duration next_idle_interval_;
  Random random_;
  uint32_t timeout_count_ = 0;
  uint8_t outstanding_count_ = 0;
  uint8_t required_count_;
  bool is_suspect_ = false;
  // A probe has been requested since the last progress.
  bool is_probe_requested_ = false;
  bool is_idle_trunk_ = false;
  bool is_background_ = false;
  bool is_congested_ = false;
};

}  // namespace wovenline
