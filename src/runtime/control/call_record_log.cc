#include "runtime/control/call_record_log.h"

#include <spdlog/sinks/rotating_file_sink.h>

#include <fstream>

#include "net/clocks.h"
#include "runtime/control/call_json.h"
#include "runtime/control/call_record_json.h"
#include "runtime/operator/call_record_files.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;

constexpr Duration kWriteInterval = 200ms;
// A leader that stops admits nothing until it has handed over.
constexpr Duration kLastWriteTimeout = 1s;
// After it, the node starts while the load continues, because the disk may hang.
constexpr Duration kSessionLoadTimeout = 3s;
constexpr Duration kSessionSaveRetryInterval = 1min;
// After a crash, the calls that had no session within this time have incomplete records on this node.
constexpr Duration kCheckpointInterval = 5s;
// After a failed write, up to this many records are written again.
constexpr size_t kRecordsPerFlush = 32;
constexpr size_t kFileCount = 8;
constexpr std::string_view kLiveSessionFileName = "live-sessions";
// A search reads every file, which takes about a second per gigabyte.
constexpr size_t kMaxWaitingSearchCount = 4;
constexpr Duration kDiskStallTimeout = 20s;
constexpr Duration kStallCheckInterval = 1s;

// A crash or a full disk can cut the last line short, and the next record must not continue it.
void terminate_last_line(const fs::path& path) {
  std::fstream file(path);
  if (file.seekg(-1, std::ios::end) && file.get() != '\n') file.seekp(0, std::ios::end).put('\n');
}

}  // namespace

CallRecordLog::CallRecordLog(const ControlConfig& config)
    : config_(config.call_records),
      // Records stop well before admissions do.
      min_free_disk_bytes_(2 * config.min_free_disk_bytes),
      event_config_(config.events),
      event_log_(config.events.directory, config.events.max_bytes, config.name),
      session_file_(config_.directory / kLiveSessionFileName) {}

void CallRecordLog::start_writing(LedgerReplicator& replicator) {
  replicator_ = &replicator;
  session_load_ = std::async(std::launch::async, [this] { load_live_sessions(); });
  if (session_load_.wait_for(kSessionLoadTimeout) != std::future_status::ready)
    log_warning("no call record is written until the sessions of live calls are loaded",
                {{"directory", config_.directory.string()}});
  write_thread_.emplace([this] {
    // An earlier write would replace the file, and omit its sessions from records.
    session_load_.wait();
    return write_ended_calls();
  });
}

void CallRecordLog::load_live_sessions() try {
  std::optional<HistoryCheckpoint> checkpoint;
  for (const ReportedSession& session : session_file_.load_sessions(&checkpoint))
    modify_service([&](AdmissionService& service, Instant now) { service.add_session(now, session); });
  if (!checkpoint) return;
  written_sequence_ = checkpoint->complete_sequence;
  modify_service(
      [&](AdmissionService& service, Instant) { service.get_call_histories().restore_checkpoint(*checkpoint); });
} catch (const std::exception& error) {
  log_warning("the sessions of live calls were not loaded", {{"error", error.what()}});
}

void CallRecordLog::stop_writing() {
  search_stop_source_.request_stop();
  last_write_ = std::async(std::launch::async, [this] {
    write_thread_.reset();
    session_load_.wait();
    write_last_calls();
  });
  last_write_.wait_for(kLastWriteTimeout);
  const std::scoped_lock lock(replicator_mutex_);
  replicator_ = nullptr;
}

bool CallRecordLog::modify_service(const LedgerReplicator::ServiceAction& action) {
  const std::scoped_lock lock(replicator_mutex_);
  if (replicator_ != nullptr) replicator_->modify_service(action);
  return replicator_ != nullptr;
}

void CallRecordLog::require_free_space(const fs::path& directory) const {
  if (fs::space(directory).available < min_free_disk_bytes_)
    throw std::runtime_error(directory.string() + " has less than twice min_free_disk_mib free");
}

void CallRecordLog::save_live_sessions(const EndedCalls& ended) try {
  const std::vector<ReportedSession>& unsaved_sessions = ended.unsaved_sessions;
  HistoryCheckpoint checkpoint = ended.checkpoint;
  checkpoint.complete_sequence = written_sequence_;
  const bool is_incomplete = replacement_time_ != kNever;
  const bool is_due = is_incomplete ? read_monotonic_clock() >= replacement_time_
                                    : !unsaved_sessions.empty() || !ended.calls.empty() ||
                                          (ended.has_unrecorded_calls && checkpoint.time >= checkpoint_time_);
  if (config_.max_bytes == 0 || !is_due) return;
  checkpoint_time_ = checkpoint.time + kCheckpointInterval;
  fs::create_directories(config_.directory);
  require_free_space(config_.directory);
  if (!is_incomplete && unsaved_sessions.size() < CallHistoryTable::kMaxUnsavedSessionCount &&
      !session_file_.needs_replacement())
    return session_file_.append_sessions(unsaved_sessions, checkpoint);
  std::vector<ReportedSession> sessions;
  for (LiveSessionPage page{.next_call_id = 0}; page.next_call_id;) {
    const auto read_page = [&](AdmissionService& service, Instant) {
      page = service.list_live_sessions(*page.next_call_id);
    };
    if (!modify_service(read_page)) throw std::runtime_error("the disk was too slow for the node's stop");
    std::ranges::move(page.sessions, std::back_inserter(sessions));
  }
  session_file_.replace_sessions(sessions, checkpoint);
  replacement_time_ = kNever;
} catch (const std::exception& error) {
  log_warning("the sessions of live calls were not saved", {{"error", error.what()}});
  replacement_time_ = read_monotonic_clock() + kSessionSaveRetryInterval;
}

std::optional<CallRecordLog::TakenCalls> CallRecordLog::take_ended_calls() {
  std::optional<TakenCalls> taken;
  modify_service([&](AdmissionService& service, Instant now) {
    record_clock_.add_sample(now, service.get_relay_registry().list_ticket_times(now),
                             service.get_ledger().get_directory()->size());
    event_log_.announce_peer_records(service.get_call_histories());
    taken = {service.take_ended_calls(now, replicator_->has_current_ledger()), service.get_ledger().get_directory()};
  });
  return taken;
}

void CallRecordLog::write_taken_calls(const TakenCalls& taken) {
  const std::string event_error = write_events(queue_records(taken.ended, *taken.relays), taken.ended.progress);
  try {
    if (!queued_records_.get_records().empty()) write_queued_records();
    written_sequence_ = taken.ended.checkpoint.complete_sequence;
    set_write_error(event_error);
  } catch (const std::exception& error) {
    set_write_error(error.what());
  }
}

Duration CallRecordLog::write_ended_calls() {
  write_time_ = read_monotonic_clock();
  const std::optional<TakenCalls> taken = take_ended_calls();
  if (!taken) return kWriteInterval;
  write_taken_calls(*taken);
  save_live_sessions(taken->ended);
  return taken->ended.has_more ? 0s : kWriteInterval;
}

// The service is available only for kLastWriteTimeout, so everything is taken from it before any record is formatted.
void CallRecordLog::write_last_calls() {
  modify_service([](AdmissionService& service, Instant) { service.get_call_histories().stop_waiting(); });
  std::vector<TakenCalls> results;
  std::vector<ReportedSession> unsaved_sessions;
  while (results.empty() || results.back().ended.has_more) {
    std::optional<TakenCalls> taken = take_ended_calls();
    if (!taken) break;
    std::ranges::move(taken->ended.unsaved_sessions, std::back_inserter(unsaved_sessions));
    results.push_back(std::move(*taken));
  }
  if (results.empty()) return;
  if (replacement_time_ != kNever) replacement_time_ = kDistantPast;
  checkpoint_time_ = kDistantPast;
  // The checkpoint claims the records only once they are written.
  EndedCalls state{.unsaved_sessions = std::move(unsaved_sessions),
                   .checkpoint = results.back().ended.checkpoint,
                   .has_unrecorded_calls = std::ranges::any_of(results, [](const TakenCalls& taken) {
                     return taken.ended.has_unrecorded_calls || !taken.ended.calls.empty();
                   })};
  save_live_sessions(state);
  for (const TakenCalls& taken : results) write_taken_calls(taken);
  checkpoint_time_ = kDistantPast;
  state.unsaved_sessions.clear();
  save_live_sessions(state);
}

std::string CallRecordLog::queue_records(const EndedCalls& ended, const RelayDirectory& relays) {
  const Instant now = read_monotonic_clock();
  const MeshTime wall_time = record_clock_.correct_time(now, read_wall_clock());
  std::string events;
  for (const ReportedStatusChange& change : ended.status_changes)
    events += format_status_event(change, now, wall_time) + ',';
  for (const CallHistory& call : ended.calls) {
    const bool needs_line = config_.max_bytes > 0;
    if (!needs_line && event_config_.max_bytes == 0) continue;
    std::string record = format_call_record(call, relays, now, wall_time);
    events.append(R"({"type":"call_ended","record":)").append(record).append("},");
    if (needs_line) queued_records_.add_record(std::move(record));
  }
  return events;
}

std::string CallRecordLog::write_events(std::string events, const HistoryProgress& progress) try {
  if (event_config_.max_bytes == 0) return "";
  fs::create_directories(event_config_.directory);
  if (const uint64_t free_bytes = fs::space(event_config_.directory).available; free_bytes < min_free_disk_bytes_)
    event_log_.free_disk_space(min_free_disk_bytes_ - free_bytes);
  require_free_space(event_config_.directory);
  event_log_.write_events(read_monotonic_clock(), std::move(events), progress);
  return "";
} catch (const std::exception& error) {
  event_log_.record_loss();
  return error.what();
}

void CallRecordLog::set_write_error(const std::string& error) {
  const std::scoped_lock lock(error_mutex_);
  if (std::exchange(write_error_, error) == error) return;
  error.empty() ? log_info("call records are written again")
                : log_error("call records cannot be written", {{"error", error}});
}

std::string CallRecordLog::describe_problem() const {
  if (read_monotonic_clock() - write_time_.load() > kDiskStallTimeout)
    return config_.directory.string() + " does not respond";
  const std::scoped_lock lock(error_mutex_);
  return write_error_;
}

void CallRecordLog::write_queued_records() {
  const fs::path path = config_.directory / "calls.jsonl";
  // It is opened for each write, because an operator may have moved, replaced or deleted it.
  terminate_last_line(path);
  spdlog::sinks::rotating_file_sink_st file(path, config_.max_bytes / kFileCount, kFileCount - 1);
  file.set_pattern("%v");
  require_free_space(config_.directory);
  for (const auto& records = queued_records_.get_records(); !records.empty();) {
    const size_t count = std::min(records.size(), kRecordsPerFlush);
    for (size_t index = 0; index < count; ++index) file.log({"", spdlog::level::info, records[index]});
    file.flush();
    queued_records_.remove_oldest_records(count);
  }
}

void CallRecordLog::search_records(const HttpRequest& request, const HttpResponder& respond) {
  const std::string call_name = request.find_query_parameter("call_id").value_or("");
  if (call_name.empty())
    return respond(make_error_response(400, "invalid_request", "the parameter call_id is required"));
  const std::scoped_lock lock(responder_mutex_);
  if (search_responders_.size() > kMaxWaitingSearchCount)
    return respond(make_error_response(503, "overloaded", "too many searches of the call records are waiting"));
  if (search_responders_.empty()) search_progress_time_ = read_monotonic_clock();
  search_responders_.push_back(respond);
  search_thread_.post_task([this, call_name, respond] {
    const auto report_progress = [this] {
      if (search_stop_source_.stop_requested()) throw std::runtime_error("the search was cancelled");
      search_progress_time_ = read_monotonic_clock();
    };
    try {
      respond(make_json_response(
          {{"records", fs::exists(config_.directory) ? find_call_records(config_.directory, call_name, report_progress)
                                                     : nlohmann::json::array()}}));
    } catch (const std::exception& error) {
      respond(make_error_response(500, "internal_error", error.what()));
    }
    const std::scoped_lock end_lock(responder_mutex_);
    search_responders_.pop_front();
  });
}

Duration CallRecordLog::fail_stalled_searches() {
  const std::scoped_lock lock(responder_mutex_);
  if (read_monotonic_clock() - search_progress_time_.load() > kDiskStallTimeout) {
    for (const HttpResponder& respond : search_responders_)
      respond(make_error_response(503, "timeout", "reads of " + config_.directory.string() + " do not return"));
  }
  return kStallCheckInterval;
}

}  // namespace wovenline
