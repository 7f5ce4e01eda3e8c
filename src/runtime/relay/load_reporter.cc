#include "runtime/relay/load_reporter.h"

#include "runtime/operator/node_inventory.h"
#include "runtime/relay/relay_json.h"
#include "runtime/support/key_file.h"
#include "runtime/support/logging.h"
#include "wire/load_report_codec.h"

namespace wovenline {
namespace {

// A TLS handshake and a request between distant regions, with a retransmission.
constexpr Duration kRequestTimeout = 2s;
// Enough of an error body for its message.
constexpr size_t kMaxLoggedBodySize = 200;

}  // namespace

LoadReporter::LoadReporter(const RelayProcessConfig& config, Relay& relay)
    : relay_(relay),
      keys_(config.relay.keys),
      inventory_(read_node_inventory(keys_, config.control_client.tls)),
      client_(config.control_client) {
  for (const std::string& url : config.control_urls) nodes_.push_back({url});
}

void LoadReporter::send_report() {
  LoadReport report = relay_.build_load_report();
  report.call_descriptions = take_descriptions();
  const std::scoped_lock lock(mutex_);
  report.inventory = inventory_;
  const HttpRequest request{"POST",
                            std::string(kLoadReportPath),
                            {{"Content-Type", "application/octet-stream"},
                             {"Authorization", "Bearer " + derive_load_report_token(keys_.get_active_key())}},
                            std::string(to_text(seal_load_report(report, keys_)))};
  for (Node& node : nodes_) {
    if (std::exchange(node.has_pending_request, true)) continue;
    client_.send_request(node.url, request, kRequestTimeout,
                         [this, &node](const HttpResult& result) { handle_result(node, result); });
  }
}

void LoadReporter::request_description(CallId call_id) {
  relay_.describe_call(call_id, [descriptions = descriptions_, call_id](const std::vector<CallerDetails>& callers) {
    const std::scoped_lock lock(descriptions->mutex);
    if (!callers.empty()) descriptions->by_call[call_id] = render_callers(callers);
  });
}

std::vector<CallDescription> LoadReporter::take_descriptions() {
  const std::scoped_lock lock(descriptions_->mutex);
  std::vector<CallDescription> descriptions;
  for (auto& [call_id, text] : std::exchange(descriptions_->by_call, {}))
    descriptions.push_back({call_id, std::move(text)});
  return descriptions;
}

void LoadReporter::wait_for_replies(Duration timeout) {
  std::unique_lock lock(mutex_);
  has_reply_.wait_for(lock, timeout, [this] {
    return std::none_of(nodes_.begin(), nodes_.end(), [](const Node& node) { return node.has_pending_request; });
  });
}

void LoadReporter::set_keys(const MeshKeys& keys) {
  const std::scoped_lock lock(mutex_);
  keys_ = keys;
  inventory_.key_ids = list_key_ids(keys);
}

NodeInventory LoadReporter::get_inventory() const {
  const std::scoped_lock lock(mutex_);
  return inventory_;
}

std::vector<ControlNodeStatus> LoadReporter::get_node_statuses() const {
  const std::scoped_lock lock(mutex_);
  std::vector<ControlNodeStatus> statuses;
  statuses.reserve(nodes_.size());
  for (const Node& node : nodes_) statuses.push_back({node.url, node.last_error && node.last_error->empty()});
  return statuses;
}

void LoadReporter::handle_result(Node& node, const HttpResult& result) {
  const std::scoped_lock lock(mutex_);
  const std::string error = apply_reply(result);
  if (error != node.last_error) {
    error.empty() ? log_info("control node accepts load reports", {{"url", node.url}})
                  : log_warning("load report failed", {{"url", node.url}, {"error", error}});
  }
  node.last_error = error;
  node.has_pending_request = false;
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
  relay_.apply_control_update(*update);
  for (const CallId call_id : update->inspected_calls) request_description(call_id);
  return "";
}

}  // namespace wovenline
