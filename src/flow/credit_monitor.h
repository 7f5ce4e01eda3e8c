#pragma once

#include "clock/offset_interval.h"
#include "wire/route.h"

namespace wovenline {

// Finds the credit that the links of a route have withdrawn. They then have evidence against a wall clock, and cannot
// tell whether its earlier or its later time is the false one. A reboot, in contrast, interrupts the route, and a
// standstill lowers the proven bound too.
class CreditMonitor {
 public:
  // bounds has a packet's proven bound as its min, and the bound with the credit as its max. margin is that of its
  // translation. Returns by how much the bounds of earlier packets may have been too high.
  Duration add_sample(Instant now, const Route& route, const OffsetInterval& bounds, Duration margin);
  // For a packet without those bounds.
  void reset_route(const Route& route);

 private:
  struct RouteState {
    Route route;
    // Of the last packet.
    OffsetInterval bounds;
    Duration margin{};
    Instant time = kDistantPast;
    // When the proven bound last fell.
    Instant move_time = kDistantPast;
    // The bounds before the credit fell, and the time of that fall.
    std::optional<RelativeInterval> earlier;
  };

  // Those of an original and of its duplicates.
  std::array<RouteState, 3> routes_;
};

}  // namespace wovenline
