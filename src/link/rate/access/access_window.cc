#include "link/rate/access/access_window.h"

namespace wovenline {
namespace {

// Longer than the 307 ms for which Wi-Fi power saving holds datagrams, so that each interval has such a peak.
constexpr Duration kPeakInterval = 330ms;
// The first of these hold the queue of the call's start.
constexpr size_t kMinPeakCount = 3;
// All video waits while an acknowledgement is this much later than usual.
constexpr Duration kMaxLateness = 30ms;
// A link with two separate stalls in the last 30 s is expected to stall again, as radio links do.
constexpr Duration kMinStallSpacing = 1s;
constexpr Duration kStallMemory = 30s;
// With more loss, a lost acknowledgement explains slightly late feedback, and only a one-way delay shows a stall.
constexpr double kMaxLosslessFraction = 0.002;

struct StallLimits {
  // Feedback that is this much later than usual shows a stall.
  Duration min_stall_delay;
  // On a stalling link, this replaces kMaxLateness.
  Duration max_lateness;
  // Its video continues within the window while acknowledgements keep coming up to this much later.
  Duration max_stall_delay;
  // While its own direction has less queue, the delay of the other one widens the window by up to kMaxReverseDelay.
  // Otherwise each stall would freeze the video of both.
  Duration max_clear_delay;
  // The mean wait of an acknowledgement for an audio packet, with its jitter.
  Duration usual_silence;
};
// A false detection or a small window costs an adaptive encoder a little rate, and any other a layer.
constexpr StallLimits kFixedRateLimits{65ms, kMaxLateness, 120ms, 35ms, 20ms};
constexpr StallLimits kAdaptiveLimits{23ms, 18ms, 80ms, 16ms, 32ms};
constexpr Duration kMaxReverseDelay = 250ms;
// For adaptive video, the window of a stalling link falls to zero while the queue grows by the second from the first.
constexpr Duration kMaxFullWindowDelay = 40ms;
constexpr Duration kWindowReductionRange = 110ms;
// The window of any other link has room for key frames.
constexpr double kSteadyWindowGain = 1.2;
// The window holds the mean rate for the usual feedback delay, and that of the upper layers for this much less.
constexpr Duration kUpperLayerMargin = 8ms;
// On a very short path, a smaller window would wait for each delayed acknowledgement.
constexpr Duration kMinWindowTime = 50ms;
// Per deadline. A larger backlog would expire in the windows.
constexpr Duration kMaxWindowBacklog = 230ms;
// By then, the video that waited during a stall has been sent or has expired.
constexpr Duration kBacklogLifetime = 300ms;
// The first window has this size, and grows by this share of the acknowledged bytes.
constexpr double kInitialWindowBytes = 2200;
constexpr double kInitialWindowGain = 0.4;
// More than waits for a call's first connection. Such a frame would expire in the first window on any link.
constexpr uint32_t kMaxInitialBacklogBytes = 180'000;

const StallLimits& get_stall_limits(bool has_adaptive_video) {
  return has_adaptive_video ? kAdaptiveLimits : kFixedRateLimits;
}

uint32_t to_window_size(double byte_count) {
  return static_cast<uint32_t>(std::clamp<double>(byte_count, 0, UINT32_MAX - 1));
}

}  // namespace

void AccessWindow::record_feedback_delay(Instant now, Duration feedback_delay, const DeliveryHistory& history,
                                         const AccessRateController& controller) {
  if (feedback_delay == 0us) return;
  latest_delay_ = feedback_delay;
  queue_delay_ = history.get_queue_delay();
  shared_delay_ = controller.has_cross_traffic() ? history.get_standing_delay() : 0us;
  // The link's own queue must not widen the window that bounds it.
  if (controller.has_own_queue()) return;
  if (now - interval_start_time_ >= kPeakInterval) {
    std::shift_right(peak_delays_.begin(), peak_delays_.end(), 1);
    peak_delays_.front() = {};
    interval_start_time_ = now;
  }
  peak_delays_.front() = std::max(peak_delays_.front(), feedback_delay);
}

// A delay that recurs in every interval belongs to the path: its round trip, jitter and batching.
Duration AccessWindow::get_usual_delay(Duration round_trip_time) const {
  Duration delay = round_trip_time + kMaxAckDelay;
  if (peak_delays_[kMinPeakCount] > 0us)
    delay = *std::min_element(peak_delays_.begin() + 1, std::ranges::find(peak_delays_, 0us));
  // Other traffic usually queues in both directions.
  return delay + std::clamp(latest_delay_ + kUpperLayerMargin - delay, 0us, 3 * shared_delay_);
}

Duration AccessWindow::estimate_reverse_delay(const LinkSummary& summary, Duration usual_delay) const {
  const StallLimits& limits = get_stall_limits(has_adaptive_video_);
  if (queue_delay_ >= limits.max_clear_delay) return 0us;
  const Duration silence =
      std::max(summary.now - summary.last_receive_time - limits.usual_silence, limits.usual_silence);
  return std::clamp(latest_delay_ - queue_delay_ - usual_delay + silence, 0us, kMaxReverseDelay);
}

bool AccessWindow::expects_stalls(Instant now) const { return now - previous_stall_end_time_ < kStallMemory; }

void AccessWindow::detect_stall(const LinkSummary& summary, Duration usual_delay) {
  const bool may_be_loss = summary.loss.get_loss_fraction() > kMaxLosslessFraction &&
                           queue_delay_ - shared_delay_ < kAdaptiveLimits.min_stall_delay;
  const Duration min_delay = get_stall_limits(has_adaptive_video_ && !may_be_loss).min_stall_delay;
  if (latest_delay_ > usual_delay + min_delay && peak_delays_[kMinPeakCount] > 0us) is_stalled_ = true;
  if (latest_delay_ < usual_delay && std::exchange(is_stalled_, false) &&
      summary.now - stall_end_time_ > kMinStallSpacing)
    previous_stall_end_time_ = std::exchange(stall_end_time_, summary.now);
}

void AccessWindow::limit_decision(const LinkSummary& summary, DataRate media_rate, RateDecision& decision) {
  const Duration usual_delay = get_usual_delay(summary.round_trip.get_minimum());
  lateness_ = summary.now - std::min(summary.oldest_unacknowledged_time, summary.now) - usual_delay;
  if (lateness_ > kMaxLateness) late_time_ = summary.now;
  detect_stall(summary, usual_delay);
  const StallLimits& limits = get_stall_limits(has_adaptive_video_);
  const bool is_steady = !expects_stalls(summary.now);
  if (is_steady) media_rate = media_rate * kSteadyWindowGain;
  reverse_delay_ = is_steady ? 0us : estimate_reverse_delay(summary, usual_delay);
  const Duration max_extension = is_steady ? 0us : limits.max_stall_delay + reverse_delay_;
  decision.max_unacknowledged_time = std::clamp(latest_delay_, usual_delay, usual_delay + max_extension) +
                                     (is_steady ? kMaxLateness : limits.max_lateness);

  // What misses a batch waits a whole further one, so the batched part of the delay gets room for a key frame.
  const Duration batching_delay = std::max(usual_delay - summary.round_trip.get_minimum() - 3 * kMaxAckDelay, 0us);
  const Duration window_time = std::max(usual_delay + batching_delay / 2, kMinWindowTime);
  const bool follows_queue = !is_steady && has_adaptive_video_ && shared_delay_ == 0us;
  const Duration excess_delay = follows_queue ? std::max(queue_delay_ - kMaxFullWindowDelay, 0us) : 0us;
  const double gain = 1 - to_seconds(excess_delay) / to_seconds(kWindowReductionRange);
  decision.video_window_bytes = to_window_size(media_rate.get_bytes_in(window_time + reverse_delay_) * gain);
  decision.window_bytes = to_window_size(media_rate.get_bytes_in(window_time - kUpperLayerMargin));
  // The backlog of a stall is no key frame, and would fill the queue that may have caused the stall.
  decision.max_window_backlog_bytes = summary.now - late_time_ < kBacklogLifetime || !is_steady
                                          ? UINT32_MAX
                                          : to_window_size(media_rate.get_bytes_in(kMaxWindowBacklog));

  const auto reported_bytes = static_cast<double>(summary.counters.sent_bytes - summary.bytes_in_flight);
  const uint32_t initial_size = to_window_size(kInitialWindowBytes + kInitialWindowGain * reported_bytes);
  if (starts_call_ && initial_size < decision.video_window_bytes) {
    decision.video_window_bytes = initial_size;
    decision.max_window_backlog_bytes = std::max(decision.max_window_backlog_bytes, kMaxInitialBacklogBytes);
  }
  // TCP has its own window.
  if (!summary.is_repairable) decision.video_window_bytes = decision.window_bytes = UINT32_MAX;
}

}  // namespace wovenline
