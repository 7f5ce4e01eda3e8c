#include "routing/silent_route_log.h"

#include <algorithm>

namespace wovenline {
namespace {

// Four probes of a backup path, which random loss rarely takes together.
constexpr Duration kMinOverdueTime = 3s;
// The other paths are probed within this time, which clears their relays.
constexpr Duration kClearingTime = 1s;
// Flows leave a silent route, and then nothing probes it.
constexpr Duration kRetentionTime = 60s;
// The routes through one relay give the same finding, so a sample of them suffices.
constexpr size_t kMaxEntryCount = 16;

}  // namespace

void SilentRouteLog::record_silence(Instant now, const Route& route, Duration overdue_time) {
  if (overdue_time < kMinOverdueTime) return;
  if (const auto entry = std::ranges::find(entries_, route, &Entry::route); entry != entries_.end()) {
    entry->last_time = now;
  } else if (entries_.size() < kMaxEntryCount) {
    entries_.push_back({route, route, now, now});
  }
}

void SilentRouteLog::record_answer(const Route& route) {
  for (Entry& entry : entries_) {
    for (const RelayId relay : route) entry.suspects.remove_element(relay);
  }
  std::erase_if(entries_, [](const Entry& entry) { return entry.suspects.empty(); });
}

void SilentRouteLog::record_hop_failure(const Route& route) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.route == route; });
}

std::vector<Route> SilentRouteLog::collect_suspect_groups(Instant now) {
  std::erase_if(entries_, [&](const Entry& entry) { return now - entry.last_time > kRetentionTime; });
  std::vector<Route> groups;
  for (const Entry& entry : entries_) {
    if (now - entry.first_time > kClearingTime) groups.push_back(entry.suspects);
  }
  return groups;
}

}  // namespace wovenline
