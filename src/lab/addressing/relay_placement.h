#pragma once

#include <map>
#include <vector>

#include "lab/scenario/scenario.h"

namespace wovenline {

// Returns, for each relay of regions, the index of its machine among machine_count relay machines.
//
// A relay's traffic goes to its plane and its region. With regions of equal size the machines therefore form a grid
// with a column for each plane, and a machine has busy tunnels only to its row and its column. The rows get regions of
// about equal total load, and the busiest region is in the first. Otherwise the relays are assigned round robin.
std::map<RelayIndex, size_t> place_relays(const Scenario& scenario, std::vector<RegionIndex> regions,
                                          size_t machine_count);

}  // namespace wovenline
