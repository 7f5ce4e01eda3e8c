#include "link/rate/access/fade_ceiling.h"

namespace wovenline {
namespace {

// The mean queue delay has this time constant. A sample counts up to the second, so that one stall does not dominate.
constexpr Duration kDelayAveragingTime = 200ms;
constexpr Duration kMaxDelaySample = 60ms;
// This share of the least mean delay of the window counts as jitter, which does not depend on the rate.
constexpr double kJitterShare = 0.5;
constexpr Duration kJitterWindow = 4s;

// A standing queue of the first length is congestion. Jitter and the transmission on a narrow link cause a shorter one.
// After a deep fade, in which a datagram has waited for the third, the second suffices.
constexpr Duration kMinCongestionDelay = 25ms;
constexpr Duration kMinFadingCongestionDelay = 12ms;
constexpr Duration kMinDeepFadeDelay = 80ms;
constexpr Duration kDeepFadeMemory = 30s;
// While a queue stands, the rate approaches this share of the throughput with this time constant.
constexpr double kBackoffGain = 0.65;
constexpr Duration kBackoffTime = 140ms;
// Queues that follow each other more closely belong to one episode.
constexpr Duration kMinEpisodeSpacing = 400ms;
// An episode sets the recovery rate to the first share of the rate in use, or the second of its former value.
constexpr double kRecoveryGain = 0.9;
constexpr double kRecoveryDecay = 0.63;

// Growth per second: at any delay, and what each second since the last queue adds, up to kMaxGrowthAge.
constexpr double kMinGrowth = 0.05;
constexpr double kGrowthPerSecond = 0.01;
constexpr Duration kMaxGrowthAge = 30s;
// Further growth without delay, below and above the recovery rate. It falls to zero at kMaxGrowthDelay.
constexpr double kRecoveryGrowth = 1.8;
constexpr double kIdleGrowth = 0.35;
constexpr Duration kMaxGrowthDelay = 12ms;
// Delay beyond kMaxGrowthDelay lowers the growth by 1 per this duration.
constexpr Duration kDecreaseDelay = 100ms;
// The capacity alone reduces video further.
constexpr DataRate kMinCeilingVideoRate = DataRate::from_kbit_s(100);

}  // namespace

void FadeCeiling::update_rate(const AccessMeasurement& measurement, const QueueClassifier& queue) {
  const Instant now = measurement.now;
  const AccessDemand& demand = measurement.demand;
  const Duration sample = std::min(measurement.history.get_queue_delay(), kMaxDelaySample);
  mean_delay_ += from_seconds(to_seconds(sample - mean_delay_) * measurement.get_step(kDelayAveragingTime));
  min_mean_delay_.add_sample(now, mean_delay_, kJitterWindow);

  if (measurement.history.get_queue_delay() > kMinDeepFadeDelay) deep_fade_time_ = now;
  const Duration min_delay = has_deep_fades(now) ? kMinFadingCongestionDelay : kMinCongestionDelay;

  // A lower rate would only leave more of the link to other traffic.
  const bool is_shared = queue.suspects_cross_traffic();
  if (measurement.span && measurement.history.get_standing_delay() > min_delay && queue.has_recent_queue(now) &&
      !is_shared) {
    reduce_rate(measurement, measurement.span->throughput);
  } else if (rate_ < kMaxAccessCapacity) {
    const Duration jitter = from_seconds(to_seconds(min_mean_delay_.get_minimum()) * kJitterShare);
    const double growth = compute_growth(now, is_shared ? 0us : mean_delay_ - jitter);
    // Media that the other caller's link limits does not test this one.
    const bool is_untested = rate_ > demand.get_used_rate() * kMaxUntestedGain && rate_ < demand.get_total_rate();
    if (growth < 0 || !is_untested)
      rate_ = std::min(rate_ * (1 + growth * to_seconds(measurement.elapsed)), kMaxAccessCapacity);
  }
  rate_ = std::max(rate_, demand.get_protected_audio_rate() + kMinCeilingVideoRate);
}

bool FadeCeiling::has_deep_fades(Instant now) const { return now - deep_fade_time_ < kDeepFadeMemory; }

void FadeCeiling::reduce_rate(const AccessMeasurement& measurement, DataRate throughput) {
  const DataRate used_rate = measurement.demand.get_used_rate();
  if (measurement.now - std::exchange(congestion_time_, measurement.now) > kMinEpisodeSpacing)
    recovery_rate_ = std::max(used_rate * kRecoveryGain, recovery_rate_ * kRecoveryDecay);
  rate_ = std::min(rate_, std::max(used_rate, throughput));
  rate_ += std::min(throughput * kBackoffGain - rate_, DataRate()) * measurement.get_step(kBackoffTime);
}

double FadeCeiling::compute_growth(Instant now, Duration delay) const {
  const double growth = kMinGrowth + kGrowthPerSecond * to_seconds(std::min(now - congestion_time_, kMaxGrowthAge));
  const double margin_s = to_seconds(kMaxGrowthDelay - delay);
  if (margin_s < 0) return growth + margin_s / to_seconds(kDecreaseDelay);
  return growth + (rate_ < recovery_rate_ ? kRecoveryGrowth : kIdleGrowth) * margin_s / to_seconds(kMaxGrowthDelay);
}

}  // namespace wovenline
