// Dense indices for the relays and regions of one router's database.
#pragma once

#include <algorithm>
#include <bitset>
#include <string>
#include <vector>

#include "routing/neighbour_plan.h"

namespace wovenline {

using NodeIndex = uint16_t;
inline constexpr NodeIndex kNoNode = UINT16_MAX;

using RegionSlot = uint8_t;
// Regions beyond this count share the last index, which only makes path choice less precise.
inline constexpr size_t kRegionIndexCount = 256;

using RegionSet = std::bitset<kRegionIndexCount>;

struct DirectoryEntry {
  RelayId id = kNoRelay;
  RegionSlot region = 0;
  Plane plane = 0;

  bool operator==(const DirectoryEntry&) const = default;
};

// Region 0 has no name and holds the relays that are known only as the far end of a link.
struct Directory {
  std::vector<DirectoryEntry> nodes;
  std::vector<NodeIndex> index_by_id;
  std::vector<std::string> region_names{""};

  NodeIndex find_node(RelayId relay) const { return relay < index_by_id.size() ? index_by_id[relay] : kNoNode; }
  RegionSlot find_region(RelayId relay) const {
    const NodeIndex node = find_node(relay);
    return node == kNoNode ? 0 : nodes[node].region;
  }
  // The owner of the database has index 0.
  size_t count_own_region_relays() const {
    return std::count_if(nodes.begin(), nodes.end(), [&](const auto& node) { return node.region == nodes[0].region; });
  }
};

}  // namespace wovenline
