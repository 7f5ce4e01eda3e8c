#include "control/idle_evidence.h"

#include <algorithm>

namespace wovenline {
namespace {

// Neighbours report their trunks to a stopped relay as unusable within this time.
constexpr Duration kMaxStopDetectionTime = 5s;

}  // namespace

IdleEvidence::IdleEvidence(Instant now, Instant observation_start, Duration idle_timeout,
                           const RelayDirectory& directory, const RelayRegistry& registry, bool are_releases_restorable)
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
  std::optional<Instant> contact_coverage;
  Instant mesh_coverage = kNever;
  Instant required_coverage = kDistantPast;
  for (const RelayId id : known_relays) {
    const Instant coverage_time = registry.get_coverage_time(id);
    mesh_coverage = std::min(mesh_coverage, coverage_time);
    if (registry.is_in_contact(now, id)) contact_coverage = std::min(contact_coverage.value_or(kNever), coverage_time);
  }
  for (const RelayId id : known_relays) {
    const RelayState* state = registry.find_relay(id);
    if (state == nullptr) continue;
    const ReportSeries& series = state->series.back();
    // While relays keep dying, mesh_coverage is an expiry timeout old, and some relay has always restarted since.
    if (are_releases_restorable && series.first_time > mesh_coverage) continue;
    // The relay may have carried any call until its gap ended, and those callers need time to attach elsewhere.
    required_coverage = std::max(required_coverage, series.first_time + std::min(series.preceding_gap, idle_timeout));
  }
  contact_cutoff_ = contact_coverage.value_or(kDistantPast) - idle_timeout;
  mesh_cutoff_ = mesh_coverage >= required_coverage ? mesh_coverage - idle_timeout : kDistantPast;
}

bool IdleEvidence::is_abandoned(const CallEntry& entry) const {
  const CallActivity& activity = entry.activity;
  const Instant last_active_time = std::max(activity.last_active_time, observation_start_);
  if (last_active_time > contact_cutoff_) return false;
  const CallRecord record = entry.get_record();
  const bool is_call_vacant = is_vacant(record, activity);
  if (!is_call_vacant && last_active_time > mesh_cutoff_) return false;
  const auto proves_idle = [&](RelayId relay) { return last_active_time <= get_relay_cutoff(relay); };
  for (size_t index = 0; index < record.participants.size(); ++index) {
    const auto region = region_cutoffs_.find(record.participants[index].region);
    if ((region != region_cutoffs_.end() && last_active_time > region->second) ||
        !std::all_of(record.placement[index].begin(), record.placement[index].end(), proves_idle)) {
      return false;
    }
  }
  return std::ranges::all_of(activity.last_relays, [&](RelayId relay) {
    return proves_idle(relay) || (is_call_vacant && has_drained(relay));
  });
}

// A caller that opens the call learns of other relays only from one in its ticket, which then lists the call.
bool IdleEvidence::is_vacant(const CallRecord& record, const CallActivity& activity) const {
  const auto proves_vacancy = [&](RelayId relay) {
    return registry_.has_complete_reports(relay, activity.vacancy_time);
  };
  return activity.vacancy_time >= observation_start_ && std::ranges::all_of(record.placement[0], proves_vacancy) &&
         std::ranges::all_of(record.placement[1], proves_vacancy);
}

bool IdleEvidence::has_drained(RelayId relay) const {
  const RelayState* state = registry_.find_relay(relay);
  return state != nullptr && state->report.draining && !registry_.is_running(now_, *state) &&
         registry_.get_reachable_time(relay) <= state->report_time + kMaxStopDetectionTime;
}

Instant IdleEvidence::get_relay_cutoff(RelayId relay) const {
  // It has expired, or the operator has removed it.
  if (!directory_.contains(relay)) return kNever;
  const RelayState* state = registry_.find_relay(relay);
  const Instant cutoff = registry_.get_coverage_time(relay) - idle_timeout_;
  return state == nullptr || cutoff >= state->get_continuity_start() ? cutoff : kDistantPast;
}

}  // namespace wovenline
