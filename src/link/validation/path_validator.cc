#include "link/validation/path_validator.h"

#include <algorithm>
#include <utility>

namespace wovenline {

void PathValidator::advance_time(Instant now) {
  if (now - retry_time_ > timeouts_->max_backoff) backoff_ = {};
  switch (state_) {
    case PathState::kIdle:
      break;
    case PathState::kProbing:
    case PathState::kSuspect:
      if (now - state_time_ >= timeouts_->failure_timeout) record_failure(now);
      break;
    case PathState::kValid:
      if (now - delivery_time_ > timeouts_->evidence_lifetime) set_state(now, PathState::kIdle);
      break;
    case PathState::kFailed:
      if (now >= retry_time_) set_state(now, PathState::kIdle);
      break;
  }
}

bool PathValidator::poll_probe(Instant now, Duration interval) {
  if (now - probe_time_ < interval) return false;
  probe_time_ = now;
  if (state_ == PathState::kIdle) set_state(now, PathState::kProbing);
  return true;
}

void PathValidator::record_delivery(Instant now, const PathEstimate& estimate) {
  delivery_time_ = now;
  estimate_ = estimate;
  set_state(now, PathState::kValid);
}

void PathValidator::record_doubt(Instant now) {
  if (is_valid()) set_state(now, PathState::kSuspect);
}

void PathValidator::record_failure(Instant now) {
  set_state(now, PathState::kFailed);
  if (now < retry_time_) return;
  backoff_ = std::clamp(2 * backoff_, timeouts_->min_backoff, timeouts_->max_backoff);
  failure_time_ = now;
  retry_time_ = now + backoff_;
}

void PathValidator::limit_backoff(Duration max_backoff) {
  if (backoff_ > 0s) retry_time_ = std::min(retry_time_, failure_time_ + max_backoff);
}

void PathValidator::set_state(Instant now, PathState state) {
  if (std::exchange(state_, state) != state) state_time_ = now;
}

}  // namespace wovenline
