// Collects the sessions that relays report of each call, until the call has ended and its record can be written.
#pragma once

#include <deque>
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
  // See CallEntry.
  Instant min_admission_time = kDistantPast;
  Instant deletion_time;
  // The node was not following the log then, so deletion_time is the end of the last session.
  bool is_deletion_time_estimated = false;
  // The newest of both participants, in the order of their arrival.
  std::vector<ReportedSession> sessions;
  // Past the limit. Once the call has ended, also those that no relay has reported.
  uint32_t omitted_session_count = 0;
  // Set once it is taken: the reports show that the call had no other sessions.
  bool is_complete = false;
  std::array<ParticipantQuality, 2> qualities;
  // A follower has no session of the call from its own time, so only the event stream gets this record.
  bool is_only_event = false;
};

struct ReportedStatusChange {
  CallerStatusChange change;
  Instant time;
  Instant arrival_time;
  // Set once it is taken.
  std::shared_ptr<const CallRecord> record;
};

// How complete the results of take_ended_calls are so far.
struct HistoryProgress {
  bool has_current_ledger = false;
  // False while the ledger loads, because a follower cannot tell a deletion from an old one in the log.
  bool sees_all_deletions = false;
  // Rises whenever a deletion or a status change may have been missed.
  uint64_t loss_count = 0;
  uint64_t applied_sequence = 0;
  // Every call that was deleted up to this batch has been taken.
  uint64_t complete_sequence = 0;
  // Every status change that arrived before this time has been taken.
  Instant complete_time = kDistantPast;
};

struct EndedCalls {
  std::vector<CallHistory> calls;
  bool has_more = false;
  // The sessions of live calls that have arrived since the last result, and that no LiveSessionPage has had.
  std::vector<ReportedSession> unsaved_sessions;
  std::vector<ReportedStatusChange> status_changes;
  HistoryProgress progress;
};

struct LiveSessionPage {
  std::vector<ReportedSession> sessions;
  // nullopt on the last page.
  std::optional<CallId> next_call_id;
};

class CallHistoryTable {
 public:
  static constexpr size_t kMaxSessionsPerParticipant = 8;
  // EndedCalls::unsaved_sessions may be incomplete if it has this size.
  static constexpr size_t kMaxUnsavedSessionCount = 65'536;
  // A follower with a current ledger has a call this long after its admission.
  static constexpr Duration kMaxAdmissionDelay = 3s;

  // max_calls is the limit of the ledger.
  CallHistoryTable(Instant now, size_t max_calls);

  // A repeated record counts once. Returns the total of each participant that has left.
  std::array<std::optional<ReceptionCounts>, 2> add_session(Instant now, const ReportedSession& session);
  // Of the calls that are not deleted, with an entry without a session for the counts of each instance.
  LiveSessionPage list_live_sessions(CallId first_call_id);
  // The deletion is dated at the last take_ended_calls. A call without a session that ended since this node started is
  // recorded only by its leader, because a follower cannot tell it from an old call in a log that it replays.
  void add_deletion(const CallRecord& record, Instant min_admission_time, bool is_leader);
  void add_status_change(const ReportedStatusChange& change);
  // Precedes each take_ended_calls whose status changes or progress are used.
  void set_ledger_current(bool is_current);
  void record_loss() { ++progress_.loss_count; }
  void record_ledger_reload() { progress_ = {.loss_count = progress_.loss_count + 1}; }
  // The deleted calls whose sessions are complete, or are no longer expected. A call is returned again if
  // a further session arrives. Called several times a second.
  EndedCalls take_ended_calls(Instant now, const Ledger& ledger, const RelayRegistry& registry);

 private:
  enum class RecordState : uint8_t {
    // take_ended_calls has not returned every session of the entry.
    kPending,
    // It has, and no further session is expected.
    kTakenComplete,
    // It has, but a session is missing, or a relay of the call has been cut off.
    kTakenIncomplete,
  };

  struct Entry {
    CallHistory history;
    bool was_leader = false;
    // The deletion is known to be new, and take_ended_calls has not returned the call yet.
    bool needs_event = false;
    RecordState state = RecordState::kPending;
    Instant check_time;
    // Orders the records of deletions that share a deletion_time.
    uint64_t deletion_number = 0;
  };

  // Null if the table is full.
  Entry* find_or_add_entry(CallId call_id);
  void observe_sequence(Instant now, uint64_t sequence);
  void take_status_changes(Instant now, const Ledger& ledger, EndedCalls& ended);
  void update_complete_sequence();
  void correct_deletion_time(CallHistory& history) const;
  void schedule_check(Instant earliest_time, CallId call_id, Entry& entry);

  size_t max_entry_count_;
  // A hash map would hold the service's lock for tens of milliseconds when it grows.
  std::map<CallId, Entry> entries_;
  // By check_time and deletion_number.
  std::set<std::tuple<Instant, uint64_t, CallId>> checks_;
  std::vector<ReportedSession> unsaved_sessions_;
  std::deque<ReportedStatusChange> status_changes_;
  // Of the entries with needs_event: a batch before the deletion, and the call.
  std::deque<std::pair<uint64_t, CallId>> untaken_deletions_;
  HistoryProgress progress_;
  uint64_t deletion_count_ = 0;
  Instant start_time_;
  Instant last_take_time_;
  uint64_t seen_sequence_ = 0;
  Instant sequence_time_ = start_time_;
  // The last time in which the log did not grow here, and the time after it in which it caught up.
  Instant lag_start_time_ = kDistantPast;
  Instant lag_end_time_ = kDistantPast;
};

}  // namespace wovenline
