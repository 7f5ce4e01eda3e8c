#pragma once

#include "clock/offset_bounds.h"
#include "wire/route.h"

namespace wovenline {

// After a standstill of the local clock, packets arrive earlier than any before them, as when a delay falls. Only an
// exchange tells the two apart, so until then the gain counts as a standstill.
class ArrivalGain {
 public:
  // gain is by how much a packet's arrival, less its stamp, precedes that of the fastest packet before it.
  // checked_time is CallClock::checked_time.
  void add_arrival(Instant now, const Route& route, Duration gain, Instant checked_time) {
    const Duration route_age = record_route(now, route);
    if (checked_time >= gain_time_ || now - gain_time_ >= kExchangeLifetime) sum_ = {};
    const Duration previous_cover = get_cover();
    if (previous_cover == 0us) offset_before_gain_ = last_offset_;
    if (gain > 0us && route_age >= kInitialPeriod) {
      if (sum_ == 0us) gain_time_ = now;
      sum_ += gain;
    }
    added_cover_ = get_cover() - previous_cover;
    if (added_cover_ > kMoveTolerance) gain_time_ = now;
  }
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
  };

  // A new route explains a gain, and its first packets have often waited for a handshake or are replayed.
  static constexpr Duration kInitialPeriod = 500ms;

  // Returns the time for which route has been in use.
  Duration record_route(Instant now, const Route& route) {
    auto* state = std::ranges::find(routes_, route, &RouteState::route);
    if (state == routes_.end()) state = std::ranges::min_element(routes_, {}, &RouteState::last_time);
    if (state->route != route || now - state->last_time >= kExchangeLifetime) *state = {route, now};
    state->last_time = now;
    return now - state->start_time;
  }
  Duration get_cover() const { return sum_ > kMoveTolerance ? sum_ : 0us; }

  // Those of an original and of its duplicates.
  std::array<RouteState, 3> routes_;
  // The gains that no exchange has checked.
  Duration sum_{};
  Instant gain_time_ = kDistantPast;
  Duration added_cover_{};
  std::optional<Duration> last_offset_;
  std::optional<Duration> offset_before_gain_;
};

}  // namespace wovenline
