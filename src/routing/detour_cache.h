// The ways around a failed hop, computed on demand.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "routing/path_choice.h"
#include "routing/path_finder.h"

namespace wovenline {

// See PathSelector::find_detour.
struct DetourRequest {
  Route crossed;
  RelayId destination = kNoRelay;
  RelayId avoided_next_hop = kNoRelay;
  // Whether the other links between the regions of the avoided hop are taken to have failed with it.
  bool avoids_region_pair = true;
};

class DetourCache {
 public:
  std::optional<Detour> find_detour(Instant now, PathFinder& finder, const DetourRequest& request, uint64_t flow_hash);
  // Each entry is checked against the new topology at its next use.
  void invalidate_entries() { ++generation_; }

 private:
  // The crossed relays, padded with kNoRelay, then the other fields of the request.
  using Key = std::array<RelayId, kMaxRouteLength + 3>;
  using DetourList = InlineVector<Detour, 3>;

  struct Entry {
    DetourList detours;
    uint64_t checked_generation = 0;
    uint64_t search_generation = 0;
    Instant search_time = kDistantPast;
    // The last check removed a detour.
    bool is_damaged = false;
  };

  void refresh_entry(Instant now, PathFinder& finder, const DetourRequest& request, Entry& entry) const;
  static DetourList search_detours(PathFinder& finder, const DetourRequest& request);

  absl::flat_hash_map<Key, Entry> entries_;
  uint64_t generation_ = 1;
};

}  // namespace wovenline
