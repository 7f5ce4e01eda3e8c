#include "runtime/control/mesh_components.h"

namespace wovenline {

std::map<RelayId, RelayId> find_mesh_components(const MeshSnapshot& snapshot) {
  std::map<RelayId, RelayId> parents;
  for (const auto& [id, relay] : snapshot.relays) parents[id] = id;
  const auto find_root = [&](RelayId id) {
    while (parents[id] != id) id = parents[id] = parents[parents[id]];
    return id;
  };
  for (const auto& [id, relay] : snapshot.relays) {
    if (!relay.report_age || *relay.report_age > kSilenceTimeout) continue;
    for (const LinkMeasurement& link : relay.report.links) {
      if (!link.usable || !parents.contains(link.neighbour)) continue;
      const auto [lower_root, higher_root] = std::minmax({find_root(id), find_root(link.neighbour)});
      parents[higher_root] = lower_root;
    }
  }
  for (auto& [id, parent] : parents) parent = find_root(id);
  return parents;
}

}  // namespace wovenline
