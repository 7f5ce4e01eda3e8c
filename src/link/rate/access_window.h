#pragma once

#include "link/link_policy.h"
#include "link/rate/access_rate_controller.h"

namespace wovenline {

// Bounds what an access link sends between a fall of its capacity and the first feedback on it. That feedback waits in
// the queue of the other direction, so the only early signal is that acknowledgements are missing.
class AccessWindow {
 public:
  // Sets the in-flight bounds of decision, and may lower its rate. expects_outage extends the wait for feedback.
  void limit_decision(const LinkSummary& summary, const AccessRateController& controller, const AccessDemand& demand,
                      bool expects_outage, RateDecision& decision);
  // Acknowledgements are later than an outage explains, so the link may have narrowed.
  bool is_feedback_overdue() const { return is_feedback_overdue_; }

 private:
  // When video began to wait for acknowledgements, or kNever while it does not.
  Instant stall_time_ = kNever;
  Instant stall_end_time_ = kDistantPast;
  bool is_feedback_overdue_ = false;
};

}  // namespace wovenline
