#pragma once

#include <algorithm>
#include <array>

#include "link/congestion/link_feedback.h"
#include "link/link_config.h"

namespace wovenline {

// Notices that acknowledgements are overdue. When both directions of a path congest at once, the feedback that would
// show it waits in the reverse queue, and its absence is the only early signal.
class StallDetector {
 public:
  explicit StallDetector(LinkKind kind) : timeout_(kind == LinkKind::kTrunk ? kTrunkTimeout : kAccessTimeout) {}

  void record_send(Instant now) {
    if (is_idle_) progress_time_ = now;
    is_idle_ = false;
    send_time_ = now;
  }

  void record_feedback(Instant now, const LinkFeedback& feedback) {
    if (now - window_start_time_ >= kWindow) {
      min_round_trip_times_ = {feedback.round_trip_time,
                               has_feedback() ? min_round_trip_times_[0] : feedback.round_trip_time};
      window_start_time_ = now;
    }
    min_round_trip_times_[0] = std::min(min_round_trip_times_[0], feedback.round_trip_time);
    progress_time_ = std::max(progress_time_, feedback.send_time);
    is_idle_ = feedback.send_time >= send_time_;
  }

  // Zero while acknowledgements are not overdue.
  Duration get_stall_duration(Instant now, Duration noise_margin) const {
    if (!has_feedback() || is_idle_) return 0us;
    return std::max(now - progress_time_ - get_round_trip_time() - timeout_ - 2 * noise_margin, 0us);
  }

  Duration get_round_trip_time() const { return std::min(min_round_trip_times_[0], min_round_trip_times_[1]); }

 private:
  // Short, so that a longer path is accepted quickly.
  static constexpr Duration kWindow = 150ms;
  // Beyond the round trip: the gap between audio packets, the peer's acknowledgement delay and a margin.
  static constexpr Duration kTrunkTimeout = 60ms;
  static constexpr Duration kAccessTimeout = 80ms;

  bool has_feedback() const { return window_start_time_ != kDistantPast; }

  Duration timeout_;
  bool is_idle_ = true;
  Instant send_time_ = kDistantPast;
  // No unacknowledged datagram is much older than this.
  Instant progress_time_ = kDistantPast;
  Instant window_start_time_ = kDistantPast;
  std::array<Duration, 2> min_round_trip_times_{};
};

}  // namespace wovenline
