// Delays the status `call_ended` until an instance that the peer opened before its close would have been heard.
// If the hang-up reached the mesh late, the peer may have opened the call again during its outage, and the new instance
// needs about as long again to connect, because its retries back off. It also delays a stored hang-up that is old or of
// an unheard instance, because a withdrawal does not reach every relay.
#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

// A caller that is online asks for a location within this time of the peer's last packet.
inline constexpr Duration kMaxFreshHangUpAge = 1s;

class HangUpHold {
 public:
  // The peer closed the call at close_time, and that took delay to reach the mesh. The fastest copy decides.
  // round_trip_time is that of the peer's access link, which a successor is taken to have too.
  void record_hang_up(Instant now, Instant close_time, Duration delay, Duration round_trip_time,
                      bool may_be_withdrawn = false) {
    const Duration opening_time =
        std::chrono::ceil<Duration>(kOpeningRoundTripCount * round_trip_time) + kOpeningMargin;
    const Duration hold = delay <= kDeliveryDeadline ? std::clamp(opening_time, kMinOpeningHold, kMaxOpeningHold)
                                                     : std::min(delay + kHandshakeTime, kMaxHold);
    release_time_ = std::min(release_time_, std::min(close_time, now - delay) + delay + hold);
    verification_time_ = std::min(verification_time_, may_be_withdrawn ? now + kVerificationTime : now);
    close_time_ = std::min(close_time_, close_time);
  }

  // A successor cannot be heard at now.
  void record_missing_route(Instant now) { verification_time_ = now + kVerificationTime; }

  // kNever before a hang-up.
  Instant get_release_time() const { return std::max(release_time_, verification_time_); }
  // kNever before a hang-up.
  Instant get_close_time() const { return close_time_; }

 private:
  // From an opening over UDP to its first report, which follows a heartbeat's answer, takes two.
  static constexpr double kOpeningRoundTripCount = 2.5;
  static constexpr Duration kOpeningMargin = 8ms;
  // On a fast link, the timers of the links decide when that report arrives.
  static constexpr Duration kMinOpeningHold = 50ms;
  // Below the silence that makes the call unreachable.
  static constexpr Duration kMaxOpeningHold = 600ms;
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
