#include "control/idle_evidence.h"

#include <algorithm>

namespace wovenline {

IdleEvidence::IdleEvidence(Instant now, Instant observation_start, Duration idle_timeout,
                           const RelayDirectory& directory, const RelayRegistry& registry)
    : now_(now),
      observation_start_(observation_start),
      idle_timeout_(idle_timeout),
      directory_(directory),
      registry_(registry) {
  std::optional<Instant> mesh_coverage;
  for (const auto& [id, contact] : directory) {
    Instant& region_cutoff = region_cutoffs_.try_emplace(contact.region, kNever).first->second;
    region_cutoff = std::min(region_cutoff, get_relay_cutoff(id));
    const RelayState* state = registry.find_relay(id);
    if (registry.is_reachable(now, id) || (state != nullptr && !state->is_silent(now))) {
      mesh_coverage =
          std::min(mesh_coverage.value_or(kNever), state != nullptr ? state->get_coverage_time() : kDistantPast);
    }
  }
  mesh_cutoff_ = mesh_coverage.value_or(kDistantPast) - idle_timeout;
}

bool IdleEvidence::is_abandoned(const CallEntry& entry) const {
  const Instant last_active_time = std::max(entry.activity.last_active_time, observation_start_);
  if (last_active_time > mesh_cutoff_) return false;
  const auto proves_idle = [&](RelayId relay) { return last_active_time <= get_relay_cutoff(relay); };
  const CallRecord record = entry.get_record();
  for (size_t index = 0; index < record.participants.size(); ++index) {
    const auto region = region_cutoffs_.find(record.participants[index].region);
    if ((region != region_cutoffs_.end() && last_active_time > region->second) ||
        !std::all_of(record.placement[index].begin(), record.placement[index].end(), proves_idle)) {
      return false;
    }
  }
  return std::all_of(entry.activity.last_relays.begin(), entry.activity.last_relays.end(), proves_idle);
}

Instant IdleEvidence::get_relay_cutoff(RelayId relay) const {
  // The operator has removed it.
  if (!directory_.contains(relay)) return kNever;
  const RelayState* state = registry_.find_relay(relay);
  if (state == nullptr) return kDistantPast;
  // Its last report showed a completed drain.
  if (state->report.draining && state->report.primary_caller_count == 0 && !registry_.is_running(now_, *state)) {
    return kNever;
  }
  const Instant cutoff = state->get_coverage_time() - idle_timeout_;
  return cutoff >= state->continuous_since ? cutoff : kDistantPast;
}

}  // namespace wovenline
