// Narrows down, for operators, which relay of a route drops the packets that it acknowledges. Routing does not use it.
#pragma once

#include <vector>

#include "common/units.h"
#include "wire/route.h"

namespace wovenline {

class SilentRouteLog {
 public:
  // Every hop of route is acknowledged, but its probes have been overdue for overdue_time.
  void record_silence(Instant now, const Route& route, Duration overdue_time);
  // A probe has returned, so every relay of route forwards.
  void record_answer(const Route& route);
  // A hop of route has failed, which explains its silence.
  void record_hop_failure(const Route& route);
  // For each recently silent route, its relays that no probe has passed since.
  std::vector<Route> collect_suspect_groups(Instant now);

 private:
  struct Entry {
    Route route;
    Route suspects;
    Instant first_time;
    Instant last_time;
  };

  std::vector<Entry> entries_;
};

}  // namespace wovenline
