#include "control/idle_evidence.h"

#include <algorithm>

namespace wovenline {
namespace {

// Relays stop offering a lost relay to callers within this time, if they reach another relay of its region.
constexpr Duration kMaxOfferDuration = 15s;

}  // namespace

IdleEvidence::IdleEvidence(Instant now, Instant observation_start, Duration idle_timeout,
                           const RelayDirectory& directory, const RelayRegistry& registry)
    : now_(now),
      observation_start_(observation_start),
      idle_timeout_(idle_timeout),
      directory_(directory),
      registry_(registry) {
  std::set<RelayId> known_relays = registry.get_reached_relays();
  for (const auto& [id, contact] : directory) {
    known_relays.insert(id);
    Instant& region_cutoff = region_cutoffs_.try_emplace(contact.region, kNever).first->second;
    if (!has_drained(id)) region_cutoff = std::min(region_cutoff, get_relay_cutoff(id));
  }
  // Only a relay that reports shows that its region is not partitioned.
  for (auto& [region, cutoff] : region_cutoffs_) {
    if (cutoff == kNever) cutoff = kDistantPast;
  }
  // Since when a relay of each region has reported. Until then, callers were offered all relays of the region.
  std::map<std::string_view, Instant> region_contact_times;
  for (const auto& [id, state] : registry.get_relays()) {
    if (state.is_silent(now)) continue;
    Instant& time = region_contact_times.try_emplace(state.report.contact.region, kNever).first->second;
    time = std::min(time, state.get_continuity_start());
  }
  std::optional<Instant> mesh_coverage;
  for (const RelayId id : known_relays) {
    const RelayState* state = registry.find_relay(id);
    const Instant coverage_time = state != nullptr ? state->get_coverage_time() : kDistantPast;
    if (registry.is_in_contact(now, id)) {
      mesh_coverage = std::min(mesh_coverage.value_or(kNever), coverage_time);
      continue;
    }
    LostRelay& relay = lost_relays_.emplace_back(LostRelay{coverage_time, kNever});
    const auto region = region_contact_times.find(directory.contains(id) ? directory.at(id).region : "");
    if (region == region_contact_times.end()) continue;
    const Instant report_time = state != nullptr ? state->report_time : kDistantPast;
    relay.last_offer_time =
        std::max({report_time, registry.get_reachable_time(id), region->second}) + kMaxOfferDuration;
  }
  mesh_cutoff_ = mesh_coverage.value_or(kDistantPast) - idle_timeout;
}

bool IdleEvidence::is_abandoned(const CallEntry& entry) const {
  const CallActivity& activity = entry.activity;
  const Instant last_active_time = std::max(activity.last_active_time, observation_start_);
  if (last_active_time > mesh_cutoff_) return false;
  const bool is_current = activity.last_active_time >= observation_start_;
  const bool is_vacant = is_current && activity.is_vacant;
  if (!is_vacant && may_be_on_lost_relay(is_current ? activity.admission_time : kDistantPast, last_active_time))
    return false;
  const auto proves_idle = [&](RelayId relay) {
    return last_active_time <= get_relay_cutoff(relay) || (is_vacant && has_drained(relay));
  };
  const CallRecord record = entry.get_record();
  for (size_t index = 0; index < record.participants.size(); ++index) {
    const auto region = region_cutoffs_.find(record.participants[index].region);
    if ((region != region_cutoffs_.end() && last_active_time > region->second) ||
        !std::all_of(record.placement[index].begin(), record.placement[index].end(), proves_idle)) {
      return false;
    }
  }
  return std::ranges::all_of(activity.last_relays, proves_idle);
}

bool IdleEvidence::has_drained(RelayId relay) const {
  const RelayState* state = registry_.find_relay(relay);
  return state != nullptr && state->report.draining && !registry_.is_running(now_, *state);
}

bool IdleEvidence::may_be_on_lost_relay(Instant admission_time, Instant last_active_time) const {
  return std::ranges::any_of(lost_relays_, [&](const LostRelay& relay) {
    return admission_time <= relay.last_offer_time && last_active_time > relay.coverage_time - idle_timeout_;
  });
}

Instant IdleEvidence::get_relay_cutoff(RelayId relay) const {
  // The operator has removed it.
  if (!directory_.contains(relay)) return kNever;
  const RelayState* state = registry_.find_relay(relay);
  if (state == nullptr) return kDistantPast;
  const Instant cutoff = state->get_coverage_time() - idle_timeout_;
  return cutoff >= state->get_continuity_start() ? cutoff : kDistantPast;
}

}  // namespace wovenline
