// Whether one path carries traffic: a caller's link or pair of relays, a trunk's address, or a route of the mesh.
#pragma once

#include "common/units.h"

namespace wovenline {

enum class PathState : uint8_t {
  // No evidence, and no probe is outstanding.
  kIdle,
  // Probed, without evidence so far.
  kProbing,
  kValid,
  // It was valid, and expected evidence is missing.
  kSuspect,
  // Until the backoff ends.
  kFailed,
};

// What the traffic on a path has measured.
struct PathEstimate {
  Duration delay{};
  double loss_fraction = 0;
  // The number of recent packets behind loss_fraction. A few answered probes do not prove that a path carries media.
  double sample_count = 0;
};

struct ValidationTimeouts {
  // From kValid to kIdle, without further evidence.
  Duration evidence_lifetime{};
  // From kProbing or kSuspect to kFailed.
  Duration failure_timeout{};
  // Each failure doubles the backoff within this range. It restarts when none has followed it for max_backoff.
  Duration min_backoff{};
  Duration max_backoff{};
};

// The owner sends the probes, judges what arrives, and never leaves a working path for one that is not kValid.
class PathValidator {
 public:
  // timeouts outlives the validator.
  explicit PathValidator(const ValidationTimeouts& timeouts) : timeouts_(&timeouts) {}

  // Applies the timeouts.
  void advance_time(Instant now);
  // Returns true, at most once per interval, if the owner should send a probe now.
  bool poll_probe(Instant now, Duration interval);
  // The response to a probe, or delivered media. It makes the path kValid in any state, and leaves the backoff running.
  void record_delivery(Instant now, const PathEstimate& estimate = {});
  // Expected evidence is missing.
  void record_doubt(Instant now);
  // A trial has failed, or the path was left for a fault. Failures during one backoff count once.
  void record_failure(Instant now);
  // Ends the backoff at most max_backoff after its failure, for an owner that has no valid path.
  void limit_backoff(Duration max_backoff);

  PathState get_state() const { return state_; }
  bool is_valid() const { return state_ == PathState::kValid; }
  // When the state last changed.
  Instant get_state_time() const { return state_time_; }
  Instant get_probe_time() const { return probe_time_; }
  // The end of the backoff, before which no trial starts.
  Instant get_retry_time() const { return retry_time_; }
  // Zero if the path has not failed recently.
  Duration get_backoff() const { return backoff_; }
  // As of the last delivery.
  const PathEstimate& get_estimate() const { return estimate_; }

 private:
  void set_state(Instant now, PathState state);

  const ValidationTimeouts* timeouts_;
  PathState state_ = PathState::kIdle;
  Instant state_time_ = kDistantPast;
  Instant probe_time_ = kDistantPast;
  Instant delivery_time_ = kDistantPast;
  Instant failure_time_ = kDistantPast;
  Instant retry_time_ = kDistantPast;
  Duration backoff_{};
  PathEstimate estimate_;
};

}  // namespace wovenline
