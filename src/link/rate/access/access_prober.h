#pragma once

#include <optional>

#include "common/units.h"

namespace wovenline {

// Schedules pulses of padding above the rate that a link has carried. A pulse ends before its result is known, so its
// queue is bounded whatever the round trip. It is measured like any other traffic.
class AccessProber {
 public:
  // is_urgent is whether media is waiting for more capacity.
  void start_due_pulse(Instant now, DataRate carried_rate, DataRate max_rate, bool is_urgent);
  // Call with the send time of the newest acknowledged datagram. Returns whether a pulse has just failed to raise
  // carried_rate.
  bool finish_pulse(Instant now, Instant acknowledged_send_time, DataRate carried_rate);
  // The capacity has just been measured.
  void postpone_pulses(Instant now, bool has_capacity_fallen);

  // The next pulse is due at once, and has the highest gain.
  void expedite_pulses();

  // From the start of a pulse until its feedback.
  bool is_active() const { return pulse_.has_value(); }
  // Zero outside a pulse.
  DataRate get_pulse_rate(Instant now) const { return pulse_ && now < pulse_->end_time ? pulse_->rate : DataRate(); }

 private:
  struct Pulse {
    Instant end_time;
    DataRate former_rate;
    DataRate rate;
  };

  std::optional<Pulse> pulse_;
  Instant hold_start_time_ = kDistantPast;
  // Of consecutive pulses.
  int failure_count_ = 0;
  int success_count_ = 1;
};

}  // namespace wovenline
