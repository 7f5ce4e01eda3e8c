#include "routing/detour_cache.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

constexpr size_t kMaxEntryCount = 8192;
constexpr float kAvoidedRelayCost = 300;
// Detoured packets have little time left, so they are spread only over short detours.
constexpr Duration kMaxSpreadDelay = 97ms;
// Routes that still work are replaced by those of a newer topology after this long.
constexpr Duration kDetourSearchInterval = 250ms;
constexpr Duration kProtectionSearchInterval = 2s;
constexpr Duration kSearchRetryInterval = 20ms;

}  // namespace

std::optional<Detour> DetourCache::evaluate_detour(const DetourRequest& request, const Route& route) const {
  const PathMetrics metrics = finder_.evaluate_route(route.get_suffix(request.crossed.size() - 1));
  if (!metrics.usable) return std::nullopt;
  const RegionPairList avoided_pairs = list_region_pairs(finder_.get_topology()->get_directory(), request.avoided);
  return Detour{.route = route,
                .delay = from_milliseconds(metrics.delay_ms),
                .cost = metrics.cost + metrics.risk,
                .bypasses_bottleneck =
                    !share_region_pair(metrics.region_pairs, avoided_pairs) && metrics.priority_limit >= kAllAudioLimit,
                .is_full = metrics.priority_limit < kNoPriorityLimit || metrics.crosses_full_region_pair};
}

DetourCache::DetourList DetourCache::search_detours(const DetourRequest& request) {
  const RelayId failed_relay = request.is_protection || request.avoided.empty() ? kNoRelay : request.avoided.back();
  SearchPenalties penalties{.excluded_next_hop = failed_relay};
  penalties.add_route(request.avoided, 0, request.region_pair_cost, kAvoidedRelayCost);
  DetourList detours;
  std::vector<RegionPair> used_pairs;
  while (detours.size() < DetourList::kCapacity) {
    const std::optional<Route> route = finder_.find_route(request.crossed, request.destination, penalties);
    const std::optional<Detour> detour = route ? evaluate_detour(request, *route) : std::nullopt;
    if (!detour) break;
    const Route remainder = route->get_suffix(request.crossed.size() - 1);
    const RegionPairList pairs = list_region_pairs(finder_.get_topology()->get_directory(), remainder);
    if (!detours.empty() &&
        (!detour->bypasses_bottleneck || detour->cost > detours[0].cost + kSpreadTolerance ||
         detour->delay > kMaxSpreadDelay || (failed_relay != request.destination && remainder.contains(failed_relay)) ||
         std::ranges::find_first_of(pairs, used_pairs) != pairs.end())) {
      break;
    }
    detours.push_back(*detour);
    if (request.is_protection || request.region_pair_cost == 0 || pairs.empty() || detour->delay > kMaxSpreadDelay)
      break;
    used_pairs.insert(used_pairs.end(), pairs.begin(), pairs.end());
    penalties.add_route(remainder, 0, request.region_pair_cost, 0);
  }
  return detours;
}

void DetourCache::refresh_entry(Instant now, const DetourRequest& request, Entry& entry) {
  if (std::exchange(entry.checked_generation, generation_) != generation_) {
    for (const Detour& previous : std::exchange(entry.detours, {})) {
      const std::optional<Detour> detour = evaluate_detour(request, previous.route);
      if (detour) entry.detours.push_back(*detour);
      if (!detour || detour->cost > previous.cost + kSpreadTolerance) entry.next_search_time = now;
    }
  }
  const bool is_essential = entry.detours.empty() && !request.is_protection;
  if (now < entry.next_search_time ||
      !finder_.has_budget(now, is_essential ? SearchNeed::kEssential : SearchNeed::kOptional))
    return;
  entry = {search_detours(request), generation_, generation_,
           now + (request.is_protection ? kProtectionSearchInterval : kDetourSearchInterval)};
  if (entry.detours.empty() && !request.is_protection) entry.next_search_time = now + kSearchRetryInterval;
}

std::optional<Detour> DetourCache::find_detour(Instant now, const DetourRequest& request, uint64_t flow_hash) {
  if (entries_.size() >= kMaxEntryCount) entries_.clear();
  Entry& entry = entries_[request];
  if (entry.search_generation != generation_) refresh_entry(now, request, entry);
  if (entry.detours.empty()) return std::nullopt;
  return entry.detours[flow_hash % entry.detours.size()];
}

}  // namespace wovenline
