#include "runtime/control/supervisor/peer_client.h"

#include <fmt/format.h>

#include <future>

namespace wovenline {
namespace {

using nlohmann::json;

// The election timeout is at least five round trips, which covers a TCP and a TLS handshake.
Duration get_query_timeout(const ControlConfig& config) { return 500ms + config.etcd.election_timeout; }
// A command may make three writes to etcd, or read gigabytes of its log.
Duration get_command_timeout(const ControlConfig& config) { return 10s + 6 * config.etcd.election_timeout; }

}  // namespace

json parse_peer_reply(const std::string& node_name, const HttpResult& result) {
  if (!result.response) throw ClusterError(fmt::format("{}: {}", node_name, result.error));
  json reply = json::parse(result.response->body, nullptr, false);
  if (result.has_status(200) && !reply.is_discarded()) return reply;
  const std::string fallback = fmt::format("unexpected reply with status {}", result.response->status);
  throw ClusterError(fmt::format("{}: {}", node_name,
                                 reply.is_object() ? reply.value("/error/message"_json_pointer, fallback) : fallback));
}

const NodeStatus* find_raft_leader(const std::vector<NodeStatus>& statuses) {
  const NodeStatus* leader = nullptr;
  for (const NodeStatus& status : statuses) {
    if (!status.member || !status.member->is_raft_leader) continue;
    if (leader == nullptr || status.member->raft_term > leader->member->raft_term) leader = &status;
  }
  return leader;
}

HttpClientConfig make_peer_client_config(const ControlConfig& config) {
  return {.tls = config.tls.value_or(TlsFiles()), .bind_ip = config.bind_ip};
}

HttpRequest make_peer_request(const ControlConfig& config, std::string target, std::string body) {
  return {"POST", std::move(target), {{"Authorization", "Bearer " + config.peer_tokens.front()}}, std::move(body)};
}

std::vector<NodeStatus> PeerClient::fetch_statuses() {
  const auto config = config_.get_config();
  std::vector<std::future<HttpResult>> results;
  for (const ControlNodeAddress& node : config->nodes) {
    auto promise = std::make_shared<std::promise<HttpResult>>();
    results.push_back(promise->get_future());
    client_.send_request(node.url, make_peer_request(*config, fmt::format("{}status", kSupervisorPathPrefix), "{}"),
                         get_query_timeout(*config),
                         [promise](HttpResult result) { promise->set_value(std::move(result)); });
  }
  std::vector<NodeStatus> statuses;
  for (size_t index = 0; index < results.size(); ++index) {
    NodeStatus& status = statuses.emplace_back(NodeStatus{.node = config->nodes[index]});
    try {
      status.member = parse_peer_reply(status.node.name, results[index].get()).get<MemberStatus>();
    } catch (const std::exception& error) {
      status.error = error.what();
    }
  }
  return statuses;
}

json PeerClient::send_command(const ControlNodeAddress& node, std::string_view command, const json& arguments) {
  const auto config = config_.get_config();
  HttpRequest request =
      make_peer_request(*config, fmt::format("{}{}", kSupervisorPathPrefix, command), arguments.dump());
  return parse_peer_reply(node.name,
                          client_.fetch_response(node.url, std::move(request), get_command_timeout(*config)));
}

std::vector<EtcdMember> PeerClient::fetch_etcd_members(const ControlNodeAddress& node) {
  const Duration timeout = get_query_timeout(*config_.get_config());
  return parse_etcd_members(
      parse_peer_reply(node.name, client_.fetch_response(node.etcd_peer_url, {.target = "/members"}, timeout)));
}

}  // namespace wovenline
