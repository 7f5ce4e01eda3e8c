#pragma once

#include <algorithm>
#include <array>

#include "link/link_config.h"
#include "link/link_feedback.h"

namespace wovenline {

// Notices that acknowledgements are overdue. When both directions of a path congest at once, the feedback that would
// show it waits in the reverse queue, and its absence is the only early signal.
class StallDetector {
 public:
  explicit StallDetector(LinkKind kind);

  void record_send(Instant now) {
    if (is_idle_) progress_time_ = now;
    is_idle_ = false;
    send_time_ = now;
  }
  // Acknowledgements are due one round trip after this process has run again.
  void record_local_stall(Instant now) { progress_time_ = now; }
  void record_feedback(Instant now, const LinkFeedback& feedback);
  // Links that share a known bottleneck signal to each other with short queues, which must not count as stalls.
  void set_expects_queue(bool expects_queue) { expects_queue_ = expects_queue; }

  // Zero while acknowledgements are not overdue.
  Duration get_stall_duration(Instant now, Duration noise_margin) const;
  // Acknowledgements arrive, but those are overdue too. A queue has that effect, and an outage has not.
  bool is_lagging() const { return is_lagging_; }
  Duration get_round_trip_time() const { return std::min(min_round_trip_times_[0], min_round_trip_times_[1]); }

 private:
  bool has_feedback() const { return window_start_time_ != kDistantPast; }
  Duration get_lateness(Instant now) const { return now - progress_time_ - get_round_trip_time(); }
  Duration get_timeout() const;

  Duration max_timeout_;
  // The decaying maximum of the lateness just before an acknowledgement.
  Duration peak_lateness_;
  // That of the last window, so that a stall does not raise its own timeout.
  Duration usual_lateness_;
  bool is_idle_ = true;
  bool is_lagging_ = false;
  bool expects_queue_ = false;
  Instant send_time_ = kDistantPast;
  // No unacknowledged datagram is much older than this.
  Instant progress_time_ = kDistantPast;
  Instant window_start_time_ = kDistantPast;
  std::array<Duration, 2> min_round_trip_times_{};
};

}  // namespace wovenline
