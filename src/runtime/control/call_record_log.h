// Writes a record of each ended call to rotating files, and searches them. Records are no part of the ledger: a failure
// here loses records, and never delays or fails an admission.
#pragma once

#include <deque>

#include "runtime/control/ledger_replicator.h"
#include "runtime/control/live_session_file.h"
#include "runtime/control/supervisor/periodic_thread.h"
#include "runtime/control/worker_pool.h"
#include "runtime/http/http_server.h"

namespace wovenline {

inline constexpr std::string_view kCallRecordsPath = "/v1/call-records";

class CallRecordLog {
 public:
  CallRecordLog(const ControlConfig& config, LedgerReplicator& replicator);
  // Saves the sessions of live calls, which the next start loads.
  ~CallRecordLog();

  // Answers GET kCallRecordsPath from another thread.
  void search_records(const HttpRequest& request, const HttpResponder& respond);
  void stop_searches() {
    search_stop_source_.request_stop();
    search_thread_.stop_threads();
  }

 private:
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
  LedgerReplicator& replicator_;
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
  std::optional<PeriodicThread> write_thread_;
};

}  // namespace wovenline
