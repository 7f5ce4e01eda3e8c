#include "link/rate/trunk/capacity_estimator.h"

#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// A period lasts until it has this many datagrams, or this long, unless it has this much queue delay.
constexpr double kMinPeriodDatagramCount = 10;
constexpr Duration kMaxPeriodDuration = 100ms;
constexpr Duration kMinUrgentQueueDelay = 20ms;

// The evidence of PathModel that requests frequent reports, starts a backoff, and confirms a bottleneck after a long
// and after a short test.
constexpr double kReportingEvidence = -7;
constexpr double kBackoffEvidence = 1.5;
constexpr double kConfirmingEvidence = 4.9;
constexpr double kConclusiveEvidence = 6.5;
// Below the first, the capacity has risen. Below the second, there was no bottleneck.
constexpr double kMinHoldEvidence = 0.5;
constexpr double kRefutingEvidence = -1;
// After severe loss has been measured at two rates. Each further test would interrupt the copies that this loss needs.
constexpr double kRandomLossEvidence = -6;
// A probe starts from the first, and ends at the second.
constexpr double kProbeStartEvidence = 2;
constexpr double kProbeEndEvidence = 4.5;

// A backoff's test needs this much feedback on datagrams that were sent at its rate.
constexpr Duration kMinTestDuration = 100ms;
constexpr Duration kMaxTestDuration = 400ms;
constexpr Duration kMaxAmbiguousTestDuration = 600ms;
constexpr double kMinTestDatagramCount = 50;
// A refuted bottleneck that returns within this time needs only kBackoffEvidence.
constexpr Duration kRepeatedTestTime = 1500ms;
// A longer queue must drain at once, so it gets no test.
constexpr Duration kMaxTestedDelay = 60ms;
// Audio is not paced below its own rate. Beyond this share of the capacity, the test therefore raises the rate, to this
// multiple of the audio. If audio is a smaller share of the media, holding back the video is test enough.
constexpr double kMaxBackoffAudioShare = 0.6;
constexpr double kAudioTestGain = 2.5;
constexpr double kMinTestedAudioShare = 0.3;
// Replaces kAudioTestGain at a severe loss, whose copies must fit while the test lasts.
constexpr double kSevereLossTestGain = 3.2;
// A known capacity that falls below this share of itself and of the audio is tested again.
constexpr double kMinUntestedFallShare = 0.5;
// A path delay from this on makes acknowledgements late.
constexpr Duration kMinLongerPathDelay = 20ms;

// The path's loss is averaged over whichever is longer, and stays within the tolerance of the model's.
constexpr Duration kLossAveragingTime = 700ms;
constexpr double kLossAveragingCount = 300;
constexpr double kLossTolerance = 0.04;
// The loss of a period with this multiple of the capacity is partly overflow.
constexpr double kMinOverflowRatio = 1.1;
// A bottleneck whose queue stays below this is a policer.
constexpr Duration kMaxPolicerDelay = 5ms;

// The send rate is a share of the capacity, less what drains the queue in kDrainTime. Pacing below the capacity keeps
// bursts in the lanes' own queues, where audio overtakes them.
constexpr double kBackoffGain = 0.85;
constexpr double kHoldGain = 0.95;
constexpr double kMinGain = 0.2;
constexpr Duration kDrainTime = 250ms;

// The pause before a probe grows by this with each failed probe.
constexpr Duration kProbeInterval = 500ms;
constexpr int kMaxProbeIntervalCount = 4;
constexpr Duration kMaxProbedQueueDelay = 12ms;
// While the media takes at most this share, none is shed, and probes serve only admission and the flows that have left.
constexpr double kMaxFittingShare = 0.85;
constexpr Duration kFittingProbeInterval = 4s;
// The flows that have left a bottleneck would return if it had room.
constexpr Duration kDemandHalfLife = 20s;
// A probe has lifted the limit at this multiple of both the needed rate and the previous capacity.
constexpr double kSufficientHeadroom = 1.35;
// A capacity of this multiple of the needed rate calls for no probe, and is forgotten after kCapacityLifetime.
constexpr double kUnprobedHeadroom = 2.5;
constexpr Duration kCapacityLifetime = 20s;

// A probe's growth per feedback delay, which is a round trip plus kDetectionDelay: without evidence of a bottleneck,
// near the known capacity, and at most. It grows by kGrowthPerRise times the rise of the capacity beyond
// kMaxEstimateError, below which the probe has only corrected a low estimate.
constexpr Duration kDetectionDelay = 100ms;
constexpr double kRefutedProbeGrowth = 0.2;
constexpr double kFirstProbeGrowth = 0.1;
constexpr double kRepeatedProbeGrowth = 0.05;
constexpr double kMaxProbeGrowth = 0.5;
constexpr double kGrowthPerRise = 1.8;
constexpr double kMaxEstimateError = 1.25;
// The throughput over these times is a lower bound of the capacity. In a probe, a smaller rise than this may be noise.
constexpr Duration kProbeThroughputWindow = 200ms;
constexpr Duration kHoldThroughputWindow = 500ms;
constexpr double kMinCapacityRise = 1.04;
// A probe sends at most these multiples of the delivered rate: at first, and once the capacity has risen far.
constexpr double kMinProbeLead = 1.15;
constexpr double kMaxProbeLead = 2;

}  // namespace

void CapacityEstimator::adopt_capacity(Instant now, DataRate capacity) {
  model_ = PathModel(capacity);
  capacity_ = capacity;
  enter_phase(now, capacity > DataRate() ? Phase::kHold : Phase::kUnlimited);
}

void CapacityEstimator::update_estimate(Instant now, const LanePool& pool, const RateNeeds& needs) {
  needs_ = needs;
  const Duration elapsed = now - std::exchange(update_time_, now);
  peak_demand_ =
      std::max(needs.media_cost, peak_demand_ * std::exp2(-to_seconds(elapsed) / to_seconds(kDemandHalfLife)));
  const Delivery period = pool.sum_delivery({period_start_time_});
  if (period.datagram_count > 0) period_delay_ = period.queue_delay;
  cross_traffic_.update_state(now, pool, needs.audio_rate);
  // The backlog of an outage and the callers' recovery overflow a bottleneck, whose capacity has not changed.
  bound_capacity_after_outage(now, pool);
  // The rate of the first acknowledgements after an outage is too inexact to raise that capacity by itself.
  if (needs.follows_outage &&
      get_capacity() >
          std::min(period.delivered_rate, pool.sum_delivery({now - kProbeThroughputWindow}).delivered_rate)) {
    period_start_time_ = now;
    enter_phase(now, Phase::kHold);
  } else {
    if (period.datagram_count >= kMinPeriodDatagramCount || period.duration >= kMaxPeriodDuration ||
        period.queue_delay > model_.get_bottleneck_fit().path_delay + kMinUrgentQueueDelay) {
      add_period(now, period);
    }
    if (const Phase phase = choose_phase(now, pool); phase != phase_) enter_phase(now, phase);
  }
  queue_delay_ = is_competing() ? 0us : std::max(period_delay_ - get_fit().path_delay, 0us);
  if (is_probing()) return continue_probe(now, pool);
  DataRate fitted_capacity = get_fit().capacity;
  // The rate of a single period can be a multiple of the true one, and the model may follow it.
  if (phase_ == Phase::kHold && fitted_capacity > capacity_ && !has_severe_random_loss()) {
    const DataRate sent_rate = pool.sum_delivery({now - kProbeThroughputWindow}).send_rate;
    fitted_capacity = std::min(fitted_capacity, std::max(capacity_, sent_rate * kMaxEstimateError));
  }
  capacity_ = is_competing() ? cross_traffic_.get_rate_share() : fitted_capacity;
  if (phase_ == Phase::kHold && !get_fit().has_queue)
    capacity_ = std::max(capacity_, measure_throughput(now, pool, kHoldThroughputWindow));
  if (!is_probed_capacity_valid(now, pool)) probed_capacity_ = {};
  capacity_ = std::max(capacity_, probed_capacity_);
  if (capacity_ * kSufficientHeadroom < probe_start_capacity_) failed_probe_count_ = 0;
}

// A bottleneck that is first found after an outage carries at least the rate that arrived before it. The trunks measure
// far less, since they share it with the callers' links to remote relays. A single trunk that has collapsed behind a
// long queue looks like an outage too, so it gets no such bound.
void CapacityEstimator::bound_capacity_after_outage(Instant now, const LanePool& pool) {
  if (!needs_.follows_outage) {
    const Delivery recent = pool.sum_delivery({now - kHoldThroughputWindow});
    if (recent.duration > kProbeThroughputWindow) rate_before_outage_ = recent.delivered_rate;
  } else if (phase_ != Phase::kUnlimited && !is_competing() && pool.is_bottleneck_shared() &&
             get_fit().capacity < rate_before_outage_ * kHoldGain) {
    adopt_capacity(now, rate_before_outage_);
  }
}

// On a thin lossy link, the model's fit can be below the rate that a probe has just delivered.
bool CapacityEstimator::is_probed_capacity_valid(Instant now, const LanePool& pool) const {
  if (phase_ != Phase::kHold || capacity_ * kMaxEstimateError < probed_capacity_) return false;
  return now - phase_start_time_ <= kHoldThroughputWindow ||
         (queue_delay_ <= kMinUrgentQueueDelay &&
          pool.sum_delivery({now - kHoldThroughputWindow}).get_loss() <= path_loss_ + 2 * kLossTolerance);
}

const PathFit& CapacityEstimator::get_fit() const {
  return phase_ == Phase::kUnlimited ? model_.get_unlimited_fit() : model_.get_bottleneck_fit();
}

// Such loss first passes for overflow, and the rate falls far below the capacity. So the rate that was sent does not
// bound the capacity that the model finds once it has told the two apart.
bool CapacityEstimator::has_severe_random_loss() const { return get_fit().random_loss > kMaxUsualLoss; }

// Before random loss. Zero until the phase has feedback for half of window.
DataRate CapacityEstimator::measure_throughput(Instant now, const LanePool& pool, Duration window) const {
  const Delivery recent = pool.sum_delivery({now - window, phase_start_time_});
  if (recent.duration < window / 2) return {};
  return std::min(recent.delivered_rate * (1 / (1 - std::min(path_loss_, recent.get_loss()))), recent.send_rate);
}

void CapacityEstimator::add_period(Instant now, const Delivery& period) {
  const bool was_ambiguous = needs_reports();
  period_start_time_ = now;
  // The copies for that loss may overflow the bottleneck at the same fraction, so they are judged as a new event.
  if (phase_ == Phase::kUnlimited && displaced_capacity_ > DataRate() &&
      period.send_rate > displaced_capacity_ * kMaxProbeLead) {
    displaced_capacity_ = {};
    lossy_path_time_ = kDistantPast;
    model_ = PathModel();
  }
  model_.add_period(period, phase_ != Phase::kUnlimited);
  if (phase_ == Phase::kHold || is_probing()) model_.assume_bottleneck();
  const PathFit& bottleneck = model_.get_bottleneck_fit();
  is_bottleneck_full_ = bottleneck.has_queue || period.send_rate > bottleneck.capacity * kMinOverflowRatio;
  if (is_bottleneck_full_) {
    const Duration max_delay = is_policed() ? buffer_delay_ + kMaxPolicerDelay / 16 : 2 * kMaxPolicerDelay;
    buffer_delay_ = std::clamp(period.queue_delay - bottleneck.path_delay, buffer_delay_ * 9 / 10, max_delay);
  }
  if (!is_bottleneck_full_ || model_.get_evidence() < kRefutingEvidence) {
    const double weight = std::min({to_seconds(period.duration) / to_seconds(kLossAveragingTime),
                                    period.datagram_count / kLossAveragingCount, 1.0});
    mean_loss_ += (period.get_loss() - mean_loss_) * weight;
  }
  if (is_backing_off())
    return loss_response_.add_period(period, /*may_be_raised=*/now - phase_start_time_ > needs_.round_trip_time);
  const PathFit& fit = get_fit();
  if (was_ambiguous && !needs_reports() && fit.path_delay > kMinLongerPathDelay) lossy_path_time_ = now;
  mean_loss_ = std::min(mean_loss_, std::max(fit.random_loss + kLossTolerance, kMaxUsualLoss));
  path_loss_ = std::max(mean_loss_, fit.random_loss - kLossTolerance);
}

CapacityEstimator::Phase CapacityEstimator::choose_phase(Instant now, const LanePool& pool) const {
  if (cross_traffic_.get_rate_share() > DataRate()) return Phase::kCompete;
  const double evidence = model_.get_evidence();
  const bool is_capacity_ample = capacity_ >= peak_demand_ * kUnprobedHeadroom;
  switch (phase_) {
    case Phase::kUnlimited:
      return evidence > kBackoffEvidence ? Phase::kBackoff : phase_;
    case Phase::kBackoff:
      return evaluate_test(now, pool);
    case Phase::kCompete:
      return evidence > get_required_evidence(now) ? Phase::kHold : Phase::kUnlimited;
    case Phase::kHold:
      // Severe random loss would look the same.
      if (get_fit().capacity < std::min(capacity_, needs_.audio_rate) * kMinUntestedFallShare &&
          period_delay_ < kMaxTestedDelay)
        return Phase::kBackoff;
      if (is_capacity_ample) return now - phase_start_time_ < kCapacityLifetime ? phase_ : Phase::kUnlimited;
      return evidence < kMinHoldEvidence || is_probe_due(now) ? Phase::kProbe : phase_;
    case Phase::kProbe:
      if (evidence > kProbeEndEvidence) return Phase::kHold;
      // The copies for severe loss need a multiple of the media's cost at once.
      if (evidence < kMinHoldEvidence && has_severe_random_loss()) return Phase::kUnlimited;
      // The flows that have left return at once to a region pair without a limit, so it must have room for them too.
      if (capacity_ >= std::max(std::max(needs_.media_cost, probe_start_capacity_) * kSufficientHeadroom, peak_demand_))
        return Phase::kUnlimited;
      return is_capacity_ample ? Phase::kHold : phase_;
  }
  return phase_;
}

CapacityEstimator::Phase CapacityEstimator::evaluate_test(Instant now, const LanePool& pool) const {
  const double evidence = model_.get_evidence();
  const bool is_complete = evidence < kRefutingEvidence || is_test_complete(pool);
  if (period_delay_ < kMaxTestedDelay && loss_response_.indicates_random_loss(is_complete)) return Phase::kUnlimited;
  if (!is_complete) return Phase::kBackoff;
  return evidence > get_required_evidence(now) ? Phase::kHold : Phase::kUnlimited;
}

// Load that has fallen below the capacity cannot complete the test. Holding that capacity sheds nothing, and keeps the
// copies for the past loss from overflowing it again. The media's cost counts only the loss that is no overflow.
double CapacityEstimator::get_required_evidence(Instant now) const {
  const double cost_ratio = get_repair_cost_factor(get_fit().random_loss) / get_repair_cost_factor(path_loss_);
  const bool fits_capacity = needs_.media_cost * cost_ratio < capacity_ * kMaxFittingShare;
  return fits_capacity || now - lossy_path_time_ < kRepeatedTestTime ? kBackoffEvidence : kConfirmingEvidence;
}

bool CapacityEstimator::is_test_complete(const LanePool& pool) const {
  const Delivery test = pool.sum_delivery({phase_start_time_, phase_start_time_});
  if (loss_response_.is_ambiguous() && period_delay_ < kMaxTestedDelay)
    return test.duration >= kMaxAmbiguousTestDuration;
  const bool has_feedback = test.duration >= kMinTestDuration && test.datagram_count >= kMinTestDatagramCount;
  return test.duration >= kMaxTestDuration ||
         (model_.get_evidence() > kConclusiveEvidence && (has_feedback || queue_delay_ > kMaxTestedDelay));
}

bool CapacityEstimator::is_probe_due(Instant now) const {
  const bool has_displaced_flows = peak_demand_ > capacity_ * kUnprobedHeadroom;
  const Duration interval = needs_.media_cost < capacity_ * kMaxFittingShare && !has_displaced_flows
                                ? kFittingProbeInterval
                                : kProbeInterval * std::min(failed_probe_count_ + 1, kMaxProbeIntervalCount);
  return now - phase_start_time_ >= interval && queue_delay_ < kMaxProbedQueueDelay && !is_bottleneck_full_;
}

void CapacityEstimator::enter_phase(Instant now, Phase phase) {
  if (is_probing())
    failed_probe_count_ = capacity_ > probe_start_capacity_ * kSufficientHeadroom ? 0 : failed_probe_count_ + 1;
  if (phase == Phase::kUnlimited) {
    if (is_backing_off()) lossy_path_time_ = now;
    model_.reject_bottleneck(loss_response_.is_measured() ? kRandomLossEvidence : kRefutingEvidence);
  } else if (phase == Phase::kBackoff && phase_ == Phase::kHold) {
    model_.limit_evidence(capacity_, 0);
    displaced_capacity_ = capacity_;
  } else if (phase == Phase::kHold) {
    displaced_capacity_ = {};
  } else if (phase == Phase::kProbe) {
    const DataRate start_capacity =
        has_severe_random_loss() ? get_fit().capacity : std::min(get_fit().capacity, capacity_);
    model_.limit_evidence(get_fit().capacity, kProbeStartEvidence);
    probe_rate_ = probe_start_capacity_ = capacity_ = std::max(start_capacity, probed_capacity_ * kHoldGain);
  }
  loss_response_ = {};
  phase_ = phase;
  phase_start_time_ = now;
}

void CapacityEstimator::continue_probe(Instant now, const LanePool& pool) {
  const DataRate throughput = measure_throughput(now, pool, kProbeThroughputWindow);
  if (throughput > probe_start_capacity_ * kMinCapacityRise) capacity_ = std::max(capacity_, throughput);
  probed_capacity_ = capacity_;
  const double min_growth = model_.get_evidence() < kMinHoldEvidence ? kRefutedProbeGrowth
                            : failed_probe_count_ == 0               ? kFirstProbeGrowth
                                                                     : kRepeatedProbeGrowth;
  const double rise = capacity_ / probe_start_capacity_;
  const double growth =
      std::clamp(min_growth + kGrowthPerRise * (rise - kMaxEstimateError), min_growth, kMaxProbeGrowth);
  const double step = growth * to_seconds(kTrunkReportInterval) / to_seconds(needs_.round_trip_time + kDetectionDelay);
  probe_rate_ =
      std::clamp(probe_rate_ * (1 + step), capacity_, capacity_ * std::min(kMinProbeLead * rise, kMaxProbeLead));
}

DataRate CapacityEstimator::get_send_rate() const {
  if (is_probing()) return probe_rate_;
  if (is_backing_off() && needs_.audio_rate > capacity_ * kMaxBackoffAudioShare && period_delay_ < kMaxTestedDelay &&
      needs_.audio_rate > needs_.media_cost * kMinTestedAudioShare && !needs_.follows_outage)
    return needs_.audio_rate * (loss_response_.has_severe_loss() ? kSevereLossTestGain : kAudioTestGain);
  const double gain = (is_backing_off() ? kBackoffGain : 1) - to_seconds(queue_delay_) / to_seconds(kDrainTime);
  return capacity_ * std::clamp(gain, kMinGain, kHoldGain);
}

bool CapacityEstimator::is_policed() const {
  return get_capacity() > DataRate() && !is_competing() && buffer_delay_ < kMaxPolicerDelay;
}

bool CapacityEstimator::needs_reports() const {
  return phase_ != Phase::kUnlimited || (model_.get_evidence() > kReportingEvidence && is_bottleneck_full_);
}

}  // namespace wovenline
