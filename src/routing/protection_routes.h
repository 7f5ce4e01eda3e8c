// Second routes for audio on paths so long that a failover would come after the deadline.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "routing/path_choice.h"
#include "routing/path_finder.h"

namespace wovenline {

class ProtectionRoutes {
 public:
  // See PathSelector::find_protection_route.
  std::optional<Detour> find_route(Instant now, PathFinder& finder, const PathChoice& path,
                                   const AttachmentList& standbys, Duration time_left);

 private:
  // The protected route, padded with kNoRelay, then the standby.
  using Key = std::array<RelayId, kMaxRouteLength + 1>;
  struct Entry {
    // The first may share a region pair with the protected route; the second is then a slower one that avoids it.
    std::optional<Detour> fast_route;
    std::optional<Detour> disjoint_route;
    Instant expiry_time = kDistantPast;
  };

  const Entry& access_entry(Instant now, PathFinder& finder, const Route& route, RelayId standby);

  absl::flat_hash_map<Key, Entry> entries_;
};

}  // namespace wovenline
