#include "link/rate/shared_link_limiter.h"

#include <utility>

namespace wovenline {
namespace {

// About a dozen samples.
constexpr Duration kInterval = 250ms;
// The mean over an interval. A link's own frames leave less on a link that holds them twice.
constexpr Duration kMinStandingQueueDelay = 12ms;
// Above the 15% that repair is designed for.
constexpr double kMaxRandomLoss = 0.2;
// Without a queue, only this much loss sets a first limit. Audio survives it, and so should video if it is random.
constexpr double kMaxUnlimitedLoss = 0.35;
// What a standing queue may add to the loss. TCP's overflows cause less.
constexpr double kMaxOverflowLoss = 0.05;
// An interval counts with at most this excess, so that one outage lowers nothing.
constexpr double kMaxExcessLoss = 0.25;
// The sum of the intervals' excess that lowers the limit. Without a queue, bursts of random loss add more noise.
constexpr double kExcessLossThreshold = 0.4;
constexpr double kUnqueuedExcessWeight = 0.6;
// Three seconds.
constexpr int kLossAveragingIntervalCount = 12;
constexpr double kReductionFactor = 0.8;
// Growth per second: a rate, which evens out the senders' shares, and a share of the limit that rises with the time
// since the reduction. Without overflow it rises with the square of that time, so all video is back in about 5 s.
constexpr DataRate kAdditiveGrowth = DataRate::from_kbit_s(15);
constexpr double kLinearGrowth = 0.02;
constexpr double kQuadraticGrowth = 0.1;
constexpr DataRate kMaxLimit = DataRate::from_mbit_s(200);

}  // namespace

void SharedLinkLimiter::add_sample(Instant now, const AccessSample& sample, Duration queue_delay) {
  if (interval_start_.send_time <= reduction_time_) {
    interval_start_ = sample;
    return;
  }
  queue_delay_sum_ += queue_delay;
  if (sample.send_time - interval_start_.send_time < kInterval) return;
  const AccessSpan span(std::exchange(interval_start_, sample), sample);
  const bool has_queue =
      std::exchange(queue_delay_sum_, {}) > kMinStandingQueueDelay * static_cast<int>(span.sample_count);
  const double loss_fraction = span.get_loss_fraction();
  double tolerated_loss = limit_ ? kMaxRandomLoss : kMaxUnlimitedLoss;
  if (has_queue) tolerated_loss = std::min(unqueued_loss_fraction_ + kMaxOverflowLoss, kMaxRandomLoss);
  const double excess_loss = std::min(loss_fraction - tolerated_loss, kMaxExcessLoss);
  excess_loss_sum_ = std::max(excess_loss_sum_ + excess_loss * (has_queue ? 1 : kUnqueuedExcessWeight), 0.0);
  if (!has_queue) {
    // The lower bound avoids subnormal arithmetic on a clean link.
    unqueued_loss_fraction_ +=
        (std::clamp(loss_fraction, 1e-6, 2 * kMaxRandomLoss) - unqueued_loss_fraction_) / kLossAveragingIntervalCount;
  }
  if (excess_loss_sum_ > kExcessLossThreshold) {
    const DataRate throughput = span.get_throughput(std::min(unqueued_loss_fraction_, kMaxRandomLoss));
    limit_ = std::min(throughput, limit_.value_or(throughput)) * kReductionFactor;
    excess_loss_sum_ = kExcessLossThreshold / 2;
    reduction_time_ = now;
  } else if (limit_ && excess_loss < 0) {
    const double age_s = to_seconds(now - reduction_time_);
    const bool is_overflowing = has_queue && loss_fraction > 0;
    const double relative_growth = is_overflowing ? kLinearGrowth * age_s : kQuadraticGrowth * age_s * age_s;
    *limit_ += (kAdditiveGrowth + *limit_ * relative_growth) * to_seconds(kInterval);
    if (*limit_ > kMaxLimit) limit_.reset();
  }
}

}  // namespace wovenline
