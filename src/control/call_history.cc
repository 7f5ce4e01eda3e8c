#include "control/call_history.h"

namespace wovenline {
namespace {

// A relay ends the session of a silent caller after 10 s, and then reports it.
constexpr Duration kSessionWaitTime = 15s;
// A leader applies a deletion before it is committed.
constexpr Duration kCommitWaitTime = 1s;
// A node that reloads its ledger can miss a deletion, so the entry of a live call is checked this often.
constexpr Duration kLiveCheckInterval = 5min;
// Bounds the time for which one take_ended_calls holds the service's lock to about a millisecond.
constexpr size_t kMaxChecksPerCall = 1000;

// A primary that a caller has lost may report after the one on which it closed the call.
bool has_all_sessions(const CallHistory& history) {
  std::array<size_t, 2> session_counts{};
  std::array<size_t, 2> expected_counts{SIZE_MAX, SIZE_MAX};
  for (const auto& [relay, end_time, quality] : history.sessions) {
    ++session_counts[quality.participant];
    if (quality.session.end == SessionEnd::kClosed)
      expected_counts[quality.participant] = quality.counts.failover_count + size_t{1};
  }
  return session_counts[0] >= expected_counts[0] && session_counts[1] >= expected_counts[1];
}

}  // namespace

CallHistoryTable::Entry* CallHistoryTable::find_or_add_entry(CallId call_id) {
  if (entries_.size() < kMaxCallCount || entries_.contains(call_id)) return &entries_[call_id];
  ++overflow_count_;
  return nullptr;
}

void CallHistoryTable::schedule_check(Instant now, CallId call_id, Entry& entry) {
  checks_.erase({entry.check_time, call_id});
  const CallHistory& history = entry.history;
  entry.check_time = !history.record
                         ? now + kLiveCheckInterval
                         : history.deletion_time + (has_all_sessions(history) ? kCommitWaitTime : kSessionWaitTime);
  checks_.emplace(entry.check_time, call_id);
}

void CallHistoryTable::add_session(Instant now, RelayId relay, const CallQuality& quality) {
  Entry* entry = find_or_add_entry(quality.call_id);
  if (entry == nullptr) return;
  std::vector<ReportedSession>& sessions = entry->history.sessions;
  const auto is_same_record = [&](const auto& session) { return session.quality.record_id == quality.record_id; };
  if (quality.record_id != 0 && std::ranges::any_of(sessions, is_same_record)) return;
  const auto is_same_caller = [&](const auto& session) { return session.quality.participant == quality.participant; };
  if (std::count_if(sessions.begin(), sessions.end(), is_same_caller) == kMaxSessionsPerParticipant) {
    sessions.erase(std::find_if(sessions.begin(), sessions.end(), is_same_caller));
    ++entry->history.omitted_session_count;
  }
  sessions.push_back({relay, now - quality.session.age_ms * 1ms, quality});
  schedule_check(now, quality.call_id, *entry);
}

void CallHistoryTable::add_deletion(const CallRecord& record, bool is_leader) {
  Entry* entry = find_or_add_entry(record.call_id);
  if (entry == nullptr) return;
  entry->history.record = std::make_unique<CallRecord>(record);
  entry->history.deletion_time = last_take_time_;
  entry->was_leader = is_leader;
  schedule_check(last_take_time_, record.call_id, *entry);
}

EndedCalls CallHistoryTable::take_ended_calls(Instant now, const Ledger& ledger) {
  EndedCalls ended{.overflow_count = overflow_count_};
  last_take_time_ = now;
  for (size_t check_count = 0; !checks_.empty() && checks_.begin()->first <= now; ++check_count) {
    ended.has_more = check_count == kMaxChecksPerCall;
    if (ended.has_more) break;
    const CallId call_id = checks_.extract(checks_.begin()).value().second;
    Entry& entry = entries_.at(call_id);
    if (ledger.get_calls().find_by_id(call_id) != nullptr) {
      // A deletion is reverted if its leader loses the quorum.
      entry.history.record.reset();
      schedule_check(now, call_id, entry);
      continue;
    }
    const auto is_recent = [&](const ReportedSession& session) { return session.end_time >= start_time_; };
    if (entry.history.record && (entry.was_leader || std::ranges::any_of(entry.history.sessions, is_recent)))
      ended.calls.push_back(std::move(entry.history));
    entries_.erase(call_id);
  }
  return ended;
}

}  // namespace wovenline
