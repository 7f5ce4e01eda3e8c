#include "lab/network/network_model.h"

#include <algorithm>
#include <cmath>

namespace wovenline {
namespace {

// Both are defined by the scenario format.
constexpr Duration kReorderDelay = 10ms;
constexpr Duration kPolicerBucket = 5ms;
// A slot of the outage process draws a new state with a chance of 1 in this. More gives outage lengths that are
// closer to exponential, and costs that many hashes per datagram.
constexpr uint64_t kSlotsPerDraw = 16;

int64_t to_nanoseconds(Duration duration) { return std::chrono::nanoseconds(duration).count(); }

// A two-state Markov chain in time, evaluated without state so that all senders on all threads see the same outages.
// The state at a time is the one drawn in the latest slot that drew one. An outage ends in a slot with the chance
// (1 - loss_fraction) / kSlotsPerDraw, which gives the slot length for a mean outage of burst_duration.
bool is_in_outage(const LinkConditions& conditions, uint64_t outage_seed, Duration time) {
  const double slot_us = conditions.burst_duration.count() * (1 - conditions.loss_fraction) / kSlotsPerDraw;
  if (slot_us <= 0) return true;
  for (auto slot = static_cast<int64_t>(std::floor(time.count() / std::max(slot_us, 1e-3)));; --slot) {
    const uint64_t hash = mix_bits(outage_seed + static_cast<uint64_t>(slot) * 0x9e3779b97f4a7c15);
    if (hash % kSlotsPerDraw == 0) return static_cast<double>(hash >> 11) * 0x1p-53 < conditions.loss_fraction;
  }
}

// Returns false if the cap drops the datagram.
bool apply_cap(Transit& transit, const LinkConditions& conditions, RateLimiter& limiter, double cap_fraction = 1) {
  if (!conditions.capacity) return true;
  const std::optional<Duration> delay = limiter.admit_packet(
      transit.send_time, transit.ip_size, *conditions.capacity * cap_fraction, conditions.queue_duration);
  if (delay) transit.arrival_time += *delay;
  return delay.has_value();
}

// Everything that follows the cap.
void apply_conditions(Transit& transit, const LinkConditions& conditions, uint64_t outage_seed, Random& random) {
  const auto draw_chance = [&](double fraction) { return fraction > 0 && random.draw_chance(fraction); };
  const bool has_bursts = conditions.burst_duration > 0us && conditions.loss_fraction > 0;
  if (has_bursts ? is_in_outage(conditions, outage_seed, transit.arrival_time)
                 : draw_chance(conditions.loss_fraction)) {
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

// The generic cell rate algorithm. A queue delays a packet by its backlog; a policer forwards it at once.
std::optional<Duration> RateLimiter::admit_packet(Duration now, size_t ip_size, DataRate capacity,
                                                  Duration queue_duration) {
  const bool is_policer = queue_duration == 0us;
  const int64_t now_ns = to_nanoseconds(now);
  const int64_t limit_ns = to_nanoseconds(is_policer ? kPolicerBucket : queue_duration);
  const int64_t transmission_ns = std::llround(ip_size * 1e9 / capacity.to_bytes_per_second());
  int64_t busy_until_ns = busy_until_ns_.load(std::memory_order_relaxed);
  int64_t finish_ns = 0;
  do {
    finish_ns = std::max(busy_until_ns, now_ns) + transmission_ns;
    // An idle link takes one packet, even if that alone exceeds the limit.
    if (busy_until_ns > now_ns && finish_ns - now_ns > limit_ns) return std::nullopt;
  } while (!busy_until_ns_.compare_exchange_weak(busy_until_ns, finish_ns, std::memory_order_relaxed));
  return is_policer ? 0us : Duration{(finish_ns - now_ns) / 1000};
}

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
  const LinkConditions& conditions = get_state(transit.send_time).get_access_conditions(link.caller, direction);
  RateLimiter& limiter = direction == LinkDirection::kForward ? link.uplink_limiter : link.downlink_limiter;
  if (transit.ip_size > conditions.mtu || !apply_cap(transit, conditions, limiter)) {
    transit.copy_count = 0;
    return;
  }
  const uint64_t link_key = uint64_t{link.caller.group} << 32 | link.caller.index << 1 | static_cast<int>(direction);
  apply_conditions(transit, conditions, combine_hashes(~scenario_->seed, link_key), random);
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
    queue_dropped =
        !apply_cap(transit, link.conditions, model_->get_relay_pair_limiter(source.index, destination.index));
  }
  if (passed && !queue_dropped && (is_trunk || crosses_regions)) {
    RateLimiter& limiter = model_->region_limiters_[source.region * scenario_->regions.size() + destination.region];
    queue_dropped = !apply_cap(transit, region_link.conditions, limiter, cap_fraction);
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
