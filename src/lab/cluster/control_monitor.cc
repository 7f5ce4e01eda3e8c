#include "lab/cluster/control_monitor.h"

#include <nlohmann/json.hpp>

#include "lab/addressing/http_endpoints.h"
#include "lab/scenario/scenario.h"
#include "net/clocks.h"
#include "runtime/http/server_proof.h"

namespace wovenline {
namespace {

// Below the shortest election timeout.
constexpr Duration kPollInterval = 200ms;
constexpr Duration kRequestTimeout = 500ms;

}  // namespace

ControlMonitor::ControlMonitor(std::vector<std::string> urls, std::string api_token)
    : urls_(std::move(urls)),
      api_token_(std::move(api_token)),
      views_(urls_.size()),
      client_({.create_challenge = make_api_challenge_factory(api_token_)}) {}

void ControlMonitor::poll_nodes() {
  const Instant now = read_monotonic_clock();
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < urls_.size(); ++index) {
    NodeView& view = views_[index];
    if (view.is_pending || now < view.request_time + kPollInterval) continue;
    view.is_pending = true;
    view.request_time = now;
    client_.send_request(urls_[index], {.target = "/v1/status", .headers = make_bearer_headers(api_token_)},
                         kRequestTimeout, [this, index](const HttpResult& result) { store_result(index, result); });
  }
}

void ControlMonitor::store_result(size_t index, const HttpResult& result) {
  const auto status = nlohmann::json::parse(result.has_status(200) ? result.response->body : "{}", nullptr, false);
  const std::lock_guard lock(mutex_);
  views_[index].is_pending = false;
  views_[index].leader_index.reset();
  for (uint32_t candidate = 0; candidate < urls_.size(); ++candidate) {
    if (status.contains("leader") && status["leader"] == format_control_node_name(candidate)) {
      views_[index].leader_index = candidate;
    }
    const size_t vote_count = std::count_if(views_.begin(), views_.end(),
                                            [&](const NodeView& view) { return view.leader_index == candidate; });
    if (2 * vote_count > views_.size()) leader_index_ = candidate;
  }
}

std::optional<uint32_t> ControlMonitor::get_leader_index() {
  const std::lock_guard lock(mutex_);
  return leader_index_;
}

}  // namespace wovenline
