#include "control/call_history.h"

#include "common/limit_counter.h"

namespace wovenline {
namespace {

// A relay ends the session of a silent caller after 10 s, and then reports it.
constexpr Duration kSessionWaitTime = 15s;
// From a deletion to its commit, the revocation in the reply to one report, and the sessions in the next.
constexpr Duration kRevocationWaitTime = 2s;
// A leader appends more often than this, even while nothing changes.
constexpr Duration kMaxBatchInterval = 2s;
// A node that reloads its ledger can miss a deletion, so the entry of a live call is checked this often.
constexpr Duration kLiveCheckInterval = 5min;
// A relay that is cut off repeats its sessions for this long.
constexpr Duration kLateSessionWaitTime = 10min;
// Bounds the time for which one take_ended_calls or list_live_sessions holds the service's lock to about a millisecond.
constexpr size_t kMaxChecksPerCall = 1000;

// Twice the calls that end in kSessionWaitTime at 8,000 deletions a second.
constexpr size_t kEndedCallAllowance = 250'000;

// Both participants of a tenth of the calls at the peak.
constexpr size_t kMaxStatusChangeCount = 300'000;

const LimitCounter kStatusChangeLimit("unwritten_status_changes",
                                      "the event stream continues on another node, or has a gap");
const LimitCounter kHistoryLimit("call_histories", "call records or their sessions are lost");
const LimitCounter kRetentionLimit("incomplete_call_records",
                                   "call records are not corrected by sessions that arrive late");

size_t count_expected_sessions(const CallHistory& history) {
  return history.qualities[0].count_sessions() + history.qualities[1].count_sessions();
}

size_t count_unreported_sessions(const CallHistory& history) {
  const size_t expected_count = count_expected_sessions(history);
  return expected_count - std::min(expected_count, history.sessions.size() + history.omitted_session_count);
}

// A primary that a caller has lost may report after the one on which it closed the call.
bool has_all_sessions(const CallHistory& history) {
  std::array<bool, 2> has_closed{};
  for (const auto& [relay, end_time, quality] : history.sessions)
    has_closed[quality.participant] |= quality.session.end == SessionEnd::kClosed;
  return has_closed[0] && has_closed[1] && count_unreported_sessions(history) == 0;
}

// Whether the state of each relay of the call satisfies predicate.
template <typename Predicate>
bool check_call_relays(const CallHistory& history, const RelayRegistry& registry, Predicate predicate) {
  const auto check_relay = [&](RelayId relay) {
    const RelayState* state = registry.find_relay(relay);
    return state != nullptr && predicate(*state);
  };
  return std::ranges::all_of(history.sessions, check_relay, &ReportedSession::relay) &&
         check_relay(history.record->placement[0].front()) && check_relay(history.record->placement[1].front());
}

// A participant that closed the call may have opened it again, which only the end of that session shows. A relay that
// was cut off gets the revocation only in the reply to its overdue report.
bool has_all_reports(const CallHistory& history, const RelayRegistry& registry) {
  return check_call_relays(history, registry, [&](const RelayState& state) {
    return state.report_time >= std::max(history.deletion_time, state.overdue_report_time) + kRevocationWaitTime;
  });
}

// A relay that crashes reports none of its sessions, so only relays without a gap in their reports exclude one.
bool excludes_further_session(const CallHistory& history, ParticipantIndex participant, const RelayRegistry& registry) {
  const ReportedSession* last_session = nullptr;
  for (const ReportedSession& session : history.sessions) {
    if (session.quality.participant == participant && session.quality.session.end != SessionEnd::kMoved &&
        (last_session == nullptr || session.end_time >= last_session->end_time))
      last_session = &session;
  }
  const Instant start_time = last_session != nullptr ? last_session->end_time : history.min_admission_time;
  const auto has_reported_since = [&](RelayId relay) {
    return registry.has_complete_reports(relay, start_time) &&
           registry.find_relay(relay)->report_time >= history.deletion_time + kRevocationWaitTime;
  };
  return last_session != nullptr && last_session->quality.session.end == SessionEnd::kClosed
             ? has_reported_since(last_session->relay)
             : std::ranges::all_of(history.record->placement[participant], has_reported_since);
}

CallHistory finalize_history(CallHistory history, const RelayRegistry& registry) {
  history.omitted_session_count += count_unreported_sessions(history);
  history.is_complete = history.omitted_session_count == 0 && excludes_further_session(history, 0, registry) &&
                        excludes_further_session(history, 1, registry);
  return history;
}

// A relay that was cut off may have a backlog of sessions.
bool has_timely_reports(const CallHistory& history, const RelayRegistry& registry) {
  return check_call_relays(history, registry,
                           [&](const RelayState& state) { return state.overdue_report_time < history.deletion_time; });
}

}  // namespace

// Every live call has an entry once it has failed over. Taken entries are kept only in the first half of the table.
CallHistoryTable::CallHistoryTable(Instant now, size_t max_calls)
    : max_entry_count_(2 * (max_calls + kEndedCallAllowance)), start_time_(now), last_take_time_(now) {}

CallHistoryTable::Entry* CallHistoryTable::find_or_add_entry(CallId call_id) {
  if (entries_.size() < max_entry_count_ || entries_.contains(call_id)) return &entries_[call_id];
  kHistoryLimit.record_overflow();
  record_loss();
  return nullptr;
}

void CallHistoryTable::schedule_check(Instant earliest_time, CallId call_id, Entry& entry) {
  checks_.erase({entry.check_time, entry.deletion_number, call_id});
  const CallHistory& history = entry.history;
  Duration wait_time = has_all_sessions(history) ? kRevocationWaitTime : kSessionWaitTime;
  // A revocation that was lost is repeated within this time, and may then end a session that nothing has announced.
  if (entry.state == RecordState::kTakenComplete) wait_time = kSessionWaitTime;
  if (entry.state == RecordState::kTakenIncomplete) wait_time += kLateSessionWaitTime;
  entry.check_time =
      history.record ? std::max(earliest_time, history.deletion_time + wait_time) : earliest_time + kLiveCheckInterval;
  checks_.emplace(entry.check_time, entry.deletion_number, call_id);
}

std::array<std::optional<ReceptionCounts>, 2> CallHistoryTable::add_session(Instant now,
                                                                            const ReportedSession& session) {
  const CallQuality& quality = session.quality;
  Entry* entry = find_or_add_entry(quality.call_id);
  std::array<std::optional<ReceptionCounts>, 2> totals;
  if (entry == nullptr) {
    if (ParticipantQuality().add_record(quality)) totals[quality.participant] = quality.counts;
    return totals;
  }
  const size_t expected_count = count_expected_sessions(entry->history);
  auto& qualities = entry->history.qualities;
  qualities[quality.participant].add_record(quality);
  qualities[quality.participant ^ 1].add_peer_counts(quality.counts);
  std::vector<ReportedSession>& sessions = entry->history.sessions;
  const auto is_same_record = [&](const auto& other) {
    return quality.record_id != 0 && other.quality.record_id == quality.record_id;
  };
  if (quality.has_session() && std::ranges::none_of(sessions, is_same_record)) {
    const auto is_same_caller = [&](const auto& other) { return other.quality.participant == quality.participant; };
    if (std::count_if(sessions.begin(), sessions.end(), is_same_caller) == kMaxSessionsPerParticipant) {
      sessions.erase(std::find_if(sessions.begin(), sessions.end(), is_same_caller));
      ++entry->history.omitted_session_count;
    }
    sessions.push_back(session);
    // A standby that confirms a close adds nothing to a complete record.
    if (entry->state != RecordState::kTakenComplete || count_expected_sessions(entry->history) > expected_count)
      entry->state = RecordState::kPending;
  }
  if (!entry->history.record && unsaved_sessions_.size() < kMaxUnsavedSessionCount)
    unsaved_sessions_.push_back(session);
  schedule_check(now, quality.call_id, *entry);
  for (const ParticipantIndex index : {0, 1}) {
    if (qualities[index].has_left()) totals[index] = qualities[index].get_total();
  }
  return totals;
}

LiveSessionPage CallHistoryTable::list_live_sessions(CallId first_call_id) {
  std::vector<ReportedSession> sessions;
  auto next = entries_.lower_bound(first_call_id);
  for (size_t count = 0; count < kMaxChecksPerCall && next != entries_.end(); ++count) {
    const auto& [call_id, entry] = *next++;
    if (entry.history.record) continue;
    for (const ParticipantIndex index : {0, 1}) {
      for (const ParticipantQuality::Instance& instance : entry.history.qualities[index].get_instances()) {
        const CallQuality quality{.call_id = call_id,
                                  .participant = index,
                                  .counts = instance.counts,
                                  .session = {instance.end},
                                  .instance_id = instance.id,
                                  .uptime_ms = instance.uptime_ms,
                                  .omits_session = true};
        sessions.push_back({kNoRelay, last_take_time_, quality});
      }
    }
    std::ranges::copy(entry.history.sessions, std::back_inserter(sessions));
  }
  const std::optional<CallId> next_id = next != entries_.end() ? std::optional(next->first) : std::nullopt;
  std::erase_if(unsaved_sessions_, [&](const ReportedSession& session) {
    return session.quality.call_id >= first_call_id && (!next_id || session.quality.call_id < *next_id);
  });
  return {std::move(sessions), next_id};
}

void CallHistoryTable::add_deletion(const CallRecord& record, Instant min_admission_time, bool is_leader) {
  Entry* entry = find_or_add_entry(record.call_id);
  // A reload of the ledger replays the deletions whose events are still due.
  if (entry == nullptr || (entry->needs_event && entry->history.record && !progress_.sees_all_deletions)) return;
  entry->history.record = std::make_shared<CallRecord>(record);
  entry->history.min_admission_time = min_admission_time;
  entry->history.deletion_time = last_take_time_;
  entry->was_leader = is_leader;
  entry->needs_event = progress_.sees_all_deletions;
  if (entry->needs_event) untaken_deletions_.emplace_back(seen_sequence_, record.call_id);
  checks_.erase({entry->check_time, entry->deletion_number, record.call_id});
  entry->deletion_number = ++deletion_count_;
  schedule_check(last_take_time_, record.call_id, *entry);
}

void CallHistoryTable::add_status_change(const ReportedStatusChange& change) {
  if (!kStatusChangeLimit.check_capacity(status_changes_.size(), kMaxStatusChangeCount)) return record_loss();
  status_changes_.push_back(change);
}

void CallHistoryTable::set_ledger_current(bool is_current) {
  progress_.has_current_ledger = is_current;
  progress_.sees_all_deletions |= is_current;
}

// That of a call whose record was taken long ago is dropped: the record has its degradations.
void CallHistoryTable::take_status_changes(Instant now, const Ledger& ledger, EndedCalls& ended) {
  if (!progress_.has_current_ledger) return;
  for (size_t count = 0; !status_changes_.empty(); ++count, status_changes_.pop_front()) {
    if (count == kMaxChecksPerCall) {
      ended.has_more = true;
      break;
    }
    ReportedStatusChange& reported = status_changes_.front();
    if (const CallEntry* call = ledger.get_calls().find_by_id(reported.change.call_id)) {
      reported.record = std::make_shared<CallRecord>(call->get_record());
    } else if (const auto entry = entries_.find(reported.change.call_id); entry != entries_.end()) {
      reported.record = entry->second.history.record;
    }
    if (!reported.record && now - reported.arrival_time < kMaxAdmissionDelay) break;
    if (reported.record) ended.status_changes.push_back(reported);
  }
  progress_.complete_time = status_changes_.empty() ? now : status_changes_.front().arrival_time;
}

void CallHistoryTable::update_complete_sequence() {
  for (; !untaken_deletions_.empty(); untaken_deletions_.pop_front()) {
    const auto entry = entries_.find(untaken_deletions_.front().second);
    if (entry != entries_.end() && entry->second.needs_event && entry->second.history.record) break;
  }
  progress_.applied_sequence = seen_sequence_;
  progress_.complete_sequence = untaken_deletions_.empty() ? seen_sequence_ : untaken_deletions_.front().first;
}

void CallHistoryTable::observe_sequence(Instant now, uint64_t sequence) {
  if (std::exchange(seen_sequence_, sequence) == sequence) return;
  if (now - sequence_time_ > kMaxBatchInterval) {
    lag_start_time_ = sequence_time_;
    lag_end_time_ = now + kMaxBatchInterval;
  }
  sequence_time_ = now;
}

void CallHistoryTable::correct_deletion_time(CallHistory& history) const {
  if (history.deletion_time < lag_start_time_ || history.deletion_time > lag_end_time_) return;
  Instant last_end_time = lag_start_time_;
  for (const ReportedSession& session : history.sessions) last_end_time = std::max(last_end_time, session.end_time);
  history.deletion_time = std::clamp(last_end_time, lag_start_time_, lag_end_time_);
  history.is_deletion_time_estimated = true;
}

EndedCalls CallHistoryTable::take_ended_calls(Instant now, const Ledger& ledger, const RelayRegistry& registry) {
  EndedCalls ended{.unsaved_sessions = std::exchange(unsaved_sessions_, {})};
  last_take_time_ = now;
  observe_sequence(now, ledger.get_applied_sequence());
  for (size_t check_count = 0; !checks_.empty() && std::get<0>(*checks_.begin()) <= now; ++check_count) {
    ended.has_more = check_count == kMaxChecksPerCall;
    if (ended.has_more) break;
    const CallId call_id = std::get<2>(checks_.extract(checks_.begin()).value());
    Entry& entry = entries_.at(call_id);
    if (ledger.get_calls().find_by_id(call_id) != nullptr) {
      // A deletion is reverted if its leader loses the quorum.
      entry.history.record.reset();
      entry.state = RecordState::kPending;
      schedule_check(now, call_id, entry);
      continue;
    }
    CallHistory& history = entry.history;
    const bool lacks_reports = history.record && !has_all_reports(history, registry);
    if (lacks_reports && now < history.deletion_time + kSessionWaitTime) {
      schedule_check(now + kLoadReportInterval, call_id, entry);
      continue;
    }
    if (!history.record || entry.state != RecordState::kPending) {
      entries_.erase(call_id);
      continue;
    }
    const auto is_recent = [&](const ReportedSession& session) { return session.end_time >= start_time_; };
    history.is_only_event = !entry.was_leader && std::ranges::none_of(history.sessions, is_recent);
    if (std::exchange(entry.needs_event, false) || !history.is_only_event) {
      if (!entry.was_leader) correct_deletion_time(history);
      ended.calls.push_back(finalize_history(history, registry));
    }
    const bool is_complete = !lacks_reports && has_timely_reports(history, registry) &&
                             (history.sessions.empty() || has_all_sessions(history));
    entry.state = is_complete ? RecordState::kTakenComplete : RecordState::kTakenIncomplete;
    if (entries_.size() <= max_entry_count_ / 2) {
      schedule_check(now + kLoadReportInterval, call_id, entry);
    } else {
      if (!is_complete) kRetentionLimit.record_overflow();
      entries_.erase(call_id);
    }
  }
  take_status_changes(now, ledger, ended);
  update_complete_sequence();
  ended.progress = progress_;
  return ended;
}

}  // namespace wovenline
