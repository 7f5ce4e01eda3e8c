#pragma once

#include "flow/incoming_flow.h"

namespace wovenline {

// Tells whether the clocks, and not the delay, are why packets miss their deadline.
class ProofMonitor {
 public:
  // send_time is from IncomingFlow::prove_send_time.
  void record_packet(Instant now, const PacketHeader& header, std::optional<Instant> send_time) {
    if (send_time && now <= get_latest_handoff_time(*send_time)) {
      uncertainty_start_time_ = kNever;
      return;
    }
    const std::optional<ClockTranslation>& translation = header.translation;
    // The true send time is probably in the middle of the margin.
    const bool may_be_on_time =
        !send_time || (translation && (translation->has_rate_error ||
                                       now <= get_latest_handoff_time(*send_time + translation->get_margin() / 2)));
    uncertainty_start_time_ = may_be_on_time ? std::min(uncertainty_start_time_, now) : kNever;
    if (now - uncertainty_start_time_ >= kMinDuration) last_uncertainty_time_ = now;
  }
  bool was_clock_uncertain_since(Instant time) const { return last_uncertainty_time_ >= time; }

 private:
  // The links of a new call are measured sooner.
  static constexpr Duration kMinDuration = 400ms;

  Instant uncertainty_start_time_ = kNever;
  Instant last_uncertainty_time_ = kDistantPast;
};

}  // namespace wovenline
