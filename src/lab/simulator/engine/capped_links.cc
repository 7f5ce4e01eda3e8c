#include "lab/simulator/engine/capped_links.h"

#include <algorithm>

namespace wovenline {

std::vector<int> index_capped_links(const Scenario& scenario) {
  const size_t region_count = scenario.regions.size();
  std::vector<int> indexes(region_count * region_count, -1);
  const auto has_cap_event = [&](const RegionLink& link) {
    return std::any_of(scenario.events.begin(), scenario.events.end(), [&](const Event& event) {
      if (!event.settings.capacity && !event.settings.reverse_capacity) return false;
      const auto is_end = [&](const NodeSelector& node) {
        return node.kind == NodeSelector::Kind::kRegion &&
               (node.index == link.regions[0] || node.index == link.regions[1]);
      };
      if (event.action == EventAction::kBrownout) return is_end(event.target);
      return event.action == EventAction::kSetLink && is_end(event.between[0]) && is_end(event.between[1]);
    });
  };
  int link_count = 0;
  for (const RegionLink& link : scenario.links) {
    if (!link.forward.capacity && !link.reverse.capacity && !has_cap_event(link)) continue;
    indexes[link.regions[0] * region_count + link.regions[1]] = link_count++;
    indexes[link.regions[1] * region_count + link.regions[0]] = link_count++;
  }
  return indexes;
}

size_t count_capped_links(const std::vector<int>& indexes) {
  return *std::max_element(indexes.begin(), indexes.end()) + 1;
}

}  // namespace wovenline
