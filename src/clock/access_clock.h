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
  // For the link to the primary relay, after each exchange and when it takes that role. A change of a standby's route
  // imitates a move of the local clock, so it counts only if no exchange with a primary has followed it.
  void report_move(Instant now, CallClock& call_clock);

  // The relay's clock minus the caller's. It covers the moves that other links have measured since the last exchange.
  LinkOffset get_offset(const CallClock& call_clock) const;
  // For a packet whose sender time counts from origin, on the caller's clock.
  std::optional<ClockTranslation> create_uplink_translation(Instant now, Instant origin, uint32_t send_time_ms,
                                                            const CallClock& call_clock) const;

 private:
  void select_clock(uint32_t clock_id);
  // previous are the bounds before the last exchange.
  void record_move(Instant now, const OffsetInterval& previous, const CallClock& call_clock);
  // Returns by how much the suspension may have been miscounted. The first link to know that tells call_clock.
  OffsetInterval measure_suspension(Instant now, const OffsetInterval& sample, CallClock& call_clock);
  OffsetInterval get_unapplied_move(const CallClock& call_clock) const {
    return {call_clock.move_sum.min - move_sum_.min, call_clock.move_sum.max - move_sum_.max};
  }
  void update_offset(Instant now, const CallClock& call_clock);

  uint32_t clock_id_ = 0;
  LinkClock clock_{LinkClock::Role::kSender};
  OffsetBounds asserted_bounds_;
  std::optional<RelativeInterval> last_sample_;
  LinkOffset offset_;
  // The part of CallClock::move_sum that clock_ includes.
  OffsetInterval move_sum_;
  OffsetInterval unreported_move_;
  Instant move_time_ = kDistantPast;
  Instant request_time_ = kDistantPast;
  // The local clock may have stood still before any exchange, so its lower bound holds only for later stamps. Those
  // before first_stamp_time_ have no bound, and those before rise_time_ one that is lower by recent_rise_.
  Instant first_stamp_time_ = kNever;
  Instant rise_time_ = kDistantPast;
  Duration recent_rise_{};
};

}  // namespace wovenline
