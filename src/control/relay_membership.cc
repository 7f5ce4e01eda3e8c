#include "control/relay_membership.h"

#include "common/limit_counter.h"
#include "wire/relay_assignment.h"

namespace wovenline {
namespace {

constexpr size_t kMaxFormerRegionCount = kMaxRegionCount / 2;
// Of one region. Further neighbours are needed only if all of these are full or down.
constexpr size_t kMaxStoredDelayCount = 16;

const LimitCounter kDirectoryLimit("relay_directory",
                                   "relays that are down expire early, and if none is, new relays get no callers");
const LimitCounter kFormerRegionLimit("former_regions", "calls from the oldest region without relays get 400");

}  // namespace

bool RelayMembership::is_id_in_use(const LoadReport& report) const {
  const auto entry = ledger_.get_directory()->find(report.contact.id);
  if (entry == ledger_.get_directory()->end() || is_placeholder(entry->second)) return false;
  // A ledger that was restored from a backup repeats generations.
  return report.generation != ledger_.get_fleet_state().get_generation(report.contact.id) ||
         (report.generation != 0 && report.contact.addresses != entry->second.addresses);
}

bool RelayMembership::is_last_relay(RelayId relay) const {
  const RelayDirectory& directory = *ledger_.get_directory();
  return directory.contains(relay) && std::ranges::all_of(directory, [&](const auto& entry) {
           return entry.first == relay || is_placeholder(entry.second);
         });
}

void RelayMembership::observe_relays(Instant now) {
  if (const uint64_t count = ledger_.get_fleet_state().expired_relay_count;
      std::exchange(seen_expired_count_, count) < count)
    last_expiry_time_ = now;
  if (now - observation_time_ < kLoadReportInterval) return;
  // A pause of this node is no absence of the relays.
  const Duration interval = std::min(now - std::exchange(observation_time_, now), kOverdueTimeout);
  std::set<std::string_view> reporting_regions;
  for (const auto& [id, state] : registry_.get_relays()) {
    if (!state.is_silent(now)) reporting_regions.insert(state.report.contact.region);
  }
  std::map<RelayId, Duration> previous_durations = std::exchange(absence_durations_, {});
  for (const auto& [id, contact] : *ledger_.get_directory()) {
    if (registry_.is_in_contact(now, id)) continue;
    // A silent region may be partitioned, unless it was drained.
    const RelayState* state = registry_.find_relay(id);
    const bool needs_own_region =
        !is_placeholder(contact) && !(state != nullptr ? state->report.draining : is_drained(id));
    const bool is_observed = needs_own_region ? reporting_regions.contains(contact.region) : !reporting_regions.empty();
    absence_durations_[id] = previous_durations[id] + (is_observed ? interval : Duration::zero());
  }
}

void RelayMembership::forget_unlisted_relays(Instant now) {
  std::set<RelayId> known_relays = registry_.get_reached_relays();
  for (const auto& [id, state] : registry_.get_relays()) {
    if (now - state.report_time > config_.get_relay_expiry_timeout()) known_relays.insert(id);
  }
  for (const RelayId id : known_relays) {
    if (!ledger_.get_directory()->contains(id) && !registry_.is_in_contact(now, id)) registry_.remove_relay(id);
  }
}

std::vector<RelayId> RelayMembership::list_absent_relays(Duration min_duration) const {
  std::vector<RelayId> relays;
  for (const auto& [id, duration] : absence_durations_) {
    if (duration >= min_duration) relays.push_back(id);
  }
  return relays;
}

std::optional<uint32_t> RelayMembership::assign_generation(Instant now, RelayContact contact) {
  const std::shared_ptr<const RelayDirectory> directory = ledger_.get_directory();
  for (const auto& [id, listed_contact] : *directory) {
    const uint32_t generation = ledger_.get_fleet_state().get_generation(id);
    if (listed_contact.addresses != contact.addresses || generation == 0) continue;
    // A host of another region that has got the addresses of a terminated relay must not inherit its name.
    if (listed_contact.region == contact.region || registry_.is_in_contact(now, id)) return generation;
    remove_relay(id);
  }
  if (!reserve_directory_entry(now)) return std::nullopt;
  const uint32_t generation = choose_generation(contact);
  contact.id = get_assigned_relay_id(generation);
  contact.name = make_default_relay_name(contact.id);
  register_relay(contact, generation);
  registry_.remove_relay(contact.id);
  registry_.record_assignment(now, contact.id);
  return generation;
}

uint32_t RelayMembership::choose_generation(const RelayContact& contact) const {
  const auto is_free = [&](uint32_t generation) {
    return !ledger_.get_directory()->contains(get_assigned_relay_id(generation));
  };
  // A host that has lost its identity file would otherwise get a name without its rule.
  for (const ExpiredRelay& expired : ledger_.get_fleet_history().expired_relays) {
    if (expired.generation != 0 && expired.contact.addresses == contact.addresses &&
        expired.contact.region == contact.region && is_free(expired.generation))
      return expired.generation;
  }
  uint32_t generation = ledger_.get_fleet_state().last_generation + 1;
  while (!is_free(generation)) ++generation;
  return generation;
}

bool RelayMembership::reserve_directory_entry(Instant now) {
  if (kDirectoryLimit.check_capacity(ledger_.get_directory()->size(), kMaxRelayCount)) return true;
  const RelayId oldest =
      std::ranges::min_element(*ledger_.get_directory(), {}, [&](const auto& entry) {
        const RelayState* state = registry_.find_relay(entry.first);
        return std::max(registry_.get_reachable_time(entry.first),
                        state != nullptr ? state->report_time : registry_.get_coverage_time(entry.first));
      })->first;
  if (registry_.is_in_contact(now, oldest)) return false;
  expire_relay(now, oldest);
  return true;
}

void RelayMembership::register_relay(const RelayContact& contact, uint32_t generation) {
  const RelayDirectory& directory = *ledger_.get_directory();
  const auto found = directory.find(contact.id);
  if (found == directory.end() ? !kDirectoryLimit.check_capacity(directory.size(), kMaxRelayCount)
                               : found->second == contact)
    return;
  const std::optional<RelayContact> previous = found == directory.end() ? std::nullopt : std::optional(found->second);
  ledger_.put_relay(contact);
  if (previous && !is_placeholder(*previous)) add_former_region(previous->region);
  erase_expired_relays([&](const ExpiredRelay& expired) { return expired.contact.name == contact.name; },
                       [&](const ExpiredRelay& expired) {
                         return (expired.contact.id == contact.id && expired.generation == generation) ||
                                expired.contact.addresses == contact.addresses;
                       });
  if (generation == 0) return;
  FleetState state = ledger_.get_fleet_state();
  state.generations[contact.id] = generation;
  state.last_generation = std::max(state.last_generation, generation);
  ledger_.put_fleet_state(std::move(state));
}

void RelayMembership::register_report(const LoadReport& report) {
  register_relay(report.contact, report.generation);
  if (ledger_.get_directory()->contains(report.contact.id)) store_drain(report.contact.id, report.draining);
}

void RelayMembership::register_unreporting_relays() {
  for (const RelayId id : registry_.get_reached_relays()) {
    if (!ledger_.get_directory()->contains(id) && registry_.find_relay(id) == nullptr)
      register_relay(make_placeholder_contact(id), 0);
  }
}

void RelayMembership::remove_relay(RelayId relay) {
  const std::shared_ptr<const RelayDirectory> directory = ledger_.get_directory();
  ledger_.delete_relay(relay);
  FleetHistory history = ledger_.get_fleet_history();
  std::erase_if(history.held_calls, [&](const HeldCallList& list) { return list.relay == relay; });
  ledger_.put_fleet_history(std::move(history));
  forget_relay(directory->contains(relay) ? directory->at(relay) : make_placeholder_contact(relay));
  if (directory->contains(relay) && !is_placeholder(directory->at(relay))) return;
  erase_expired_relays([&](const ExpiredRelay& expired) { return expired.contact.id == relay; },
                       [](const ExpiredRelay&) { return false; });
}

void RelayMembership::expire_absent_relays(Instant now) {
  for (auto next = absence_durations_.begin(); next != absence_durations_.end();) {
    const auto [id, duration] = *next++;
    if (duration >= config_.get_relay_expiry_timeout() && !registry_.is_in_contact(now, id) && !is_last_relay(id))
      expire_relay(now, id);
  }
}

void RelayMembership::store_region_delays(const RegionMap& map) {
  const std::vector<RegionDelay>& stored = ledger_.get_fleet_history().region_delays;
  std::vector<RegionDelay> delays;
  for (size_t index = 0; index < map.get_regions().size(); ++index) {
    const MeshRegion& region = map.get_regions()[index];
    if (!region.live_relays.empty()) continue;
    const size_t previous_size = delays.size();
    std::ranges::copy_if(stored, std::back_inserter(delays),
                         [&](const RegionDelay& entry) { return entry.region == region.name; });
    // Drained relays still measure, and each change would be a write.
    const size_t count = std::min(region.known_neighbours.size(), kMaxStoredDelayCount);
    if (delays.size() - previous_size >= count) continue;
    delays.resize(previous_size);
    for (const RegionIndex neighbour : std::span(region.known_neighbours).first(count))
      delays.push_back({region.name, map.get_regions()[neighbour].name, *map.find_delay(index, neighbour)});
  }
  if (delays == stored) return;
  FleetHistory history = ledger_.get_fleet_history();
  history.region_delays = std::move(delays);
  ledger_.put_fleet_history(std::move(history));
}

bool RelayMembership::is_drained(RelayId relay) const {
  return std::ranges::count(ledger_.get_fleet_history().drained_relays, relay) > 0;
}

void RelayMembership::store_drain(RelayId relay, bool is_draining) {
  if (is_drained(relay) == is_draining) return;
  FleetHistory history = ledger_.get_fleet_history();
  std::erase(history.drained_relays, relay);
  if (is_draining) history.drained_relays.push_back(relay);
  ledger_.put_fleet_history(std::move(history));
}

void RelayMembership::expire_relay(Instant now, RelayId relay) {
  const ExpiredRelay expired{ledger_.get_directory()->at(relay), ledger_.get_fleet_state().get_generation(relay)};
  ledger_.unlist_relay(relay);
  forget_relay(expired.contact);
  FleetState state = ledger_.get_fleet_state();
  ++state.expired_relay_count;
  ledger_.put_fleet_state(std::move(state));
  last_expiry_time_ = now;

  // Only the last holder of a name with a rule is kept, so the size of the policy bounds the list.
  FleetHistory history = ledger_.get_fleet_history();
  const auto has_same_name = [&](const auto& entry) { return entry.second.name == expired.contact.name; };
  if (std::ranges::none_of(*ledger_.get_directory(), has_same_name)) history.expired_relays.push_back(expired);
  std::erase_if(history.expired_relays, [&](const ExpiredRelay& entry) {
    const PolicyTarget target{PolicyScope::kRelay, entry.contact.name};
    return !std::ranges::binary_search(ledger_.get_policy().rules, target, {}, &PolicyRule::target);
  });
  ledger_.put_fleet_history(std::move(history));
}

void RelayMembership::forget_relay(const RelayContact& contact) {
  registry_.remove_relay(contact.id);
  absence_durations_.erase(contact.id);
  store_drain(contact.id, false);
  if (is_placeholder(contact)) return;
  FleetState state = ledger_.get_fleet_state();
  state.generations.erase(contact.id);
  ledger_.put_fleet_state(std::move(state));
  add_former_region(contact.region);
}

void RelayMembership::add_former_region(const std::string& region) {
  if (std::ranges::any_of(*ledger_.get_directory(), [&](const auto& entry) { return entry.second.region == region; }))
    return;
  FleetState state = ledger_.get_fleet_state();
  std::erase(state.former_regions, region);
  if (!kFormerRegionLimit.check_capacity(state.former_regions.size(), kMaxFormerRegionCount))
    state.former_regions.erase(state.former_regions.begin());
  state.former_regions.push_back(region);
  ledger_.put_fleet_state(std::move(state));
}

void RelayMembership::erase_expired_relays(const std::function<bool(const ExpiredRelay&)>& selects,
                                           const std::function<bool(const ExpiredRelay&)>& keeps_rule) {
  FleetHistory history = ledger_.get_fleet_history();
  for (const ExpiredRelay& expired : history.expired_relays) {
    if (selects(expired) && !keeps_rule(expired)) ledger_.delete_relay_rule(expired.contact.name);
  }
  std::erase_if(history.expired_relays, selects);
  ledger_.put_fleet_history(std::move(history));
}

}  // namespace wovenline
