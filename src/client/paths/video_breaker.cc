#include "client/paths/video_breaker.h"

#include <algorithm>

namespace wovenline {
namespace {

// Repair is designed for 15% of loss.
constexpr double kMaxLossFraction = 0.2;
// The noise of the estimate of the loss.
constexpr double kLossMargin = 0.08;
// That estimate decays in about a second, so a loss that has ended falls far below this share of its peak in this time.
constexpr double kMaxRemainingLossShare = 0.6;
constexpr Duration kEvaluationDelay = 2s;
// After a longer silence, the estimate shows the outage until it has decayed.
constexpr Duration kMinOutageDuration = 400ms;
// A suspension also stops the peer's duplicates, which a failover needs for this long to leave a bad first choice.
constexpr Duration kMaxRecoveryTime = 1s;
// Each resumption that meets the bottleneck again costs some audio.
constexpr Duration kMinBackoff = 8s;
constexpr Duration kMaxBackoff = 32s;

}  // namespace

void VideoBreaker::update_state(Instant now, const AccessPath& primary, bool is_call_degraded, bool has_other_region) {
  if (primary.region != region_) {
    const Instant outage_time = outage_time_;
    *this = {};
    outage_time_ = outage_time;
    region_ = primary.region;
    region_time_ = now;
  }
  if (now - primary.receive_time > kMinOutageDuration) outage_time_ = now;
  const double loss_fraction = primary.get_loss_fraction();
  if (now >= evaluation_time_) {
    evaluation_time_ = kNever;
    if (loss_fraction > peak_loss_fraction_ * kMaxRemainingLossShare) {
      random_loss_fraction_ = std::max(peak_loss_fraction_, loss_fraction);
      resume_time_ = now;
    }
  }
  if (is_video_suspended(now)) {
    peak_loss_fraction_ = std::max(peak_loss_fraction_, loss_fraction);
    return;
  }
  const bool is_lossy = primary.is_remote && primary.is_valid() && now - outage_time_ > kEvaluationDelay &&
                        primary.validator.get_estimate().sample_count >= kMinLossSampleCount &&
                        loss_fraction > std::max(kMaxLossFraction, random_loss_fraction_ + kLossMargin);
  if (has_other_region && now - region_time_ < kMaxRecoveryTime) return;
  const bool is_repeated = now - resume_time_ < kMaxBackoff;
  // The estimate of a brownout's loss often exceeds kMaxLossFraction, while repair delivers all audio.
  if (!is_lossy || !(is_call_degraded || is_repeated || loss_fraction > kMaxRandomLossFraction)) return;
  backoff_ = is_repeated ? std::min(2 * backoff_, kMaxBackoff) : kMinBackoff;
  peak_loss_fraction_ = loss_fraction;
  evaluation_time_ = now + kEvaluationDelay;
  resume_time_ = now + backoff_;
}

}  // namespace wovenline
