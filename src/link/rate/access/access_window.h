#pragma once

#include "link/link_policy.h"
#include "link/rate/access/access_rate_controller.h"

namespace wovenline {

// Bounds the video in flight, which is what audio will queue behind if the capacity falls before any feedback shows it.
class AccessWindow {
 public:
  // See LinkFeedback::feedback_delay. history and controller already hold that feedback.
  void record_feedback_delay(Instant now, Duration feedback_delay, const DeliveryHistory& history,
                             const AccessRateController& controller);
  // Sets the in-flight bounds of decision, for media of the mean rate media_rate.
  void limit_decision(const LinkSummary& summary, DataRate media_rate, RateDecision& decision);
  // A call's first link starts with a small window. A failover continues at the rate that the last mile has carried.
  void set_call_start(bool starts_call) { starts_call_ = starts_call; }
  // See AccessDemand::has_adaptive_video.
  void set_adaptive_video(bool is_adaptive) { has_adaptive_video_ = is_adaptive; }
  // How much later than usual the next acknowledgement is, as of limit_decision. It may be negative.
  Duration get_lateness() const { return lateness_; }
  // The part of that which the other direction probably causes.
  Duration get_reverse_delay() const { return reverse_delay_; }
  // Whether the link stalls repeatedly, as a radio link does.
  bool expects_stalls(Instant now) const;

 private:
  void detect_stall(const LinkSummary& summary, Duration usual_delay);
  Duration get_usual_delay(Duration round_trip_time) const;
  Duration estimate_reverse_delay(const LinkSummary& summary, Duration usual_delay) const;

  // The longest feedback delays of the running interval and of those before it, or zero.
  std::array<Duration, 10> peak_delays_{};
  Instant interval_start_time_ = kDistantPast;
  Duration latest_delay_{};
  // Of the newest delivery, and the standing queue of other traffic or zero.
  Duration queue_delay_{};
  Duration shared_delay_{};
  Duration reverse_delay_{};
  Duration lateness_{};
  Instant late_time_ = kDistantPast;
  // When feedback last returned from a stall to its usual delay.
  Instant stall_end_time_ = kDistantPast;
  // The same for the stall before it.
  Instant previous_stall_end_time_ = kDistantPast;
  bool is_stalled_ = false;
  bool starts_call_ = false;
  bool has_adaptive_video_ = false;
};

}  // namespace wovenline
