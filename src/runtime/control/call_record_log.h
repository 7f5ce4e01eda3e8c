// Writes a record of each ended call to rotating files, and searches them. Records are no part of the ledger: a failure
// here delays or loses records, and never delays or fails an admission.
#pragma once

#include <deque>
#include <future>

#include "control/record_clock.h"
#include "runtime/control/event_log.h"
#include "runtime/control/ledger_replicator.h"
#include "runtime/control/live_session_file.h"
#include "runtime/control/supervisor/periodic_thread.h"
#include "runtime/control/unwritten_records.h"
#include "runtime/control/worker_pool.h"
#include "runtime/http/http_server.h"

namespace wovenline {

inline constexpr std::string_view kCallRecordsPath = "/v1/call-records";

class CallRecordLog {
 public:
  // The log takes ended calls from the replicator while this exists. Both outlive it.
  class Subscription {
   public:
    // Loads the sessions of live calls, but waits only briefly for the disk.
    Subscription(CallRecordLog& log, LedgerReplicator& replicator) : log_(log) { log_.start_writing(replicator); }
    Subscription(const Subscription&) = delete;
    // Saves them, likewise.
    ~Subscription() { log_.stop_writing(); }

   private:
    CallRecordLog& log_;
  };

  explicit CallRecordLog(const ControlConfig& config);

  // Why records are not being written; empty if they are.
  std::string describe_problem() const;

  EventLog& get_event_log() { return event_log_; }

  // Answers GET kCallRecordsPath from another thread.
  void search_records(const HttpRequest& request, const HttpResponder& respond);

 private:
  struct TakenCalls {
    EndedCalls ended;
    std::shared_ptr<const RelayDirectory> relays;
  };

  void start_writing(LedgerReplicator& replicator);
  void load_live_sessions();
  void stop_writing();
  // Returns false, without calling action, after stop_writing.
  bool modify_service(const LedgerReplicator::ServiceAction& action);
  // Returns how long to wait before the next call.
  Duration write_ended_calls();
  // Also writes the records that still wait for sessions, because no later process of this node knows of them.
  void write_last_calls();
  // Returns nullopt after stop_writing.
  std::optional<TakenCalls> take_ended_calls();
  void write_taken_calls(const TakenCalls& taken);
  // Returns the events of ended, as in EventBlock.
  std::string queue_records(const EndedCalls& ended, const RelayDirectory& relays);
  // Returns the error, or an empty string.
  std::string write_events(std::string events, const HistoryProgress& progress);
  // Throws if the disk is nearly full or a write fails. The records that may be unwritten then stay queued.
  void write_queued_records();
  void set_write_error(const std::string& error);
  // Answers every pending search once the running one has stopped reading, as on a hung disk.
  Duration fail_stalled_searches();
  void require_free_space(const std::filesystem::path& directory) const;
  // Logs a failure, after which a later call replaces the whole file.
  void save_live_sessions(const EndedCalls& ended);

  const CallRecordConfig config_;
  const uint64_t min_free_disk_bytes_;
  const CallRecordConfig event_config_;
  EventLog event_log_;
  std::mutex replicator_mutex_;
  LedgerReplicator* replicator_ = nullptr;
  LiveSessionFile session_file_;
  RecordClock record_clock_;
  // When session_file_ must next be replaced; kNever while it has every session.
  Instant replacement_time_ = kNever;
  // The HistoryCheckpoint::complete_sequence of the records that have left queued_records_.
  uint64_t written_sequence_ = 0;
  // When a checkpoint is due even without a new session.
  Instant checkpoint_time_ = kDistantPast;
  UnwrittenRecords queued_records_;
  mutable std::mutex error_mutex_;
  std::string write_error_;
  // When write_ended_calls last began.
  std::atomic<Instant> write_time_ = read_monotonic_clock();
  std::stop_source search_stop_source_;
  std::atomic<Instant> search_progress_time_;
  std::mutex responder_mutex_;
  // Of the running search, and then of the waiting ones.
  std::deque<HttpResponder> search_responders_;
  WorkerPool search_thread_{1};
  PeriodicThread stall_thread_{[this] { return fail_stalled_searches(); }};
  std::future<void> session_load_;
  std::optional<PeriodicThread> write_thread_;
  std::future<void> last_write_;
};

}  // namespace wovenline
