#include "lab/scenario/scenario.h"

#include <algorithm>
#include <numeric>

namespace wovenline {
namespace {

template <typename Element>
std::optional<uint32_t> find_by_name(const std::vector<Element>& elements, std::string_view name) {
  const auto found =
      std::find_if(elements.begin(), elements.end(), [&](const Element& element) { return element.name == name; });
  if (found == elements.end()) return std::nullopt;
  return found - elements.begin();
}

}  // namespace

std::vector<std::string> Scenario::list_referenced_files() const {
  std::vector<std::string> paths{rtt_matrix_path};
  const auto add_traces = [&](const auto&... traces) { (paths.push_back(traces ? traces->get_path() : ""), ...); };
  for (const CallGroup& group : groups)
    add_traces(group.uplink.trace, group.downlink.trace, group.second_uplink.trace, group.second_downlink.trace);
  for (const Event& event : events) add_traces(event.settings.trace, event.settings.reverse_trace);
  std::erase(paths, "");
  return paths;
}

std::optional<RegionIndex> Scenario::find_region(std::string_view region_name) const {
  return find_by_name(regions, region_name);
}

std::optional<GroupIndex> Scenario::find_group(std::string_view group_name) const {
  return find_by_name(groups, group_name);
}

std::optional<NodeSelector> Scenario::find_node(std::string_view node_name) const {
  using Kind = NodeSelector::Kind;
  if (const auto region = find_region(node_name)) return NodeSelector{Kind::kRegion, *region};
  if (const auto relay = find_by_name(relays, node_name)) return NodeSelector{Kind::kRelay, *relay};
  std::vector<NodeSelector> controls{{Kind::kControlLeader}, {Kind::kControlFollower}};
  for (uint32_t index = 0; index < control_node_count; ++index) controls.push_back({Kind::kControl, index});
  for (const NodeSelector& control : controls) {
    if (get_node_name(control) == node_name) return control;
  }
  return std::nullopt;
}

std::string Scenario::get_node_name(const NodeSelector& node) const {
  switch (node.kind) {
    case NodeSelector::Kind::kRegion:
      return regions[node.index].name;
    case NodeSelector::Kind::kRelay:
      return relays[node.index].name;
    case NodeSelector::Kind::kAllRelays:
      return "*";
    case NodeSelector::Kind::kControl:
      return format_control_node_name(node.index);
    case NodeSelector::Kind::kControlLeader:
      return "control-leader";
    case NodeSelector::Kind::kControlFollower:
      break;
  }
  return "control-follower";
}

std::string Scenario::get_relay_name(RelayId id) const {
  return to_relay_index(id) < relays.size() ? relays[to_relay_index(id)].name : "#" + std::to_string(id);
}

std::vector<RelayIndex> Scenario::list_relays(const NodeSelector& node) const {
  if (node.kind == NodeSelector::Kind::kRelay) return {node.index};
  if (node.is_control()) return {};
  const bool is_region = node.kind == NodeSelector::Kind::kRegion;
  std::vector<RelayIndex> indexes(is_region ? regions[node.index].relay_count : relays.size());
  std::iota(indexes.begin(), indexes.end(), is_region ? regions[node.index].first_relay : 0);
  return indexes;
}

const RegionLink* Scenario::find_link(RegionIndex first, RegionIndex second) const {
  const auto found = std::find_if(links.begin(), links.end(), [&](const RegionLink& link) {
    return link.regions == std::array{first, second} || link.regions == std::array{second, first};
  });
  return found == links.end() ? nullptr : &*found;
}

std::vector<ConfiguredLink> Scenario::list_unmeasured_links() const {
  std::vector<ConfiguredLink> unmeasured_links;
  for (const RegionLink& link : links) {
    const Region& first = regions[link.regions[0]];
    const Region& second = regions[link.regions[1]];
    if ((first.relay_count == 0) == (second.relay_count == 0)) continue;
    unmeasured_links.push_back(
        {.regions = {first.name, second.name}, .delay = (link.forward.delay + link.reverse.delay) / 2});
  }
  return unmeasured_links;
}

}  // namespace wovenline
