// Collects the sessions that relays report of each call, until the call has ended and its record can be written.
#pragma once

#include <map>
#include <set>

#include "control/ledger.h"
#include "control/participant_quality.h"
#include "control/relay_registry.h"

namespace wovenline {

struct ReportedSession {
  RelayId relay = kNoRelay;
  Instant end_time;
  CallQuality quality;
};

struct CallHistory {
  // Set once the call is deleted.
  std::shared_ptr<const CallRecord> record;
  Instant deletion_time;
  // The node was not following the log then, so deletion_time is the end of the last session.
  bool is_deletion_time_estimated = false;
  // The newest of both participants, in the order of their arrival.
  std::vector<ReportedSession> sessions;
  // Past the limit. Once the call has ended, also those that no relay has reported.
  uint32_t omitted_session_count = 0;
  std::array<ParticipantQuality, 2> qualities;
};

struct EndedCalls {
  std::vector<CallHistory> calls;
  bool has_more = false;
  // Since start: the sessions and deletions that were ignored because the table was full.
  uint64_t overflow_count = 0;
  // The sessions of live calls that have arrived since the last result, and that no LiveSessionPage has had.
  std::vector<ReportedSession> unsaved_sessions;
};

struct LiveSessionPage {
  std::vector<ReportedSession> sessions;
  // nullopt on the last page.
  std::optional<CallId> next_call_id;
};

class CallHistoryTable {
 public:
  static constexpr size_t kMaxSessionsPerParticipant = 8;
  // Four times the calls that await their last session at 8,000 deletions a second. Each takes about 1 KB.
  static constexpr size_t kMaxCallCount = 500'000;
  // EndedCalls::unsaved_sessions may be incomplete if it has this size.
  static constexpr size_t kMaxUnsavedSessionCount = 65'536;

  explicit CallHistoryTable(Instant now) : start_time_(now), last_take_time_(now) {}

  // A repeated record counts once. Returns the participant's total if the session shows that it has left.
  std::optional<ReceptionCounts> add_session(Instant now, const ReportedSession& session);
  // Of the calls that are not deleted, with a kOngoing entry for the counts of each instance.
  LiveSessionPage list_live_sessions(CallId first_call_id);
  // The deletion is dated at the last take_ended_calls. A call without a session that ended since this node started is
  // recorded only by its leader, because a follower cannot tell it from an old call in a log that it replays.
  void add_deletion(const CallRecord& record, bool is_leader);
  // The deleted calls whose sessions are complete, or are no longer expected. A call is returned again if
  // a further session arrives. Called several times a second.
  EndedCalls take_ended_calls(Instant now, const Ledger& ledger, const RelayRegistry& registry);

 private:
  struct Entry {
    CallHistory history;
    bool was_leader = false;
    // take_ended_calls has returned all its sessions.
    bool is_taken = false;
    Instant check_time;
    // Orders the records of deletions that share a deletion_time.
    uint64_t deletion_number = 0;
  };

  // Null if the table is full.
  Entry* find_or_add_entry(CallId call_id);
  void observe_sequence(Instant now, uint64_t sequence);
  void correct_deletion_time(CallHistory& history) const;
  void schedule_check(Instant earliest_time, CallId call_id, Entry& entry);

  // A hash map would hold the service's lock for tens of milliseconds when it grows.
  std::map<CallId, Entry> entries_;
  // By check_time and deletion_number.
  std::set<std::tuple<Instant, uint64_t, CallId>> checks_;
  std::vector<ReportedSession> unsaved_sessions_;
  uint64_t deletion_count_ = 0;
  Instant start_time_;
  Instant last_take_time_;
  uint64_t seen_sequence_ = 0;
  Instant sequence_time_ = start_time_;
  // The last time in which the log did not grow here, and the time after it in which it caught up.
  Instant lag_start_time_ = kDistantPast;
  Instant lag_end_time_ = kDistantPast;
  uint64_t overflow_count_ = 0;
};

}  // namespace wovenline
