// Turns the estimates of an access link into the pacing rates and datagram sizes of its RateDecision.
#pragma once

#include "link/link_policy.h"
#include "link/rate/access/access_rate_controller.h"

namespace wovenline {

// Holds one audio packet and its redundancy.
inline constexpr size_t kMinAccessDatagramSize = 400;

// The references are valid during one call.
struct PacingInputs {
  const LinkSummary& summary;
  const AccessRateController& controller;
  const DeliveryHistory& history;
  const AccessDemand& demand;
  // The link's own queue that a datagram would meet now.
  Duration predicted_delay{};
  // See AccessWindow::get_lateness.
  Duration lateness{};
  bool expects_stalls = false;
};

// Feedback is a round trip and a queue old, so the present queue is predicted from what was sent since.
Duration predict_queue_delay(const LinkSummary& summary, const AccessRateController& controller,
                             const DeliveryHistory& history);
// Audio is paced only behind a policer, or while it would be late anyway.
void decide_pacing(const PacingInputs& inputs, RateDecision& decision);

}  // namespace wovenline
