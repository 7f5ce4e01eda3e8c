#include "link/rate/capacity_estimator.h"

#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// One audio flow and control messages.
constexpr DataRate kMinCapacity = DataRate::from_kbit_s(100);
// The time over which a rate is measured, and the longer one for a path with random loss and few datagrams.
constexpr Duration kRateWindow = 125ms;
constexpr Duration kLongRateWindow = 300ms;
constexpr double kMinRateDatagramCount = 100;
constexpr Duration kQueueWindow = 50ms;

// Loss up to this is taken for random without a test. If it is a bottleneck's, its repair raises it further.
constexpr double kMaxUntestedLoss = 0.16;
constexpr double kMaxCompensatedLoss = 0.6;
// A sample counts with at most this much beyond the path's loss, since it may be the start of an overflow.
constexpr double kMaxTrackedLossRise = 0.6;
// The path's loss is averaged over whichever is longer.
constexpr Duration kLossAveragingTime = 700ms;
constexpr double kLossAveragingCount = 300;

// Delay that is the path's own may be jitter, so half as much again, up to this, counts as no queue.
constexpr Duration kMaxDelayNoise = 16ms;
constexpr int kPathDelaySmoothing = 16;  // Updates.

// What may be added to the path's own loss and delay, and for how many periods, in each phase.
constexpr double kUnlimitedLossMargin = 0.08;
constexpr double kHoldLossMargin = 0.1;
constexpr double kProbeLossMargin = 0.04;
constexpr Duration kUnlimitedQueueMargin = 14ms;
constexpr Duration kHoldQueueMargin = 12ms;
constexpr Duration kProbeQueueMargin = 6ms;
constexpr double kLossPeriodCount = 5;
constexpr double kProbeLossPeriodCount = 2.5;
constexpr double kQueuePeriodCount = 3;
constexpr double kProbeQueuePeriodCount = 1.5;

// A backoff sends at this share of what arrived, less what drains the queue in kDrainTime.
constexpr double kBackoffGain = 0.85;
constexpr double kMinBackoffGain = 0.2;
constexpr Duration kDrainTime = 300ms;
// A test needs this much feedback on datagrams that were sent at its rate.
constexpr Duration kMinTestDuration = 100ms;
constexpr Duration kMaxTestDuration = 400ms;
constexpr double kMinTestDatagramCount = 50;
constexpr double kVerdictDeviationCount = 1.5;
constexpr double kMaxEarlyLossShare = 0.5;
// Random loss may begin together with a bottleneck, and be this share of its signal.
constexpr double kMaxRandomLossShare = 0.6;
// A delay that keeps growing beyond this is a queue, and needs no test. Jitter and a longer path add theirs at once.
constexpr Duration kMinConclusiveQueueDelay = 60ms;
constexpr Duration kMinQueueChange = 8ms;
// So is a delay that comes with this much loss.
constexpr double kMinOverflowLoss = 0.58;
// A signal is refuted by a delivery of this multiple of its own, and of this share of what was sent before it.
constexpr double kMinRefutingRatio = 1.3;
constexpr double kMinRefutingShare = 0.8;
constexpr double kMinRefutingDatagramCount = 20;
// A backoff that found no bottleneck is revoked by a signal within this time, at this multiple of the throughput.
constexpr Duration kVerdictTrialTime = 1500ms;
constexpr double kMinRevokingRatio = 2.5;
// A bottleneck whose delay stays below this is a policer.
constexpr Duration kMaxPolicerDelay = 5ms;

// Pacing below the capacity keeps bursts in the lanes' own queues, where audio overtakes them.
constexpr double kHoldGain = 0.95;
// The pause before a probe grows by this with each failed probe.
constexpr Duration kProbeInterval = 500ms;
constexpr int kMaxProbeIntervalCount = 4;
// While the media takes at most this share, none is shed, and probes serve only admission and the flows that have left.
constexpr double kMaxFittingShare = 0.85;
constexpr Duration kFittingProbeInterval = 4s;
// A probe has lifted the limit at this multiple of both the needed rate and the previous capacity.
constexpr double kSufficientHeadroom = 1.35;
// A capacity of this multiple of the needed rate calls for no probe, and is forgotten after kCapacityLifetime.
constexpr double kUnprobedHeadroom = 2.5;
constexpr Duration kCapacityLifetime = 20s;

// A probe's growth per feedback delay, which is a round trip plus kDetectionDelay: near the known capacity, and at
// most. In between, it grows by kGrowthPerRise times the share by which the capacity has risen.
constexpr Duration kDetectionDelay = 100ms;
constexpr double kMinProbeGrowth = 0.06;
constexpr double kMaxProbeGrowth = 0.5;
constexpr double kGrowthPerRise = 1.2;
// A probe's measurement counts from this multiple of the known capacity on; less may be noise.
constexpr double kMinCapacityRise = 1.06;
// Without feedback a probe stops at this multiple of the capacity.
constexpr double kMaxProbeLead = 2;
// A signal during a probe at which less than this share of the capacity arrives is not the probe's own.
constexpr double kCapacityFallShare = 0.7;

bool has_overflow_loss(const Delivery& delivery) {
  return delivery.get_loss() - delivery.get_loss_deviation() / 2 > kMinOverflowLoss;
}

Duration add_delay_noise(Duration delay) { return delay + std::min(delay / 2, kMaxDelayNoise); }

Delivery measure_recent_delivery(Instant now, const LanePool& pool, Instant sent_after = kDistantPast) {
  const Delivery delivery = pool.sum_delivery({now - kRateWindow, sent_after});
  const bool has_few_samples = delivery.lost_bytes > 0 && delivery.datagram_count < kMinRateDatagramCount;
  return has_few_samples ? pool.sum_delivery({now - kLongRateWindow, sent_after}) : delivery;
}

}  // namespace

void CapacityEstimator::update_estimate(Instant now, const LanePool& pool, const RateNeeds& needs) {
  needs_ = needs;
  track_path_delay(now, pool);
  track_path_loss(now, pool);
  if (phase_ == Phase::kBackoff) return continue_backoff(now, pool);
  if (std::optional<SampleRange> range = detector_.detect_congestion(now, pool, get_thresholds())) {
    // The first period may have begun before the congestion.
    range->reported_after = std::max(range->reported_after + (now - range->reported_after) / 3, now - kLongRateWindow);
    const Delivery signal = pool.sum_delivery(*range);
    const bool is_fall = add_path_loss(signal.delivered_rate) < probe_start_capacity_ * kCapacityFallShare;
    return phase_ == Phase::kProbe && !is_fall ? end_probe(now, signal) : start_backoff(now, pool, signal);
  }
  if (phase_ == Phase::kHold) continue_hold(now);
  if (phase_ == Phase::kProbe) continue_probe(now, pool);
}

void CapacityEstimator::adopt_capacity(Instant now, DataRate capacity) {
  capacity_ = capacity;
  enter_phase(now, capacity > DataRate() ? Phase::kHold : Phase::kUnlimited);
}

bool CapacityEstimator::has_queue() const { return queue_delay_ > kHoldQueueMargin; }

void CapacityEstimator::enter_phase(Instant now, Phase phase) {
  phase_ = phase;
  phase_start_time_ = now;
  if (phase != Phase::kProbe) detector_.restart_detection(now);
  if (phase != Phase::kUnlimited) return;
  capacity_ = {};
  is_policed_ = false;
}

CongestionThresholds CapacityEstimator::get_thresholds() const {
  if (phase_ == Phase::kProbe) {
    return {path_loss_, path_loss_ + kProbeLossMargin, path_delay_ + kProbeQueueMargin, kProbeLossPeriodCount,
            kProbeQueuePeriodCount};
  }
  if (phase_ == Phase::kHold) {
    return {path_loss_, path_loss_ + kHoldLossMargin, path_delay_ + kHoldQueueMargin, kLossPeriodCount,
            kQueuePeriodCount};
  }
  return {path_loss_, std::max(path_loss_, kMaxUntestedLoss) + kUnlimitedLossMargin,
          path_delay_ + kUnlimitedQueueMargin, kLossPeriodCount, kQueuePeriodCount};
}

DataRate CapacityEstimator::add_path_loss(DataRate delivered_rate) const {
  return std::max(delivered_rate * (1 / (1 - std::min(path_loss_, kMaxCompensatedLoss))), kMinCapacity);
}

void CapacityEstimator::track_path_delay(Instant now, const LanePool& pool) {
  if (const Delivery recent = pool.sum_delivery({now - kQueueWindow}); recent.datagram_count > 0) {
    path_delay_ -= std::max(path_delay_ - add_delay_noise(recent.queue_delay), 0us) / kPathDelaySmoothing;
    queue_delay_ = std::max(recent.queue_delay - path_delay_, 0us);
  }
}

void CapacityEstimator::track_path_loss(Instant now, const LanePool& pool) {
  const Delivery latest = pool.sum_delivery({std::exchange(update_time_, now), phase_start_time_});
  if (phase_ == Phase::kBackoff || detector_.has_queue() || detector_.has_lasting_loss()) return;
  const double weight = std::min(
      {to_seconds(latest.duration) / to_seconds(kLossAveragingTime), latest.datagram_count / kLossAveragingCount, 1.0});
  const double change = std::min(latest.get_loss() - path_loss_, kMaxTrackedLossRise);
  const double max_loss = phase_ == Phase::kProbe ? probe_start_loss_ : std::max(tested_loss_, kMaxUntestedLoss);
  path_loss_ = std::min(path_loss_ + change * weight, max_loss);
  tested_loss_ = std::min(tested_loss_, path_loss_ + kHoldLossMargin);
}

void CapacityEstimator::start_backoff(Instant now, const LanePool& pool, const Delivery& signal) {
  // A lossy path delivers more when it is sent more. This one did not, so the last test met a full queue after all.
  if (now - lossy_path_time_ < kVerdictTrialTime && has_overflow_loss(signal) &&
      signal.send_rate > add_path_loss(signal.delivered_rate) * kMinRevokingRatio) {
    path_delay_ = 0us;
    path_loss_ = tested_loss_ = 0;
    track_path_delay(now, pool);
  }
  backoff_ = {.signal = signal,
              .delivered_rate = signal.delivered_rate,
              .previous_capacity = capacity_,
              .start_queue_delay = queue_delay_,
              .max_queue_delay = queue_delay_,
              .test_queue_delay = queue_delay_,
              .test_range = {now, now}};
  enter_phase(now, Phase::kBackoff);
}

// After an outage, more arrives than a bottleneck that caused the signal could deliver.
bool CapacityEstimator::is_signal_refuted(Instant now, const LanePool& pool) const {
  const Delivery latest = pool.sum_delivery({std::max(now - kQueueWindow, phase_start_time_)});
  return latest.datagram_count >= kMinRefutingDatagramCount &&
         latest.delivered_rate > backoff_.signal.delivered_rate * kMinRefutingRatio &&
         queue_delay_ <= std::max(backoff_.max_queue_delay / 2, kMaxPolicerDelay) &&
         latest.delivered_rate > std::min(backoff_.signal.send_rate, needs_.media_cost) * kMinRefutingShare;
}

void CapacityEstimator::continue_backoff(Instant now, const LanePool& pool) {
  if (backoff_.previous_capacity == DataRate() && !needs_.has_load_jumped && is_signal_refuted(now, pool)) {
    const double lasting_loss = pool.sum_delivery({now - kQueueWindow}).get_loss();
    tested_loss_ = path_loss_ =
        std::max(path_loss_, std::min(lasting_loss, backoff_.signal.get_loss()) - kProbeLossMargin);
    return enter_phase(now, Phase::kUnlimited);
  }
  backoff_.max_queue_delay = std::max(backoff_.max_queue_delay, queue_delay_);
  // A known capacity signals so early that the signal includes deliveries from before its fall.
  const bool had_capacity = backoff_.previous_capacity > DataRate();
  const Instant window_start = phase_start_time_ - (had_capacity ? 0us : kQueueWindow);
  const Delivery recent = pool.sum_delivery({std::max(now - kLongRateWindow, window_start)});
  if (had_capacity && recent.datagram_count >= kMinRateDatagramCount && has_overflow_loss(recent) &&
      recent.get_loss() > backoff_.signal.get_loss()) {
    backoff_.signal = recent;
    backoff_.delivered_rate = recent.delivered_rate;
  }
  const bool has_grown =
      queue_delay_ > std::max(kMinConclusiveQueueDelay, backoff_.start_queue_delay + 2 * kMinQueueChange);
  // Only a bottleneck that is sent more than it delivers can lower the measurement.
  const bool is_saturated =
      has_grown && recent.send_rate * kBackoffGain > std::max(recent.delivered_rate, backoff_.delivered_rate);
  if (recent.duration >= kMinTestDuration &&
      (is_saturated || has_overflow_loss(recent) || recent.delivered_rate > backoff_.delivered_rate)) {
    backoff_.delivered_rate = recent.delivered_rate;
  }
  if (has_grown) capacity_ = add_path_loss(backoff_.delivered_rate);

  const Delivery test = pool.sum_delivery(backoff_.test_range);
  if (test.datagram_count == 0) {
    backoff_.test_queue_delay = queue_delay_;
    backoff_.test_range.reported_after = now;
  }
  if (now - backoff_.test_range.reported_after < kMaxTestDuration &&
      (test.duration < kMinTestDuration || test.datagram_count < kMinTestDatagramCount)) {
    return;
  }
  const Duration queue_change = queue_delay_ - std::exchange(backoff_.test_queue_delay, queue_delay_);
  backoff_.test_range.reported_after = now;
  if (has_queue() && queue_change < -kMinQueueChange) return;

  finish_backoff(now, test, (has_grown && queue_change > kMinQueueChange) || is_bottleneck_confirmed(test));
}

bool CapacityEstimator::is_bottleneck_confirmed(const Delivery& test) const {
  if (!has_queue()) {
    // The delay also falls while the lanes learn a new jitter, but the loss then stays.
    const bool has_drained = backoff_.max_queue_delay > queue_delay_ + kMinQueueChange &&
                             test.get_loss() < std::max(path_loss_, kMaxUntestedLoss) + kHoldLossMargin;
    return has_drained || !is_loss_independent(test);
  }
  // The delay stands, which a full queue does while audio or other traffic overloads it. Such a queue grows before it
  // drops, and a worse path brings its delay and loss together.
  const bool has_loss = test.get_loss() - test.get_loss_deviation() > path_loss_;
  const bool has_loss_followed =
      backoff_.signal.get_loss() < test.get_loss() * kMaxEarlyLossShare && test.delivered_rate < needs_.audio_rate;
  const bool has_varied =
      backoff_.max_queue_delay > std::min(backoff_.start_queue_delay, queue_delay_) + kMinConclusiveQueueDelay;
  return has_varied ||
         (has_loss && (has_loss_followed || needs_.has_load_jumped || backoff_.previous_capacity > DataRate())) ||
         has_overflow_loss(test) || has_overflow_loss(backoff_.signal) || !is_loss_independent(test);
}

void CapacityEstimator::finish_backoff(Instant now, const Delivery& test, bool is_bottleneck) {
  if (is_bottleneck) {
    // Audio is not paced below its own rate, so the test may have overloaded the bottleneck too.
    const bool was_test_below = test.delivered_rate < backoff_.delivered_rate * kHoldGain &&
                                test.send_rate * (1 - kMaxUntestedLoss) < add_path_loss(backoff_.delivered_rate) &&
                                !has_queue();
    const double deviation = test.get_loss_deviation();
    if (was_test_below) path_loss_ = std::max(path_loss_, test.get_loss() - deviation / 2);
    path_loss_ = std::min({path_loss_, test.get_loss() + 2 * deviation, kMaxCompensatedLoss});
    capacity_ = add_path_loss(backoff_.delivered_rate);
    is_policed_ = backoff_.max_queue_delay < kMaxPolicerDelay;
    if (capacity_ < backoff_.previous_capacity * kCapacityFallShare || backoff_.previous_capacity == DataRate()) {
      failed_probe_count_ = 0;
    }
  } else {
    lossy_path_time_ = now;
    path_loss_ = (test.get_loss() + backoff_.signal.get_loss()) / 2;
    capacity_ = path_loss_ > kMaxCompensatedLoss ? DataRate() : backoff_.previous_capacity;
    // The delay may be the queue of other traffic, which has then taken a part of the capacity.
    if (queue_delay_ > kMinConclusiveQueueDelay) {
      capacity_ = std::min(capacity_,
                           add_path_loss(std::max(backoff_.delivered_rate, needs_.audio_rate)) * kSufficientHeadroom);
    }
    path_delay_ += add_delay_noise(std::exchange(queue_delay_, 0us));
  }
  tested_loss_ = path_loss_ + kUnlimitedLossMargin;
  adopt_capacity(now, capacity_);
}

// True if the test's loss is much closer to that of the signal than to what a bottleneck would cause at its rate.
bool CapacityEstimator::is_loss_independent(const Delivery& test) const {
  const double signal_loss = backoff_.signal.get_loss();
  const double overflow = 1 - backoff_.signal.delivered_rate / std::max(test.send_rate, kMinCapacity);
  if (std::max(signal_loss, test.get_loss()) < path_loss_ + kProbeLossMargin) return true;
  // A small sample must not confirm a bottleneck that would cost the redundancy of audio.
  const double noise =
      has_queue() || overflow > signal_loss ? kVerdictDeviationCount * std::sqrt(signal_loss / test.datagram_count) : 0;
  if (overflow > signal_loss) return test.get_loss() < (2 * signal_loss + overflow) / 3 + noise;
  const double remaining_loss = std::max(overflow, std::min(kMaxUntestedLoss, signal_loss * kMaxRandomLossShare));
  return test.get_loss() > (signal_loss + remaining_loss) / 2 - noise;
}

void CapacityEstimator::continue_hold(Instant now) {
  const Duration elapsed = now - phase_start_time_;
  const Duration interval = needs_.media_cost < capacity_ * kMaxFittingShare
                                ? kFittingProbeInterval
                                : kProbeInterval * std::min(failed_probe_count_ + 1, kMaxProbeIntervalCount);
  if (capacity_ >= needs_.media_cost * kUnprobedHeadroom) {
    if (elapsed >= kCapacityLifetime) enter_phase(now, Phase::kUnlimited);
  } else if (elapsed >= interval && !has_queue()) {
    probe_start_capacity_ = capacity_;
    probe_start_loss_ = path_loss_;
    probe_rate_ = capacity_ * kHoldGain;
    enter_phase(now, Phase::kProbe);
  }
}

void CapacityEstimator::continue_probe(Instant now, const LanePool& pool) {
  const Delivery recent = measure_recent_delivery(now, pool, phase_start_time_);
  const DataRate throughput = std::min(add_path_loss(recent.delivered_rate), recent.send_rate);
  if (recent.duration >= kMinTestDuration && throughput > probe_start_capacity_ * kMinCapacityRise) {
    capacity_ = std::max(capacity_, throughput);
  }
  const double rise = capacity_ / probe_start_capacity_;
  if (capacity_ >= std::max(needs_.media_cost, probe_start_capacity_) * kSufficientHeadroom) {
    return enter_phase(now, Phase::kUnlimited);
  }
  if (capacity_ >= needs_.media_cost * kUnprobedHeadroom) return enter_phase(now, Phase::kHold);
  const double growth = std::min(kMinProbeGrowth + kGrowthPerRise * (rise - 1), kMaxProbeGrowth);
  const double step = growth * to_seconds(kTrunkReportInterval) / to_seconds(needs_.round_trip_time + kDetectionDelay);
  probe_rate_ = std::clamp(probe_rate_ * (1 + step), capacity_ * kHoldGain, capacity_ * kMaxProbeLead);
}

void CapacityEstimator::end_probe(Instant now, const Delivery& signal) {
  // One short measurement has half the weight of a capacity that has held.
  const DataRate throughput = add_path_loss(signal.delivered_rate);
  if (capacity_ > probe_start_capacity_) {
    capacity_ = std::max(throughput, probe_start_capacity_);
  } else if (signal.send_rate > capacity_) {
    capacity_ = (capacity_ + std::min(throughput, signal.send_rate)) * 0.5;
  }
  failed_probe_count_ = capacity_ > probe_start_capacity_ * kSufficientHeadroom ? 0 : failed_probe_count_ + 1;
  is_policed_ = is_policed_ && !detector_.has_queue();
  enter_phase(now, Phase::kHold);
}

DataRate CapacityEstimator::get_send_rate() const {
  const double drain_share = to_seconds(queue_delay_) / to_seconds(kDrainTime);
  switch (phase_) {
    case Phase::kBackoff:
      return add_path_loss(backoff_.delivered_rate) * std::max(kBackoffGain - drain_share, kMinBackoffGain);
    case Phase::kHold:
      return capacity_ * std::clamp(1 - drain_share, kMinBackoffGain, kHoldGain);
    case Phase::kProbe:
      return probe_rate_;
    case Phase::kUnlimited:
      break;
  }
  return {};
}

DataRate CapacityEstimator::get_deliverable_rate() const {
  return phase_ == Phase::kBackoff ? backoff_.delivered_rate : capacity_ * (1 - path_loss_);
}

}  // namespace wovenline
