#include "routing/protection_routes.h"

namespace wovenline {
namespace {

// A stale route is detoured like any other, so entries outlive changes of the topology.
constexpr Duration kEntryLifetime = 500ms;
// Three audio packets, half of what takes a 5 s window under 98%.
constexpr Duration kToleratedOutage = 60ms;
// A second route leaves this much time for jitter and the error of its estimate.
constexpr Duration kDelayMargin = 40ms;
constexpr size_t kMaxEntryCount = 4096;
// A route that shares a region pair does not survive a cut, but a long path may have no time for any other.
constexpr float kFastRegionPairCost = 30;
constexpr float kDisjointRegionPairCost = 250;
constexpr float kProtectedRelayCost = 300;

std::optional<Detour> search_route(PathFinder& finder, const Route& route, RelayId standby, float region_pair_cost) {
  SearchPenalties penalties;
  penalties.add_route(route, 0, region_pair_cost, kProtectedRelayCost);
  const RelayId egress = route.back();
  // A route that crosses the standby already survives the egress, and needs a second route that avoids the standby.
  const bool ends_at_standby = !route.contains(standby);
  std::optional<Route> found = finder.find_route({route.front()}, ends_at_standby ? standby : egress, penalties);
  if (!found || *found == route || (ends_at_standby && found->contains(egress))) return std::nullopt;
  const PathMetrics metrics = finder.evaluate_route(*found);
  if (metrics.priority_limit < kNoPriorityLimit || metrics.crosses_full_region_pair) return std::nullopt;
  const Duration last_hop_delay = finder.get_topology()->get_region_delay(found->back(), egress);
  // On a route of the maximum length, the standby delivers the packet itself.
  if (ends_at_standby && found->size() < kMaxRouteLength) found->push_back(egress);
  return Detour{*found, from_milliseconds(metrics.delay_ms) + last_hop_delay};
}

}  // namespace

std::optional<Detour> ProtectionRoutes::find_route(Instant now, PathFinder& finder, const PathChoice& path,
                                                   const AttachmentList& standbys, Duration time_left) {
  if (path.failover_time <= time_left - path.delay + kToleratedOutage) return std::nullopt;
  const Duration max_delay = time_left - kDelayMargin;
  // The last standby is in another region, and so covers the loss of the egress's whole region too.
  for (size_t index = standbys.size(); index-- > 0;) {
    const Entry& entry = access_entry(now, finder, path.route, standbys[index]);
    // The standby notices a failure after its round trip to the egress.
    const Duration detection_delay = 2 * finder.get_topology()->get_region_delay(standbys[index], path.route.back());
    if (entry.disjoint_route && entry.disjoint_route->delay + detection_delay <= max_delay) return entry.disjoint_route;
    if (index == 0 || (entry.fast_route && entry.fast_route->delay + detection_delay <= max_delay))
      return entry.fast_route;
  }
  return std::nullopt;
}

const ProtectionRoutes::Entry& ProtectionRoutes::access_entry(Instant now, PathFinder& finder, const Route& route,
                                                              RelayId standby) {
  Key key{};
  std::copy(route.begin(), route.end(), key.begin());
  key.back() = standby;
  if (entries_.size() >= kMaxEntryCount) entries_.clear();
  Entry& entry = entries_[key];
  if (entry.expiry_time <= now && finder.has_budget(now, SearchNeed::kOptional)) {
    entry = {.fast_route = search_route(finder, route, standby, kFastRegionPairCost),
             .expiry_time = now + kEntryLifetime};
    const Directory& directory = finder.get_topology()->get_directory();
    if (entry.fast_route &&
        share_region_pair(list_region_pairs(directory, route), list_region_pairs(directory, entry.fast_route->route))) {
      entry.disjoint_route = search_route(finder, route, standby, kDisjointRegionPairCost);
    }
  }
  return entry;
}

}  // namespace wovenline
