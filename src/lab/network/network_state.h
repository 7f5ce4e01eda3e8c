// The network while one set of events is active.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "lab/network/endpoint.h"

namespace wovenline {

// An event on a timeline.
struct NetworkEvent {
  Event event;
  // The control node that "control-leader" means in Event::sides; -1 until NetworkTimeline::bind_control_leader.
  std::atomic<int> control_leader{-1};
};

// The conditions from one region or relay to another.
struct LinkState {
  LinkConditions conditions;
  // False for regions that the scenario does not link.
  bool exists = false;
  // False if there is no link or it is cut.
  bool connected = false;
  // Distinguishes the outages of this link from those of others.
  uint64_t outage_seed = 0;
};

// Immutable, so any thread may use it.
class NetworkState {
 public:
  // active_events is in the order of their start. scenario outlives the state.
  NetworkState(const Scenario& scenario, const std::vector<const NetworkEvent*>& active_events);

  // With equal regions, the link between the relays of that region.
  const LinkState& get_region_link(RegionIndex source, RegionIndex destination) const {
    return region_links_[source * scenario_.regions.size() + destination];
  }
  // Null unless an event names this relay pair. Its capacity is the pair's own, in addition to the regions' cap.
  const LinkState* find_relay_link(RelayIndex source, RelayIndex destination) const;
  // The link that traffic crosses besides access links. Both endpoints have a region.
  const LinkState& get_mesh_link(const Endpoint& source, const Endpoint& destination) const;
  const LinkConditions& get_access_conditions(const Endpoint& caller, LinkDirection direction) const;
  // Null unless a limit_packets event names relay.
  const PacketRateLimit* find_host_packet_limit(RelayIndex relay) const {
    const auto entry = host_packet_limits_.find(relay);
    return entry == host_packet_limits_.end() ? nullptr : &entry->second;
  }

  // Whether a datagram can pass: the link exists, and no cut or partition is in the way.
  bool is_reachable(const Endpoint& source, const Endpoint& destination) const;
  bool is_partitioned(const Endpoint& source, const Endpoint& destination) const;
  // Whether an event may make the relay pairs of two regions differ.
  bool has_relay_events() const { return !relay_links_.empty() || !partitions_.empty(); }

  // The one-way delay of TCP data to or from a control node, or nullopt while it cannot pass. 100% loss counts as a
  // cut.
  std::optional<Duration> get_stream_delay(const Endpoint& source, const Endpoint& destination) const;

  // The delay sum of the shortest uncut path between two callers, with both access links; nullopt if there is none.
  // Constant time after the first call.
  std::optional<Duration> get_shortest_delay(const Endpoint& sender, const Endpoint& receiver) const;

 private:
  // The conditions of one network of a group's callers. Each variant is an uplink and a downlink.
  struct GroupAccess {
    std::vector<std::array<LinkConditions, 2>> variants;
    // Per caller; empty if all callers use variants[0].
    std::vector<uint32_t> variant_indexes;
  };

  // The side of each region and relay in one partition; -1 if it is not listed.
  struct Partition {
    const NetworkEvent* source = nullptr;
    std::vector<int> region_sides;
    std::vector<int> relay_sides;

    int get_side(const Endpoint& endpoint) const;
  };

  void apply_link_event(const Event& event, RegionIndex source, RegionIndex destination, LinkDirection direction);
  void apply_relay_link_event(const Event& event, RelayIndex source, RelayIndex destination, LinkDirection direction);
  size_t to_access_index(GroupIndex group) const { return std::min<size_t>(group, scenario_.groups.size()); }
  void apply_access_event(const Event& event);
  void add_partition(const NetworkEvent& event);

  const Scenario& scenario_;
  std::vector<LinkState> region_links_;
  std::map<std::pair<RelayIndex, RelayIndex>, LinkState> relay_links_;
  // Per group, with kNoGroup last.
  std::vector<std::array<GroupAccess, kLabNetworkCount>> group_access_;
  std::map<RelayIndex, PacketRateLimit> host_packet_limits_;
  std::vector<Partition> partitions_;
  mutable std::once_flag shortest_delays_flag_;
  mutable std::vector<std::optional<Duration>> shortest_delays_;
};

}  // namespace wovenline
