// Chooses the relays of a new call from reservations, so that stale load reports cannot concentrate calls on one relay.
#pragma once

#include <variant>

#include "control/region_map.h"
#include "control/reservations.h"

namespace wovenline {

struct PlacementFailure {
  RegionIndex region = 0;
  // True if relays that could serve the region are live but full; false if none is live.
  bool full = false;
};

// hash is uniform per call, and spreads each relay's callers evenly over the standbys.
std::variant<Placement, PlacementFailure> place_call(const RegionMap& map, const Reservations& reservations,
                                                     std::array<RegionIndex, 2> caller_regions, uint64_t hash);

}  // namespace wovenline
