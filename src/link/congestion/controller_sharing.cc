// What a trunk tells the other trunks of its region pair, and how it reacts to them.
#include "link/congestion/controller_implementation.h"

namespace wovenline {
namespace {

// A trunk whose load jumps to this multiple behind a known bottleneck starts from this multiple of its audio.
constexpr double kTakeoverRatio = 3;
constexpr double kTakeoverHeadroom = 2;
constexpr double kYieldRatio = 0.95;  // Per rate update: a quarter within two rounds of a backoff.

}  // namespace

BottleneckSummary CongestionController::Implementation::get_summary() const {
  if (!has_media() || (!capacity_ && !backoff_)) return {};
  BottleneckSummary summary = measured_rates_;
  summary.has_bottleneck = capacity_.has_value();
  summary.is_congested = backoff_ && backoff_->is_congested();
  summary.carries_video = shedder_.get_marginal_priority() >= kAllAudioLimit;
  return summary;
}

bool CongestionController::Implementation::has_load_jumped() const {
  return get_carried_cost() >= usual_rate_ * kTakeoverRatio + kMinTestedRate;
}

void CongestionController::Implementation::adopt_shared_bottleneck(Instant now) {
  if (capacity_ || backoff_ || !shared_.has_bottleneck || is_audio_unprotected() || !has_load_jumped()) return;
  capacity_ = std::max({shedder_.get_offered_rate(kAllAudioLimit) * kTakeoverHeadroom, usual_rate_, kMinPacingRate});
  failed_probe_count_ = 0;
  schedule_probe(now);
}

void CongestionController::Implementation::yield_to_congested_trunk(Instant now) {
  if (!shared_.is_congested || !capacity_ || backoff_ || shedder_.get_limit() < kOriginalAudioLimit) return;
  const DataRate min_capacity = std::min(*capacity_, std::max(audio_.get_protected_rate(), kMinPacingRate));
  capacity_ = std::max(*capacity_ * kYieldRatio, min_capacity);
  cancel_probe();
  schedule_probe(now);
}

void CongestionController::Implementation::check_audio_overload(Instant now) {
  audio_.measure_rates(shedder_, measured_rates_);
  const std::optional<DataRate> kept_rate = audio_.check_overload(now, shedder_, shared_);
  if (!kept_rate || (!capacity_ && !backoff_)) return;
  if (backoff_) policer_time_ = backoff_->has_seen_queue() ? kDistantPast : now;
  backoff_.reset();
  cancel_probe();
  signals_.discard_signal();
  loss_.bound_random_loss(0);
  probe_end_time_ = backoff_end_time_ = now;
  const DataRate budget = shedder_.get_audio_budget(*kept_rate);
  capacity_ = std::max(budget * (1 / kHoldPacingGain), kMinPacingRate);
  shedder_.update_limit(now, budget, audio_.get_protected_limit());
  schedule_probe(now);
}

}  // namespace wovenline
