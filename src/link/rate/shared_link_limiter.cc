#include "link/rate/shared_link_limiter.h"

#include <utility>

namespace wovenline {
namespace {

// About a dozen samples.
constexpr Duration kInterval = 250ms;
// The mean over an interval. A link's own frames leave less on a link that holds them twice.
constexpr Duration kMinStandingQueueDelay = 12ms;
// Small datagrams often pass such a queue without loss, even while it is full.
constexpr Duration kMinLongQueueDelay = 60ms;
// Several senders keep a queue for longer than AccessDelayDetector remembers the delay without it.
constexpr Duration kBaseDelayWindow = 15s;
// A longer path raises the lowest delay once. Only a queue raises it further, by this much from one interval to the
// next.
constexpr Duration kMinQueueGrowth = 15ms;
constexpr Duration kQueueGrowthMemory = 20s;
// TCP in congestion avoidance adds less to a queue per interval. The probes of several calls add more.
constexpr Duration kMinContendedGrowth = 30ms;
constexpr Duration kContentionMemory = 4s;
// Bridges the moments in which one sender's backoff shortens the queue.
constexpr Duration kLongQueueMemory = 1s;
// Above the 15% that repair is designed for.
constexpr double kMaxRandomLoss = 0.2;
// Without a queue, only this much loss sets a first limit. Audio survives it, and so should video if it is random.
constexpr double kMaxUnlimitedLoss = 0.35;
// The same with a delay that may be that of a longer path.
constexpr double kMaxUnprovenQueueLoss = 0.22;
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
// These halve the rate of every sender, so moderate loss that outlasts them is the path's own.
constexpr int kMaxIneffectiveReductionCount = 3;
// Growth per second: a rate, which evens out the senders' shares, and a share of the limit that rises with the time
// since the reduction. Without overflow it rises with the square of that time, so all video is back in about 5 s.
constexpr DataRate kAdditiveGrowth = DataRate::from_kbit_s(15);
constexpr double kLinearGrowth = 0.02;
constexpr double kQuadraticGrowth = 0.1;
// After a burst of loss, this much of its duration counts as time since the reduction.
constexpr Duration kMaxGrowthAdvance = 2s;
// Behind a long queue, a limit above this multiple of the send rate is untested, and grows only additively.
constexpr double kMaxUnusedLimitRatio = 2;
constexpr DataRate kMaxLimit = DataRate::from_mbit_s(200);

}  // namespace

void SharedLinkLimiter::add_sample(Instant now, const AccessSample& sample, Duration queue_delay, Duration jitter) {
  base_delay_.add_sample(now, sample.get_delay() - queue_delay, kBaseDelayWindow);
  if (sample.get_delay() - base_delay_.get_minimum() - 3 * jitter > kMinLongQueueDelay) long_queue_time_ = now;
  if (interval_start_.send_time <= reduction_time_) {
    interval_start_ = sample;
    return;
  }
  const Duration excess_delay = (limit_ ? sample.get_delay() - base_delay_.get_minimum() : queue_delay) - 3 * jitter;
  queue_delay_sum_ += excess_delay;
  min_queue_delay_ = std::min(min_queue_delay_, excess_delay);
  if (sample.send_time - interval_start_.send_time < kInterval) return;
  if (previous_min_queue_delay_ > kMinStandingQueueDelay &&
      min_queue_delay_ > previous_min_queue_delay_ + kMinQueueGrowth)
    queue_growth_time_ = now;
  if (min_queue_delay_ > std::max(previous_min_queue_delay_, 0us) + kMinContendedGrowth) contention_time_ = now;
  previous_min_queue_delay_ = std::exchange(min_queue_delay_, Duration::max());
  const AccessSpan span(std::exchange(interval_start_, sample), sample);
  update_limit(now, span, std::exchange(queue_delay_sum_, {}) / static_cast<int>(span.sample_count));
}

bool SharedLinkLimiter::has_contended_queue(Instant now) const {
  return now - long_queue_time_ < kLongQueueMemory && now - contention_time_ < kContentionMemory;
}

double SharedLinkLimiter::get_tolerated_loss(Instant now, bool has_queue) const {
  if (!has_queue) return limit_ ? kMaxRandomLoss : kMaxUnlimitedLoss;
  if (!limit_ && now - queue_growth_time_ >= kQueueGrowthMemory) return kMaxUnprovenQueueLoss;
  return std::min(unqueued_loss_fraction_ + kMaxOverflowLoss, kMaxRandomLoss);
}

void SharedLinkLimiter::update_limit(Instant now, const AccessSpan& span, Duration queue_delay) {
  const bool has_queue = queue_delay > kMinStandingQueueDelay;
  const double loss_fraction = span.get_loss_fraction();
  const double excess_loss = std::min(loss_fraction - get_tolerated_loss(now, has_queue), kMaxExcessLoss);
  excess_loss_sum_ = std::max(excess_loss_sum_ + excess_loss * (has_queue ? 1 : kUnqueuedExcessWeight), 0.0);
  if (excess_loss_sum_ == 0) reduction_count_ = 0;
  if (!has_queue) {
    // The lower bound avoids subnormal arithmetic on a clean link.
    unqueued_loss_fraction_ +=
        (std::clamp(loss_fraction, 1e-6, 2 * kMaxRandomLoss) - unqueued_loss_fraction_) / kLossAveragingIntervalCount;
  }
  track_loss_burst(now, span, has_queue);
  if (excess_loss_sum_ > kExcessLossThreshold) {
    reduce_limit(now, span);
  } else if (excess_loss < 0) {
    raise_limit(now, span, queue_delay);
  }
}

// Loss that outlasts the reductions is no overload, so its end restores the rate that arrived despite it. A policer
// that several senders share holds that rate too, whereas it would overflow again without any limit.
void SharedLinkLimiter::track_loss_burst(Instant now, const AccessSpan& span, bool has_queue) {
  if (has_queue && now - queue_growth_time_ < kQueueGrowthMemory) return burst_.reset();
  const double loss_fraction = span.get_loss_fraction();
  if (loss_fraction > kMaxUnlimitedLoss) {
    if (!burst_ && !limit_) burst_ = {now, span.get_throughput(0)};
    if (burst_ && span.get_send_rate() < burst_->throughput) burst_->has_outlasted_reduction = true;
  } else if (burst_ && loss_fraction < kMaxUnprovenQueueLoss) {
    const LossBurst burst = *std::exchange(burst_, std::nullopt);
    if (!limit_ || !burst.has_outlasted_reduction) return;
    limit_ = std::max(*limit_, burst.throughput);
    reduction_time_ = std::max(burst.start_time, now - kMaxGrowthAdvance);
    excess_loss_sum_ = 0;
  }
}

void SharedLinkLimiter::reduce_limit(Instant now, const AccessSpan& span) {
  const double loss_fraction =
      AccessSpan(std::exchange(reduction_sample_, interval_start_), interval_start_).get_loss_fraction();
  if (loss_fraction > kMaxUnprovenQueueLoss) reduction_count_ = 0;
  if (++reduction_count_ > kMaxIneffectiveReductionCount) {
    unqueued_loss_fraction_ = loss_fraction;
    excess_loss_sum_ = 0;
    reduction_count_ = 0;
    queue_growth_time_ = kDistantPast;
    base_delay_ = {};
    return limit_.reset();
  }
  const DataRate throughput = span.get_throughput(std::min(unqueued_loss_fraction_, kMaxRandomLoss));
  // A limit far below the audio would only delay the return of video.
  limit_ = std::clamp(limit_.value_or(throughput), throughput * kReductionFactor, throughput) * kReductionFactor;
  excess_loss_sum_ = kExcessLossThreshold / 2;
  reduction_time_ = now;
}

void SharedLinkLimiter::raise_limit(Instant now, const AccessSpan& span, Duration queue_delay) {
  if (!limit_) return;
  const double age_s = to_seconds(now - reduction_time_);
  const bool has_long_queue = queue_delay > kMinLongQueueDelay;
  const bool is_overflowing = has_long_queue || (queue_delay > kMinStandingQueueDelay && span.get_loss_fraction() > 0);
  double relative_growth = is_overflowing ? kLinearGrowth * age_s : kQuadraticGrowth * age_s * age_s;
  if (has_long_queue && *limit_ > span.get_send_rate() * kMaxUnusedLimitRatio) relative_growth = 0;
  *limit_ += (kAdditiveGrowth + *limit_ * relative_growth) * to_seconds(kInterval);
  if (*limit_ > kMaxLimit) limit_.reset();
}

}  // namespace wovenline
