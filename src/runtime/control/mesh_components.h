// Finds the groups of relays that usable trunks connect.
#pragma once

#include "runtime/control/mesh_json.h"

namespace wovenline {

// Maps each relay to the lowest ID in its connected component, by the trunks of current load reports.
std::map<RelayId, RelayId> find_mesh_components(const MeshSnapshot& snapshot);

}  // namespace wovenline
