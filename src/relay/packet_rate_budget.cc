#include "relay/packet_rate_budget.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// Fewer links are often lossy together by chance.
constexpr uint32_t kMinCallerCount = 4;
// A caller's link sends few datagrams per sample, and reduces its own rate, so its loss is often under the threshold.
constexpr double kMinLossyCallerShare = 0.6;
constexpr double kMinLossyTrunkShare = 0.85;
// Loss does not depend on the rate if it continues at this share of max_rate_, or if the video changes it by less than
// kMinLossRatio.
constexpr double kMaxRefutingShare = 0.6;
constexpr double kMinLossRatio = 1.5;
// Between these shares of max_rate_ the limit stays. The rest is for the bursts of frames.
constexpr double kRestoreShare = 0.7;
constexpr double kShedShare = 0.85;
constexpr int kLimitStep = kRanksPerLayer / 8;
// The step while the limit is unconfirmed, or the rate is under this share of max_rate_.
constexpr int kLargeLimitStep = kRanksPerLayer / 2;
constexpr double kMaxLargeStepShare = 0.6;
// For how long a limit or its refutation holds. Then max_rate_ grows by kRateGrowth per sample, which tests it again.
constexpr Duration kEvidenceLifetime = 60s;
constexpr double kRateGrowth = 1.02;
// A limit that is this many times the rate of all flows is forgotten.
constexpr double kMaxHeadroom = 2;

bool has_lossy_share(const LinkLossCounts& links, uint32_t min_count, double min_share) {
  return links.active_count >= min_count && links.lossy_count >= min_share * links.active_count;
}

double compute_loss_fraction(const HostSample& sample) {
  LinkLossCounts links = sample.callers;
  links.add_counts(sample.trunks);
  return static_cast<double>(links.lost_datagram_count) / std::max<uint64_t>(links.datagram_count, 1);
}

}  // namespace

void PacketRateBudget::record_sample(Instant now, const HostSample& sample) {
  const bool is_lossy = has_lossy_share(sample.callers, kMinCallerCount, kMinLossyCallerShare) &&
                        has_lossy_share(sample.trunks, 1, kMinLossyTrunkShare);
  // One such sample can be an outage.
  const bool was_lossy = std::exchange(was_lossy_, is_lossy);
  const double loss_fraction = compute_loss_fraction(sample);
  if (now - refutation_time_ < kEvidenceLifetime) {
    if (is_lossy) refutation_time_ = loss_fraction < loss_fraction_ * kMinLossRatio ? now : kDistantPast;
  } else if (limit_ == kAllAudioLimit && is_refuted_by(sample, is_lossy)) {
    // The first sample still has losses from before the video stopped.
    if (now - loss_time_ < 3 * kHostLossInterval / 2) return;
    limit_ = kNoPriorityLimit;
    max_rate_.reset();
    loss_fraction_ = std::max(loss_fraction_, loss_fraction);
    refutation_time_ = now;
  } else if (!is_lossy) {
    if (max_rate_) adjust_limit(now, sample.receive_rate);
  } else if (limit_ > kAllAudioLimit) {
    if (!was_lossy && !max_rate_) return;
    // The repair of all links must end before the rate of the video that fits can be measured.
    limit_ = kAllAudioLimit;
    is_confirmed_ = std::exchange(max_rate_, sample.receive_rate).has_value();
    loss_fraction_ = loss_fraction;
    loss_time_ = now;
  } else if (now - loss_time_ >= kEvidenceLifetime) {
    // Either audio alone exceeds the limit, or a random loss fell by chance. Only video can tell them apart.
    limit_ = kNoPriorityLimit;
  }
}

// sample has no video.
bool PacketRateBudget::is_refuted_by(const HostSample& sample, bool is_lossy) const {
  return compute_loss_fraction(sample) * kMinLossRatio > loss_fraction_ ||
         (is_lossy && sample.receive_rate < kMaxRefutingShare * max_rate_.value_or(0));
}

void PacketRateBudget::adjust_limit(Instant now, double receive_rate) {
  if (!is_confirmed_) {
    if (limit_ == kNoPriorityLimit && now - loss_time_ >= kEvidenceLifetime) max_rate_.reset();
    limit_ = std::min<int>(limit_ + kLargeLimitStep, kNoPriorityLimit);
    return;
  }
  if (now - loss_time_ >= kEvidenceLifetime) *max_rate_ *= kRateGrowth;
  const double share = receive_rate / std::max(*max_rate_, 1.0);
  const int restore_step = share < kMaxLargeStepShare ? kLargeLimitStep : kLimitStep;
  const int step = share < kRestoreShare ? restore_step : share > kShedShare ? -kLimitStep : 0;
  limit_ = std::clamp<int>(limit_ + step, kAllAudioLimit, kNoPriorityLimit);
  if (limit_ == kNoPriorityLimit && share * kMaxHeadroom < 1) max_rate_.reset();
}

}  // namespace wovenline
