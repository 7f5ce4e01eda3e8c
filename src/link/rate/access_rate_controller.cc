#include "link/rate/access_rate_controller.h"

#include <cmath>
#include <utility>

#include "common/assertion.h"

namespace wovenline {
namespace {

// Of arrival time. Acknowledgements of gaps can follow each other more closely.
constexpr Duration kMinSampleSpacing = 10ms;
// Enough for acknowledgements and a third of the audio.
constexpr DataRate kMinCapacity = DataRate::from_kbit_s(40);
constexpr DataRate kMaxCapacity = DataRate::from_mbit_s(1000);
// The share of the capacity that is paced between probes; the rest covers the error of the estimate.
constexpr double kHoldGain = 0.93;
// Audio above the capacity never leaves the link idle, so only a lower rate ends a standing queue.
constexpr double kOverloadedHoldGain = 0.77;
constexpr Duration kThroughputSpan = 200ms;
// Several intervals between key frames.
constexpr Duration kBurstRateMemory = 30s;

// A queue is the link's own if throughput falls this far below the send rate, or the send rate is this near the
// capacity. TCP in congestion avoidance fills a queue more slowly, and backing off would only hand it the link.
constexpr double kMaxOverloadedThroughput = 0.85;
constexpr double kMinSaturatedUtilization = 0.85;
constexpr double kMaxUnderusedUtilization = 0.45;
constexpr Duration kMaxUnderusedQueueDelay = 250ms;
// The rate of audio with one copy of each packet.
constexpr double kCopiedAudioGain = 1.8;
// A link without a limit may queue a key frame for this long.
constexpr Duration kMaxBurstQueueDelay = 35ms;
// Beyond the jitter.
constexpr Duration kMinStandingDelay = 5ms;

// The rate falls by the capacity times the predicted queue over kDrainTime.
constexpr Duration kDrainTime = 150ms;
constexpr double kMinDrainGain = 0.1;
// Audio that fills the link leaves this much to drain it.
constexpr double kMaxEssentialDrainGain = 0.85;
// Behind a measured queue of this length, audio that would be late is not sent. A sample that has waited long in the
// other direction shows only the start of the queue.
constexpr Duration kMinLateDelay = 350ms;
constexpr Duration kMinStaleLateDelay = 100ms;
constexpr Duration kMinStaleSampleAge = 500ms;
// For the jitter and the transmission on both callers' links, and the error of the prediction.
constexpr Duration kLateDelayMargin = 70ms;

// Three copies of each packet miss 0.05% of audio at this loss.
constexpr double kRepairableLossFraction = 0.15;
// The onset of a policer teaches less than this before its signal.
constexpr double kMinKnownRandomLoss = 0.04;
// About 300 to 900 ms.
constexpr uint64_t kMinLossTestSampleCount = 14;
constexpr double kMaxLossTestSampleCount = 45;
// Between the two predictions. It is under a half because the run that raised the signal was selected for its loss.
constexpr double kLossTestThreshold = 0.35;
// More loss is accepted as random only after a second test, at this share of the first one's delivery rate.
constexpr double kMaxPlausibleRandomLoss = 0.25;
constexpr double kRepeatedLossTestGain = 0.6;
// Only a queue this long, or one that loses this much, shows that audio alone exceeds the capacity. A shorter one may
// be that of other traffic.
constexpr Duration kMinAudioOverloadDelay = 170ms;
constexpr double kMinAudioOverloadLoss = 0.1;
// A link whose limit has recently held the audio twice is more likely filled by other calls than narrowed further.
constexpr Duration kMinSharedAudioOverloadDelay = 280ms;
constexpr Duration kSpareCapacityMemory = 30s;
// The link's own queue has drained this long after a signal, even at kOverloadedHoldGain.
constexpr Duration kMaxOwnQueueTime = 2500ms;
// The other signals hardly lower the capacity below this multiple of the audio.
constexpr double kMaxSaturatedAudioGain = 1.3;
// Of a capacity that audio alone has filled, per second. The second applies while the fall may be brief or over.
constexpr double kSaturatedGrowth = 0.2;
constexpr double kFastSaturatedGrowth = 0.6;
constexpr Duration kMaxBriefSaturationTime = 2s;
// A throughput of this multiple of that capacity shows that the fall has ended.
constexpr double kMinDisprovingThroughputGain = 1.2;

// A frame that is lost behind this much queue has overflowed it.
constexpr Duration kMinOverflowDelay = 13ms;
// A capacity that falls by more than this factor is probed again soon: the fall may be brief, or caused by other
// traffic.
constexpr double kMaxSteadyCapacityRatio = 1.25;

// Probing ends at these multiples of the demand. Key frames need more than the mean rate of video.
constexpr double kAudioHeadroom = 1.2;
constexpr double kVideoHeadroom = 2.5;
// A larger key frame needs the rate that transmits it in this time, or its queue would make audio late.
constexpr Duration kMaxKeyFrameTime = 150ms;
// A link that has had that headroom for this long sends each frame at once again.
constexpr Duration kLimitLifetime = 8s;

}  // namespace

void AccessRateController::record_feedback(Instant now, const LinkFeedback& feedback, Duration base_round_trip_time) {
  totals_.delivered_bytes += feedback.delivered_bytes + feedback.delivered_passive_bytes;
  totals_.lost_bytes += feedback.lost_bytes;
  const bool is_first = sample_.send_time == kDistantPast;
  if (!is_first && feedback.peer_arrival_time - sample_.arrival_time < kMinSampleSpacing) return;
  if (is_first) external_bytes_ = 0;
  if (external_bytes_ > 0) {
    const double share = to_seconds(feedback.send_time - sample_.send_time) /
                         to_seconds(std::max(external_time_ - sample_.send_time, 1us));
    const auto size = static_cast<uint64_t>(static_cast<double>(external_bytes_) * std::clamp(share, 0.0, 1.0));
    external_bytes_ -= size;
    // Their time and their fate are not known exactly, so they count only up to half of the link's own bytes.
    if (feedback.lost_bytes == 0)
      totals_.delivered_bytes += std::min(size, (totals_.delivered_bytes - sample_.delivered_bytes) / 2);
  }
  totals_.send_time = feedback.send_time;
  totals_.arrival_time = feedback.peer_arrival_time;
  ++totals_.index;
  const AccessSample previous = std::exchange(sample_, totals_);
  const AccessPathState path = get_path_state(now);
  delay_.add_sample(sample_, feedback.round_trip_time - std::min(base_round_trip_time, feedback.round_trip_time));
  delay_.record_burst(feedback.burst_bytes);
  if (is_first) return restart_detection();
  const AccessSpan span(previous, sample_);
  const double decay = std::min(to_seconds(span.send_duration) / to_seconds(kBurstRateMemory), 1.0);
  burst_rate_ = std::max(burst_rate_ * (1 - decay), span.get_throughput(0));
  detect_saturation(now, span);
  if (sample_.send_time < replay_end_time_) {
    cross_traffic_.record_own_queue(now, get_excess_delay());
  } else if (!measurement_ && !saturated_rate_) {
    cross_traffic_.add_sample(now, span, get_excess_delay(), std::max(capacity_, kMinCapacity));
    has_cross_traffic_ = cross_traffic_.has_cross_traffic(now);
  }
  shared_link_.add_sample(now, sample_, delay_.get_queue_delay(), get_jitter());
  process_sample(now, previous, path);
}

std::optional<DataRate> AccessRateController::get_confirmed_capacity() const {
  const std::optional<DataRate> capacity = loss_test_ ? loss_test_->former_capacity : get_capacity();
  const std::optional<DataRate> limit = shared_link_.get_limit();
  return limit ? std::min(*limit, capacity.value_or(*limit)) : capacity;
}

AccessPathState AccessRateController::get_path_state(Instant now) const {
  AccessPathState path{delay_.get_smoothed_delay(), get_jitter(), get_random_loss_fraction()};
  if (cross_traffic_.is_certain(now))
    path.shared_send_rate = demand_.essential_rate + demand_.copy_rate + demand_.carried_video_rate;
  return path;
}

void AccessRateController::process_sample(Instant now, const AccessSample& previous, const AccessPathState& path) {
  if (prober_.needs_sample(sample_)) {
    const auto result = prober_.add_sample(now, sample_, path);
    if (result) apply_probe_result(now, *result);
  } else if (sample_.send_time <= signal_time_) {
    if (measurement_) continue_measurement(now);
  } else if (previous.send_time <= signal_time_) {
    measurement_.reset();
    restart_detection();
    if (loss_test_) loss_test_->start = sample_;
  } else {
    raise_capacity(now);
    smoother_.add_sample(now, sample_.send_time, {previous, sample_}, get_excess_delay() > kMinOverflowDelay);
    detect_congestion(now, previous);
  }
}

void AccessRateController::restart_detection() {
  delay_.restart_detection();
  throughput_start_ = sample_;
}

void AccessRateController::record_external_bytes(Instant now, size_t size) {
  external_bytes_ += size;
  if (size > 0) external_time_ = now;
}

bool AccessRateController::had_spare_capacity(Instant now) const {
  return now - spare_capacity_time_ < kSpareCapacityMemory;
}

// Slowing audio down drains a queue that is the link's own, and only loses audio behind that of other traffic.
void AccessRateController::detect_saturation(Instant now, const AccessSpan& span) {
  if (saturated_rate_) raise_saturated_capacity(now, span.send_duration);
  const std::optional<QueuedInterval> interval =
      saturation_.add_sample(span, get_standing_queue_delay(), get_random_loss_fraction());
  if (!interval || demand_.is_muted) return;
  if (interval->source == QueuedInterval::Source::kOtherTraffic &&
      (!saturated_rate_ || now - saturation_time_ > kMaxOwnQueueTime)) {
    saturated_rate_.reset();
    capacity_ = std::max(capacity_, get_min_lossy_capacity());
  }
  const bool is_narrow = interval->throughput < demand_.peak_essential_rate * kMaxSaturatedAudioGain;
  if (interval->source != QueuedInterval::Source::kOwnTraffic || !(is_narrow || cross_traffic_.is_certain(now))) return;
  adopt_capacity(now, interval->throughput);
  if (!saturated_rate_) saturation_start_time_ = now;
  if (is_narrow) saturated_rate_ = capacity_;
  saturation_time_ = now;
  saturation_sample_ = sample_;
  drain_end_time_ = now + 2 * (delay_.get_queue_delay() + kDrainTime);
  loss_.set_random_loss_fraction(saturation_.get_unqueued_loss_fraction());
  cross_traffic_ = {};
  has_cross_traffic_ = is_policed_ = false;
}

// Such a limit drops audio, and pulses would take seconds to lift it. So the audio itself probes.
void AccessRateController::raise_saturated_capacity(Instant now, Duration elapsed) {
  if (const AccessSpan span(saturation_sample_, sample_); span.arrival_duration >= 2 * kThroughputSpan) {
    saturation_sample_ = sample_;
    if (span.get_throughput(0) > *saturated_rate_ * kMinDisprovingThroughputGain) {
      capacity_ = std::max(capacity_, get_min_lossy_capacity());
      return saturated_rate_.reset();
    }
  }
  const bool is_shared = saturation_.suggests_other_traffic();
  if (capacity_ >= get_min_lossy_capacity()) {
    if (is_shared || capacity_ > demand_.peak_essential_rate * kCopiedAudioGain) saturated_rate_.reset();
    return;
  }
  const bool is_draining = now <= drain_end_time_;
  const bool may_be_brief = now - saturation_start_time_ < kMaxBriefSaturationTime;
  double growth = is_draining || (delay_.has_queue() && !tolerates_queue(now)) ? 0 : kSaturatedGrowth;
  if (is_shared || (may_be_brief && !(is_draining && delay_.has_queue()))) growth = kFastSaturatedGrowth;
  if (!measurement_) capacity_ += capacity_ * (growth * to_seconds(std::min(elapsed, kThroughputSpan)));
}

// TCP's queue would keep a saturated link slow after its capacity has returned. A short one yields no verdict.
bool AccessRateController::tolerates_queue(Instant now) const {
  return saturated_rate_ && now - saturation_time_ > kMaxOwnQueueTime && get_excess_delay() < kMaxBurstQueueDelay;
}

void AccessRateController::raise_capacity(Instant now) {
  if (is_limited_ && now > drain_end_time_ && capacity_ > demand_.peak_essential_rate * kCopiedAudioGain)
    spare_capacity_time_ = now;
  // Other traffic keeps the queue and takes what the link yields. No pulse runs behind it, so audio would stay limited.
  if (is_limited_ && had_spare_capacity(now) && now - signal_time_ > kMaxOwnQueueTime &&
      get_excess_delay() > cross_traffic_.get_max_queue_delay(now) && !delay_.find_growth_start())
    capacity_ = std::max(capacity_, get_min_lossy_capacity());
  const AccessSpan span(throughput_start_, sample_);
  if (span.send_duration < kThroughputSpan) return;
  throughput_start_ = sample_;
  capacity_ = std::max(capacity_, span.get_throughput(get_random_loss_fraction()));
}

void AccessRateController::detect_congestion(Instant now, const AccessSample& previous) {
  if (const auto start = delay_.find_growth_start();
      start && !demand_.is_muted && is_own_queue(now, {*start, sample_})) {
    loss_test_.reset();
    is_policed_ = false;
    start_measurement(now,
                      {.start = *start, .min_capacity = demand_.essential_rate * kAudioHeadroom, .needs_queue = true});
  } else if (loss_test_) {
    continue_loss_test(now);
  } else {
    detect_excess_loss(now, previous);
  }
}

// Without video, a first limit takes away only the copies that random loss needs. So it needs more loss than they
// repair, and may then take all of them, unless the link was lossy before.
void AccessRateController::detect_excess_loss(Instant now, const AccessSample& previous) {
  const bool limits_only_copies = demand_.carried_video_rate == DataRate() && !get_confirmed_capacity();
  const auto run_start = loss_.add_sample(previous, sample_, limits_only_copies ? kRepairableLossFraction : 0);
  if (!run_start || demand_.is_muted) return;
  loss_test_ = {.former_capacity = get_capacity()};
  is_policed_ = delay_.get_queue_delay() <= kMaxBurstQueueDelay + get_jitter();
  const bool may_remove_copies = limits_only_copies && get_random_loss_fraction() < kMinKnownRandomLoss;
  const DataRate min_capacity = may_remove_copies ? demand_.essential_rate * kAudioHeadroom : get_min_lossy_capacity();
  start_measurement(now, {.start = *run_start, .min_capacity = min_capacity});
}

bool AccessRateController::is_own_queue(Instant now, const AccessSpan& span) const {
  if (tolerates_queue(now)) return false;
  // While a link has shed everything but audio, a further fall is less likely than other traffic.
  const DataRate audio_rate = demand_.essential_rate * kAudioHeadroom;
  if (span.get_send_rate() < audio_rate * kCopiedAudioGain &&
      std::max(capacity_, demand_.video_rate) * kMaxUnderusedUtilization > audio_rate && capacity_ > audio_rate)
    return get_excess_delay() > kMaxUnderusedQueueDelay;
  if (get_excess_delay() > cross_traffic_.get_max_queue_delay(now)) return true;
  // A capacity just below the send rate makes the queue grow slowly, but for longer than a key frame does.
  const bool is_saturated = is_limited_
                                ? span.get_send_rate() > capacity_ * kMinSaturatedUtilization
                                : span.arrival_duration >= kThroughputSpan && get_excess_delay() > kMinStandingDelay;
  if (is_saturated && !has_cross_traffic_) return true;
  return to_seconds(span.send_duration) < to_seconds(span.arrival_duration - get_jitter()) * kMaxOverloadedThroughput &&
         delay_.get_queue_delay() > kMaxBurstQueueDelay + 2 * get_jitter();
}

// Copies share the datagrams of audio, so they gain more than they cost even if the loss is congestion.
DataRate AccessRateController::get_min_lossy_capacity() const {
  return demand_.essential_rate * kAudioHeadroom + demand_.reserved_copy_rate;
}

void AccessRateController::start_measurement(Instant now, const Measurement& measurement) {
  const DataRate max_capacity = get_capacity().value_or(kMaxCapacity);
  measurement_ = measurement;
  measurement_->signal = sample_;
  if (saturated_rate_ && !loss_test_) measurement_->min_capacity = std::min(measurement.min_capacity, *saturated_rate_);
  measurement_->max_capacity = max_capacity;
  is_limited_ = true;
  signal_time_ = now;
  loss_.discard_run();
  continue_measurement(now);
  WOVENLINE_ASSERT(capacity_ <= max_capacity, "a congestion signal never raises the capacity");
  const bool has_fallen = capacity_ * kMaxSteadyCapacityRatio < max_capacity;
  prober_.postpone_pulses(now, has_fallen);
  if (has_fallen) cross_traffic_.record_capacity_fall(now, capacity_);
}

void AccessRateController::continue_measurement(Instant now) {
  if (measurement_->needs_queue && !delay_.has_queue()) return measurement_.reset();
  drain_end_time_ = now + 2 * (delay_.get_queue_delay() + kDrainTime);
  cross_traffic_.record_own_queue(now, get_excess_delay());
  const AccessSpan span(measurement_->start, sample_);
  const AccessSpan later(measurement_->signal, sample_);
  // Once late feedback has held the video back, the throughput is no longer the capacity.
  if (later.send_duration > kThroughputSpan / 4 &&
      later.get_send_rate() <
          AccessSpan(measurement_->start, measurement_->signal).get_throughput(0) * kMaxOverloadedThroughput &&
      later.get_loss_fraction() < kMinAudioOverloadLoss)
    return;
  DataRate throughput = span.get_throughput(get_random_loss_fraction());
  // The span's first bytes may have passed before the capacity fell, so its later part gives an upper bound.
  if (later.arrival_duration > kThroughputSpan / 2 && later.get_send_rate() > throughput) {
    const double max_error = to_seconds(4 * get_jitter()) / to_seconds(later.arrival_duration);
    throughput = std::min(throughput, later.get_throughput(get_random_loss_fraction()) * (1.1 + max_error));
  }
  const bool overflows_queue = delay_.get_queue_delay() > kMaxBurstQueueDelay + get_jitter() &&
                               span.get_loss_fraction() > get_random_loss_fraction() + kMinAudioOverloadLoss;
  const Duration overload_delay = had_spare_capacity(now) ? kMinSharedAudioOverloadDelay : kMinAudioOverloadDelay;
  if ((delay_.get_queue_delay() > overload_delay || overflows_queue) && span.arrival_duration > kThroughputSpan &&
      !has_cross_traffic_)
    measurement_->min_capacity = kMinCapacity;
  capacity_ = std::min(std::max({throughput, measurement_->min_capacity, kMinCapacity}), measurement_->max_capacity);
  if (loss_test_) {
    loss_test_->loss_fraction = span.get_loss_fraction();
    loss_test_->delivery_rate = span.get_throughput(0);
  }
}

// Random loss stays at its fraction, whereas a bottleneck keeps its delivery rate. The nearer prediction wins, and the
// margin that it needs shrinks as samples accumulate.
void AccessRateController::continue_loss_test(Instant now) {
  const AccessSpan span(loss_test_->start, sample_);
  if (span.sample_count < kMinLossTestSampleCount) return;
  const double bottleneck_loss =
      std::max(1 - loss_test_->delivery_rate / span.get_send_rate(), get_random_loss_fraction());
  const double threshold = std::lerp(bottleneck_loss, loss_test_->loss_fraction, kLossTestThreshold);
  const double progress = static_cast<double>(span.sample_count) / kMaxLossTestSampleCount;
  const bool is_random = span.get_loss_fraction() >= threshold && (is_policed_ || has_cross_traffic_);
  if (!is_random && progress < 1 && span.get_loss_fraction() > std::lerp(bottleneck_loss, threshold, progress)) return;
  if (is_random && !loss_test_->is_repeated && span.get_loss_fraction() > kMaxPlausibleRandomLoss &&
      capacity_ * kMaxOverloadedThroughput > get_min_lossy_capacity()) {
    // Bytes that passed before a fall, or through a policer's full bucket, may have left the test's rate too high.
    loss_test_->loss_fraction = span.get_loss_fraction();
    loss_test_->delivery_rate = span.get_throughput(0);
    capacity_ = std::clamp(loss_test_->delivery_rate * kRepeatedLossTestGain, get_min_lossy_capacity(),
                           capacity_ * kMaxOverloadedThroughput);
    loss_test_->is_repeated = true;
    signal_time_ = now;
    return;
  }
  const LossTest test = *std::exchange(loss_test_, std::nullopt);
  if (!is_random) return;
  loss_.set_random_loss_fraction((span.get_loss_fraction() + test.loss_fraction) / 2);
  is_policed_ = false;
  is_limited_ = test.former_capacity.has_value();
  capacity_ = std::max(capacity_, test.former_capacity.value_or(DataRate()));
}

void AccessRateController::adopt_capacity(Instant now, DataRate capacity) {
  capacity_ = std::clamp(capacity, kMinCapacity, kMaxCapacity);
  is_limited_ = true;
  signal_time_ = now;
  // The replay of the failover has yet to drain.
  replay_end_time_ = now + 2 * kDeliveryDeadline;
  prober_.postpone_pulses(replay_end_time_, /*has_capacity_changed=*/false);
  measurement_.reset();
  loss_test_.reset();
}

AccessRate AccessRateController::update_rate(Instant now, const AccessDemand& demand, size_t bytes_in_flight) {
  demand_ = demand;
  // Loss alone never limits original audio, but essential_rate and the throughput are means that include its pauses.
  if (is_policed()) capacity_ = std::max(capacity_, demand.speech_rate * kAudioHeadroom);
  if (is_limited_ || capacity_ < demand.essential_rate + demand.recovery_rate) update_probing(now);
  if (const DataRate pulse_rate = prober_.get_pulse_rate(now); pulse_rate > DataRate()) return {pulse_rate, true};
  if (is_limited_ && now < drain_end_time_ && !is_policed_) return get_drain_rate(now, bytes_in_flight);

  DataRate rate = kMaxCapacity;
  const DataRate audio_rate = demand.essential_rate + demand.copy_rate;
  if (is_limited_) {
    const bool keeps_queue = capacity_ < demand.essential_rate && get_standing_queue_delay() > kMaxBurstQueueDelay;
    rate = capacity_ * (keeps_queue ? kOverloadedHoldGain : kHoldGain);
  } else if (const auto gain = smoother_.get_resumption_gain(now); gain && demand.carried_video_rate > DataRate()) {
    rate = audio_rate + demand.carried_video_rate * *gain;
  }
  if (const auto gain = smoother_.get_overflow_gain(now); gain && demand.video_rate > DataRate())
    rate = std::min(rate, (audio_rate + demand.video_rate) * *gain);
  return {rate < kMaxCapacity ? rate : DataRate()};
}

void AccessRateController::update_probing(Instant now) {
  if (prober_.is_active() || measurement_ || loss_test_ || now < drain_end_time_) return;
  if (get_excess_delay() > cross_traffic_.get_max_queue_delay(now)) return;
  if (saturated_rate_ && capacity_ < get_min_lossy_capacity()) return;
  // A pulse adds no delay to a queue that is already full, and would pass.
  if (const auto limit = shared_link_.get_limit(); limit && capacity_ >= std::max(*limit, get_min_lossy_capacity()))
    return;
  if (shared_link_.has_contended_queue(now) && capacity_ >= get_min_lossy_capacity()) return;
  const bool has_video = demand_.video_rate > DataRate();
  const bool needs_recovery_rate = demand_.recovery_rate > DataRate();
  DataRate goal = needs_recovery_rate ? demand_.essential_rate + demand_.recovery_rate : DataRate();
  if (is_limited_)
    goal = std::max(goal, (demand_.essential_rate + demand_.copy_rate) * kAudioHeadroom +
                              std::max(demand_.video_rate * kVideoHeadroom,
                                       DataRate::from_bytes(demand_.key_frame_bytes, kMaxKeyFrameTime)));
  if (capacity_ < goal) {
    const DataRate media_rate =
        demand_.essential_rate + (has_video ? demand_.reserved_copy_rate + demand_.video_rate : DataRate());
    if (prober_.is_pulse_due(now, /*is_urgent=*/capacity_ < media_rate * kAudioHeadroom))
      prober_.start_pulse(now, std::max(capacity_, kMinCapacity), is_limited_);
  } else if (is_limited_ && (has_video || needs_recovery_rate) && now - signal_time_ >= kLimitLifetime) {
    is_limited_ = false;
  }
}

void AccessRateController::apply_probe_result(Instant now, const AccessProbeResult& result) {
  restart_detection();
  if (get_excess_delay() > cross_traffic_.get_max_queue_delay(now))
    return start_measurement(now, {.start = result.start, .min_capacity = demand_.essential_rate * kAudioHeadroom});
  if (!result.is_conclusive) return;
  capacity_ = std::clamp(capacity_, result.min_capacity,
                         std::max(result.max_capacity, demand_.essential_rate * kAudioHeadroom));
  if (result.has_succeeded) return;
  drain_end_time_ = now + kDrainTime;
  cross_traffic_.record_own_queue(now, get_excess_delay());
  is_limited_ = is_limited_ || result.has_queue;
}

// Feedback is a round trip and a queue old, so the present queue is predicted from what was sent since.
AccessRate AccessRateController::get_drain_rate(Instant now, size_t bytes_in_flight) const {
  const Duration measured_delay = delay_.get_queue_delay();
  const Duration sample_age = now - sample_.send_time;
  const Duration predicted_delay =
      measured_delay + capacity_.get_time_for(static_cast<double>(bytes_in_flight + external_bytes_)) - sample_age;
  const double gain =
      std::min(kHoldGain - to_seconds(predicted_delay - 2 * get_jitter()) / to_seconds(kDrainTime), kHoldGain);
  const bool is_late = measured_delay > (sample_age > kMinStaleSampleAge ? kMinStaleLateDelay : kMinLateDelay);
  return {.pacing_rate = std::max(capacity_ * std::max(gain, kMinDrainGain),
                                  std::min(demand_.essential_rate, capacity_ * kMaxEssentialDrainGain)),
          .late_queue_delay =
              is_late ? std::clamp<Duration>(predicted_delay + kLateDelayMargin, 0ms, kDeliveryDeadline) : 0ms};
}

}  // namespace wovenline
