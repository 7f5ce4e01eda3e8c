#include "link/congestion/delay_monitor.h"

namespace wovenline {
namespace {

// The base rises by 1 ms a second until a sample lowers it, which covers five times the clocks' drift.
constexpr int kBaseRiseDivisor = 1000;
constexpr int kJitterSmoothing = 32;  // Samples.
constexpr Duration kJitterPerSmoothedSample = 500us;
// Shorter periods are bursts of the sender or stalls of a host.
constexpr Duration kMinSignalDuration = 25ms;
constexpr uint32_t kMinSignalSampleCount = 2;
// More than the usual 50 ms of buffer, so the queue is a long one.
constexpr Duration kHighDelay = 55ms;
// Changes of delay, beyond jitter, that show a queue draining and growing.
constexpr Duration kMinFall = 5ms;
constexpr Duration kMinGrowth = 25ms;
// A queue whose input is 0.3% off its rate changes by more than this within a window.
constexpr Duration kMinimumWindow = 400ms;
constexpr Duration kMaxConstantChange = 1ms;
// A stall ends with a fall of the delay by at least this much, during which this multiple of the usual rate arrives.
constexpr Duration kMinStallDelay = 15ms;
constexpr double kMinReleaseRatio = 2;
// Stalls raise the thresholds by at most this delay, which decays with this time constant.
constexpr Duration kMaxStallDelay = 100ms;
constexpr Duration kStallMemory = 4s;
// A longer stall of this process is a single pause, not a sign of a host that is short of CPU.
constexpr Duration kMaxLocalStall = 250ms;

}  // namespace

void DelayMonitor::add_sample(const LinkFeedback& feedback, const DeliverySpan& span, const DelayTolerance& tolerance,
                              DataRate usual_rate) {
  const Duration delay = feedback.peer_arrival_time - feedback.send_time.time_since_epoch();
  if (!has_sample_) delay_ = smoothed_delay_ = base_delay_ = delay;
  if (!has_sample_) window_min_delays_.fill(delay);
  has_sample_ = true;
  window_duration_ += span.send_duration;
  if (window_duration_ >= kMinimumWindow) {
    window_min_delays_ = {delay, window_min_delays_[0], window_min_delays_[1]};
    window_duration_ = 0us;
  }
  window_min_delays_[0] = std::min(window_min_delays_[0], delay);
  update_stall_delay(delay, span, usual_rate);
  // The limit keeps a step or a growing queue from being learned as jitter.
  const Duration change = std::min(std::chrono::abs(delay - delay_), 2 * jitter_ + 2ms);
  jitter_ += (change - jitter_) / kJitterSmoothing;
  base_delay_ = std::min(base_delay_ + span.send_duration / kBaseRiseDivisor, delay);

  smoothed_delay_ += (delay - smoothed_delay_) / std::clamp<int64_t>(jitter_ / kJitterPerSmoothedSample, 2, 6);
  const Duration lower_delay = std::min(delay, delay_);
  delay_ = delay;

  const Duration threshold_delay = base_delay_ + tolerance.threshold + get_noise_margin();
  if (!is_elevated_ || delay <= threshold_delay || delay < period_max_delay_ - kMinFall - get_noise_margin()) {
    restart_period();
    // A queue that overflowed within one sample shows its rate in no other.
    if (!is_elevated_ && delay > threshold_delay && span.get_loss_fraction() > kSevereLoss) {
      elevated_span_ = span;
      elevated_span_.feedback_count = 0;
    }
    is_elevated_ = delay > threshold_delay;
    return;
  }
  period_max_delay_ = std::max(period_max_delay_, delay);
  elevated_span_ += span;
  // The first sample may precede the onset of jitter.
  if (elevated_span_.feedback_count == 1) period_start_delay_ = period_max_delay_;
  area_ms2_ += to_milliseconds(std::max(lower_delay - threshold_delay, 0us)) * to_milliseconds(span.arrival_duration);
  const bool is_high = lower_delay - base_delay_ > std::max(kHighDelay, tolerance.threshold) + get_noise_margin();
  has_signal_ = (is_high || area_ms2_ >= tolerance.area_ms2) && elevated_span_.arrival_duration >= kMinSignalDuration &&
                elevated_span_.feedback_count >= kMinSignalSampleCount;
}

void DelayMonitor::update_stall_delay(Duration delay, const DeliverySpan& span, DataRate usual_rate) {
  stall_delay_ -= stall_delay_ * std::min(span.send_duration, kStallMemory).count() / kStallMemory.count();
  is_stall_end_ = delay_ - delay >= std::max(kMinStallDelay, span.arrival_duration) &&
                  span.delivered_bytes > kMinReleaseRatio * usual_rate.get_bytes_in(span.arrival_duration);
  const Duration height = std::min(get_queue_delay(), kMaxStallDelay);
  if (is_stall_end_ && height > stall_delay_) stall_delay_ += (height - stall_delay_) / 2;
}

void DelayMonitor::record_local_stall(Duration duration) {
  if (duration < kMaxLocalStall) stall_delay_ = std::max(stall_delay_, duration);
}

void DelayMonitor::raise_base_delay() {
  const Duration rise = std::max(std::min(period_start_delay_, delay_) - base_delay_, 0us);
  reversal_delay_ = base_delay_ + rise / 2;
  base_delay_ += rise;
  restart_period();
  is_elevated_ = false;
}

void DelayMonitor::accept_constant_delay() {
  if (std::chrono::abs(window_min_delays_[1] - window_min_delays_[2]) > kMaxConstantChange + jitter_) return;
  base_delay_ = std::max(base_delay_, *std::min_element(window_min_delays_.begin(), window_min_delays_.end()));
}

bool DelayMonitor::take_base_reversal() {
  if (base_delay_ >= reversal_delay_) return false;
  reversal_delay_ = Duration::min();
  return true;
}

void DelayMonitor::restart_period() {
  has_signal_ = false;
  period_start_delay_ = period_max_delay_ = delay_;
  area_ms2_ = 0;
  elevated_span_ = {};
}

bool DelayMonitor::has_grown_from(Duration start_delay) const {
  return is_elevated_ && get_queue_delay() > kMaxJitterDelay && delay_ - start_delay > kMinGrowth + get_noise_margin();
}

}  // namespace wovenline
