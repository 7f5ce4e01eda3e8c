// Delays the status `call_ended` for a hang-up that reached the mesh late. The peer may have opened the call again
// during its outage, and the new instance needs about as long again to connect, because its retries back off.
#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

class HangUpHold {
 public:
  // The peer closed the call at close_time, and that took delay to reach the mesh. The fastest copy decides.
  void record_hang_up(Instant now, Instant close_time, Duration delay) {
    const Duration hold = delay <= kDeliveryDeadline ? 0us : std::min(delay + kHandshakeTime, kMaxHold);
    release_time_ = std::min(release_time_, std::min(close_time, now - delay) + delay + hold);
    close_time_ = std::min(close_time_, close_time);
  }

  bool is_released(Instant now) const { return now >= release_time_; }
  // kNever before a hang-up.
  Instant get_close_time() const { return close_time_; }

 private:
  static constexpr Duration kHandshakeTime = 150ms;
  // The longest interval of hellos, and a handshake.
  static constexpr Duration kMaxHold = 2s + kHandshakeTime;

  Instant close_time_ = kNever;
  Instant release_time_ = kNever;
};

}  // namespace wovenline
