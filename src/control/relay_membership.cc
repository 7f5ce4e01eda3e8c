#include "control/relay_membership.h"

#include "common/limit_counter.h"
#include "control/region_map.h"
#include "wire/relay_assignment.h"

namespace wovenline {
namespace {

constexpr size_t kMaxFormerRegionCount = kMaxRegionCount / 2;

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
    const bool needs_own_region = !is_placeholder(contact) && (state == nullptr || !state->report.draining);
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

std::optional<uint32_t> RelayMembership::assign_generation(Instant now, RelayContact contact) {
  for (const auto& [id, listed_contact] : *ledger_.get_directory()) {
    if (listed_contact.addresses != contact.addresses) continue;
    if (const uint32_t generation = ledger_.get_fleet_state().get_generation(id)) return generation;
  }
  if (!reserve_directory_entry(now)) return std::nullopt;
  uint32_t generation = ledger_.get_fleet_state().last_generation;
  do {
    contact.id = get_assigned_relay_id(++generation);
  } while (ledger_.get_directory()->contains(contact.id));
  contact.name = make_default_relay_name(contact.id);
  register_relay(contact, generation);
  registry_.remove_relay(contact.id);
  registry_.record_assignment(now, contact.id);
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
  ledger_.put_relay(contact);
  if (generation == 0) return;
  FleetState state = ledger_.get_fleet_state();
  state.generations[contact.id] = generation;
  state.last_generation = std::max(state.last_generation, generation);
  ledger_.put_fleet_state(std::move(state));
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
  registry_.remove_relay(relay);
  absence_durations_.erase(relay);
  if (!directory->contains(relay) || is_placeholder(directory->at(relay))) return;
  FleetState state = ledger_.get_fleet_state();
  state.generations.erase(relay);
  const std::string& region = directory->at(relay).region;
  if (std::ranges::none_of(*ledger_.get_directory(),
                           [&](const auto& entry) { return entry.second.region == region; })) {
    std::erase(state.former_regions, region);
    if (!kFormerRegionLimit.check_capacity(state.former_regions.size(), kMaxFormerRegionCount))
      state.former_regions.erase(state.former_regions.begin());
    state.former_regions.push_back(region);
  }
  ledger_.put_fleet_state(std::move(state));
}

void RelayMembership::expire_absent_relays(Instant now) {
  for (auto next = absence_durations_.begin(); next != absence_durations_.end();) {
    const auto [id, duration] = *next++;
    if (duration >= config_.get_relay_expiry_timeout() && !registry_.is_in_contact(now, id) && !is_last_relay(id))
      expire_relay(now, id);
  }
}

void RelayMembership::expire_relay(Instant now, RelayId relay) {
  remove_relay(relay);
  FleetState state = ledger_.get_fleet_state();
  ++state.expired_relay_count;
  ledger_.put_fleet_state(std::move(state));
  last_expiry_time_ = now;
}

}  // namespace wovenline
