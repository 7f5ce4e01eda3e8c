#include "lab/network/network_model.h"

#include <algorithm>

#include "lab/network/link_loss.h"

namespace wovenline {
namespace {

// Defined by the scenario format.
constexpr Duration kReorderDelay = 10ms;

// Everything that follows the cap.
void apply_conditions(Transit& transit, const LinkConditions& conditions, uint64_t outage_seed, Random& random) {
  const auto draw_chance = [&](double fraction) { return fraction > 0 && random.draw_chance(fraction); };
  if (draw_loss(conditions, outage_seed, transit.arrival_time, random)) {
    transit.copy_count = 0;
    return;
  }
  transit.arrival_time += conditions.delay;
  if (conditions.jitter > 0us) transit.arrival_time += random.draw_duration(0us, conditions.jitter);
  transit.reordered |= draw_chance(conditions.reorder_fraction);
  transit.corrupted |= draw_chance(conditions.corrupt_fraction);
  transit.copy_count += draw_chance(conditions.duplicate_fraction);
}

}  // namespace

void flip_random_bit(MutableBytes datagram, Random& random) {
  if (datagram.empty()) return;
  const uint64_t bit = random.draw_below(datagram.size() * 8);
  datagram[bit / 8] ^= 1U << (bit % 8);
}

NetworkModel::NetworkModel(const Scenario& scenario, const std::vector<Event>& events)
    : timeline_(scenario, events), region_limiters_(scenario.regions.size() * scenario.regions.size()) {}

RateLimiter& NetworkModel::get_relay_pair_limiter(RelayIndex source, RelayIndex destination) {
  const std::lock_guard lock(relay_pair_mutex_);
  return relay_pair_limiters_[{source, destination}];
}

NetworkShard::NetworkShard(NetworkModel& model)
    : model_(&model), scenario_(&model.timeline_.get_scenario()), cursor_(model.timeline_), counters_(*scenario_) {}

Transit NetworkShard::transmit_datagram(Duration now, const Terminal& source, const Terminal& destination,
                                        size_t ip_size, ChannelOrder& order, Random& random) {
  Transit transit(now, ip_size);
  if (source.access_link != nullptr) cross_access_link(transit, *source.access_link, LinkDirection::kForward, random);
  cross_mesh_link(transit, source.endpoint, destination.endpoint, random);
  if (destination.access_link != nullptr) {
    cross_access_link(transit, *destination.access_link, LinkDirection::kReverse, random);
  }
  finish_transit(transit, order);
  return transit;
}

void NetworkShard::cross_access_link(Transit& transit, AccessLink& link, LinkDirection direction, Random& random) {
  if (transit.copy_count == 0) return;
  counters_.record_access_datagram(transit.send_time, transit.ip_size);
  const NetworkState& state = get_state(transit.send_time);
  const LinkConditions& conditions = state.get_access_conditions(link.caller, direction);
  const uint64_t link_key = uint64_t{link.caller.group} << 32 | link.caller.index << 1 | static_cast<int>(direction);
  const uint64_t link_seed = combine_hashes(~scenario_->seed, link_key);
  bool passed = transit.ip_size <= conditions.mtu;
  if (passed && conditions.capacity) {
    const bool is_uplink = direction == LinkDirection::kForward;
    const Duration return_delay =
        state.get_access_conditions(link.caller, is_uplink ? LinkDirection::kReverse : LinkDirection::kForward).delay;
    passed = apply_cap(
        transit, {conditions, *conditions.capacity, link_seed, conditions.delay + return_delay},
        is_uplink ? link.uplink_limiter : link.downlink_limiter, random, state,
        [&](const NetworkState& other) { return other.get_access_conditions(link.caller, direction).capacity; });
  }
  if (passed) {
    apply_conditions(transit, conditions, link_seed, random);
  } else {
    transit.copy_count = 0;
  }
}

template <typename CapacityGetter>
bool NetworkShard::apply_cap(Transit& transit, const LinkCap& cap, RateLimiter& limiter, Random& random,
                             const NetworkState& state, CapacityGetter get_capacity) {
  if (cap.conditions.competing_flow_count > 0) {
    counters_.record_competing_bytes(transit.send_time,
                                     limiter.advance_competing_flows(transit.send_time, cap, random));
  }
  const std::optional<Duration> delay = limiter.admit_packet(transit.send_time, transit.ip_size, cap);
  if (!delay) return false;
  Duration departure_time = transit.send_time + *delay;
  for (Duration time = cursor_.get_state_end_time(); time < departure_time;
       time = lookahead_cursor_.get_state_end_time()) {
    const DataRate capacity = get_capacity(state).value();
    const std::optional<DataRate> later_capacity = get_capacity(lookahead_cursor_.get_state(time));
    if (later_capacity && *later_capacity < capacity) break;
    if (later_capacity == capacity) continue;
    const double duration_ratio = later_capacity ? capacity / *later_capacity : 0;
    departure_time = time + from_seconds(to_seconds(departure_time - time) * duration_ratio);
    limiter.record_capacity_rise(time, departure_time);
    break;
  }
  transit.arrival_time += departure_time - transit.send_time;
  return true;
}

void NetworkShard::cross_mesh_link(Transit& transit, const Endpoint& source, const Endpoint& destination,
                                   Random& random, double cap_fraction) {
  if (transit.copy_count == 0) return;
  const NetworkState& state = get_state(transit.send_time);
  const bool is_trunk = source.is_relay() && destination.is_relay();
  const bool crosses_regions = source.region != destination.region;
  const LinkState& link = state.get_mesh_link(source, destination);
  const LinkState& region_link = state.get_region_link(source.region, destination.region);
  const bool has_link = region_link.exists;
  if (is_trunk && has_link) {
    counters_.record_relay_datagram(transit.send_time, source.index, destination.index, transit.ip_size);
  } else if (is_trunk) {
    counters_.record_unlinked_datagram(transit.send_time, source.index, transit.ip_size);
  }

  const bool passed =
      link.connected && transit.ip_size <= link.conditions.mtu && !state.is_partitioned(source, destination);
  bool queue_dropped = false;
  if (passed && &link != &region_link && link.conditions.capacity) {
    const LinkCap cap{link.conditions, *link.conditions.capacity, link.outage_seed,
                      link.conditions.delay + state.get_mesh_link(destination, source).conditions.delay};
    queue_dropped = !apply_cap(transit, cap, model_->get_relay_pair_limiter(source.index, destination.index), random,
                               state, [&](const NetworkState& other) {
                                 const LinkState* pair = other.find_relay_link(source.index, destination.index);
                                 return pair != nullptr ? pair->conditions.capacity : std::nullopt;
                               });
  }
  if (passed && !queue_dropped && (is_trunk || crosses_regions) && region_link.conditions.capacity) {
    const LinkCap cap{
        region_link.conditions, *region_link.conditions.capacity * cap_fraction, region_link.outage_seed,
        region_link.conditions.delay + state.get_region_link(destination.region, source.region).conditions.delay};
    RateLimiter& limiter = model_->region_limiters_[source.region * scenario_->regions.size() + destination.region];
    queue_dropped = !apply_cap(transit, cap, limiter, random, state, [&](const NetworkState& other) {
      return other.get_region_link(source.region, destination.region).conditions.capacity;
    });
  }
  if (crosses_regions && has_link) {
    counters_.record_link_datagram(transit.send_time, source.region, destination.region, transit.ip_size,
                                   queue_dropped);
  }
  if (passed && !queue_dropped) {
    apply_conditions(transit, link.conditions, link.outage_seed, random);
  } else {
    transit.copy_count = 0;
  }
}

void NetworkShard::finish_transit(Transit& transit, ChannelOrder& order) {
  if (transit.copy_count == 0) return;
  transit.arrival_time = order.last_arrival_time = std::max(transit.arrival_time, order.last_arrival_time);
  if (transit.reordered) transit.arrival_time += kReorderDelay;
}

}  // namespace wovenline
