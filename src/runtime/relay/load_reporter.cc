#include "runtime/relay/load_reporter.h"

#include "net/clocks.h"
#include "runtime/operator/node_inventory.h"
#include "runtime/relay/relay_json.h"
#include "runtime/support/key_file.h"
#include "runtime/support/logging.h"
#include "wire/load_report_codec.h"

namespace wovenline {
namespace {

// A TLS handshake and a request between distant regions, with a retransmission.
constexpr Duration kRequestTimeout = 2s;
// A round trip between distant regions.
constexpr Duration kLastReportInterval = 400ms;
// Enough of an error body for its message.
constexpr size_t kMaxLoggedBodySize = 200;

}  // namespace

LoadReporter::LoadReporter(const RelayProcessConfig& config, Relay& relay, IdentityFile* identity_file)
    : relay_(relay),
      generation_(config.generation),
      identity_file_(identity_file),
      keys_(config.relay.keys),
      inventory_(read_node_inventory(keys_, config.control_client.tls)),
      log_(config.control_urls.size()),
      client_(make_control_client_config(config, [this] {
        const std::scoped_lock lock(mutex_);
        return derive_load_report_token(keys_.get_active_key());
      })) {
  for (const std::string& url : config.control_urls) nodes_.push_back({url});
}

LoadReporter::~LoadReporter() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
}

void LoadReporter::send_report(bool is_exiting) {
  const Instant now = read_monotonic_clock();
  LoadReport report = relay_.build_load_report(read_unslewed_clock());
  report.generation = generation_;
  report.call_descriptions = take_descriptions();
  const std::scoped_lock lock(mutex_);
  inventory_.reached_limits = limit_monitor_.poll_limits(read_monotonic_clock());
  report.inventory = inventory_;
  log_.add_report(now, std::move(report), is_exiting);
  if (log_.get_lost_record_count() > 2 * logged_loss_count_) {
    logged_loss_count_ = log_.get_lost_record_count();
    log_warning("session records were lost, because no control node accepted them", {{"count", logged_loss_count_}});
  }
  for (size_t index = 0; index < nodes_.size(); ++index) post_report(index);
}

void LoadReporter::post_report(size_t node_index) {
  if (std::exchange(nodes_[node_index].has_pending_request, true)) return;
  const LoadReport report = log_.build_report(read_monotonic_clock(), node_index);
  HttpRequest request{"POST",
                      std::string(kLoadReportPath),
                      {{"Content-Type", "application/octet-stream"},
                       {"Authorization", "Bearer " + derive_load_report_token(keys_.get_active_key())}},
                      std::string(to_text(seal_load_report(report, keys_)))};
  client_.send_request(nodes_[node_index].url, std::move(request), kRequestTimeout,
                       [this, node_index](const HttpResult& result) { handle_result(node_index, result); });
}

void LoadReporter::request_description(CallId call_id) {
  relay_.describe_call(call_id, [descriptions = descriptions_, call_id](const std::vector<CallerDetails>& callers) {
    const std::scoped_lock lock(descriptions->mutex);
    descriptions->by_call[call_id] = render_callers(callers);
  });
}

std::vector<CallDescription> LoadReporter::take_descriptions() {
  const std::scoped_lock lock(descriptions_->mutex);
  std::vector<CallDescription> descriptions;
  for (auto& [call_id, text] : std::exchange(descriptions_->by_call, {}))
    descriptions.push_back({call_id, std::move(text)});
  return descriptions;
}

void LoadReporter::send_last_reports(Duration timeout) {
  const Instant deadline = read_monotonic_clock() + timeout;
  for (;;) {
    send_report(true);
    std::unique_lock lock(mutex_);
    has_reply_.wait_for(lock, kLastReportInterval, [this] {
      return !log_.has_pending_records() && std::ranges::none_of(nodes_, &Node::has_pending_request);
    });
    if (!log_.has_pending_records() || read_monotonic_clock() + kLastReportInterval > deadline) return;
  }
}

void LoadReporter::set_keys(const MeshKeys& keys) {
  const std::scoped_lock lock(mutex_);
  keys_ = keys;
  set_inventory_keys(inventory_, keys);
}

NodeInventory LoadReporter::get_inventory() const {
  const std::scoped_lock lock(mutex_);
  return inventory_;
}

bool LoadReporter::awaits_first_reply() const {
  const std::scoped_lock lock(mutex_);
  return !log_.reaches_leader() && std::ranges::any_of(nodes_, [](const Node& node) { return !node.last_error; });
}

std::vector<ControlNodeStatus> LoadReporter::get_node_statuses() const {
  const std::scoped_lock lock(mutex_);
  std::vector<ControlNodeStatus> statuses;
  statuses.reserve(nodes_.size());
  for (const Node& node : nodes_) statuses.push_back({node.url, node.last_error && node.last_error->empty()});
  return statuses;
}

void LoadReporter::handle_result(size_t node_index, const HttpResult& result) {
  const std::scoped_lock lock(mutex_);
  Node& node = nodes_[node_index];
  const std::string error = apply_reply(result);
  if (error != node.last_error) {
    error.empty() ? log_info("control node accepts load reports", {{"url", node.url}})
                  : log_warning("load report failed", {{"url", node.url}, {"error", error}});
  }
  node.last_error = error;
  node.has_pending_request = false;
  const ReportResult success = result.has_status(200) ? ReportResult::kAcceptedByLeader : ReportResult::kAccepted;
  const bool had_leader = log_.reaches_leader();
  log_.record_result(read_monotonic_clock(), node_index, error.empty() ? success : ReportResult::kFailed);
  if (had_leader && !log_.reaches_leader()) relay_.mark_revocations_stale();
  if (error.empty() && !is_stopping_ && log_.has_backlog(node_index)) post_report(node_index);
  has_reply_.notify_all();
}

std::string LoadReporter::apply_reply(const HttpResult& result) {
  if (!result.response) return result.error;
  if (result.has_status(204)) return "";
  if (!result.has_status(200)) {
    return fmt::format("status {}: {}", result.response->status, result.response->body.substr(0, kMaxLoggedBodySize));
  }
  const std::optional<ControlUpdate> update = open_control_update(to_bytes(result.response->body), keys_);
  if (!update) return "the reply is not authenticated by any key in key_file";
  if (update->rejection == ReportRejection::kDirectoryFull) return "the control nodes' relay directory is full";
  if (update->rejection == ReportRejection::kIdInUse) {
    is_id_in_use_ = true;
    return "the ledger has assigned this relay's ID to another relay";
  }
  if (identity_file_ != nullptr && !update->members.empty()) identity_file_->save_members(update->members);
  if (!log_.reaches_leader()) relay_.forget_revocations();
  relay_.apply_control_update(*update);
  for (const CallId call_id : update->inspected_calls) request_description(call_id);
  return "";
}

}  // namespace wovenline
