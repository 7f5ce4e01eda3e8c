#include "routing/detour_cache.h"

#include <algorithm>
#include <utility>

#include "common/random.h"

namespace wovenline {
namespace {

constexpr size_t kMaxEntryCount = 4096;
// A detour avoids the failed hop's region pair and its far relay, because either may be the cause.
constexpr float kFailedRegionPairCost = 150;
constexpr float kFailedRelayCost = 300;
// Detoured packets have little time left, so they are spread only over short detours that cost about the same.
constexpr float kMaxSpreadDelayMs = kMeshBudgetMs / 3;
// Detours that still work are replaced by those of a newer topology after this long.
constexpr Duration kSearchInterval = 250ms;
constexpr Duration kFailedSearchInterval = 20ms;

Route get_remainder(const Route& route, const Route& crossed) { return route.get_suffix(crossed.size() - 1); }

}  // namespace

DetourCache::DetourList DetourCache::search_detours(PathFinder& finder, const DetourRequest& request) {
  const auto& [crossed, destination, avoided_next_hop, avoids_region_pair] = request;
  DetourList detours;
  if (finder.get_topology() == nullptr || crossed.empty()) return detours;
  const Directory& directory = finder.get_topology()->get_directory();
  const RegionSlot own_region = directory.find_region(crossed.back());
  const RegionPair avoided_pair = make_region_pair(own_region, directory.find_region(avoided_next_hop));
  SearchPenalties penalties{.excluded_next_hop = avoided_next_hop};
  if (avoided_next_hop != kNoRelay) {
    penalties.add_route({crossed.back(), avoided_next_hop}, 0, avoids_region_pair ? kFailedRegionPairCost : 0,
                        kFailedRelayCost);
  }
  std::vector<RegionPair> used_pairs;
  float first_cost = 0;
  while (detours.size() < DetourList::kCapacity) {
    const std::optional<Route> route = finder.find_route(crossed, destination, penalties);
    if (!route) break;
    const Route remainder = get_remainder(*route, crossed);
    const PathMetrics metrics = finder.evaluate_route(remainder);
    const auto& pairs = metrics.region_pairs;
    const bool bypasses_bottleneck = !pairs.contains(avoided_pair) && metrics.priority_limit >= kRanksPerLayer;
    if (detours.empty()) {
      first_cost = metrics.cost + metrics.risk;
    } else if (!bypasses_bottleneck || metrics.cost + metrics.risk > first_cost + kSpreadTolerance ||
               metrics.delay_ms > kMaxSpreadDelayMs ||
               (avoided_next_hop != destination && remainder.contains(avoided_next_hop)) ||
               std::find_first_of(pairs.begin(), pairs.end(), used_pairs.begin(), used_pairs.end()) != pairs.end()) {
      break;
    }
    detours.push_back({*route, from_milliseconds(metrics.delay_ms), bypasses_bottleneck});
    if (!avoids_region_pair || pairs.empty() || metrics.delay_ms > kMaxSpreadDelayMs) break;
    used_pairs.insert(used_pairs.end(), pairs.begin(), pairs.end());
    penalties.add_route(remainder, 0, kFailedRegionPairCost, 0);
  }
  return detours;
}

void DetourCache::refresh_entry(Instant now, PathFinder& finder, const DetourRequest& request, Entry& entry) const {
  if (std::exchange(entry.checked_generation, generation_) != generation_) {
    DetourList usable;
    for (Detour detour : entry.detours) {
      const PathMetrics metrics = finder.evaluate_route(get_remainder(detour.route, request.crossed));
      detour.bypasses_bottleneck &= metrics.priority_limit >= kRanksPerLayer;
      if (metrics.usable) usable.push_back(detour);
    }
    entry.is_damaged |= usable.size() < entry.detours.size();
    entry.detours = usable;
  }
  const Duration interval = entry.is_damaged ? 0ms : entry.detours.empty() ? kFailedSearchInterval : kSearchInterval;
  if (now - entry.search_time < interval ||
      !finder.has_budget(now, entry.detours.empty() ? SearchNeed::kEssential : SearchNeed::kOptional))
    return;
  entry = {search_detours(finder, request), generation_, generation_, now};
}

std::optional<Detour> DetourCache::find_detour(Instant now, PathFinder& finder, const DetourRequest& request,
                                               uint64_t flow_hash) {
  Key key{};
  std::copy(request.crossed.begin(), request.crossed.end(), key.begin());
  key[kMaxRouteLength] = request.destination;
  key[kMaxRouteLength + 1] = request.avoided_next_hop;
  key[kMaxRouteLength + 2] = request.avoids_region_pair;
  if (entries_.size() >= kMaxEntryCount) entries_.clear();
  Entry& entry = entries_[key];
  if (entry.search_generation != generation_) refresh_entry(now, finder, request, entry);
  const DetourList& detours = entry.detours;
  if (detours.empty()) return std::nullopt;
  return detours[mix_bits(flow_hash) % detours.size()];
}

}  // namespace wovenline
