// The ways around a failed hop, computed once per topology.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "routing/path_finder.h"
#include "routing/path_selector.h"

namespace wovenline {

class DetourCache {
 public:
  // See PathSelector::find_detour.
  std::optional<Detour> find_detour(PathFinder& finder, const Route& crossed, RelayId destination,
                                    RelayId avoided_next_hop, uint64_t flow_hash);
  void clear_entries() { entries_.clear(); }

 private:
  // The crossed relays, padded with kNoRelay, then the destination and the avoided next hop.
  using Key = std::array<RelayId, kMaxRouteLength + 2>;
  using DetourList = InlineVector<Detour, 3>;

  static DetourList search_detours(PathFinder& finder, const Route& crossed, RelayId destination,
                                   RelayId avoided_next_hop);

  absl::flat_hash_map<Key, DetourList> entries_;
};

}  // namespace wovenline
