#include "routing/silent_route_log.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

// Four probes of a backup path, which random loss rarely takes together.
constexpr Duration kMinOverdueTime = 3s;
// The other paths are probed within this time, which clears their relays.
constexpr Duration kClearingTime = 1s;
// Of a route that no flow uses. A relay that forwards again is cleared within this time.
constexpr Duration kProbeInterval = 5s;
// The routes through one relay give the same finding, so a sample of them suffices.
constexpr size_t kMaxEntryCount = 16;

}  // namespace

void SilentRouteLog::record_silence(Instant now, const Route& route, Duration overdue_time) {
  if (overdue_time < kMinOverdueTime) return;
  if (const auto entry = std::ranges::find(entries_, route, &Entry::route); entry != entries_.end()) {
    entry->probe_time = now;
    return;
  }
  if (entries_.size() == kMaxEntryCount) remove_redundant_entry();
  if (entries_.size() < kMaxEntryCount) entries_.push_back({route, route, now, now});
}

void SilentRouteLog::add_suspects(const Route& group) {
  for (const RelayId relay : group) {
    if (entries_.size() < kMaxEntryCount) entries_.push_back({{}, {relay}, kNever, kDistantPast});
  }
}

// Otherwise the routes through one relay would hide a second one for as long as the first drops packets.
void SilentRouteLog::remove_redundant_entry() {
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    if (std::ranges::find(entries_.begin(), entry, entry->suspects, &Entry::suspects) == entry) continue;
    entries_.erase(entry);
    return;
  }
}

void SilentRouteLog::record_answer(const Route& route) {
  for (Entry& entry : entries_) {
    const size_t suspect_count = entry.suspects.size();
    for (const RelayId relay : route) entry.suspects.remove_element(relay);
    // The relay that answers may have recovered, so the others are named only after a further silent probe.
    if (entry.suspects.size() < suspect_count && entry.probe_time - entry.first_time > kClearingTime)
      entry.first_time = kNever;
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.suspects.empty(); });
}

void SilentRouteLog::record_hop_failure(const Route& route) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.route == route; });
}

void SilentRouteLog::record_rejection(const Route& route) {
  for (Entry& entry : entries_) entry.is_rejected |= entry.route == route;
}

std::vector<Route> SilentRouteLog::take_due_probes(Instant now,
                                                   const std::function<std::optional<Route>(RelayId)>& find_route) {
  std::vector<Route> routes;
  for (Entry& entry : entries_) {
    if (now - entry.probe_time < kProbeInterval && entry.first_time != kNever) continue;
    entry.first_time = std::min(entry.first_time, now);
    entry.probe_time = now;
    const RelayId suspect = entry.suspects.back();
    // The route that was silent is preferred, because a relay may answer its own probes and still forward none.
    if (std::exchange(entry.is_rejected, false) || !entry.route.contains(suspect)) {
      const std::optional<Route> route = find_route(suspect);
      if (!route) {
        // An unreachable relay is reported as that. It may also explain the silence alone.
        entry.suspects = {};
        continue;
      }
      entry.route = *route;
    }
    routes.push_back(entry.route);
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.suspects.empty(); });
  return routes;
}

std::vector<Route> SilentRouteLog::collect_suspect_groups(Instant now) const {
  std::vector<Route> groups;
  for (const Entry& entry : entries_) {
    if (now - entry.first_time > kClearingTime) groups.push_back(entry.suspects);
  }
  return groups;
}

}  // namespace wovenline
