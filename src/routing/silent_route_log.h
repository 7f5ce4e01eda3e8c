// Narrows down, for operators, which relay of a route drops the packets that it acknowledges. Routing does not use it.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "common/units.h"
#include "wire/route.h"

namespace wovenline {

class SilentRouteLog {
 public:
  // Every hop of route is acknowledged, but its probes have been overdue for overdue_time.
  void record_silence(Instant now, const Route& route, Duration overdue_time);
  // From an earlier process. Each is named again only after a probe to it has stayed silent.
  void add_suspects(const Route& group);
  // A probe has returned, so every relay of route forwards.
  void record_answer(const Route& route);
  // A hop of route has failed, which explains its silence.
  void record_hop_failure(const Route& route);
  // A relay of route could not forward a probe, so the next one takes another route.
  void record_rejection(const Route& route);
  // Flows leave a silent route, and then only these probes show whether it still is silent. find_route returns a route
  // to a relay, if there is one.
  std::vector<Route> take_due_probes(Instant now, const std::function<std::optional<Route>(RelayId)>& find_route);
  bool is_empty() const { return entries_.empty(); }
  // For each silent route, its relays that no probe has passed since.
  std::vector<Route> collect_suspect_groups(Instant now) const;

 private:
  struct Entry {
    Route route;
    Route suspects;
    Instant first_time;
    // Of the newest probe that is not known to have returned.
    Instant probe_time;
    bool is_rejected = false;
  };

  void remove_redundant_entry();

  std::vector<Entry> entries_;
};

}  // namespace wovenline
