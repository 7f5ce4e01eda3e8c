#include "link/rate/capacity_estimator.h"

#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// One audio flow and control messages.
constexpr DataRate kMinCapacity = DataRate::from_kbit_s(100);
// The time over which a rate is measured, and the longer one for a path with loss.
constexpr Duration kRateWindow = 125ms;
constexpr Duration kLongRateWindow = 300ms;
constexpr Duration kQueueWindow = 50ms;

constexpr double kMaxCompensatedLoss = 0.6;
// More loss behind a bottleneck is taken for overflow, which redundancy against it would sustain.
constexpr double kMaxBottleneckPathLoss = 0.2;
// A sample counts with at most this much beyond the path's loss, since it may be the start of an overflow.
constexpr double kMaxTrackedLossRise = 0.6;
// The path's loss is averaged over whichever is longer.
constexpr Duration kLossAveragingTime = 700ms;
constexpr double kLossAveragingCount = 300;

// Delay that is the path's own may be jitter, so half as much again, up to this, counts as no queue.
constexpr Duration kMaxDelayNoise = 16ms;
constexpr int kPathDelaySmoothing = 16;  // Updates.

// What may be added to the path's own loss and delay, and for how many periods, in each phase.
constexpr CongestionThresholds kUnlimitedMargin{.loss = 0.08, .queue_delay = 14ms, .loss_period_count = 5};
constexpr CongestionThresholds kHoldMargin{.loss = 0.1, .queue_delay = 12ms, .loss_period_count = 5};
constexpr CongestionThresholds kProbeMargin{.loss = 0.04, .queue_delay = 6ms, .loss_period_count = 2.5};
constexpr double kMinSevereLoss = kMaxUntestedLoss + kUnlimitedMargin.loss;

// A backoff sends at this share of what arrived, less what drains the queue in kDrainTime.
constexpr double kBackoffGain = 0.85;
constexpr double kMinBackoffGain = 0.2;
constexpr Duration kDrainTime = 300ms;
// A test needs this much feedback on datagrams that were sent at its rate.
constexpr Duration kMinTestDuration = 100ms;
constexpr Duration kMaxTestDuration = 400ms;
constexpr double kMinTestDatagramCount = 50;
constexpr double kMinPreciseDatagramCount = 150;
constexpr double kMinLossSeparation = 0.12;
constexpr double kVerdictDeviationCount = 1.4;
// A signal up to this, without a queue, may be a run of random loss. Its test then lasts until the loss has fallen by
// this many standard errors, which allows for the selection of the signal and for unequal datagrams.
constexpr double kMaxRandomSignalLoss = 0.45;
constexpr double kMinLossFallDeviationCount = 4;
constexpr Duration kMaxExtendedTestDuration = 800ms;
// Random loss may begin together with a bottleneck, and be this share of its signal.
constexpr double kMaxRandomLossShare = 0.6;
// A delay that keeps growing beyond this is a queue, and needs no test. Jitter and a longer path add theirs at once.
constexpr Duration kMinConclusiveQueueDelay = 60ms;
constexpr Duration kMinQueueChange = 8ms;
// What arrives beside this much loss is all that the path delivers.
constexpr double kMinOverflowLoss = 0.58;
// A signal is refuted by a delivery of this multiple of its own, and of this share of what was sent before it.
constexpr double kMinRefutingRatio = 1.3;
constexpr double kMinRefutingShare = 0.8;
constexpr double kMinRefutingDatagramCount = 20;
// A backoff that found no bottleneck is revoked by a signal within this time, if the send rate has risen by this much
// and at most this share of the rise arrives.
constexpr Duration kVerdictTrialTime = 3s;
constexpr double kMinRevokingRise = 0.4;
constexpr double kMaxRevokingYield = 0.45;
// Severe loss is tested again at this multiple of the send rate of its last signal.
constexpr double kMaxUntestedRateRatio = 2.5;
// A test is doubtful with a larger standard error of its loss.
constexpr double kMaxTestLossDeviation = 0.03;
// A bottleneck whose delay stays below this is a policer.
constexpr Duration kMaxPolicerDelay = 5ms;

// On a narrower link, the callers' and the idle trunks' own datagrams are cross traffic.
constexpr DataRate kMinCompetingRate = DataRate::from_mbit_s(5);
constexpr double kMaxLowRateShare = 0.8;
// Beside cross traffic, the lanes may return to their peak capacity, which decays over two minutes.
constexpr double kPeakDecay = 0.9998;  // Per update.
constexpr Duration kCompetitionTimeout = 3s;
constexpr double kProtectedAudioCost = 1.5;
// TCP's slow start overflows the queue for this long. More delay or loss than the others means a fall of the capacity.
constexpr Duration kSlowStartTime = 1500ms;
constexpr Duration kMaxCompetingDelay = 250ms;
constexpr double kMaxCompetingLoss = 0.4;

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
constexpr double kMinPolicedProbeGrowth = 0.036;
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

// A lossy path delivers more when it is sent more, and a bottleneck does not.
bool is_saturating(const Delivery& before, const Delivery& after) {
  const double send_rise = after.send_rate / std::max(before.send_rate, kMinCapacity) - 1;
  return send_rise > kMinRevokingRise &&
         after.delivered_rate < before.delivered_rate * (1 + send_rise * kMaxRevokingYield) &&
         after.get_loss() - 2 * after.get_loss_deviation() > before.get_loss();
}

Duration add_delay_noise(Duration delay) { return delay + std::min(delay / 2, kMaxDelayNoise); }

}  // namespace

void CapacityEstimator::update_estimate(Instant now, const LanePool& pool, const RateNeeds& needs) {
  needs_ = needs;
  peak_capacity_ = phase_ == Phase::kUnlimited ? DataRate() : std::max(capacity_, peak_capacity_ * kPeakDecay);
  track_path_delay(now, pool);
  track_path_loss(now, pool);
  if (phase_ == Phase::kBackoff) return continue_backoff(now, pool);
  if (phase_ == Phase::kCompete) {
    if (now - queue_change_time_ > kCompetitionTimeout || now - phase_start_time_ > kCapacityLifetime)
      return enter_phase(now, Phase::kHold);
    if (now - phase_start_time_ < kSlowStartTime) detector_.restart_detection(now);
  }
  if (std::optional<SampleRange> range = detector_.detect_congestion(now, pool, get_thresholds())) {
    // The first period may have begun before the congestion.
    range->reported_after = std::max(range->reported_after + (now - range->reported_after) / 3, now - kLongRateWindow);
    const Delivery signal = pool.sum_delivery(*range);
    const bool is_fall = add_path_loss(signal.delivered_rate) < probe_start_capacity_ * kCapacityFallShare;
    if (phase_ != Phase::kProbe || is_fall) return start_backoff(now, pool, signal);
    return end_probe(
        now, std::ranges::max(signal, pool.sum_delivery({now - kLongRateWindow}), {}, &Delivery::delivered_rate));
  }
  if (phase_ == Phase::kUnlimited) retest_lossy_path(now, pool);
  if (phase_ == Phase::kHold) continue_hold(now, pool);
  if (phase_ == Phase::kProbe) continue_probe(now, pool);
}

void CapacityEstimator::adopt_capacity(Instant now, DataRate capacity) {
  capacity_ = capacity;
  enter_phase(now, capacity > DataRate() ? Phase::kHold : Phase::kUnlimited);
}

bool CapacityEstimator::has_queue() const { return queue_delay_ > kHoldMargin.queue_delay; }

void CapacityEstimator::enter_phase(Instant now, Phase phase) {
  phase_ = phase;
  phase_start_time_ = now;
  if (phase != Phase::kProbe) detector_.restart_detection(now);
  if (phase != Phase::kUnlimited) return;
  capacity_ = {};
  is_policed_ = false;
}

CongestionThresholds CapacityEstimator::get_thresholds() const {
  const bool is_unlimited = phase_ == Phase::kUnlimited;
  const CongestionThresholds& margin = is_unlimited ? kUnlimitedMargin : is_probing() ? kProbeMargin : kHoldMargin;
  return {path_loss_, std::max(path_loss_, is_unlimited ? kMaxUntestedLoss : 0) + margin.loss,
          path_delay_ + margin.queue_delay, margin.loss_period_count};
}

DataRate CapacityEstimator::add_path_loss(DataRate delivered_rate) const {
  return std::max(delivered_rate * (1 / (1 - std::min(path_loss_, kMaxCompensatedLoss))), kMinCapacity);
}

void CapacityEstimator::track_path_delay(Instant now, const LanePool& pool) {
  if (const Delivery recent = pool.sum_delivery({now - kQueueWindow}); recent.datagram_count > 0) {
    path_delay_ -= std::max(path_delay_ - add_delay_noise(recent.queue_delay), 0us) / kPathDelaySmoothing;
    if (recent.queue_delay > kMinConclusiveQueueDelay &&
        abs(recent.queue_delay - long_queue_delay_) > kMinQueueChange) {
      long_queue_delay_ = recent.queue_delay;
      queue_change_time_ = now;
    }
    if (is_competing()) path_delay_ = std::min(add_delay_noise(recent.queue_delay), kMaxCompetingDelay);
    queue_delay_ = std::max(recent.queue_delay - path_delay_, 0us);
  }
}

void CapacityEstimator::track_path_loss(Instant now, const LanePool& pool) {
  const Delivery latest = pool.sum_delivery({std::exchange(update_time_, now), phase_start_time_});
  if (phase_ == Phase::kBackoff || detector_.has_queue() || detector_.has_lasting_loss()) return;
  // A queue of a few packets overflows below the detector's margin. Parity for that loss would keep it full.
  if (phase_ == Phase::kHold &&
      pool.sum_delivery({now - kLongRateWindow}).queue_delay > path_delay_ + kProbeMargin.queue_delay)
    return;
  const double weight = std::min(
      {to_seconds(latest.duration) / to_seconds(kLossAveragingTime), latest.datagram_count / kLossAveragingCount, 1.0});
  const double change = std::min(latest.get_loss() - path_loss_, kMaxTrackedLossRise);
  const double max_loss = phase_ == Phase::kProbe ? probe_start_loss_ : std::max(tested_loss_, kMaxUntestedLoss);
  path_loss_ = std::min(path_loss_ + change * weight, max_loss);
  tested_loss_ = std::min(tested_loss_, path_loss_ + kHoldMargin.loss);
}

void CapacityEstimator::start_backoff(Instant now, const LanePool& pool, const Delivery& signal) {
  // The last test met a bottleneck after all.
  const bool is_confirmed = now - lossy_path_time_ < kVerdictTrialTime && is_saturating(lossy_path_test_, signal);
  if (is_confirmed) {
    path_delay_ = 0us;
    path_loss_ = tested_loss_ = 0;
    track_path_delay(now, pool);
  }
  peak_capacity_ = std::max(signal.get_loss() > kMaxCompetingLoss ? DataRate() : peak_capacity_, signal.delivered_rate);
  retest_send_rate_.reset();
  backoff_ = {.signal = signal,
              .delivered_rate = signal.delivered_rate,
              .previous_capacity = capacity_,
              .start_queue_delay = queue_delay_,
              .max_queue_delay = queue_delay_,
              .test_queue_delay = queue_delay_,
              .test_range = {now, now},
              .is_confirmed = is_confirmed};
  enter_phase(now, Phase::kBackoff);
}

// Other traffic can make an overflow look like the path's loss. The copies for that loss then sustain it, and cause no
// new signal. So a verdict that discards a capacity holds only near the rates at which it was tested.
void CapacityEstimator::retest_lossy_path(Instant now, const LanePool& pool) {
  if (!retest_send_rate_ || path_loss_ <= kMaxCompensatedLoss || now - phase_start_time_ < kLongRateWindow) return;
  const Delivery recent = pool.sum_delivery({now - kLongRateWindow, phase_start_time_});
  if (recent.send_rate > *retest_send_rate_ && has_overflow_loss(recent)) start_backoff(now, pool, recent);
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
  if (!backoff_.is_confirmed && is_signal_refuted(now, pool)) {
    const double lasting_loss = pool.sum_delivery({now - kQueueWindow}).get_loss();
    tested_loss_ = path_loss_ =
        std::max(path_loss_, std::min(lasting_loss, backoff_.signal.get_loss()) - kProbeMargin.loss);
    if (lasting_loss > kMinSevereLoss) {
      lossy_path_time_ = now;
      lossy_path_test_ = backoff_.signal;
    }
    return adopt_capacity(now, backoff_.previous_capacity);
  }
  backoff_.max_queue_delay = std::max(backoff_.max_queue_delay, queue_delay_);
  // A known capacity signals so early that the signal includes deliveries from before its fall.
  const bool had_capacity = backoff_.previous_capacity > DataRate();
  const Instant window_start = phase_start_time_ - (had_capacity ? 0us : kQueueWindow);
  const Delivery recent = pool.sum_delivery({std::max(now - kLongRateWindow, window_start)});
  if (is_saturating(backoff_.signal, recent) && recent.duration >= kMinTestDuration && has_overflow_loss(recent))
    backoff_.is_confirmed = true;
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
  if (needs_larger_sample(now, test)) return;
  const Duration queue_change = queue_delay_ - std::exchange(backoff_.test_queue_delay, queue_delay_);
  backoff_.test_range.reported_after = now;
  if (!has_queue() || queue_change >= -kMinQueueChange)
    judge_test(now, test, queue_change > kMinQueueChange, has_grown);
}

// Without any queue, the only evidence of a bottleneck is that the loss has fallen, which a small sample shows by
// chance.
bool CapacityEstimator::needs_larger_sample(Instant now, const Delivery& test) const {
  const double signal_loss = backoff_.signal.get_loss();
  const double deviation =
      std::hypot(std::sqrt(signal_loss / (test.datagram_count + 1)), backoff_.signal.get_loss_deviation());
  return may_be_lossy_path() && test.get_loss() < signal_loss &&
         test.get_loss() > signal_loss - kMinLossFallDeviationCount * deviation && !is_loss_independent(test) &&
         now - phase_start_time_ < kMaxExtendedTestDuration;
}

bool CapacityEstimator::may_be_lossy_path() const {
  return !backoff_.is_confirmed && backoff_.max_queue_delay < kMaxPolicerDelay &&
         backoff_.signal.get_loss() < kMaxRandomSignalLoss;
}

void CapacityEstimator::judge_test(Instant now, const Delivery& test, bool is_growing, bool has_grown) {
  // The lanes' own queue can neither stand nor grow while they send much less than arrived.
  const DataRate max_low_rate = std::max(backoff_.delivered_rate, backoff_.signal.delivered_rate) * kMaxLowRateShare;
  const bool is_rate_low = std::max(test.send_rate, needs_.audio_rate * kProtectedAudioCost) < max_low_rate;
  const bool is_step = backoff_.start_queue_delay > kMinConclusiveQueueDelay &&
                       backoff_.max_queue_delay < backoff_.start_queue_delay + kMinConclusiveQueueDelay;
  const bool is_longer_path = is_step && is_rate_low && queue_delay_ > backoff_.start_queue_delay / 2 &&
                              backoff_.previous_capacity == DataRate();
  // A queue stops growing when it is full, and no test drains it while the audio alone exceeds what it delivers.
  const bool is_full = backoff_.delivered_rate < std::min(needs_.audio_rate, backoff_.signal.send_rate) * kBackoffGain;
  const bool is_bottleneck = !is_longer_path && (backoff_.is_confirmed || (has_grown && (is_growing || is_full)) ||
                                                 is_bottleneck_confirmed(test));
  const bool is_long = std::max(test.queue_delay, queue_delay_) > kMinConclusiveQueueDelay;
  const bool has_cross_traffic = (has_grown && is_growing && is_rate_low && !is_step) ||
                                 (!is_bottleneck && backoff_.previous_capacity > DataRate());
  if (has_cross_traffic && has_queue() && backoff_.delivered_rate > kMinCompetingRate && !is_policed_) {
    // That traffic has taken what the earlier backoffs yielded.
    capacity_ = backoff_.previous_capacity = std::max(backoff_.previous_capacity, peak_capacity_ * kHoldGain);
    queue_change_time_ = now;
    if (is_long && capacity_ > needs_.audio_rate * kSufficientHeadroom) return enter_phase(now, Phase::kCompete);
  }
  // Audio may be shed on the verdict, so a small sample with only loss as evidence must give it twice.
  const bool is_doubtful = is_bottleneck && capacity_ == DataRate() && test.get_loss() > kMinSevereLoss &&
                           test.get_loss_deviation() > kMaxTestLossDeviation;
  if (!is_doubtful || std::exchange(backoff_.is_repeated, true)) finish_backoff(now, test, is_bottleneck);
}

bool CapacityEstimator::is_bottleneck_confirmed(const Delivery& test) const {
  if (!has_queue()) {
    // The delay also falls while the lanes learn a new jitter, but the loss then stays.
    const bool has_drained = backoff_.max_queue_delay > queue_delay_ + kMinQueueChange &&
                             test.get_loss() < std::max(path_loss_, kMaxUntestedLoss) + kHoldMargin.loss;
    return has_drained || !is_loss_independent(test);
  }
  // The delay stands, which a full queue does while audio or other traffic overloads it. A longer path never varies.
  const bool has_loss = test.get_loss() - test.get_loss_deviation() > path_loss_;
  const bool has_varied =
      backoff_.max_queue_delay > std::min(backoff_.start_queue_delay, queue_delay_) + kMinConclusiveQueueDelay;
  const bool is_known = backoff_.previous_capacity > DataRate() ||
                        (capacity_ > DataRate() && test.queue_delay > kMinConclusiveQueueDelay);
  return has_varied || (has_loss && is_known) || has_overflow_loss(test) || !is_loss_independent(test);
}

void CapacityEstimator::finish_backoff(Instant now, const Delivery& test, bool is_bottleneck) {
  if (is_bottleneck) {
    // Audio is not paced below its own rate, so the test may have overloaded the bottleneck too.
    const bool was_test_below = test.delivered_rate < backoff_.delivered_rate * kHoldGain &&
                                test.send_rate * (1 - kMaxUntestedLoss) < add_path_loss(backoff_.delivered_rate) &&
                                !has_queue();
    const double deviation = test.get_loss_deviation();
    if (was_test_below) path_loss_ = std::max(path_loss_, test.get_loss() - deviation / 2);
    path_loss_ = std::min({path_loss_, test.get_loss() + 2 * deviation, kMaxBottleneckPathLoss});
    capacity_ = add_path_loss(backoff_.delivered_rate);
    // A delay that never changed is a longer path, which ends no policer.
    const Duration constant_delay = is_policed_ ? std::min(queue_delay_, backoff_.start_queue_delay) : 0us;
    is_policed_ = backoff_.max_queue_delay - constant_delay < kMaxPolicerDelay;
    if (capacity_ < backoff_.previous_capacity * kCapacityFallShare || backoff_.previous_capacity == DataRate()) {
      failed_probe_count_ = 0;
    }
  } else {
    lossy_path_time_ = now;
    lossy_path_test_ = test;
    path_loss_ = std::min(test.get_loss(), (test.get_loss() + backoff_.signal.get_loss()) / 2);
    if (backoff_.previous_capacity > DataRate()) retest_send_rate_ = backoff_.signal.send_rate * kMaxUntestedRateRatio;
    capacity_ = path_loss_ > kMaxCompensatedLoss ? DataRate() : backoff_.previous_capacity;
    path_delay_ += add_delay_noise(std::exchange(queue_delay_, 0us));
  }
  tested_loss_ = path_loss_ + kUnlimitedMargin.loss;
  adopt_capacity(now, capacity_);
}

// True if the test's loss is much closer to that of the signal than to what a bottleneck would cause at its rate.
bool CapacityEstimator::is_loss_independent(const Delivery& test) const {
  const double signal_loss = backoff_.signal.get_loss();
  const double overflow = 1 - backoff_.signal.delivered_rate / std::max(test.send_rate, kMinCapacity);
  if (std::max(signal_loss, test.get_loss()) < path_loss_ + kProbeMargin.loss) return true;
  // No bottleneck explains this loss below the rate that it has delivered.
  if (may_be_lossy_path() && overflow < 0 && test.get_loss() > kMaxBottleneckPathLoss &&
      test.datagram_count > kMinPreciseDatagramCount)
    return true;
  // A small sample must not confirm a bottleneck that would cost the redundancy of audio.
  const double deviation = std::hypot(test.get_loss_deviation(), backoff_.signal.get_loss_deviation());
  const bool is_ambiguous = has_queue() || overflow > signal_loss - kHoldMargin.loss;
  // But if much is lost and the rate has hardly changed, the copies for a lossy path would collapse a bottleneck.
  const bool may_be_policed = test.get_loss() > kMaxCompetingLoss && backoff_.max_queue_delay < kMaxPolicerDelay;
  const bool is_severe = (has_overflow_loss(test) || may_be_policed) && test.datagram_count > kMinPreciseDatagramCount;
  if (is_severe && std::abs(overflow - signal_loss) < kMinLossSeparation) return false;
  const double noise = is_ambiguous ? deviation * (is_severe ? 0.5 : kVerdictDeviationCount) : 0;
  if (overflow > signal_loss) return test.get_loss() < (2 * signal_loss + overflow) / 3 + noise;
  const double remaining_loss = std::max(overflow, std::min(kMaxUntestedLoss, signal_loss * kMaxRandomLossShare));
  return test.get_loss() > (signal_loss + remaining_loss) / 2 - noise;
}

void CapacityEstimator::continue_hold(Instant now, const LanePool& pool) {
  const Duration elapsed = now - phase_start_time_;
  // Audio may exceed the send rate, and so shows when other traffic has left the bottleneck.
  if (const Delivery recent = pool.sum_delivery({now - kRateWindow});
      elapsed >= kRateWindow && recent.duration >= kMinTestDuration &&
      recent.delivered_rate > capacity_ * kMinRefutingRatio)
    capacity_ = recent.delivered_rate;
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
  Delivery recent = pool.sum_delivery({now - kRateWindow, phase_start_time_});
  if (recent.lost_bytes > 0) recent = pool.sum_delivery({now - kLongRateWindow, phase_start_time_});
  const DataRate throughput = std::min(add_path_loss(recent.delivered_rate), recent.send_rate);
  if (recent.duration >= kMinTestDuration && throughput > probe_start_capacity_ * kMinCapacityRise) {
    capacity_ = std::max(capacity_, throughput);
  }
  const double rise = capacity_ / probe_start_capacity_;
  if (capacity_ >= std::max(needs_.media_cost, probe_start_capacity_) * kSufficientHeadroom) {
    return enter_phase(now, Phase::kUnlimited);
  }
  if (capacity_ >= needs_.media_cost * kUnprobedHeadroom) return enter_phase(now, Phase::kHold);
  const double growth =
      std::min((is_policed_ ? kMinPolicedProbeGrowth : kMinProbeGrowth) + kGrowthPerRise * (rise - 1), kMaxProbeGrowth);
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
    case Phase::kCompete:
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
