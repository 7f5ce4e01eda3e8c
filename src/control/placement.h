// Chooses the relays of a new call from reservations, so that stale load reports cannot concentrate calls on one relay.
#pragma once

#include <variant>

#include "control/link_budget.h"

namespace wovenline {

struct PlacementFailure {
  RegionIndex region = 0;
  // True if relays that could serve the region are live but full; false if none is live.
  bool full = false;
};

// How many more callers of caller_cost, as from estimate_caller_cost, admission would place on the relay.
uint32_t count_spare_callers(const RegionRelay& relay, const Reservations& reservations, uint32_t caller_cost);

// Whether the primaries of the call can reserve its changed cost. One that does not run has no known limit.
bool has_cpu_for_rate_change(const RegionMap& map, const Reservations& reservations, const CallRecord& current,
                             const CallRecord& changed);

// A caller spills, if possible, over a link with headroom for audio_kbit_s.
// hash is uniform per call, and spreads each relay's callers evenly over the standbys.
std::variant<Placement, PlacementFailure> place_call(const RegionMap& map, const Reservations& reservations,
                                                     const LinkBudget& budget,
                                                     std::array<RegionIndex, 2> caller_regions, double audio_kbit_s,
                                                     uint32_t caller_cost, uint64_t hash);

// Returns relays, which is the list of an admitted caller from the region home, or a new list if a caller would find no
// live relay nearby in it. A TURN client needs a live standby too. A new list starts with a relay that has the call.
RelayList replace_unusable_relays(const RegionMap& map, RegionIndex home, const RelayList& relays,
                                  std::span<const RelayId> carrying_relays, bool uses_turn, uint64_t hash);

}  // namespace wovenline
