// Delays the status `call_ended` for a hang-up that reached the mesh late. The peer may have opened the call again
// during its outage, and the new instance needs about as long again to connect, because its retries back off.
// It also delays a stored hang-up that is old or of an unheard instance, because a withdrawal does not reach every
// relay.
#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

// A caller that is online asks for a location within this time of the peer's last packet.
inline constexpr Duration kMaxFreshHangUpAge = 1s;

class HangUpHold {
 public:
  // The peer closed the call at close_time, and that took delay to reach the mesh. The fastest copy decides.
  void record_hang_up(Instant now, Instant close_time, Duration delay, bool may_be_withdrawn = false) {
    const Duration hold = delay <= kDeliveryDeadline ? 0us : std::min(delay + kHandshakeTime, kMaxHold);
    release_time_ = std::min(release_time_, std::min(close_time, now - delay) + delay + hold);
    verification_time_ = std::min(verification_time_, may_be_withdrawn ? now + kVerificationTime : now);
    close_time_ = std::min(close_time_, close_time);
  }

  // A successor cannot be heard at now.
  void record_missing_route(Instant now) { verification_time_ = now + kVerificationTime; }

  bool is_released(Instant now) const { return now >= release_time_ && now >= verification_time_; }
  // kNever before a hang-up.
  Instant get_close_time() const { return close_time_; }

 private:
  static constexpr Duration kHandshakeTime = 150ms;
  // The longest interval of hellos, and a handshake.
  static constexpr Duration kMaxHold = 2s + kHandshakeTime;
  // A round trip to a successor, or to the rendezvous relays.
  static constexpr Duration kVerificationTime = 2 * kDeliveryDeadline;

  Instant close_time_ = kNever;
  Instant verification_time_ = kNever;
  Instant release_time_ = kNever;
};

}  // namespace wovenline
