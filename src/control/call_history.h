// Collects the sessions that relays report of each call, until the call has ended and its record can be written.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <set>

#include "control/degraded_caller_table.h"
#include "control/ledger.h"
#include "control/record_completeness.h"

namespace wovenline {

struct ReportedStatusChange {
  CallerStatusChange change;
  Instant time;
  Instant arrival_time;
  // A relay repeats its records to a new leader if the former one lacked them.
  bool is_repeated = false;
  // HistoryProgress::complete_time while this change is the next one to be taken.
  Instant complete_time = kDistantPast;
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
  // Every status change that had arrived here, or that add_peer_positions had announced, before this time has been
  // taken.
  Instant complete_time = kDistantPast;
  // A status change has waited for the ledger since this time.
  Instant wait_start_time = kNever;
  // False while a relay of 0.3.0 reports, whose records are not in record_positions.
  bool are_records_numbered = false;
  std::vector<RecordPosition> record_positions;
  // No further result follows, unless EndedCalls::has_more is set.
  bool is_stopping = false;
};

// What a node must know after a restart, beside the sessions of live calls, to tell whether their records are complete.
struct HistoryCheckpoint {
  // When it was taken.
  Instant time;
  uint64_t applied_sequence = 0;
  // No live call is older.
  Instant min_admission_time = kDistantPast;
  std::vector<RelayCoverage> relays;
  // See HistoryProgress. 0 if it is unknown.
  uint64_t complete_sequence = 0;

  // Converts its times to another clock, on which it was taken at new_time.
  void shift_times(Instant new_time);
  auto tie_fields() {
    return std::tuple(field<1>(time), field<2>(applied_sequence), field<3>(min_admission_time), field<4>(relays),
                      field<5>(complete_sequence));
  }
};

struct EndedCalls {
  std::vector<CallHistory> calls;
  bool has_more = false;
  // The sessions of unrecorded calls that have arrived since the last result, and that no LiveSessionPage has had.
  std::vector<ReportedSession> unsaved_sessions;
  std::vector<ReportedStatusChange> status_changes;
  HistoryProgress progress;
  // Valid together with the sessions of this and all earlier results.
  HistoryCheckpoint checkpoint;
  // Some calls are live or wait for their records. Otherwise a restart needs no new checkpoint.
  bool has_unrecorded_calls = false;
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

  // max_calls is the limit of the ledger.
  CallHistoryTable(Instant now, size_t max_calls);

  // The following calls happen no earlier than now.
  void observe_time(Instant now);
  // Adds its status changes. Follows RelayRegistry::record_report, and precedes add_session for its sessions.
  void add_report(Instant now, const LoadReport& report, const RelayRegistry& registry);
  void add_peer_positions(Instant time, const std::vector<RecordPosition>& positions) {
    coverage_.add_peer_positions(time, positions);
  }
  // A repeated record counts once. Returns the total of each participant that has left. call is the ledger's, or null.
  std::array<std::optional<ReceptionCounts>, 2> add_session(Instant now, const ReportedSession& session,
                                                            const CallEntry* call = nullptr);
  // Of the calls that are not recorded yet, with an entry without a session for the counts of each instance.
  LiveSessionPage list_live_sessions(CallId first_call_id);
  // After the first report, only its complete_sequence is used.
  void restore_checkpoint(HistoryCheckpoint checkpoint);
  void add_deletion(const CallRecord& record, Instant min_admission_time, bool is_leader);
  void add_status_change(const ReportedStatusChange& change);
  // The counts of a TURN participant's instance are lost with its relay.
  void add_failed_instance(Instant now, CallId call_id, ParticipantIndex participant, uint32_t instance_id);
  // Precedes each take_ended_calls whose status changes or progress are used.
  void set_ledger_current(bool is_current);
  // No batch after sequence had been stored at time.
  void record_ledger_head(Instant time, uint64_t sequence);
  void record_applied_sequence(uint64_t sequence);
  // The ledger has every batch that was stored before this time.
  Instant get_ledger_time() const { return ledger_time_; }
  DegradedCallerTable& get_degraded_callers() { return degraded_callers_; }
  Instant get_observed_time() const { return observed_time_; }
  void record_loss() { ++loss_count_; }
  void record_ledger_reload();
  // The node is stopping, so take_ended_calls waits for no further session.
  void stop_waiting() { is_stopping_ = true; }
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
    // The deletion is not one that this node has recorded before a load of the ledger replayed it.
    bool is_deletion_new = false;
    // It is new, and take_ended_calls has not returned the call yet.
    bool needs_event = false;
    RecordState state = RecordState::kPending;
    Instant check_time;
    // Orders the records of deletions that share a deletion_time.
    uint64_t deletion_number = 0;
  };

  // Null if the table is full.
  Entry* find_or_add_entry(CallId call_id);
  // Adds the call to ended if its record is due, and schedules its next check or erases it.
  void check_entry(Instant now, CallId call_id, const Ledger& ledger, const RelayRegistry& registry, EndedCalls& ended);
  void erase_entry(CallId call_id);
  void take_record(Entry& entry, const RelayRegistry& registry, EndedCalls& ended) const;
  std::shared_ptr<const CallRecord> find_call_record(CallId call_id, const Ledger& ledger) const;
  Instant resolve_admission_time(Instant min_admission_time) const;
  void sweep_admission_times(const Ledger& ledger);
  void add_openings(Instant now, Instant send_time, const LoadReport& report, const std::vector<ActiveCall>& calls);
  void take_status_changes(Instant now, const Ledger& ledger, EndedCalls& ended);
  void update_complete_sequence();
  void schedule_check(Instant earliest_time, CallId call_id, Entry& entry);
  absl::flat_hash_set<CallId>& get_deleted_ids(CallId call_id) { return deleted_ids_[call_id % deleted_ids_.size()]; }

  size_t max_entry_count_;
  // A hash map would hold the service's lock for tens of milliseconds when it grows.
  std::map<CallId, Entry> entries_;
  // The entries that have a record. A search of entries_ for each call that a relay lists would hold the lock for most
  // of the time. The shards keep each growth short.
  std::array<absl::flat_hash_set<CallId>, 64> deleted_ids_;
  // By check_time and deletion_number.
  std::set<std::tuple<Instant, uint64_t, CallId>> checks_;
  std::vector<ReportedSession> unsaved_sessions_;
  std::deque<ReportedStatusChange> status_changes_;
  DegradedCallerTable degraded_callers_;
  // Of the entries with needs_event: a batch before the deletion, and the call.
  std::deque<std::pair<uint64_t, CallId>> untaken_deletions_;
  HistoryProgress progress_;
  uint64_t deletion_count_ = 0;
  Instant start_time_;
  RecordCoverage coverage_;
  uint64_t loss_count_ = 0;
  bool is_stopping_ = false;
  Instant observed_time_;
  // The calls that were deleted since the last observe_time.
  std::vector<CallId> undated_deletions_;
  uint64_t applied_sequence_ = 0;
  // The last batch that an earlier ledger of this process had applied; 0 if none was current.
  uint64_t cleared_sequence_ = 0;
  // An earlier process has recorded the deletions up to this batch; 0 if that is unknown.
  uint64_t recorded_sequence_ = 0;
  // Of the later deletions, those that the first load of the ledger has replayed.
  size_t recovered_deletion_count_ = 0;
  // The arguments of record_ledger_head whose batches are not applied yet.
  std::deque<std::pair<Instant, uint64_t>> ledger_heads_;
  Instant ledger_time_ = kDistantPast;
  // Each call that was deleted after both of these has an entry.
  Instant follow_start_time_ = kNever;
  Instant forgotten_deletion_time_ = kDistantPast;
  // See HistoryCheckpoint. It stands for the admission of the calls that the ledger has loaded.
  Instant min_admission_time_ = kDistantPast;
  // The ledger was replaced if it ends before this batch.
  uint64_t min_admission_sequence_ = 0;
  // The next min_admission_time_, from the shards before next_sweep_shard_.
  Instant swept_admission_time_ = kDistantPast;
  size_t next_sweep_shard_ = 0;
};

}  // namespace wovenline
