// The ways around a failed hop, computed on demand.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "routing/path_finder.h"
#include "routing/path_selector.h"

namespace wovenline {

class DetourCache {
 public:
  // See PathSelector::find_detour.
  std::optional<Detour> find_detour(Instant now, PathFinder& finder, const Route& crossed, RelayId destination,
                                    RelayId avoided_next_hop, uint64_t flow_hash);
  // Each entry is checked against the new topology at its next use.
  void invalidate_entries() { ++generation_; }

 private:
  // The crossed relays, padded with kNoRelay, then the destination and the avoided next hop.
  using Key = std::array<RelayId, kMaxRouteLength + 2>;
  using DetourList = InlineVector<Detour, 3>;

  struct Entry {
    DetourList detours;
    uint64_t checked_generation = 0;
    uint64_t search_generation = 0;
    Instant search_time = kDistantPast;
    // The last check removed a detour.
    bool is_damaged = false;
  };

  void refresh_entry(Instant now, PathFinder& finder, const Route& crossed, RelayId destination,
                     RelayId avoided_next_hop, Entry& entry) const;
  static DetourList search_detours(PathFinder& finder, const Route& crossed, RelayId destination,
                                   RelayId avoided_next_hop);

  absl::flat_hash_map<Key, Entry> entries_;
  uint64_t generation_ = 1;
};

}  // namespace wovenline
