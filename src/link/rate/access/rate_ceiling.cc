#include "link/rate/access/rate_ceiling.h"

#include <cmath>

namespace wovenline {
namespace {

// A shorter queue, or one in which media has a smaller share of the throughput, is that of a key frame or a pulse.
constexpr Duration kMinCongestionDelay = 30ms;
constexpr double kMinMediaShare = 0.7;
// No margin prevents a deeper overload, which is a sudden fall or an encoder that ignores its target.
constexpr double kMaxOverloadRatio = 2;
// Queues that follow each other more closely belong to one episode.
constexpr Duration kMinEpisodeSpacing = 1s;
// Episodes whose throughputs differ by less than this share have met one steady capacity.
constexpr double kMinVariation = 0.12;
// An episode limits the rate to this share of the rate that was in use.
constexpr double kBackoffGain = 0.7;
// Each episode multiplies the growth by the first, and each second without a queue adds the second.
constexpr double kGrowthBackoff = 0.4;
constexpr double kGrowthPerSecond = 0.01;
// The capacity alone reduces video further, and recovers sooner.
constexpr DataRate kMinCeilingVideoRate = DataRate::from_kbit_s(120);

}  // namespace

void RateCeiling::update_rate(const AccessMeasurement& measurement, const QueueClassifier& queue) {
  const AccessDemand& demand = measurement.demand;
  const std::optional<QueuedSpan>& span = measurement.span;
  const DataRate media_rate = demand.get_used_rate();
  const bool is_congested =
      demand.has_video() && span && span->is_busy && measurement.history.get_standing_delay() > kMinCongestionDelay &&
      media_rate > span->throughput * kMinMediaShare && media_rate < span->throughput * kMaxOverloadRatio &&
      queue.has_recent_queue(measurement.now) && !queue.suspects_cross_traffic();
  if (!is_congested) {
    growth_ = std::min(growth_ + kGrowthPerSecond * to_seconds(measurement.elapsed), kMaxGrowth);
    rate_ = std::min(rate_ * (1 + growth_ * to_seconds(measurement.elapsed)), kMaxAccessCapacity);
    return;
  }
  if (measurement.now - std::exchange(congestion_time_, measurement.now) < kMinEpisodeSpacing) return;
  if (std::abs(std::exchange(throughput_, span->throughput) / span->throughput - 1) < kMinVariation) return;
  growth_ *= kGrowthBackoff;
  rate_ = std::max(std::min(rate_, std::max(span->throughput, media_rate) * kBackoffGain),
                   demand.get_protected_audio_rate() + kMinCeilingVideoRate);
}

}  // namespace wovenline
