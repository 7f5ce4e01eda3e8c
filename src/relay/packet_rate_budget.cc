#include "relay/packet_rate_budget.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace wovenline {
namespace {

// Fewer links are often lossy together by chance, so they need kMinHarmfulLoss.
constexpr uint32_t kMinCallerCount = 4;
// A caller's link sends few datagrams per sample, and reduces its own rate, so its loss is often under the threshold.
constexpr double kMinLossyCallerShare = 0.6;
constexpr double kMinLossyTrunkShare = 0.85;
// Repair keeps audio whole below the first of these. At a packet limit it drives the loss beyond the second, on the
// callers' links or on the trunks.
constexpr double kMinHarmfulLoss = 0.2;
constexpr double kMinSevereLoss = 0.25;
// The repair of audio alone can hold a host at its limit with more loss than this, which no video would survive.
constexpr double kMaxRandomLoss = 0.32;
// One outage stays in the window for less than this.
constexpr Duration kMinLossyTime = 1400ms;
// The samples of an outage have less than this share of the rate that follows it.
constexpr double kMinSteadyShare = 0.6;
// Until the senders have stopped, and their losses have left the window.
constexpr Duration kStopTime = 1500ms;
// Loss does not depend on the rate if it continues at this share of max_rate_, or if the video changes it by less than
// kMinLossRatio.
constexpr double kMaxRefutingShare = 0.6;
constexpr double kMinLossRatio = 1.5;
// Between these shares of max_rate_ the limit stays. The rest is for the bursts of frames.
constexpr double kRestoreShare = 0.7;
constexpr double kShedShare = 0.85;
constexpr Duration kAdjustmentInterval = 800ms;
constexpr int kLimitStep = kRanksPerLayer / 8;
// The step while the limit is unconfirmed, or the rate is under this share of max_rate_.
constexpr int kLargeLimitStep = kRanksPerLayer / 2;
constexpr double kMaxLargeStepShare = 0.6;
// For how long a limit or its refutation holds. Then max_rate_ grows by kRateGrowth per step, which tests it again.
constexpr Duration kEvidenceLifetime = 60s;
constexpr double kRateGrowth = 1.02;
// A limit that is this many times the rate of all flows is forgotten.
constexpr double kMaxHeadroom = 2;

double get_loss_fraction(const LinkLossCounts& links) {
  return static_cast<double>(links.lost_datagram_count) / std::max<uint64_t>(links.datagram_count, 1);
}

// By two standard deviations.
bool exceeds_loss(const LinkLossCounts& links, double fraction) {
  const auto count = static_cast<double>(links.datagram_count);
  return links.lost_datagram_count > fraction * count + 2 * std::sqrt(fraction * (1 - fraction) * count);
}

bool exceeds_loss(const HostSample& sample, double fraction) {
  return exceeds_loss(sample.callers, fraction) || exceeds_loss(sample.trunks, fraction);
}

bool has_lossy_share(const LinkLossCounts& links, double min_share) {
  return links.active_count > 0 && links.lossy_count >= min_share * links.active_count;
}

bool is_loss_widespread(const HostSample& sample) {
  return has_lossy_share(sample.callers, kMinLossyCallerShare) && has_lossy_share(sample.trunks, kMinLossyTrunkShare) &&
         (sample.callers.active_count >= kMinCallerCount || exceeds_loss(sample.callers, kMinHarmfulLoss));
}

LinkLossCounts merge_links(const HostSample& sample) {
  LinkLossCounts links = sample.callers;
  links.add_counts(sample.trunks);
  return links;
}

double compute_loss_fraction(const HostSample& sample) { return get_loss_fraction(merge_links(sample)); }

}  // namespace

void PacketRateBudget::record_sample(Instant now, const HostSample& sample) {
  std::shift_right(samples_.begin(), samples_.end(), 1);
  samples_.front() = sample;
  const HostSample window = merge_samples(kWindowSampleCount);
  const bool has_widespread_loss = std::ranges::any_of(samples_, is_loss_widespread);
  const bool is_lossy = has_widespread_loss && exceeds_loss(window, kMinHarmfulLoss);
  lossy_start_time_ = is_lossy ? std::min(lossy_start_time_, now) : kNever;
  if (!has_widespread_loss) lossless_rate_ = window.datagram_rate;
  if (now - refutation_time_ < kEvidenceLifetime) {
    if (is_lossy) refutation_time_ = exceeds_loss(merge_links(window), max_refuted_loss_) ? kDistantPast : now;
  } else if (const std::optional<HostSample> overload = detect_overload(now); overload && limit_ > kAllAudioLimit) {
    stop_video(now, *overload);
  } else if (now - loss_time_ < kStopTime) {
    return;
  } else if (limit_ == kAllAudioLimit && is_refuted_by(window)) {
    limit_ = max_limit_ = kNoPriorityLimit;
    max_refuted_loss_ = std::min(std::max(loss_fraction_, compute_loss_fraction(window)) * kMinLossRatio,
                                 is_lossy_at_low_rate(window) ? 1 : kMaxRandomLoss);
    max_rate_.reset();
    refutation_time_ = now;
  } else if (!is_lossy) {
    if (max_rate_ && now - adjustment_time_ > kAdjustmentInterval - kHostLossInterval / 2)
      adjust_limit(now, window.datagram_rate);
  } else if (limit_ == kAllAudioLimit && now - loss_time_ >= kEvidenceLifetime) {
    // Either audio alone exceeds the limit, or a random loss fell by chance. Only video can tell them apart.
    limit_ = kNoPriorityLimit;
  }
}

HostSample PacketRateBudget::merge_samples(size_t sample_count) const {
  HostSample merged;
  for (const HostSample& sample : std::span(samples_).first(sample_count)) merged.add_sample(sample);
  merged.datagram_rate /= static_cast<double>(sample_count);
  return merged;
}

std::optional<HostSample> PacketRateBudget::detect_overload(Instant now) const {
  const HostSample& newest = samples_[0];
  const HostSample& previous = samples_[1];
  const bool is_steady =
      std::min(previous.datagram_rate, samples_[2].datagram_rate) > kMinSteadyShare * newest.datagram_rate;
  const HostSample recent = merge_samples(2);
  if (is_steady && is_loss_widespread(newest) && is_loss_widespread(previous) && exceeds_loss(recent, kMinSevereLoss))
    return recent;
  // Near a known limit, one sample suffices, also if it is that of an outage.
  const HostSample window = merge_samples(kWindowSampleCount);
  if (max_rate_ && std::max(recent.datagram_rate, window.datagram_rate) > kRestoreShare * *max_rate_ &&
      is_loss_widespread(newest) && (is_confirmed_ || exceeds_loss(newest, kMinHarmfulLoss)))
    return is_steady ? newest : window;
  return now - lossy_start_time_ >= kMinLossyTime ? std::optional(window) : std::nullopt;
}

bool PacketRateBudget::is_lossy_at_low_rate(const HostSample& window) const {
  return lossy_start_time_ != kNever && window.datagram_rate < kMaxRefutingShare * max_rate_.value_or(0);
}

// window has no video.
bool PacketRateBudget::is_refuted_by(const HostSample& window) const {
  if (is_lossy_at_low_rate(window)) return true;
  // Audio and its repair can fill a limit too.
  if (is_confirmed_ && window.datagram_rate > kShedShare * max_rate_.value_or(0)) return false;
  const double loss_fraction = compute_loss_fraction(window);
  return loss_fraction * kMinLossRatio > loss_fraction_ && loss_fraction < kMaxRandomLoss;
}

// The repair of all links must end before the rate of the video that fits can be measured.
void PacketRateBudget::stop_video(Instant now, const HostSample& overload) {
  is_confirmed_ = std::exchange(max_rate_, overload.datagram_rate).has_value();
  if (!is_confirmed_) former_rate_ = lossless_rate_;
  max_limit_ = is_confirmed_ ? std::max<int>(limit_ - kLargeLimitStep, kAllAudioLimit + kLimitStep) : kNoPriorityLimit;
  limit_ = kAllAudioLimit;
  loss_fraction_ = compute_loss_fraction(overload);
  loss_time_ = now;
}

void PacketRateBudget::adjust_limit(Instant now, double datagram_rate) {
  adjustment_time_ = now;
  const bool has_expired = now - loss_time_ >= kEvidenceLifetime;
  if (!is_confirmed_) {
    // The host passes again what it passed before the loss.
    if (limit_ == kNoPriorityLimit && (has_expired || datagram_rate > kShedShare * former_rate_)) max_rate_.reset();
    limit_ = std::min<int>(limit_ + kLargeLimitStep, kNoPriorityLimit);
    return;
  }
  if (has_expired) {
    *max_rate_ *= kRateGrowth;
    max_limit_ = std::min<int>(max_limit_ + kLimitStep, kNoPriorityLimit);
  }
  const double share = datagram_rate / std::max(*max_rate_, 1.0);
  const int restore_step = share < kMaxLargeStepShare ? kLargeLimitStep : kLimitStep;
  const int step = share < kRestoreShare ? restore_step : share > kShedShare ? -kLimitStep : 0;
  limit_ = std::clamp<int>(limit_ + step, kAllAudioLimit, max_limit_);
  if (has_expired && limit_ == kNoPriorityLimit && share * kMaxHeadroom < 1) max_rate_.reset();
}

}  // namespace wovenline
