#include "link/congestion/stall_detector.h"

#include <utility>

namespace wovenline {
namespace {

// Of the minimum round trip time. Short, so that a longer path is accepted quickly.
constexpr Duration kWindow = 150ms;
// Beyond the round trip: the gap between audio packets, the peer's acknowledgement delay and a margin.
constexpr Duration kMaxTrunkTimeout = 60ms;
constexpr Duration kMaxAccessTimeout = 80ms;
// A link whose acknowledgements are more regular waits this much longer than they usually take. After a fall to a third
// of the rate, each millisecond of waiting adds two to the queue.
constexpr Duration kTimeoutMargin = 12ms;
constexpr int kPeakMemoryWindowCount = 16;  // 2.4 s.

}  // namespace

StallDetector::StallDetector(LinkKind kind)
    : max_timeout_(kind == LinkKind::kTrunk ? kMaxTrunkTimeout : kMaxAccessTimeout),
      peak_lateness_(max_timeout_ / 2),
      usual_lateness_(max_timeout_) {}

void StallDetector::record_feedback(Instant now, const LinkFeedback& feedback) {
  const Duration lateness = has_feedback() && !is_idle_ ? get_lateness(now) : 0us;
  progress_time_ = std::max(progress_time_, feedback.send_time);
  is_idle_ = feedback.send_time >= send_time_;
  const bool was_lagging = std::exchange(is_lagging_, has_feedback() && !is_idle_ && get_lateness(now) > get_timeout());
  if (!is_lagging_) peak_lateness_ = std::clamp(lateness, peak_lateness_, max_timeout_);
  // If the pause has drained a queue, that queue must be allowed to grow until it can be measured.
  if (was_lagging && !is_lagging_) usual_lateness_ = peak_lateness_ = max_timeout_;
  if (now - window_start_time_ >= kWindow) {
    min_round_trip_times_ = {feedback.round_trip_time,
                             has_feedback() ? min_round_trip_times_[0] : feedback.round_trip_time};
    window_start_time_ = now;
    usual_lateness_ = peak_lateness_;
    peak_lateness_ -= peak_lateness_ / kPeakMemoryWindowCount;
  }
  min_round_trip_times_[0] = std::min(min_round_trip_times_[0], feedback.round_trip_time);
}

Duration StallDetector::get_stall_duration(Instant now, Duration noise_margin) const {
  if (!has_feedback() || is_idle_) return 0us;
  return std::max(get_lateness(now) - get_timeout() - 2 * noise_margin, 0us);
}

Duration StallDetector::get_timeout() const {
  return expects_queue_ ? max_timeout_ : std::min(usual_lateness_ + kTimeoutMargin, max_timeout_);
}

}  // namespace wovenline
