// Writes a record of each ended call to rotating files, and searches them. Records are no part of the ledger: a failure
// here loses records, and never delays or fails an admission.
#pragma once

#include <deque>
#include <future>

#include "runtime/control/ledger_replicator.h"
#include "runtime/control/live_session_file.h"
#include "runtime/control/supervisor/periodic_thread.h"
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

  // Answers GET kCallRecordsPath from another thread.
  void search_records(const HttpRequest& request, const HttpResponder& respond);

 private:
  void start_writing(LedgerReplicator& replicator);
  void load_live_sessions();
  void stop_writing();
  // Returns false, without calling action, after stop_writing.
  bool modify_service(const LedgerReplicator::ServiceAction& action);
  // Returns how long to wait before the next call.
  Duration write_ended_calls();
  // Throws if the disk is nearly full or the write fails.
  void write_records(const std::vector<CallHistory>& calls, const RelayDirectory& relays);
  // Answers every pending search once the running one has stopped reading, as on a hung disk.
  Duration fail_stalled_searches();
  void require_free_space() const;
  // Logs a failure, after which a later call replaces the whole file.
  void save_live_sessions(const std::vector<ReportedSession>& unsaved_sessions);

  const CallRecordConfig config_;
  const uint64_t min_free_disk_bytes_;
  std::mutex replicator_mutex_;
  LedgerReplicator* replicator_ = nullptr;
  LiveSessionFile session_file_;
  // When session_file_ must next be replaced; kNever while it has every session.
  Instant replacement_time_ = kNever;
  uint64_t unwritten_count_ = 0;
  uint64_t logged_loss_count_ = 0;
  std::string last_error_;
  Instant loss_log_time_ = kDistantPast;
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
