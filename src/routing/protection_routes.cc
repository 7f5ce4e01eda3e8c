#include "routing/protection_routes.h"

namespace wovenline {
namespace {

// A stale route is detoured like any other, so entries outlive changes of the topology.
constexpr Duration kEntryLifetime = 500ms;
constexpr size_t kMaxEntryCount = 4096;
// A long path has little time to spare, so a route that shares a region pair wins over one that is much slower.
constexpr float kProtectedRegionPairCost = 30;
constexpr float kProtectedRelayCost = 300;

std::optional<Detour> search_route(PathFinder& finder, const Route& route, RelayId standby) {
  SearchPenalties penalties;
  penalties.add_route(route, 0, kProtectedRegionPairCost, kProtectedRelayCost);
  const RelayId egress = route.back();
  // A route that crosses the standby already survives the egress, and needs a second route that avoids the standby.
  const bool ends_at_standby = !route.contains(standby);
  std::optional<Route> found = finder.find_route({route.front()}, ends_at_standby ? standby : egress, penalties);
  if (!found || *found == route || (ends_at_standby && found->contains(egress))) return std::nullopt;
  const PathMetrics metrics = finder.evaluate_route(*found);
  if (metrics.priority_limit < kNoPriorityLimit) return std::nullopt;
  if (ends_at_standby) found->push_back(egress);
  return Detour{*found, from_milliseconds(metrics.delay_ms)};
}

}  // namespace

std::optional<Detour> ProtectionRoutes::find_route(Instant now, PathFinder& finder, const Route& route,
                                                   RelayId standby) {
  Key key{};
  std::copy(route.begin(), route.end(), key.begin());
  key.back() = standby;
  if (entries_.size() >= kMaxEntryCount) entries_.clear();
  Entry& entry = entries_[key];
  if (entry.expiry_time <= now && finder.has_budget(now, SearchNeed::kOptional)) {
    entry = {search_route(finder, route, standby), now + kEntryLifetime};
  }
  return entry.detour;
}

}  // namespace wovenline
