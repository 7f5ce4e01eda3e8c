#include "control/relay_registry.h"

#include <algorithm>
#include <utility>

#include "wire/caller_cost.h"

namespace wovenline {
namespace {

// A longer gap could hide a slice's only report of a call that is attached just briefly.
constexpr Duration kMaxContinuousGap = 5s;
// A mesh of 320 relays converges in this time after a cold start.
constexpr Duration kTrunkOpeningDuration = 6s;
constexpr size_t kMaxSeriesCount = 16;
constexpr Duration kMaxDelayJitter = kLoadReportInterval / 2;
constexpr uint32_t kMinBurstCallerCount = 20;
// Larger batches flatten the load near saturation, which absorbs a part of a smaller rise between two reports.
constexpr double kMinSteepLoadRise = 0.25;
constexpr double kMinSteepCallerRatio = 1.5;

// Returns true for the first report of a series.
bool add_to_series(Instant now, const LoadReport& report, RelayState& state) {
  std::vector<ReportSeries>& all_series = state.series;
  std::erase_if(all_series, [&](const ReportSeries& series) { return now - series.last_time > kMaxContinuousGap; });
  auto series = std::ranges::find(all_series, report.incarnation, &ReportSeries::incarnation);
  const bool is_first = series == all_series.end();
  if (is_first) {
    if (all_series.size() == kMaxSeriesCount) all_series.erase(all_series.begin());
    series = all_series.insert(all_series.end(), {report.incarnation, now, now, now, now - state.report_time});
    series->slice_report_times.fill(kDistantPast);
  }
  const size_t slice_step = (report.slice_index + kCallSliceCount - series->last_slice_index) % kCallSliceCount;
  if (slice_step > report.slice_count) series->complete_time = now;
  series->last_slice_index = report.slice_index;
  series->last_time = now;
  for (size_t offset = 0; offset < report.slice_count; ++offset)
    series->slice_report_times[(report.slice_index + kCallSliceCount - offset) % kCallSliceCount] = now;
  return is_first;
}

Duration estimate_report_delay(Instant now, const LoadReport& report, const RelayState& previous) {
  if (!report.send_time || !previous.report.send_time || report.incarnation != previous.report.incarnation) return {};
  const Duration change = (now - previous.report_time) - (*report.send_time - *previous.report.send_time);
  // A delay that stays the same is the path's, or a difference of the clocks.
  return std::chrono::abs(change) < kMaxDelayJitter ? Duration{} : std::max(previous.report_delay + change, Duration{});
}

// A rise without a burst of callers may be a stall or noise, which does not continue.
double estimate_current_load(const LoadReport& report, const LoadReport& previous) {
  const bool is_burst =
      report.primary_caller_count >
      previous.primary_caller_count + std::max(previous.primary_caller_count / 4, kMinBurstCallerCount);
  if (!is_burst) return report.cpu_load;
  const double rise = report.cpu_load - previous.cpu_load;
  const bool is_gradual =
      rise < kMinSteepLoadRise && report.primary_caller_count < kMinSteepCallerRatio * previous.primary_caller_count;
  // A gradual rise saturates the relay only if it extrapolates to a load of 1.
  return std::max(report.cpu_load, (report.cpu_load + rise) * (is_gradual ? kSaturatedCpuLoad : 1));
}

std::set<RelayId> find_redialled_neighbours(const LoadReport& report, const RelayState& previous) {
  std::set<RelayId> neighbours;
  for (const LinkMeasurement& link : report.links) {
    if (link.usable && link.is_loss_unknown &&
        (previous.redialled_neighbours.contains(link.neighbour) ||
         std::ranges::count(previous.report.former_neighbours, link.neighbour, &FormerNeighbour::relay) > 0))
      neighbours.insert(link.neighbour);
  }
  return neighbours;
}

}  // namespace

size_t RelayState::count_usable_links() const {
  return std::count_if(report.links.begin(), report.links.end(), [](const auto& link) { return link.usable; });
}

// A ticket that was fetched after its primary's removal names another relay first, without a reservation there.
uint32_t RelayState::count_unreserved_callers() const {
  return std::max(report.moved_caller_count,
                  report.primary_caller_count - std::min(report.primary_caller_count, reserved_caller_count));
}

Instant RelayState::get_coverage_time() const {
  Instant time = kNever;
  for (const ReportSeries& entry : series) time = std::min(time, std::ranges::min(entry.slice_report_times));
  return time;
}

// After a restart, the last report of the old process can arrive shortly after the first of the new one.
bool RelayState::is_duplicated() const {
  return std::any_of(series.begin(), series.end() - 1, [&](const ReportSeries& earlier) {
    return earlier.last_time - get_continuity_start() > kSilenceTimeout;
  });
}

bool RelayRegistry::record_report(Instant now, const LoadReport& report, uint32_t reserved_caller_count) {
  if (relays_.size() >= kMaxRelayCount && !relays_.contains(report.contact.id)) return false;
  RelayState& state = relays_[report.contact.id];
  const bool restarted = add_to_series(now, report, state);
  if (const auto assignment = assignment_times_.extract(report.contact.id);
      assignment && now - assignment.mapped() <= kMaxContinuousGap) {
    // The series covers the relay's whole life, so a new relay delays no release.
    ReportSeries& series = state.series.back();
    series.first_time = kDistantPast;
    for (Instant& time : series.slice_report_times) time = std::max(time, assignment.mapped());
  }
  if (restarted || state.is_silent(now) || state.report.ready != report.ready ||
      state.report.draining != report.draining || is_capacity_drop(state.report.cpu_capacity, report.cpu_capacity)) {
    ++change_count_;
  }
  state.report_delay = estimate_report_delay(now, report, state);
  state.current_cpu_load = restarted ? report.cpu_load : estimate_current_load(report, state.report);
  state.redialled_neighbours = find_redialled_neighbours(report, state);
  if (report.incarnation != state.report.incarnation && !state.report.suspect_groups.empty())
    state.earlier_suspect_groups = state.report.suspect_groups;
  state.report = report;
  state.report.active_calls = {};
  state.report.ended_calls = {};
  state.report.status_changes = {};
  if (now - state.report_time > kOverdueTimeout) state.overdue_report_time = now;
  state.report_time = now;
  state.reserved_caller_count = reserved_caller_count;
  for (const LinkMeasurement& link : report.links) {
    if (link.usable && std::exchange(reachable_times_[link.neighbour], now) == kDistantPast)
      reached_relays_.insert(link.neighbour);
  }
  return true;
}

std::vector<Route> RelayRegistry::take_earlier_suspects(Instant now, RelayId relay) {
  RelayState& state = relays_.at(relay);
  if (now - state.get_continuity_start() < kTrunkOpeningDuration) return {};
  return std::exchange(state.earlier_suspect_groups, {});
}

void RelayRegistry::remove_relay(RelayId relay) {
  change_count_ += relays_.erase(relay);
  reached_relays_.erase(relay);
  assignment_times_.erase(relay);
  refusal_times_.erase(relay);
  reachable_times_[relay] = kDistantPast;
}

const RelayState* RelayRegistry::find_relay(RelayId relay) const {
  const auto found = relays_.find(relay);
  return found == relays_.end() ? nullptr : &found->second;
}

Instant RelayRegistry::get_coverage_time(RelayId relay) const {
  if (const RelayState* state = find_relay(relay)) return state->get_coverage_time();
  return assignment_times_.contains(relay) ? assignment_times_.at(relay) : kDistantPast;
}

bool RelayRegistry::is_reachable(Instant now, RelayId relay) const {
  return now - reachable_times_[relay] <= kOverdueTimeout;
}

std::vector<MeshTime> RelayRegistry::list_ticket_times(Instant now) const {
  std::vector<MeshTime> times;
  for (const auto& [id, state] : relays_) {
    if (state.report.ticket_time && is_running(now, state))
      times.push_back(*state.report.ticket_time + (now - state.report_time));
  }
  return times;
}

std::optional<MeshTime> RelayRegistry::estimate_ticket_time(Instant now) const {
  std::vector<MeshTime> times = list_ticket_times(now);
  if (times.empty()) return std::nullopt;
  const auto median = times.begin() + times.size() / 2;
  std::ranges::nth_element(times, median);
  return *median;
}

bool RelayRegistry::has_complete_reports(RelayId relay, Instant start_time) const {
  const RelayState* state = find_relay(relay);
  return state != nullptr &&
         std::ranges::max(state->series, {}, &ReportSeries::complete_time).complete_time <= start_time;
}

bool RelayRegistry::is_refused(Instant now, RelayId relay) const {
  const auto refusal = refusal_times_.find(relay);
  const RelayState* state = find_relay(relay);
  return refusal != refusal_times_.end() && now - refusal->second <= kSilenceTimeout &&
         (state == nullptr || state->is_silent(now));
}

bool RelayRegistry::is_in_contact(Instant now, RelayId relay) const {
  const RelayState* state = find_relay(relay);
  return is_reachable(now, relay) || (state != nullptr && !state->is_silent(now)) || is_refused(now, relay);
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
