#pragma once

#include "clock/offset_bounds.h"
#include "wire/route.h"

namespace wovenline {

// After a standstill of the local clock, packets arrive earlier than any before them on their route, as when a delay
// falls. Only an exchange tells the two apart, so until then the gain counts as a standstill.
class ArrivalGain {
 public:
  // arrival_offset is a packet's arrival less its stamp, and gain by how much that precedes the fastest packet of any
  // route. checked_time is CallClock::checked_time.
  void add_arrival(Instant now, const Route& route, Duration arrival_offset, Duration gain, Instant checked_time);
  // offset is that packet's bound on the local clock minus the sender time. Returns one that holds after a standstill.
  Duration limit_offset(Duration offset) {
    if (offset_before_gain_ && get_cover() > 0us) offset = std::min(offset, *offset_before_gain_ - sum_);
    last_offset_ = offset;
    return offset;
  }
  // An exchange that starts at this time or later ends the cover. kDistantPast without one.
  Instant get_suspicion_time() const { return get_cover() > 0us ? gain_time_ : kDistantPast; }
  // By how much the last packet has lowered the bounds of all earlier ones.
  Duration get_added_cover() const { return added_cover_; }

 private:
  struct RouteState {
    Route route;
    Instant start_time;
    Instant last_time = kDistantPast;
    // The least arrival offset.
    std::optional<RelativeInterval> fastest_arrival;
    // The gains that no exchange has checked. Duplicates show one standstill on each of their routes.
    Duration gain_sum{};
  };

  RouteState& select_route(Instant now, const Route& route);
  // Records the arrival in state. Returns by how much it precedes the route's fastest, if a standstill can explain
  // that.
  Duration measure_route_gain(Instant now, Duration arrival_offset, RouteState& state) const;
  Duration get_cover() const { return sum_ > kMoveTolerance ? sum_ : 0us; }

  // Those of an original and of its duplicates.
  std::array<RouteState, 3> routes_;
  // The greatest gain_sum.
  Duration sum_{};
  Instant gain_time_ = kDistantPast;
  Duration added_cover_{};
  std::optional<Duration> last_offset_;
  std::optional<Duration> offset_before_gain_;
};

}  // namespace wovenline
