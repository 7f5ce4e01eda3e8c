#include "control/turn_caller_monitor.h"

#include "common/limit_counter.h"

namespace wovenline {
namespace {

constexpr Duration kCheckInterval = 100ms;
// Covers one missing listing.
constexpr Duration kListingLifetime = 2 * kTurnCallerListInterval + kLoadReportInterval;
// For this long after a failure, a client's return ends its degradation even if its relay reports no status.
constexpr Duration kFailureLifetime = 10min;
// Three for each participant at the peak.
constexpr size_t kMaxListingCount = 9'000'000;
const LimitCounter kListingLimit("turn_caller_listings", "TURN participants get no event if their relay fails");

// A node that only misses the relay's reports may be cut off itself, so another relay must confirm the failure.
bool has_failed(Instant now, RelayId relay, uint64_t incarnation, Instant report_time, const RelayRegistry& registry) {
  if (now - report_time <= kOverdueTimeout) return false;
  const RelayState* state = registry.find_relay(relay);
  if (state == nullptr) return true;
  if (state->report.incarnation != incarnation) return now - state->report_time <= kOverdueTimeout;
  if (registry.is_reachable(now, relay)) return false;
  const auto is_witness = [&](const RelayState* other) {
    return other != nullptr && now - other->report_time <= kLoadReportInterval &&
           now - other->overdue_report_time > kOverdueTimeout;
  };
  // A relay without trunks can still have served calls between its own clients.
  if (std::ranges::none_of(state->report.links, &LinkMeasurement::usable))
    return std::ranges::any_of(registry.get_relays(), [&](const auto& entry) { return is_witness(&entry.second); });
  return std::ranges::any_of(state->report.links, [&](const auto& link) {
    return link.usable && is_witness(registry.find_relay(link.neighbour));
  });
}

}  // namespace

void TurnCallerMonitor::record_report(Instant now, const LoadReport& report) {
  // The relay's own status replaces that of a failure.
  for (const CallerStatusChange& change : report.status_changes) {
    const auto caller = callers_.find({change.call_id, change.participant});
    if (caller == callers_.end()) continue;
    if (caller->second.state == Caller::State::kReported) caller->second.state = Caller::State::kServed;
    if (change.reason != StatusReason::kNone) caller->second.former_incarnation.reset();
    caller->second.owes_status = false;
  }
  const auto is_turn_caller = [](const ActiveCall& call) { return call.turn_instance_id != 0; };
  if (processes_.contains(report.incarnation) || std::ranges::any_of(report.active_calls, is_turn_caller)) {
    RelayProcess& process = processes_[report.incarnation];
    process.relay = report.contact.id;
    process.report_time = now;
    process.is_draining = report.draining;
    process.report_stamp =
        combine_hashes(report.incarnation, report.send_time.value_or(Instant{}).time_since_epoch() / 1s);
    // The listings before a failure stay until those after it have replaced them.
    if (std::exchange(process.has_failed, false)) process.return_time = now;
    for (const ActiveCall& call : report.active_calls) {
      if (is_turn_caller(call)) record_listing(now, report.incarnation, process, call);
    }
    if (now - process.return_time > kListingLifetime)
      remove_listings(now - kListingLifetime, report.incarnation, process);
    if (process.listings.empty()) processes_.erase(report.incarnation);
  }
  for (const CallQuality& quality : report.ended_calls) {
    // A relay that stops with clients has failed them.
    if (quality.session.end == SessionEnd::kOngoing || (quality.session.end == SessionEnd::kLost && report.draining))
      continue;
    const auto caller = callers_.find({quality.call_id, quality.participant});
    if (caller != callers_.end() && caller->second.instance_id == quality.instance_id &&
        caller->second.state == Caller::State::kServed)
      caller->second.state = Caller::State::kEnded;
  }
}

void TurnCallerMonitor::record_listing(Instant now, uint64_t incarnation, RelayProcess& process,
                                       const ActiveCall& call) {
  if (!kListingLimit.check_capacity(listing_count_, kMaxListingCount)) return;
  const CallerKey key{call.call_id, call.participant};
  Caller& caller = callers_[key];
  if (caller.state == Caller::State::kEnded && caller.instance_id == call.turn_instance_id) return;
  // Dated before any change that the relay's next report can have.
  if (caller.state == Caller::State::kReported || caller.owes_status)
    add_status(now, now - kLoadReportInterval, key, call.reason, ~process.report_stamp);
  const bool is_silent_takeover = caller.instance_id != 0 && caller.incarnation != incarnation &&
                                  caller.state == Caller::State::kServed && call.reason == StatusReason::kNone;
  caller = {.incarnation = incarnation,
            .instance_id = call.turn_instance_id,
            .listing_time = now,
            .former_incarnation = is_silent_takeover ? std::optional(caller.incarnation) : std::nullopt};
  process.listings.emplace_back(now, key);
  ++listing_count_;
}

TurnCallerMonitor::Caller* TurnCallerMonitor::find_caller(uint64_t incarnation,
                                                          const std::pair<Instant, CallerKey>& listing) {
  const auto caller = callers_.find(listing.second);
  return caller != callers_.end() && caller->second.incarnation == incarnation &&
                 caller->second.listing_time == listing.first
             ? &caller->second
             : nullptr;
}

void TurnCallerMonitor::remove_listings(Instant end_time, uint64_t incarnation, RelayProcess& process) {
  for (auto& listings = process.listings; !listings.empty() && listings.front().first < end_time;
       listings.pop_front()) {
    if (find_caller(incarnation, listings.front()) != nullptr) callers_.erase(listings.front().second);
    --listing_count_;
  }
}

void TurnCallerMonitor::report_failures(Instant now, const RelayRegistry& registry) {
  if (now - check_time_ < kCheckInterval) return;
  check_time_ = now;
  for (auto& [incarnation, process] : processes_) {
    if (now - process.report_time > kFailureLifetime) remove_listings(kNever, incarnation, process);
    if (process.has_failed || !has_failed(now, process.relay, incarnation, process.report_time, registry)) continue;
    process.has_failed = true;
    for (const auto& listing : process.listings) {
      Caller* caller = find_caller(incarnation, listing);
      if (caller == nullptr) report_takeover_outage(now, incarnation, process, listing.second);
      if (caller == nullptr || caller->state != Caller::State::kServed) continue;
      caller->state = Caller::State::kReported;
      histories_.add_failed_instance(now, listing.second.first, listing.second.second, caller->instance_id);
      // The earliest time of the failure, so that the status of any successor follows it.
      add_status(now, process.report_time, listing.second, StatusReason::kNoRelay, process.report_stamp);
    }
  }
  std::erase_if(processes_, [](const auto& entry) { return entry.second.listings.empty(); });
}

// A standby that takes over both participants cannot tell a crash, which has cost audio, from a cut of its trunk.
void TurnCallerMonitor::report_takeover_outage(Instant now, uint64_t incarnation, const RelayProcess& process,
                                               const CallerKey& key) {
  const auto entry = callers_.find(key);
  if (entry == callers_.end()) return;
  Caller& caller = entry->second;
  if (caller.former_incarnation != incarnation || caller.state != Caller::State::kServed || process.is_draining ||
      process.report_time >= caller.listing_time)
    return;
  caller.former_incarnation.reset();
  caller.owes_status = true;
  add_status(now, process.report_time, key, StatusReason::kNoRelay, process.report_stamp);
}

RelayId TurnCallerMonitor::find_serving_relay(CallId call_id, ParticipantIndex participant) const {
  const auto caller = callers_.find({call_id, participant});
  if (caller == callers_.end() || caller->second.state != Caller::State::kServed) return kNoRelay;
  const auto process = processes_.find(caller->second.incarnation);
  return process != processes_.end() ? process->second.relay : kNoRelay;
}

void TurnCallerMonitor::add_status(Instant now, Instant time, const CallerKey& key, StatusReason reason,
                                   uint64_t report_stamp) {
  const uint64_t record_id = combine_hashes(combine_hashes(report_stamp, key.first), key.second);
  histories_.add_status_change(
      {{.call_id = key.first, .participant = key.second, .reason = reason, .record_id = record_id}, time, now});
}

}  // namespace wovenline
