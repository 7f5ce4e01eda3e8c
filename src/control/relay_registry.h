// What this node has heard from each relay. Every node keeps its own; none of it is stored.
#pragma once

#include <map>
#include <set>

#include "wire/load_report.h"

namespace wovenline {

// Four times the largest mesh that routing is designed for.
inline constexpr size_t kMaxRelayCount = 4096;
// A report is overdue after its interval plus slack for scheduling and for the network.
inline constexpr Duration kOverdueTimeout = kLoadReportInterval * 8 / 5;
// A relay is silent after four missed reports.
inline constexpr Duration kSilenceTimeout = 4 * kLoadReportInterval;

// The reports of one process, since it started or since a long gap.
struct ReportSeries {
  uint64_t incarnation = 0;
  Instant first_time;
  Instant last_time;
  // No report since this time has been skipped, so every call that attached has been listed.
  Instant complete_time;
  // From the relay's previous report to first_time.
  Duration preceding_gap;
  uint8_t last_slice_index = 0;
  std::array<Instant, kCallSliceCount> slice_report_times;
};

struct RelayState {
  // Without its lists of calls.
  LoadReport report;
  Instant report_time = kDistantPast;
  // Of the last report that was overdue.
  Instant overdue_report_time = kDistantPast;
  // How much longer than usual the report took to arrive, as when TCP delivers it after an outage.
  Duration report_delay{};
  // report.cpu_load is smoothed over about one report interval. In a burst of callers, this makes up for that lag.
  double current_cpu_load = 0;
  // The neighbours whose trunks have come back after a failure, and whose loss is not known yet.
  std::set<RelayId> redialled_neighbours;
  // The last suspect_groups of an earlier process, until take_earlier_suspects.
  std::vector<Route> earlier_suspect_groups;
  // The relay's reservations when it reported.
  uint32_t reserved_caller_count = 0;
  // Oldest first, and never empty. There are several just after a restart, and while copies of the relay run.
  std::vector<ReportSeries> series;

  bool is_silent(Instant now) const { return now - report_time > kSilenceTimeout; }
  // Those without a reservation here, such as the callers of a failed relay.
  uint32_t count_unreserved_callers() const;
  size_t count_usable_links() const;
  // Every slice of calls has been reported at or after this time.
  Instant get_coverage_time() const;
  // Since when every process has reported without a long gap.
  Instant get_continuity_start() const { return series.back().first_time; }
  // Whether more than one process reports with this relay's ID.
  bool is_duplicated() const;
};

class RelayRegistry {
 public:
  // Returns false if the registry is full.
  bool record_report(Instant now, const LoadReport& report, uint32_t reserved_caller_count);
  // The relay has just got a new ID, so it has carried no call until now.
  void record_assignment(Instant now, RelayId relay) { assignment_times_[relay] = now; }
  // The relay runs, but this node cannot use its reports, because of their version or key. It is in the directory.
  void record_refused_report(Instant now, RelayId relay) { refusal_times_[relay] = now; }
  // For a report that arrived before the ledger was complete. The relay has reported.
  void set_reserved_caller_count(RelayId relay, uint32_t count) { relays_.at(relay).reserved_caller_count = count; }
  // Returns RelayState::earlier_suspect_groups once, when the relay has had time to open its trunks. It has reported.
  std::vector<Route> take_earlier_suspects(Instant now, RelayId relay);
  void remove_relay(RelayId relay);

  const std::map<RelayId, RelayState>& get_relays() const { return relays_; }
  const RelayState* find_relay(RelayId relay) const;
  // RelayState::get_coverage_time, also for a relay that has not reported.
  Instant get_coverage_time(RelayId relay) const;
  // Whether another relay has just reported a usable trunk to `relay`, which itself may never have reported.
  bool is_reachable(Instant now, RelayId relay) const;
  // The relays that have been reachable since this node started, and when each last was.
  const std::set<RelayId>& get_reached_relays() const { return reached_relays_; }
  Instant get_reachable_time(RelayId relay) const { return reachable_times_[relay]; }
  // Whether this node has every report that the relay made from start_time to its latest, with no restart between.
  bool has_complete_reports(RelayId relay, Instant start_time) const;
  // Whether a report of the relay has just been refused, and none has just been accepted.
  bool is_refused(Instant now, RelayId relay) const;
  // Whether the relay reports, even in vain, or is reachable.
  bool is_in_contact(Instant now, RelayId relay) const;
  // Whether the relay runs, by its own reports or by those of its neighbours.
  bool is_running(Instant now, const RelayState& state) const;
  bool accepts_callers(Instant now, const RelayState& state) const {
    return is_running(now, state) && state.report.ready && !state.report.draining;
  }
  // The median of the running relays' times.
  std::optional<MeshTime> estimate_ticket_time(Instant now) const;
  // That of each running relay.
  std::vector<MeshTime> list_ticket_times(Instant now) const;
  // Changes when a relay joins, restarts, returns, or changes its readiness.
  uint64_t get_change_count() const { return change_count_; }

 private:
  std::map<RelayId, RelayState> relays_;
  std::vector<Instant> reachable_times_ = std::vector<Instant>(size_t{UINT16_MAX} + 1, kDistantPast);
  std::set<RelayId> reached_relays_;
  // Of the relays that have not reported since.
  std::map<RelayId, Instant> assignment_times_;
  std::map<RelayId, Instant> refusal_times_;
  uint64_t change_count_ = 0;
};

}  // namespace wovenline
