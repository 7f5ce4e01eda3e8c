#include "lab/network/network_state.h"

#include <algorithm>

#include "common/random.h"
#include "lab/network/shortest_delays.h"

namespace wovenline {
namespace {

// Without control_regions, and for the backend, a control node is this far from everything.
constexpr Duration kDefaultControlDelay = 1ms;

void apply_event_to_link(const Event& event, LinkDirection direction, LinkState& link) {
  if (event.action == EventAction::kCutLink) link.connected = false;
  event.settings.apply_to(link.conditions, direction);
}

}  // namespace

NetworkState::NetworkState(const Scenario& scenario, const std::vector<const NetworkEvent*>& active_events)
    : scenario_(scenario), region_links_(scenario.regions.size() * scenario.regions.size()) {
  const size_t region_count = scenario.regions.size();
  for (size_t index = 0; index < region_links_.size(); ++index) {
    region_links_[index].outage_seed = combine_hashes(scenario.seed, index);
  }
  const auto connect_regions = [&](RegionIndex source, RegionIndex destination, const LinkConditions& conditions) {
    LinkState& link = region_links_[source * region_count + destination];
    link.conditions = conditions;
    link.exists = link.connected = true;
  };
  for (RegionIndex region = 0; region < region_count; ++region) {
    connect_regions(region, region, {.delay = kIntraRegionDelay});
  }
  for (const RegionLink& link : scenario.links) {
    connect_regions(link.regions[0], link.regions[1], link.forward);
    connect_regions(link.regions[1], link.regions[0], link.reverse);
  }
  const auto add_group = [&](const CallGroup& group) {
    group_access_.push_back({GroupAccess{.variants = {{group.uplink, group.downlink}}},
                             GroupAccess{.variants = {{group.second_uplink, group.second_downlink}}}});
  };
  std::ranges::for_each(scenario.groups, add_group);
  add_group(CallGroup{});

  for (const NetworkEvent* active : active_events) {
    const Event& event = active->event;
    if (event.action == EventAction::kPartition) {
      add_partition(*active);
    } else if (event.action == EventAction::kSetAccess) {
      apply_access_event(event);
    } else if (event.action == EventAction::kLimitPackets) {
      for (const RelayIndex relay : scenario.list_relays(event.target)) host_packet_limits_[relay] = event.packet_limit;
    } else if (event.action == EventAction::kBrownout) {
      for (RegionIndex other = 0; other < region_count; ++other) {
        if (other == event.target.index) continue;
        apply_link_event(event, event.target.index, other, LinkDirection::kForward);
        apply_link_event(event, other, event.target.index, LinkDirection::kReverse);
      }
    } else {
      const auto apply_event = event.between[0].kind == NodeSelector::Kind::kRelay
                                   ? &NetworkState::apply_relay_link_event
                                   : &NetworkState::apply_link_event;
      (this->*apply_event)(event, event.between[0].index, event.between[1].index, LinkDirection::kForward);
      if (event.one_way) continue;
      (this->*apply_event)(event, event.between[1].index, event.between[0].index, LinkDirection::kReverse);
    }
  }
}

void NetworkState::apply_link_event(const Event& event, RegionIndex source, RegionIndex destination,
                                    LinkDirection direction) {
  apply_event_to_link(event, direction, region_links_[source * scenario_.regions.size() + destination]);
  for (auto& [pair, link] : relay_links_) {
    if (scenario_.relays[pair.first].region != source || scenario_.relays[pair.second].region != destination) continue;
    const std::optional<DataRate> own_capacity = link.conditions.capacity;
    apply_event_to_link(event, direction, link);
    link.conditions.capacity = own_capacity;
  }
}

void NetworkState::apply_relay_link_event(const Event& event, RelayIndex source, RelayIndex destination,
                                          LinkDirection direction) {
  LinkState inherited = get_region_link(scenario_.relays[source].region, scenario_.relays[destination].region);
  inherited.conditions.capacity.reset();
  LinkState& link = relay_links_.try_emplace({source, destination}, inherited).first->second;
  apply_event_to_link(event, direction, link);
  if (event.settings.loss_fraction || event.settings.burst_duration) {
    link.outage_seed = combine_hashes(inherited.outage_seed, combine_hashes(source, destination));
  }
}

void NetworkState::apply_access_event(const Event& event) {
  GroupAccess& access = group_access_[to_access_index(event.callers.group)][event.callers.network_index];
  access.variant_indexes.resize(event.callers.caller_count);
  std::vector<std::optional<uint32_t>> changed_indexes(access.variants.size());
  for (uint32_t caller = 0; caller < event.callers.caller_count; ++caller) {
    if (!event.callers.contains_caller(caller)) continue;
    std::optional<uint32_t>& changed_index = changed_indexes[access.variant_indexes[caller]];
    if (!changed_index) {
      std::array<LinkConditions, 2> variant = access.variants[access.variant_indexes[caller]];
      event.settings.apply_to(variant[0], LinkDirection::kForward);
      event.settings.apply_to(variant[1], LinkDirection::kReverse);
      if (event.settings.trace) variant[0].trace_start_time = event.start_time;
      if (event.settings.trace || event.settings.reverse_trace) variant[1].trace_start_time = event.start_time;
      changed_index = access.variants.size();
      access.variants.push_back(variant);
    }
    access.variant_indexes[caller] = *changed_index;
  }
}

void NetworkState::add_partition(const NetworkEvent& event) {
  Partition partition{&event, std::vector(scenario_.regions.size(), -1), std::vector(scenario_.relays.size(), -1)};
  for (size_t side = 0; side < event.event.sides.size(); ++side) {
    for (const NodeSelector& node : event.event.sides[side]) {
      if (node.kind == NodeSelector::Kind::kRegion) partition.region_sides[node.index] = side;
      if (node.kind == NodeSelector::Kind::kRelay) partition.relay_sides[node.index] = side;
    }
  }
  partitions_.push_back(std::move(partition));
}

// A node that is named itself takes that side, whatever the side of its region.
int NetworkState::Partition::get_side(const Endpoint& endpoint) const {
  if (endpoint.is_relay() && relay_sides[endpoint.index] >= 0) return relay_sides[endpoint.index];
  if (endpoint.kind == Endpoint::Kind::kControl) {
    const int leader = source->control_leader.load();
    const int follower = leader < 0 ? -1 : (leader == 0 ? 1 : 0);
    for (size_t side = 0; side < source->event.sides.size(); ++side) {
      for (const NodeSelector& node : source->event.sides[side]) {
        const int named_index = node.kind == NodeSelector::Kind::kControlLeader     ? leader
                                : node.kind == NodeSelector::Kind::kControlFollower ? follower
                                                                                    : static_cast<int>(node.index);
        if (node.is_control() && named_index == static_cast<int>(endpoint.index)) return side;
      }
    }
  }
  return endpoint.region == kNoRegion ? -1 : region_sides[endpoint.region];
}

const LinkState* NetworkState::find_relay_link(RelayIndex source, RelayIndex destination) const {
  const auto entry = relay_links_.find({source, destination});
  return entry == relay_links_.end() ? nullptr : &entry->second;
}

const LinkConditions& NetworkState::get_access_conditions(const Endpoint& caller, LinkDirection direction) const {
  const GroupAccess& access = group_access_[to_access_index(caller.group)][caller.network_index];
  const uint32_t variant = caller.index < access.variant_indexes.size() ? access.variant_indexes[caller.index] : 0;
  return access.variants[variant][static_cast<size_t>(direction)];
}

bool NetworkState::is_partitioned(const Endpoint& source, const Endpoint& destination) const {
  return std::any_of(partitions_.begin(), partitions_.end(), [&](const Partition& partition) {
    const int source_side = partition.get_side(source);
    const int destination_side = partition.get_side(destination);
    return source_side >= 0 && destination_side >= 0 && source_side != destination_side;
  });
}

const LinkState& NetworkState::get_mesh_link(const Endpoint& source, const Endpoint& destination) const {
  static const LinkState kLocalLink{.exists = true, .connected = true};
  if (source.is_relay() && destination.is_relay()) {
    if (const LinkState* link = find_relay_link(source.index, destination.index)) return *link;
  } else if (source.region == destination.region) {
    return kLocalLink;
  }
  return get_region_link(source.region, destination.region);
}

bool NetworkState::is_reachable(const Endpoint& source, const Endpoint& destination) const {
  if (is_partitioned(source, destination)) return false;
  return source.region == kNoRegion || destination.region == kNoRegion || get_mesh_link(source, destination).connected;
}

std::optional<Duration> NetworkState::get_stream_delay(const Endpoint& source, const Endpoint& destination) const {
  if (!is_reachable(source, destination)) return std::nullopt;
  if (source.region == kNoRegion || destination.region == kNoRegion) return kDefaultControlDelay;
  InlineVector<const LinkConditions*, 3> segments{&get_mesh_link(source, destination).conditions};
  if (source.is_caller()) segments.push_back(&get_access_conditions(source, LinkDirection::kForward));
  if (destination.is_caller()) segments.push_back(&get_access_conditions(destination, LinkDirection::kReverse));
  Duration delay{};
  for (const LinkConditions* segment : segments) {
    if (segment->loss_fraction >= 1) return std::nullopt;
    delay += segment->delay;
  }
  return std::max(delay, kIntraRegionDelay);
}

std::optional<Duration> NetworkState::get_shortest_delay(const Endpoint& sender, const Endpoint& receiver) const {
  std::call_once(shortest_delays_flag_, [this] { shortest_delays_ = compute_shortest_delays(scenario_, *this); });
  const std::optional<Duration> mesh_delay =
      shortest_delays_[sender.region * scenario_.regions.size() + receiver.region];
  if (!mesh_delay) return std::nullopt;
  return get_access_conditions(sender, LinkDirection::kForward).delay + *mesh_delay +
         get_access_conditions(receiver, LinkDirection::kReverse).delay;
}

}  // namespace wovenline
