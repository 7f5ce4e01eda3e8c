#include "control/relay_registry.h"

#include <algorithm>

namespace wovenline {
namespace {

// A longer gap could hide a slice's only report of a call that is attached just briefly.
constexpr Duration kMaxContinuousGap = 5s;

}  // namespace

size_t RelayState::count_usable_links() const {
  return std::count_if(report.links.begin(), report.links.end(), [](const auto& link) { return link.usable; });
}

Instant RelayState::get_coverage_time() const {
  return *std::min_element(slice_report_times.begin(), slice_report_times.end());
}

bool RelayRegistry::record_report(Instant now, const LoadReport& report, uint32_t reserved_caller_count) {
  if (relays_.size() >= kMaxRelayCount && !relays_.contains(report.contact.id)) return false;
  const auto [entry, inserted] = relays_.try_emplace(report.contact.id);
  RelayState& state = entry->second;
  const bool restarted = inserted || state.report.incarnation != report.incarnation;
  if (restarted || state.is_silent(now) || state.report.ready != report.ready ||
      state.report.draining != report.draining) {
    ++change_count_;
  }
  if (restarted || now - state.report_time > kMaxContinuousGap) {
    state.continuous_since = now;
    state.slice_report_times.fill(kDistantPast);
  }
  state.report = report;
  state.report.active_calls = {};
  state.report.ended_calls = {};
  state.report_time = now;
  state.slice_report_times[report.slice_index % kCallSliceCount] = now;
  state.reserved_caller_count = reserved_caller_count;
  state.unreserved_caller_count =
      report.primary_caller_count - std::min(report.primary_caller_count, reserved_caller_count);
  for (const LinkMeasurement& link : report.links) {
    if (link.usable) reachable_times_[link.neighbour] = now;
  }
  return true;
}

void RelayRegistry::remove_relay(RelayId relay) { change_count_ += relays_.erase(relay); }

const RelayState* RelayRegistry::find_relay(RelayId relay) const {
  const auto found = relays_.find(relay);
  return found == relays_.end() ? nullptr : &found->second;
}

bool RelayRegistry::is_reachable(Instant now, RelayId relay) const {
  return now - reachable_times_[relay] <= kOverdueTimeout;
}

bool RelayRegistry::is_running(Instant now, const RelayState& state) const {
  if (now - state.report_time <= kOverdueTimeout || is_reachable(now, state.report.contact.id)) return true;
  if (state.is_silent(now)) return false;
  // The report is overdue. That alone is no failure, unless a former neighbour still reports but has lost its trunk.
  return std::none_of(state.report.links.begin(), state.report.links.end(), [&](const LinkMeasurement& link) {
    const RelayState* neighbour = find_relay(link.neighbour);
    return link.usable && neighbour != nullptr && now - neighbour->report_time <= kLoadReportInterval;
  });
}

}  // namespace wovenline
