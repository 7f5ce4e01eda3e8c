// What a trunk tells the other trunks of its region pair, and how it reacts to them.
#include "link/congestion/controller_implementation.h"

namespace wovenline {
namespace {

// A trunk whose load jumps to this multiple behind a known bottleneck starts from this multiple of its audio.
constexpr double kTakeoverRatio = 3;
constexpr double kTakeoverHeadroom = 2;
constexpr double kYieldRatio = 0.95;  // Per rate update: a quarter within two rounds of a backoff.
// These keep the headers of datagrams under 150 and 60 kbit/s a trunk. A batch must fit a policer's bucket.
constexpr Duration kPolicedBatchDelay = 4ms;
constexpr Duration kLimitedBatchDelay = 10ms;

}  // namespace

BottleneckSummary CongestionController::Implementation::get_summary() const {
  if (!has_media() || (!capacity_ && !backoff_)) return {};
  BottleneckSummary summary;
  summary.has_bottleneck = capacity_.has_value();
  summary.is_congested = backoff_ && backoff_->is_congested();
  summary.carries_video = shedder_.get_marginal_priority() >= kAllAudioLimit;
  summary.capacity_kbit_s = summary_capacity_.to_kbit_s();
  return summary;
}

bool CongestionController::Implementation::has_load_jumped() const {
  return get_carried_cost() >= usual_rate_ * kTakeoverRatio + kMinTestedRate;
}

void CongestionController::Implementation::adopt_shared_bottleneck(Instant now) {
  if (capacity_ || backoff_ || !shared_.has_bottleneck || !has_load_jumped()) return;
  capacity_ = std::max({shedder_.get_offered_rate(kAllAudioLimit) * kTakeoverHeadroom, usual_rate_, kMinPacingRate});
  failed_probe_count_ = 0;
  schedule_probe(now);
}

void CongestionController::Implementation::yield_to_congested_trunk(Instant now) {
  if (!shared_.is_congested || !capacity_ || backoff_) return;
  const DataRate min_capacity = std::min(*capacity_, std::max(audio_.get_protected_rate(), kMinPacingRate));
  capacity_ = std::max(*capacity_ * kYieldRatio, min_capacity);
  cancel_probe();
  schedule_probe(now);
}

void CongestionController::Implementation::update_audio_report(Instant now) {
  const bool was_limited = reporter_.is_limited();
  reporter_.update_report(now,
                          {.queue_delay = std::max(delay_.get_smoothed_queue_delay() - delay_.get_noise_margin(), 0us),
                           .round_trip_time = stall_.get_round_trip_time(),
                           .capacity = capacity_,
                           .is_congested = backoff_ && (backoff_->is_congested() || backoff_->is_confirmed())});
  follow_audio_allowance(now, was_limited);
}

void CongestionController::Implementation::set_audio_allowance(Instant now, const AudioAllowance& allowance) {
  const bool was_limited = reporter_.is_limited();
  reporter_.set_allowance(now, allowance);
  follow_audio_allowance(now, was_limited);
}

void CongestionController::Implementation::follow_audio_allowance(Instant now, bool was_limited) {
  if (!was_limited && !reporter_.is_limited()) return;
  if (!was_limited) {
    const bool has_queue = backoff_ ? backoff_->has_seen_queue() : delay_.is_elevated();
    policer_time_ = has_queue ? kDistantPast : now;
    former_rate_ = std::max(former_rate_, usual_rate_);
    backoff_.reset();
    cancel_probe();
    loss_.bound_random_loss(0);
  }
  if (is_policed_) policer_time_ = now;
  signals_.discard_signal();
  capacity_ = std::max(reporter_.get_capacity(), kMinPacingRate);
  failed_probe_count_ = 0;
  next_probe_time_ = now;
  update_limits(now);
}

Duration CongestionController::Implementation::get_min_batch_delay() const {
  if (!reporter_.is_limited()) return 0us;
  return is_policed() ? kPolicedBatchDelay : kLimitedBatchDelay;
}

}  // namespace wovenline
