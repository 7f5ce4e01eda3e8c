#include "runtime/control/trunk_history.h"

#include "common/limit_counter.h"

namespace wovenline {
namespace {

constexpr int kFormatVersion = 1;
// Per table; further entries are ignored. 320 relays have 15,000 trunks, and at most 102,080.
constexpr size_t kMaxEntryCount = 1 << 18;

const LimitCounter kEntryLimit("trunk_history", "views may omit a trunk that has been down since its relays started");

// Returns whether ends was added.
template <typename Pair>
bool add_pair(std::set<Pair>& pairs, const Pair& ends) {
  return !pairs.contains(ends) && kEntryLimit.check_capacity(pairs.size(), kMaxEntryCount) && pairs.insert(ends).second;
}

}  // namespace

TrunkHistory TrunkHistory::from_json(const nlohmann::json& document) {
  // dump would recurse into a nested value.
  if (const auto version = document.at("version").get<int64_t>(); version != kFormatVersion)
    throw std::runtime_error("unsupported version " + std::to_string(version));
  TrunkHistory history;
  document.at("trunks").get_to(history.trunks_);
  document.at("region_links").get_to(history.region_links_);
  return history;
}

nlohmann::json TrunkHistory::to_json() const {
  return {{"version", kFormatVersion}, {"trunks", trunks_}, {"region_links", region_links_}};
}

bool TrunkHistory::record_snapshot(const MeshSnapshot& snapshot) {
  const size_t previous_count = trunks_.size() + region_links_.size();
  const auto add_trunk = [&](const RelayContact& source, RelayId neighbour_id) {
    const auto neighbour = snapshot.relays.find(neighbour_id);
    // The region of a relay that has not reported may be a placeholder.
    if (neighbour == snapshot.relays.end() || !neighbour->second.report_age) return;
    add_pair(trunks_, {source.id, neighbour_id});
    add_pair(region_links_, {source.region, neighbour->second.contact.region});
  };
  for (const auto& [id, relay] : snapshot.relays) {
    for (const LinkMeasurement& link : relay.report.links) {
      if (link.usable) add_trunk(relay.contact, link.neighbour);
    }
    for (const FormerNeighbour& neighbour : relay.report.former_neighbours) add_trunk(relay.contact, neighbour.relay);
  }
  return trunks_.size() + region_links_.size() > previous_count;
}

bool TrunkHistory::merge_history(const TrunkHistory& other) {
  const auto add_entries = [](auto& pairs, const auto& other_pairs) {
    size_t added_count = 0;
    for (const auto& ends : other_pairs) added_count += add_pair(pairs, ends);
    return added_count;
  };
  return add_entries(trunks_, other.trunks_) + add_entries(region_links_, other.region_links_) > 0;
}

bool TrunkHistory::remove_absent_members(const MeshSnapshot& snapshot) {
  std::set<std::string_view> regions;
  for (const auto& [id, relay] : snapshot.relays) regions.insert(relay.contact.region);
  const auto erase_absent = [](auto& pairs, const auto& members) {
    return std::erase_if(
        pairs, [&](const auto& ends) { return !members.contains(ends.first) || !members.contains(ends.second); });
  };
  return erase_absent(trunks_, snapshot.relays) + erase_absent(region_links_, regions) > 0;
}

void TrunkHistory::extend_snapshot(MeshSnapshot& snapshot) const {
  for (auto& [id, relay] : snapshot.relays) {
    LoadReport& report = relay.report;
    for (auto trunk = trunks_.lower_bound({id, 0}); trunk != trunks_.end() && trunk->first == id; ++trunk) {
      if (std::ranges::count(report.links, trunk->second, &LinkMeasurement::neighbour) == 0 &&
          std::ranges::count(report.former_neighbours, trunk->second, &FormerNeighbour::relay) == 0)
        report.former_neighbours.push_back({.relay = trunk->second});
    }
    const std::string& region = relay.contact.region;
    for (auto link = region_links_.lower_bound({region, ""}); link != region_links_.end() && link->first == region;
         ++link) {
      if (std::ranges::find(report.linked_regions, link->second) == report.linked_regions.end())
        report.linked_regions.push_back(link->second);
    }
  }
}

}  // namespace wovenline
