#include "link/rate/access/access_rate_controller.h"

namespace wovenline {
namespace {

// A longer time without feedback is a silence, in which no estimate ages.
constexpr Duration kMaxFeedbackInterval = 100ms;

// The share of the capacity that media may use. A backlog drains at the rest.
constexpr double kUtilization = 0.89;

// After a fall by this factor, pulses resume soon.
constexpr double kMinFallRatio = 1.45;
constexpr Duration kRecentRateMemory = 2s;
// The interval of audio packets, for which the bottleneck may idle.
constexpr Duration kMaxIdleTime = 20ms;

// Lossy audio alone gives a few datagrams per sample, whose own transmission and jitter can be all of such a delay.
constexpr Duration kMaxAveragedDelay = 60ms;
constexpr Duration kCapacityAveragingTime = 500ms;
// With less loss, following a varying capacity at once saves more audio than steady parity does.
constexpr double kMinAveragedLoss = 0.04;

// Bursts that arrive this many times faster than the capacity show a link that releases batches, as Wi-Fi power saving
// does. The wait for a batch lowers the measured rate of a pulse by about the second factor.
constexpr double kMinBatchedRatio = 30;
constexpr double kBatchedPulseGain = 1.3;

// Below this multiple of the demand, pulses are frequent.
constexpr double kProbingHeadroom = 1.4;
// A link that has had this multiple of the rate of video for this long, which key frames need, has no limit any more.
constexpr double kUnlimitedHeadroom = 2.5;
constexpr Duration kLimitLifetime = 8s;
// While video flows, pulses stop at this share of the ceiling, since one that meets a fade delays audio.
constexpr double kMaxProbedCeilingShare = 0.6;
// Without a queue, the capacity follows this multiple of the fade ceiling, and grows by at most the second per second.
constexpr double kFadeCeilingHeadroom = 1.2;
constexpr double kMaxCapacityGrowth = 3;

}  // namespace

void AccessRateController::record_feedback(Instant now, const LinkFeedback& feedback, const DeliveryHistory& history,
                                           const AccessDemand& demand) {
  if (history.empty()) return;
  const AccessMeasurement measurement{.now = now,
                                      .elapsed = std::min(now - update_time_, kMaxFeedbackInterval),
                                      .history = history,
                                      .demand = demand,
                                      .span = history.find_queued_span(min_send_time_, get_random_loss_fraction()),
                                      .is_probing = prober_.is_active()};
  limiter_.record_feedback(feedback, measurement, queue_);
  if (feedback.deliveries.empty() || feedback.send_time <= min_send_time_) return;
  update_time_ = now;

  const bool is_batched_pulse = prober_.is_active() && demand.has_video() && !limiter_.get_limit() &&
                                !limiter_.is_policed(now) && history.get_link_rate() > capacity_ * kMinBatchedRatio;
  const DataRate sustained_rate =
      history.get_sustained_rate(get_random_loss_fraction()) * (is_batched_pulse ? kBatchedPulseGain : 1);
  capacity_ = std::max(capacity_, sustained_rate);
  recent_rate_ = std::max(recent_rate_ * (1 - measurement.get_step(kRecentRateMemory)), sustained_rate);
  if (const std::optional<DataRate> capacity =
          queue_.classify_queue(measurement, capacity_, get_random_loss_fraction())) {
    set_measured_capacity(now, filter_capacity(measurement, *capacity));
    limiter_.record_capacity(now, *capacity);
  }
  update_ceilings(measurement);
  // A policer needs pacing even if its limit is above every rate so far.
  const bool starts_pacing = !is_limited_ && !limiter_.is_testing() && limiter_.is_policed(now);
  if (const std::optional<DataRate> limit = limiter_.get_confirmed_limit();
      limit && (*limit < capacity_ || starts_pacing)) {
    capacity_ = *limit;
    is_limited_ = true;
  }

  is_limited_ = is_limited_ || get_ceiling() < demand.get_total_rate();

  // A pulse is too short for its queue to stand.
  if (prober_.finish_pulse(now, feedback.send_time, capacity_))
    is_limited_ = is_limited_ || history.get_queue_delay() > kMaxIdleTime + 3 * history.get_jitter();
}

DataRate AccessRateController::filter_capacity(const AccessMeasurement& measurement, DataRate sample) const {
  const Duration delay = measurement.history.get_standing_delay();
  if (is_limited_ && !measurement.demand.has_video() &&
      measurement.history.get_unqueued_loss_fraction() >= kMinAveragedLoss && delay < kMaxAveragedDelay &&
      std::max(sample, capacity_) < std::min(sample, capacity_) * kMinFallRatio)
    return capacity_ + (sample - capacity_) * measurement.get_step(kCapacityAveragingTime);
  // Behind so short a queue the bottleneck may have idled, so a slightly higher rate that has just passed stands.
  return recent_rate_ < sample * kAudioHeadroom && delay < kMaxIdleTime ? std::max(sample, recent_rate_) : sample;
}

void AccessRateController::update_ceilings(const AccessMeasurement& measurement) {
  if (!measurement.history.detects_fades()) {
    fade_ceiling_ = {};
    return ceiling_.update_rate(measurement, queue_);
  }
  ceiling_ = {};
  fade_ceiling_.update_rate(measurement, queue_);
  if (measurement.span || fade_ceiling_.get_rate() == kMaxAccessCapacity) return;
  const DataRate rate = std::min(fade_ceiling_.get_rate(), measurement.demand.get_used_rate() * kMaxUntestedGain);
  const double max_gain = 1 + kMaxCapacityGrowth * to_seconds(measurement.elapsed);
  capacity_ = std::max(capacity_, std::min(rate * kFadeCeilingHeadroom, capacity_ * max_gain));
}

void AccessRateController::set_measured_capacity(Instant now, DataRate capacity) {
  prober_.postpone_pulses(now, /*has_capacity_fallen=*/capacity * kMinFallRatio < capacity_);
  capacity_ = std::clamp(capacity, kMinAccessCapacity, kMaxAccessCapacity);
  measurement_time_ = now;
  is_limited_ = true;
}

void AccessRateController::discard_pending_feedback(Instant now) {
  min_send_time_ = now;
  limiter_.discard_pending_loss(now);
}

void AccessRateController::adopt_capacity(Instant now, DataRate capacity) {
  discard_pending_feedback(now);
  set_measured_capacity(now, capacity);
}

void AccessRateController::update_probing(Instant now, const AccessDemand& demand, DataRate spare_rate) {
  if (limiter_.is_testing()) return;
  DataRate goal = spare_rate > DataRate() ? demand.essential_rate + spare_rate : DataRate();
  const DataRate needed_rate = demand.get_total_rate() * kProbingHeadroom;
  const DataRate ample_rate =
      std::max(needed_rate, demand.get_protected_audio_rate() + demand.video_rate * kUnlimitedHeadroom);
  if (is_limited_) goal = std::max(goal, has_cross_traffic() ? needed_rate : ample_rate);
  if (capacity_ >= goal) {
    // Unpaced frames overflow a policer at any mean rate.
    if (now - measurement_time_ >= kLimitLifetime && !limiter_.is_policed(now) &&
        limiter_.get_limit().value_or(kMaxAccessCapacity) > ample_rate * 2 &&
        get_media_rate() >= ample_rate * kUtilization)
      is_limited_ = false;
    return;
  }
  if (capacity_ * kAudioHeadroom > limiter_.get_limit().value_or(kMaxAccessCapacity)) return;
  // Video that follows that ceiling tests the link itself. A pulse that meets a fade would make audio late.
  if (fade_ceiling_.get_rate() < kMaxAccessCapacity && demand.has_video()) return;
  goal = std::min(goal, ceiling_.get_rate() * (demand.has_video() ? kMaxProbedCeilingShare : 1 / kUtilization));
  if (capacity_ >= goal) return;
  const bool is_urgent = capacity_ < (demand.video_rate > DataRate() ? needed_rate : demand.essential_rate);
  prober_.start_due_pulse(now, std::max(capacity_, kMinAccessCapacity), goal * kAudioHeadroom, is_urgent);
}

std::optional<DataRate> AccessRateController::get_capacity() const {
  const std::optional<DataRate> capacity =
      is_limited_ ? std::optional(std::max(capacity_, kMinAccessCapacity)) : std::nullopt;
  const std::optional<DataRate> limit = limiter_.get_limit();
  return limit && limiter_.is_testing() ? std::min(*limit, capacity.value_or(*limit)) : capacity;
}

std::optional<DataRate> AccessRateController::get_media_rate() const {
  if (!is_limited_) return std::nullopt;
  return std::min(capacity_ * kUtilization, get_ceiling());
}

}  // namespace wovenline
