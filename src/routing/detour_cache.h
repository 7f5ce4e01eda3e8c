// Routes that avoid a hop or another route, computed on demand: detours and protection routes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "routing/path_choice.h"
#include "routing/path_finder.h"

namespace wovenline {

struct DetourRequest {
  // Ends with this relay.
  Route crossed;
  RelayId destination = kNoRelay;
  // Starts with this relay. Its other relays are avoided where possible, and its region pairs at region_pair_cost.
  Route avoided;
  uint16_t region_pair_cost = 0;
  // Otherwise avoided is a failed hop, which is excluded, or empty; and the traffic is spread over several routes.
  bool is_protection = false;

  bool operator==(const DetourRequest&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const DetourRequest& request) {  // NOLINT(readability-identifier-naming)
    state = State::combine_contiguous(std::move(state), request.crossed.begin(), request.crossed.size());
    state = State::combine_contiguous(std::move(state), request.avoided.begin(), request.avoided.size());
    return State::combine(std::move(state), request.destination, request.region_pair_cost);
  }
};

class DetourCache {
 public:
  explicit DetourCache(PathFinder& finder) : finder_(finder) {}

  std::optional<Detour> find_detour(Instant now, const DetourRequest& request, uint64_t flow_hash = 0);
  // Each entry is checked against the new topology at its next use.
  void invalidate_entries() { ++generation_; }

 private:
  using DetourList = InlineVector<Detour, 3>;

  struct Entry {
    DetourList detours;
    uint64_t checked_generation = 0;
    uint64_t search_generation = 0;
    Instant next_search_time = kDistantPast;
  };

  void refresh_entry(Instant now, const DetourRequest& request, Entry& entry);
  DetourList search_detours(const DetourRequest& request);
  // Returns nullopt if route is not usable.
  std::optional<Detour> evaluate_detour(const DetourRequest& request, const Route& route) const;

  PathFinder& finder_;
  absl::flat_hash_map<DetourRequest, Entry> entries_;
  uint64_t generation_ = 1;
};

}  // namespace wovenline
