#include "control/region_map.h"

#include <algorithm>

#include "common/limit_counter.h"
#include "control/trunk_totals.h"

namespace wovenline {
namespace {

// With few callers, load is mostly transit or a stall, so a relay that is not saturated takes this many in any case.
constexpr double kMinCpuHeadroomCallers = 40;
// A relay that is down for longer may be gone, and would hold back the release of every call whose tickets list it.
constexpr Duration kMaxRestartTime = 15s;

const LimitCounter kRegionLimit("regions", "the relays of further regions get no callers");

// By reservations alone, a slow relay would get all new calls of its region whenever it is not saturated.
void estimate_cpu_loads(MeshRegion& region, const RelayRegistry& registry) {
  const auto get_used_share = [](const LoadReport& report) {
    return static_cast<double>(report.primary_caller_count) / std::max(report.capacity_callers, 1U);
  };
  double max_load = 0;
  double total_load = 0;
  double total_share = 0;
  for (const RelayId id : region.live_relays) {
    const LoadReport& report = registry.find_relay(id)->report;
    max_load = std::max(max_load, registry.find_relay(id)->current_cpu_load);
    total_load += report.cpu_load;
    total_share += get_used_share(report);
  }
  if (max_load < kMinBusyCpuLoad || total_share == 0) return;
  for (RegionRelay& relay : region.relays) {
    if (!relay.live) continue;
    const auto& state = *registry.find_relay(relay.id);
    const LoadReport& report = state.report;
    relay.load_scale = total_load / total_share;
    relay.load_offset = report.cpu_load - relay.load_scale * get_used_share(report);
    if (state.current_cpu_load < kMinBusyCpuLoad) continue;
    const double headroom = report.primary_caller_count * (kSaturatedCpuLoad / state.current_cpu_load - 1);
    relay.cpu_caller_limit =
        state.reserved_caller_count + static_cast<uint32_t>(std::max(headroom, kMinCpuHeadroomCallers));
  }
}

}  // namespace

RegionMap::RegionMap(Instant now, const Ledger& ledger, const RelayRegistry& registry,
                     const std::vector<ConfiguredLink>& configured_links) {
  add_relays(now, ledger, registry);
  for (const ConfiguredLink& link : configured_links) {
    for (const std::string& name : link.regions) add_region(name);
  }
  for (const std::string& name : ledger.get_fleet_state().former_regions) add_region(name);
  links_.resize(regions_.size() * regions_.size());
  add_measured_links(now, registry);
  for (const ConfiguredLink& link : configured_links) add_configured_link(link);
  add_former_links(registry);
  for (const RegionDelay& stored : ledger.get_fleet_history().region_delays) add_stored_delay(stored);
  for (size_t index = 0; index < regions_.size(); ++index) list_neighbours(index);
}

std::optional<RegionIndex> RegionMap::find_region(std::string_view name) const {
  const auto found = region_indexes_.find(name);
  return found == region_indexes_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<RegionIndex> RegionMap::find_region_of_relay(RelayId relay) const {
  if (relay >= relay_locations_.size() || relay_locations_[relay].region >= regions_.size()) return std::nullopt;
  return relay_locations_[relay].region;
}

bool RegionMap::has_live_relay() const {
  return std::any_of(regions_.begin(), regions_.end(),
                     [](const MeshRegion& region) { return !region.live_relays.empty(); });
}

std::optional<RegionIndex> RegionMap::add_region(const std::string& name) {
  if (!region_indexes_.contains(name) && kRegionLimit.check_capacity(regions_.size(), kMaxRegionCount)) {
    region_indexes_.emplace(name, regions_.size());
    regions_.push_back({.name = name});
  }
  return find_region(name);
}

void RegionMap::add_relays(Instant now, const Ledger& ledger, const RelayRegistry& registry) {
  const RelayDirectory& directory = *ledger.get_directory();
  if (!directory.empty()) relay_locations_.resize(directory.rbegin()->first + 1);
  for (const auto& [id, contact] : directory) {
    const std::optional<RegionIndex> region = is_placeholder(contact) ? std::nullopt : add_region(contact.region);
    if (!region) continue;
    relay_locations_[id] = {*region, static_cast<uint16_t>(regions_[*region].relays.size())};
    RegionRelay& relay = regions_[*region].relays.emplace_back(RegionRelay{.id = id});
    const RelayState* state = registry.find_relay(id);
    if (state != nullptr && (now - state->report_time <= kMaxRestartTime || registry.is_running(now, *state))) {
      for (const SocketAddress& address : contact.addresses) {
        const size_t family_index = address.ip.is_ipv4() ? 0 : 1;
        relay.has_family[family_index] = has_family_[family_index] = true;
      }
    }
    // A relay that has just started or is cut off from the leader does not have its rule.
    relay.is_draining = ledger.get_policy().drains_relay(contact) || (state != nullptr && state->report.draining);
    relay.is_running = state != nullptr && !state->is_silent(now) &&
                       (!state->report.draining || ledger.get_policy().drains_relay(contact));
    // A relay that the policy drains keeps some calls, whose rates can change.
    if (relay.is_running) relay.cpu_capacity = state->report.cpu_capacity.value_or(relay.cpu_capacity);
    if (state == nullptr || relay.is_draining || !registry.accepts_callers(now, *state)) continue;
    relay.live = true;
    relay.capacity_callers = state->report.capacity_callers;
    relay.cpu_capacity = state->report.cpu_capacity.value_or(relay.cpu_capacity);
    if (state->current_cpu_load < kSaturatedCpuLoad) {
      relay.caller_limit = relay.capacity_callers - std::min(relay.capacity_callers, state->count_unreserved_callers());
    }
  }
  for (MeshRegion& region : regions_) {
    // A relay without a usable trunk is passed over if its region has a connected one.
    const auto is_connected = [&](const RegionRelay& relay) {
      return relay.live && registry.find_relay(relay.id)->count_usable_links() > 0;
    };
    const bool has_connected_relay = std::any_of(region.relays.begin(), region.relays.end(), is_connected);
    for (RegionRelay& relay : region.relays) {
      if (has_connected_relay && !is_connected(relay))
        relay = {.id = relay.id, .has_family = relay.has_family, .is_draining = relay.is_draining};
      if (relay.live) region.live_relays.push_back(relay.id);
    }
    estimate_cpu_loads(region, registry);
  }
}

void RegionMap::add_measured_links(Instant now, const RelayRegistry& registry) {
  std::vector<TrunkTotals> totals(links_.size());
  for (const auto& [id, state] : registry.get_relays()) {
    if (!find_region_of_relay(id)) continue;
    const RelayLocation from = relay_locations_[id];
    const bool running = registry.is_running(now, state);
    for (LinkMeasurement trunk : state.report.links) {
      if (!find_region_of_relay(trunk.neighbour)) continue;
      const RelayLocation to = relay_locations_[trunk.neighbour];
      trunk.usable = trunk.usable && running;
      totals[from.region * regions_.size() + to.region].add_trunk(trunk);
      if (trunk.usable && regions_[from.region].relays[from.index].live && regions_[to.region].relays[to.index].live) {
        get_mutable_link(from.region, to.region).trunks.emplace_back(from.index, to.index);
      }
    }
  }
  for (size_t index = 0; index < links_.size(); ++index) {
    links_[index].measurement = totals[index].get_measurement();
    if (totals[index].has_delay()) links_[index].delay = links_[index].measurement.delay;
  }
}

// A node that has started since an outage began has only these.
void RegionMap::add_former_links(const RelayRegistry& registry) {
  for (const auto& [id, state] : registry.get_relays()) {
    const std::optional<RegionIndex> from = find_region_of_relay(id);
    if (!from) continue;
    for (const std::string& name : state.report.linked_regions) {
      if (const std::optional<RegionIndex> to = find_region(name))
        get_mutable_link(*from, *to).was_usable = get_mutable_link(*to, *from).was_usable = true;
    }
    for (const FormerNeighbour& neighbour : state.report.former_neighbours) {
      const std::optional<RegionIndex> to = find_region_of_relay(neighbour.relay);
      if (to && regions_[*to].live_relays.empty() && !get_link(*from, *to).delay)
        get_mutable_link(*from, *to).delay = neighbour.delay;
    }
  }
}

void RegionMap::add_configured_link(const ConfiguredLink& configured) {
  const std::optional<RegionIndex> first = find_region(configured.regions[0]);
  const std::optional<RegionIndex> second = find_region(configured.regions[1]);
  if (!first || !second) return;
  for (MeshLink* link : {&get_mutable_link(*first, *second), &get_mutable_link(*second, *first)}) {
    if (configured.capacity) link->configured_capacity = configured.capacity;
    if (!link->delay) link->delay = configured.delay;
  }
}

void RegionMap::add_stored_delay(const RegionDelay& stored) {
  const std::optional<RegionIndex> from = find_region(stored.region);
  const std::optional<RegionIndex> to = find_region(stored.neighbour);
  if (from && to && regions_[*from].live_relays.empty() && !find_delay(*from, *to))
    get_mutable_link(*from, *to).delay = stored.delay;
}

void RegionMap::list_neighbours(RegionIndex index) {
  MeshRegion& region = regions_[index];
  std::vector<std::pair<Duration, RegionIndex>> by_delay;
  for (size_t other = 0; other < regions_.size(); ++other) {
    const std::optional<Duration> delay = find_delay(index, other);
    if (other != index && delay) by_delay.emplace_back(*delay, other);
  }
  std::sort(by_delay.begin(), by_delay.end());
  for (const auto& [delay, other] : by_delay) {
    region.known_neighbours.push_back(other);
    // Without a live relay nothing measures the region's links, so the last measurement stands.
    const bool is_reachable = region.live_relays.empty() || get_link(index, other).measurement.usable;
    if (is_reachable && !regions_[other].live_relays.empty()) region.neighbours.push_back(other);
  }
  if (!region.live_relays.empty() || !region.neighbours.empty()) return;
  for (size_t other = 0; other < regions_.size(); ++other) {
    if (!regions_[other].live_relays.empty()) region.neighbours.push_back(other);
  }
}

}  // namespace wovenline
