#pragma once

#include "clock/call_clock.h"
#include "clock/link_clock.h"

namespace wovenline {

// A caller's measurement of one relay's clock. The caller translates packets in both directions, so the relay keeps no
// clock state per caller.
class AccessClock {
 public:
  // A session may reach a relay that has rebooted, so it translates nothing unless its own reading names this clock.
  uint32_t get_clock_id() const { return clock_id_; }
  // For each reading of the current session, whether or not it answers a request.
  void record_reading(Instant now, const RelayClockReading& reading, const CallClock& call_clock);
  // reading answers a request of request_time. min_delay is an asserted lower bound on each one-way delay, or zero.
  void add_exchange(Instant request_time, Instant now, const RelayClockReading& reading, Duration min_delay,
                    CallClock& call_clock);

  // The relay's clock minus the caller's.
  const LinkOffset& get_offset() const { return offset_; }
  // For a packet whose sender time counts from origin, on the caller's clock.
  std::optional<ClockTranslation> create_uplink_translation(Instant now, Instant origin) const;

 private:
  void select_clock(uint32_t clock_id);
  void update_offset(Instant now, const CallClock& call_clock);

  uint32_t clock_id_ = 0;
  LinkClock clock_{LinkClock::Role::kSender};
  OffsetBounds asserted_bounds_;
  LinkOffset offset_;
};

}  // namespace wovenline
