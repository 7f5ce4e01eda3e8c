#include "control/returning_relay_monitor.h"

namespace wovenline {

void ReturningRelayMonitor::record_report(Instant now, const LoadReport& report, bool is_first_report) {
  first_report_time_ = std::min(first_report_time_, now);
  std::erase_if(relays_,
                [&](const auto& entry) { return now - entry.second.return_time > 2 * kTurnCallerListInterval; });
  const Duration absence_duration = now - first_report_time_;
  if (is_first_report && absence_duration > kSilenceTimeout && report.record_range &&
      report.record_range->uptime > absence_duration)
    relays_[report.contact.id] = {now};
  const auto relay = relays_.find(report.contact.id);
  if (relay == relays_.end()) return;
  auto& reported_callers = relay->second.reported_callers;
  for (const CallerStatusChange& change : report.status_changes)
    reported_callers.emplace(change.call_id, change.participant);
  for (const ActiveCall& call : report.active_calls) {
    if (call.turn_instance_id == 0 || !reported_callers.emplace(call.call_id, call.participant).second) continue;
    const Instant send_time = report.send_time.value_or(Instant{});
    const uint64_t stamp = combine_hashes(report.incarnation, send_time.time_since_epoch() / 1s);
    const uint64_t record_id = combine_hashes(combine_hashes(stamp, call.turn_instance_id), call.call_id);
    // Dated before any change that the relay's next report can have.
    histories_.add_status_change(
        {{.call_id = call.call_id, .participant = call.participant, .reason = call.reason, .record_id = record_id},
         now - kLoadReportInterval,
         now});
  }
}

}  // namespace wovenline
