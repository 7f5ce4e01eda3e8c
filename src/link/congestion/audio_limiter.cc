#include "link/congestion/audio_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// The share of the delivered rate that audio keeps when it is shed, less the control traffic of each trunk. A burst of
// new calls keeps less, since their handshakes cross the link too.
constexpr double kKeptShare = 0.76;
constexpr double kBurstKeptShare = 0.5;
constexpr double kMinBurstRatio = 1.5;
// Bounds the harm of one wrong measurement.
constexpr double kMinKeptShare = 0.3;
// Failover and handshakes crowd the trunks out for a moment, so a known capacity falls to at most this share at once.
constexpr double kMinCapacityRatio = 0.7;
// Of the audio, while it is tried whether all of it fits.
constexpr double kTrialCapacityRatio = 1.3;
// Shares of the capacity: for restored audio with its overhead, and for all traffic.
constexpr double kMaxUtilization = 0.92;
constexpr double kPacingGain = 0.97;
// The bytes that arrive per byte of audio, in full datagrams and in those of one packet.
constexpr double kMinCostFactor = 1.04;
constexpr double kMaxCostFactor = 1.5;
// Established audio that exceeds the capacity is shed after this time, for which a flow that has moved counts twice.
constexpr Duration kMaxExcessTime = 250ms;
// Beyond a round trip: the age of a report, and the repair of what was sent before.
constexpr Duration kSettlingTime = 150ms;
// The least duration of a measurement without and with padding. It measures a loss fraction to about 0.08.
constexpr Duration kHoldingPeriod = 150ms;
constexpr Duration kProbePeriod = 100ms;
constexpr double kMinPeriodDatagramCount = 30;
constexpr int kMaxPeriodRatio = 2;
// The time from a failed probe to the next grows to this many holding periods.
constexpr int kMaxHoldingPeriodCount = 4;
// One period can hold an outage or a host's stall.
constexpr int kMinCongestedPeriodCount = 2;
// Per holding period.
constexpr double kBaselineMemory = 0.7;
constexpr double kPathLossMemory = 0.9;
// What a link may add to its path's own loss and delay while it holds its rate, and during a probe. A policer drops
// that much at any rate if several trunks share it.
constexpr double kHoldingLossTolerance = 0.07;
constexpr double kProbeLossTolerance = 0.04;
constexpr Duration kHoldingDelayTolerance = 20ms;
constexpr Duration kProbeDelayTolerance = 10ms;
// A longer queue leaves too little time for repair.
constexpr Duration kMaxHarmlessDelay = 70ms;
// Per period, of a queue that drains.
constexpr Duration kMinQueueFall = 3ms;
// Loss is the path's own if this share of it remains, although less than this share of the earlier rate arrives.
constexpr double kMinRemainingLossShare = 0.7;
constexpr double kMaxRemainingRateShare = 0.9;
// The send rate makes up for at most this much loss.
constexpr double kMaxPathLoss = 0.6;
// More loss than this is attributed to the bottleneck again if a probe raises it.
constexpr double kMaxTrustedLoss = 0.22;
// More loss for this long, without a queue, ends the limit, and no other begins for kSevereLossPause.
constexpr Duration kMaxSevereLossTime = 800ms;
constexpr Duration kSevereLossPause = 5s;
// Loss that remained while all audio returned is for this long no sign of an overload.
constexpr Duration kPathLossLifetime = 10s;
// A probe's relative growth per second, near the known capacity and far above it, and its base on slower links.
// Their periods are long, so they probe without a pause and with kRecoveryGrowth.
constexpr double kMinProbeGrowth = 0.17;
constexpr double kMaxProbeGrowth = 2;
constexpr double kGrowthPerCapacityRise = 10;
constexpr DataRate kMinGrowthBase = DataRate::from_kbit_s(400);
// The further growth below this share of a capacity that was measured before, and per second beyond this time without
// congestion.
constexpr double kRecoveryGrowth = 1;
constexpr double kRecoveredShare = 0.75;
constexpr Duration kMaxSlowProbeTime = 800ms;
constexpr double kFormerCapacityMemory = 0.98;  // Per sample before the limit.
// Without feedback a probe stops at this multiple of the capacity.
constexpr double kMaxProbeLead = 1.6;
// The trunks control their rates again once this multiple of all audio fits.
constexpr double kReleaseHeadroom = 1.15;

}  // namespace

void AudioLimiter::update_allowance(Instant now, const AudioReport& report) {
  if (phase_ == Phase::kSettling && now - phase_start_time_ >= report.round_trip_time + kSettlingTime) {
    enter_phase(now, Phase::kHolding);
  }
  if (report.sent_kbit_s > 0) period_ += AudioSample(report, kAudioReportInterval);
  switch (phase_) {
    case Phase::kUnlimited:
      detect_overload(now, report);
      break;
    case Phase::kSettling:
      is_trying_all_audio() ? detect_overload(now, report) : continue_settling();
      break;
    case Phase::kHolding:
      continue_holding(now, report);
      break;
    case Phase::kProbing:
      continue_probing(now, report);
      break;
  }
  if (phase_ != Phase::kUnlimited) check_severe_loss(now, report);
  if (phase_ != Phase::kUnlimited) shed_excess(now, report);
  if (!report.offered_rates.empty()) allowance_.limit = std::max(allowance_.limit, report.find_limit(DataRate()));
  allowance_.audio_kbit_s = allowance_.is_limited() ? report.get_offered_rate(allowance_.limit).to_kbit_s() : 0;
}

void AudioLimiter::adopt_allowance(Instant now, const AudioAllowance& allowance) {
  overload_.reset();
  baseline_ = {};
  path_loss_fraction_ = 0;
  path_delay_ = 0us;
  failed_probe_count_ = congested_period_count_ = 0;
  allowance_ = allowance;
  cost_factor_ = kMinCostFactor;
  if (allowance.is_limited() && !allowance.is_probing) {
    path_loss_fraction_ =
        std::clamp(1 - kPacingGain * allowance.capacity_kbit_s / (allowance.send_kbit_s + 1), 0.0, kMaxPathLoss);
  }
  period_ = recent_ = {};
  phase_start_time_ = severe_loss_start_time_ = now;
  phase_ = allowance.is_limited() ? Phase::kSettling : Phase::kUnlimited;
}

void AudioLimiter::enter_phase(Instant now, Phase phase) {
  phase_ = phase;
  phase_start_time_ = now;
  period_ = {};
  if (!is_trying_all_audio()) detector_.clear_samples();
  allowance_.is_probing = phase == Phase::kProbing;
  set_capacity(get_capacity());
}

void AudioLimiter::set_capacity(DataRate capacity) {
  allowance_.capacity_kbit_s = capacity.to_kbit_s();
  allowance_.send_kbit_s = capacity.to_kbit_s() * kPacingGain / (1 - path_loss_fraction_);
}

std::optional<AudioSample> AudioLimiter::take_period(Duration min_duration, double min_datagram_count) {
  const bool is_complete = period_.duration >= min_duration && (period_.datagram_count >= min_datagram_count ||
                                                                period_.duration >= kMaxPeriodRatio * min_duration);
  return is_complete ? std::optional(std::exchange(period_, {})) : std::nullopt;
}

bool AudioLimiter::is_trying_all_audio() const {
  return allowance_.limit == kOriginalAudioLimit && baseline_.duration == 0us;
}

bool AudioLimiter::has_queue(const AudioSample& period) const {
  return period.queue_delay > path_delay_ + kHoldingDelayTolerance;
}

bool AudioLimiter::has_loss(const AudioSample& period) const {
  return period.has_more_loss_than(path_loss_fraction_, kHoldingLossTolerance);
}

void AudioLimiter::detect_overload(Instant now, const AudioReport& report) {
  if (report.sent_kbit_s == 0) return detector_.clear_samples();
  const std::optional<AudioSample> sample = take_period(kAudioReportInterval, kMinPeriodDatagramCount / 2);
  if (!sample) return;
  former_capacity_ = std::max(former_capacity_ * kFormerCapacityMemory, sample->get_delivered_rate());
  if (now - phase_start_time_ > kPathLossLifetime) path_loss_fraction_ = 0;
  if (path_loss_fraction_ > 0 && !has_queue(*sample) && !has_loss(*sample)) return detector_.clear_samples();
  const auto overload = detector_.add_sample(*sample, report);
  if (!overload || (now < next_trial_time_ && overload->sample.queue_delay < kMinReportedQueueDelay)) return;
  const DataRate audio_rate = report.get_offered_rate(kOriginalAudioLimit);
  const bool is_certain = overload->is_steady && overload->sample.get_delivered_rate() < audio_rate;
  if (allowance_.is_limited() && !is_certain) return;
  former_capacity_ = std::max(former_capacity_, DataRate::from_kbit_s(report.capacity_kbit_s));
  adopt_allowance(now, {});
  if (is_certain) return shed_audio(now, overload->sample, report);
  // The audio may fit if it is paced, in full datagrams and without copies. One period of holding decides.
  allowance_.limit = kOriginalAudioLimit;
  congested_period_count_ = kMinCongestedPeriodCount - 1;
  previous_period_ = overload->sample;
  set_capacity(audio_rate * kTrialCapacityRatio);
  enter_phase(now, Phase::kSettling);
}

void AudioLimiter::shed_audio(Instant now, const AudioSample& overload, const AudioReport& report) {
  const DataRate capacity =
      std::max(overload.get_delivered_rate(),
               allowance_.limit < kOriginalAudioLimit ? get_capacity() * kMinCapacityRatio : DataRate());
  former_capacity_ = std::max(former_capacity_, capacity);
  const DataRate carried_rate = report.get_offered_rate(allowance_.limit);
  const DataRate established_rate = report.get_offered_rate(std::min(allowance_.limit, kEstablishedAudioLimit));
  const DataRate audio_capacity = capacity - kTrunkControlRate * report.trunk_count;
  DataRate kept_rate = std::min(audio_capacity, carried_rate) * kKeptShare;
  if (established_rate * kMinCostFactor < audio_capacity && established_rate < carried_rate) {
    if (carried_rate > capacity * kMinBurstRatio) kept_rate = capacity * kBurstKeptShare;
    kept_rate = std::max(kept_rate, established_rate);
  }
  kept_rate = std::max(kept_rate, established_rate * kMinKeptShare);
  allowance_.limit = std::min(allowance_.limit, report.find_limit(kept_rate));
  overload_ = previous_period_ = overload;
  baseline_ = {};
  failed_probe_count_ = 0;
  set_capacity(capacity);
  enter_phase(now, Phase::kSettling);
}

// The link is still full, and trunks that reported late are now in the sum.
void AudioLimiter::continue_settling() {
  const std::optional<AudioSample> period = take_period(kProbePeriod, kMinPeriodDatagramCount);
  if (!period || baseline_.duration > 0us || period->get_delivered_rate() * kKeptShare < get_capacity()) return;
  set_capacity(period->get_delivered_rate());
}

void AudioLimiter::continue_holding(Instant now, const AudioReport& report) {
  const std::optional<AudioSample> period = take_period(kHoldingPeriod, kMinPeriodDatagramCount);
  if (!period) return;
  const Duration queue_change = period->queue_delay - std::exchange(previous_period_, *period).queue_delay;
  learn_path(*period);
  if (has_queue(*period) && queue_change < -kMinQueueFall && !has_loss(*period)) return;
  // While all audio is carried, congestion that it survives is no reason to shed some.
  const bool is_harmful =
      allowance_.limit < kOriginalAudioLimit ? has_loss(*period) : has_loss(*period) && period->has_deficit();
  // A constant delay without loss is a longer path.
  if (is_harmful || (period->queue_delay > kMaxHarmlessDelay && queue_change > kProbeDelayTolerance)) {
    // Feedback from a long queue is old, so the first audio is shed only while the newest report lacks some too.
    const bool is_current =
        allowance_.limit < kOriginalAudioLimit || AudioSample(report, kAudioReportInterval).has_deficit();
    if (++congested_period_count_ < (is_current ? 1 : 2) * kMinCongestedPeriodCount) return;
    congested_period_count_ = 0;
    return shed_audio(now, *period, report);
  }
  congested_period_count_ = 0;
  overload_.reset();
  set_capacity(std::max(get_capacity(), period->get_delivered_rate() * kMaxUtilization));
  baseline_.scale_by(kBaselineMemory);
  baseline_ += *period;
  const DataRate carried_rate = std::max(report.get_offered_rate(allowance_.limit), DataRate::from_kbit_s(1));
  cost_factor_ =
      std::clamp((cost_factor_ + period->get_delivered_rate() / carried_rate) / 2, kMinCostFactor, kMaxCostFactor);
  // A probe into a queue that stands would show nothing but loss.
  const int period_count =
      has_queue(*period) ? kMaxHoldingPeriodCount : std::min(failed_probe_count_, kMaxHoldingPeriodCount);
  if (now - phase_start_time_ < kHoldingPeriod * period_count && get_capacity() >= kMinGrowthBase) return;
  // Calls end, and the first measurement of the capacity may have been too low.
  allowance_.limit = std::max(allowance_.limit, report.find_limit(get_capacity() * (kKeptShare / cost_factor_)));
  enter_phase(now, Phase::kProbing);
  probe_start_capacity_ = get_capacity();
}

// Loss and delay are the path's own if shedding lowered the delivered rate and left them.
void AudioLimiter::learn_path(const AudioSample& period) {
  const double loss = std::min(period.get_loss_fraction(), kMaxPathLoss);
  if (loss < path_loss_fraction_) path_loss_fraction_ += (loss - path_loss_fraction_) * (1 - kPathLossMemory);
  path_delay_ = std::min(path_delay_, period.queue_delay + kProbeDelayTolerance);
  // A queue that stands may be what drops.
  if (has_queue(period) && !overload_) path_loss_fraction_ = 0;
  if (!overload_) return;
  const bool has_drained = period.queue_delay + kProbeDelayTolerance < overload_->queue_delay &&
                           period.queue_delay < path_delay_ + kMinReportedQueueDelay;
  const bool has_rate_fallen = period.get_delivered_rate() < overload_->get_delivered_rate() * kMaxRemainingRateShare;
  const bool is_loss_unchanged = loss > overload_->get_loss_fraction() * kMinRemainingLossShare;
  if (has_loss(period)) {
    if (!has_drained && !(has_rate_fallen && is_loss_unchanged)) return;
    path_loss_fraction_ = loss;
    baseline_ = {};
  }
  if (has_rate_fallen && std::chrono::abs(period.queue_delay - overload_->queue_delay) < kProbeDelayTolerance) {
    path_delay_ = period.queue_delay;
  }
}

void AudioLimiter::continue_probing(Instant now, const AudioReport& report) {
  raise_probe_rate(now);
  const std::optional<AudioSample> period = take_period(kProbePeriod, kMinPeriodDatagramCount);
  if (!period) return;
  const AudioSample previous = std::exchange(previous_period_, *period);
  baseline_.queue_delay = std::min(baseline_.queue_delay, period->queue_delay);
  const double usual_loss = baseline_.get_loss_fraction();
  if (period->queue_delay > baseline_.queue_delay + kProbeDelayTolerance ||
      period->has_more_loss_than(usual_loss, kProbeLossTolerance) ||
      (AudioSample(previous) += *period).has_more_loss_than(usual_loss, kProbeLossTolerance)) {
    if (path_loss_fraction_ > kMaxTrustedLoss && get_capacity() <= probe_start_capacity_) path_loss_fraction_ = 0;
    if (++failed_probe_count_ > 1) former_capacity_ = get_capacity();
    // The queue of the probe counts as draining in the next period.
    previous_period_.queue_delay = kDeliveryDeadline;
    return enter_phase(now, Phase::kSettling);
  }
  // The trunks' reports cover different times, so one period can exceed the capacity.
  const DataRate validated_rate = std::min(period->get_delivered_rate(), previous.get_delivered_rate());
  allowance_.capacity_kbit_s = std::max(get_capacity(), validated_rate).to_kbit_s();
  const DataRate budget = validated_rate * (kMaxUtilization / cost_factor_);
  allowance_.limit = std::max(allowance_.limit, report.find_limit(budget));
  if (budget < report.get_offered_rate(kOriginalAudioLimit) * kReleaseHeadroom) return;
  allowance_.limit = kNoPriorityLimit;
  enter_phase(now, Phase::kUnlimited);
}

void AudioLimiter::raise_probe_rate(Instant now) {
  const DataRate rate = DataRate::from_kbit_s(allowance_.send_kbit_s);
  const double rise = get_capacity() / std::max(probe_start_capacity_, DataRate::from_kbit_s(1)) - 1;
  const bool is_recovering = get_capacity() < kMinGrowthBase ||
                             (failed_probe_count_ == 0 && get_capacity() < former_capacity_ * kRecoveredShare);
  const double late_seconds = std::max(to_seconds(now - phase_start_time_ - kMaxSlowProbeTime), 0.0);
  const double growth =
      std::min(kMinProbeGrowth + kGrowthPerCapacityRise * rise + kRecoveryGrowth * (is_recovering ? 1 : late_seconds),
               kMaxProbeGrowth);
  const DataRate increase = std::max(rate, kMinGrowthBase) * (growth * to_seconds(kAudioReportInterval));
  const DataRate max_rate = std::max(get_capacity(), kMinGrowthBase) * (kMaxProbeLead / (1 - path_loss_fraction_));
  allowance_.send_kbit_s = std::min(rate + increase, max_rate).to_kbit_s();
}

// A bottleneck drops little once most audio is shed, so this loss is the path's own.
void AudioLimiter::check_severe_loss(Instant now, const AudioReport& report) {
  recent_.scale_by(kBaselineMemory);
  recent_ += AudioSample(report, kAudioReportInterval);
  if (recent_.get_loss_fraction() < kMaxPathLoss || recent_.queue_delay >= kMinReportedQueueDelay) {
    severe_loss_start_time_ = now;
  }
  if (now - severe_loss_start_time_ < kMaxSevereLossTime) return;
  allowance_.limit = kNoPriorityLimit;
  enter_phase(now, Phase::kUnlimited);
  path_loss_fraction_ = kMaxPathLoss;
  next_trial_time_ = now + kSevereLossPause;
}

// Calls begin, unmute and change their ranks under the limit.
void AudioLimiter::shed_excess(Instant now, const AudioReport& report) {
  const DataRate carried_rate = report.get_offered_rate(allowance_.limit);
  const DataRate capacity =
      allowance_.limit < kOriginalAudioLimit ? get_capacity() : std::max(get_capacity(), former_capacity_);
  const bool is_capacity_known = allowance_.limit < kOriginalAudioLimit || failed_probe_count_ > 0;
  if (!is_capacity_known || carried_rate * kMinCostFactor <= capacity) {
    excess_start_time_ = kNever;
    return;
  }
  excess_start_time_ = std::min(excess_start_time_, now);
  const bool is_overflow = carried_rate > capacity;
  const Priority min_limit =
      is_overflow && now - excess_start_time_ >= kMaxExcessTime ? Priority{} : kEstablishedAudioLimit;
  const Priority limit = report.find_limit(capacity * (kMaxUtilization / cost_factor_));
  allowance_.limit = std::min(allowance_.limit, std::max(limit, min_limit));
}

}  // namespace wovenline
