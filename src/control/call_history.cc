#include "control/call_history.h"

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

size_t count_unreported_sessions(const CallHistory& history) {
  const size_t expected_count = history.qualities[0].count_sessions() + history.qualities[1].count_sessions();
  return expected_count - std::min(expected_count, history.sessions.size() + history.omitted_session_count);
}

// A primary that a caller has lost may report after the one on which it closed the call.
bool has_all_sessions(const CallHistory& history) {
  std::array<bool, 2> has_closed{};
  for (const auto& [relay, end_time, quality] : history.sessions)
    has_closed[quality.participant] |= quality.session.end == SessionEnd::kClosed;
  return has_closed[0] && has_closed[1] && count_unreported_sessions(history) == 0;
}

// A participant that closed the call may have opened it again, which only the end of that session shows.
bool has_all_reports(const CallHistory& history, const RelayRegistry& registry) {
  const auto has_reported = [&](RelayId relay) {
    const RelayState* state = registry.find_relay(relay);
    return state != nullptr && state->report_time >= history.deletion_time + kRevocationWaitTime;
  };
  return std::ranges::all_of(history.sessions, has_reported, &ReportedSession::relay) &&
         has_reported(history.record->placement[0].front()) && has_reported(history.record->placement[1].front());
}

}  // namespace

CallHistoryTable::Entry* CallHistoryTable::find_or_add_entry(CallId call_id) {
  if (entries_.size() < kMaxCallCount || entries_.contains(call_id)) return &entries_[call_id];
  ++overflow_count_;
  return nullptr;
}

void CallHistoryTable::schedule_check(Instant earliest_time, CallId call_id, Entry& entry) {
  checks_.erase({entry.check_time, entry.deletion_number, call_id});
  const CallHistory& history = entry.history;
  Duration wait_time = has_all_sessions(history) ? kRevocationWaitTime : kSessionWaitTime;
  if (entry.is_taken) wait_time += kLateSessionWaitTime;
  entry.check_time =
      history.record ? std::max(earliest_time, history.deletion_time + wait_time) : earliest_time + kLiveCheckInterval;
  checks_.emplace(entry.check_time, entry.deletion_number, call_id);
}

std::optional<ReceptionCounts> CallHistoryTable::add_session(Instant now, const ReportedSession& session) {
  const CallQuality& quality = session.quality;
  Entry* entry = find_or_add_entry(quality.call_id);
  if (entry == nullptr) return ParticipantQuality().add_record(quality) ? std::optional(quality.counts) : std::nullopt;
  ParticipantQuality& participant = entry->history.qualities[quality.participant];
  const bool has_left = participant.add_record(quality);
  std::vector<ReportedSession>& sessions = entry->history.sessions;
  const auto is_same_record = [&](const auto& other) {
    return quality.record_id != 0 && other.quality.record_id == quality.record_id;
  };
  if (quality.session.end != SessionEnd::kOngoing && std::ranges::none_of(sessions, is_same_record)) {
    const auto is_same_caller = [&](const auto& other) { return other.quality.participant == quality.participant; };
    if (std::count_if(sessions.begin(), sessions.end(), is_same_caller) == kMaxSessionsPerParticipant) {
      sessions.erase(std::find_if(sessions.begin(), sessions.end(), is_same_caller));
      ++entry->history.omitted_session_count;
    }
    sessions.push_back(session);
    entry->is_taken = false;
  }
  if (!entry->history.record && unsaved_sessions_.size() < kMaxUnsavedSessionCount)
    unsaved_sessions_.push_back(session);
  schedule_check(now, quality.call_id, *entry);
  return has_left ? participant.get_total() : std::nullopt;
}

LiveSessionPage CallHistoryTable::list_live_sessions(CallId first_call_id) {
  std::vector<ReportedSession> sessions;
  auto next = entries_.lower_bound(first_call_id);
  for (size_t count = 0; count < kMaxChecksPerCall && next != entries_.end(); ++count) {
    const auto& [call_id, entry] = *next++;
    if (entry.history.record) continue;
    for (const ParticipantIndex index : {0, 1}) {
      for (const auto& [instance_id, counts] : entry.history.qualities[index].get_instances())
        sessions.push_back({kNoRelay, last_take_time_, {call_id, index, counts, {SessionEnd::kOngoing}, instance_id}});
    }
    std::ranges::copy(entry.history.sessions, std::back_inserter(sessions));
  }
  const std::optional<CallId> next_id = next != entries_.end() ? std::optional(next->first) : std::nullopt;
  std::erase_if(unsaved_sessions_, [&](const ReportedSession& session) {
    return session.quality.call_id >= first_call_id && (!next_id || session.quality.call_id < *next_id);
  });
  return {std::move(sessions), next_id};
}

void CallHistoryTable::add_deletion(const CallRecord& record, bool is_leader) {
  Entry* entry = find_or_add_entry(record.call_id);
  if (entry == nullptr) return;
  entry->history.record = std::make_shared<CallRecord>(record);
  entry->history.deletion_time = last_take_time_;
  entry->was_leader = is_leader;
  checks_.erase({entry->check_time, entry->deletion_number, record.call_id});
  entry->deletion_number = ++deletion_count_;
  schedule_check(last_take_time_, record.call_id, *entry);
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
  const Instant last_end_time = std::ranges::max_element(history.sessions, {}, &ReportedSession::end_time)->end_time;
  history.deletion_time = std::clamp(last_end_time, lag_start_time_, lag_end_time_);
  history.is_deletion_time_estimated = true;
}

EndedCalls CallHistoryTable::take_ended_calls(Instant now, const Ledger& ledger, const RelayRegistry& registry) {
  EndedCalls ended{.overflow_count = overflow_count_, .unsaved_sessions = std::exchange(unsaved_sessions_, {})};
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
      entry.is_taken = false;
      schedule_check(now, call_id, entry);
      continue;
    }
    CallHistory& history = entry.history;
    const bool lacks_reports = history.record && !has_all_reports(history, registry);
    if (lacks_reports && now < history.deletion_time + kSessionWaitTime) {
      schedule_check(now + kLoadReportInterval, call_id, entry);
      continue;
    }
    if (!history.record || entry.is_taken) {
      entries_.erase(call_id);
      continue;
    }
    const auto is_recent = [&](const ReportedSession& session) { return session.end_time >= start_time_; };
    if (entry.was_leader || std::ranges::any_of(history.sessions, is_recent)) {
      if (!entry.was_leader) correct_deletion_time(history);
      ended.calls.emplace_back(history).omitted_session_count += count_unreported_sessions(history);
    }
    // Half of the table stays free for the calls that have no record yet.
    entry.is_taken = true;
    if ((lacks_reports || (!history.sessions.empty() && !has_all_sessions(history))) &&
        entries_.size() <= kMaxCallCount / 2) {
      schedule_check(now + kLoadReportInterval, call_id, entry);
    } else {
      entries_.erase(call_id);
    }
  }
  return ended;
}

}  // namespace wovenline
