#include "runtime/control/supervisor/peer_client.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "runtime/http/server_proof.h"

namespace wovenline {
namespace {

using nlohmann::json;

// The election timeout is at least five round trips, which covers a TCP and a TLS handshake.
Duration get_query_timeout(const ControlConfig& config) { return 500ms + config.etcd.election_timeout; }
// A command may make three writes to etcd, or read gigabytes of its log.
Duration get_command_timeout(const ControlConfig& config) { return 10s + 6 * config.etcd.election_timeout; }

std::string describe_peer_port_failure(const std::string& url, const HttpResult& result) {
  return fmt::format("{}: {}", url, result.response ? fmt::format("status {}", result.response->status) : result.error);
}

}  // namespace

PeerUrls list_peer_urls(const ControlConfig& config) {
  PeerUrls urls;
  for (const ControlNodeAddress& node : config.nodes) urls[node.name] = node.etcd_peer_url;
  return urls;
}

std::optional<std::string> find_omitted_node(const PeerUrls& required_urls, const PeerUrls& urls) {
  for (const auto& [name, url] : required_urls) {
    if (!urls.contains(name) || urls.at(name) != url) return name;
  }
  return std::nullopt;
}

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

void require_no_running_member(const std::vector<NodeStatus>& statuses, const std::string& node_name) {
  for (const NodeStatus& status : statuses) {
    if (status.node.name == node_name && status.member && status.member->state != MemberState::kWaiting) {
      throw ClusterError(fmt::format("node '{}' is running", node_name));
    }
  }
}

bool is_ledger_unreadable(const std::vector<NodeStatus>& statuses) {
  return find_raft_leader(statuses) != nullptr && std::ranges::all_of(statuses, [](const NodeStatus& status) {
           return !status.has_raft_leader() || status.member->has_unreadable_ledger();
         });
}

HttpClientConfig make_peer_client_config(const LiveConfig& config) {
  return {.tls = config.get_config()->tls.value_or(TlsFiles()),
          .bind_ip = config.get_config()->bind_ip,
          .create_challenge = [&config](std::vector<std::string> identities) {
            const auto settings = config.get_config();
            // Unlike etcd_peer_url, the url of a node may differ between the nodes' files.
            const auto node = std::ranges::find(settings->nodes, identities.front(), &ControlNodeAddress::url);
            if (node != settings->nodes.end()) identities.push_back(node->name);
            return create_server_challenge(
                settings->peer_tokens.front(), identities,
                "another program listens on this node's port, or the nodes do not share a mesh key and an API token");
          }};
}

HttpRequest make_peer_request(const ControlConfig& config, std::string target, std::string body) {
  return {"POST", std::move(target), {{"Authorization", "Bearer " + config.peer_tokens.front()}}, std::move(body)};
}

HttpRequest make_peer_port_request(const ControlConfig& config, std::string target) {
  return {.target = std::move(target),
          .headers = config.tls ? HttpHeaders() : make_peer_request(config, "", "").headers};
}

bool has_token(const HttpRequest& request, const std::vector<std::string>& tokens) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view header = get_header(request.headers, "Authorization");
  if (!absl::StartsWithIgnoreCase({header.data(), header.size()}, {kScheme.data(), kScheme.size()})) return false;
  return std::any_of(tokens.begin(), tokens.end(), [&](const std::string& token) {
    return compare_in_constant_time(to_bytes(header.substr(kScheme.size())), to_bytes(token));
  });
}

std::vector<NodeStatus> PeerClient::fetch_statuses() {
  const auto config = config_.get_config();
  std::vector<std::future<NodeStatus>> results;
  for (const ControlNodeAddress& node : config->nodes) {
    const auto get_own_status = [&] {
      return NodeStatus{node, execute_own_command_("status", {}).get<MemberStatus>()};
    };
    results.push_back(execute_own_command_ && node.name == config->name
                          ? std::async(std::launch::deferred, get_own_status)
                          : request_status(node));
  }
  std::vector<NodeStatus> statuses;
  statuses.reserve(results.size());
  for (std::future<NodeStatus>& result : results) statuses.push_back(result.get());
  return statuses;
}

std::future<NodeStatus> PeerClient::request_status(const ControlNodeAddress& node) {
  const auto config = config_.get_config();
  auto promise = std::make_shared<std::promise<NodeStatus>>();
  std::future<NodeStatus> future = promise->get_future();
  client_.send_request(node.url, make_peer_request(*config, fmt::format("{}status", kSupervisorPathPrefix), "{}"),
                       get_query_timeout(*config), [promise, node](const HttpResult& result) {
                         try {
                           promise->set_value({node, parse_peer_reply(node.name, result).get<MemberStatus>()});
                         } catch (const std::exception& error) {
                           promise->set_value({.node = node, .error = error.what()});
                         }
                       });
  return future;
}

json PeerClient::send_command(const ControlNodeAddress& node, std::string_view command, const json& arguments) {
  const auto config = config_.get_config();
  if (execute_own_command_ && node.name == config->name) return execute_own_command_(command, arguments);
  HttpRequest request =
      make_peer_request(*config, fmt::format("{}{}", kSupervisorPathPrefix, command), arguments.dump());
  return parse_peer_reply(node.name,
                          client_.fetch_response(node.url, std::move(request), get_command_timeout(*config)));
}

std::vector<EtcdMember> PeerClient::fetch_etcd_members(const ControlNodeAddress& node) {
  const Duration timeout = get_query_timeout(*config_.get_config());
  const HttpRequest request = make_peer_port_request(*config_.get_config(), "/members");
  std::vector<EtcdMember> members;
  for (const json& member : parse_peer_reply(node.name, client_.fetch_response(node.etcd_peer_url, request, timeout)))
    members.push_back(
        {member.at("id"), member.value("name", ""), member.at("peerURLs").at(0), member.value("isLearner", false)});
  return members;
}

bool PeerClient::reaches_peer_port(const ControlNodeAddress& node) {
  return client_.fetch_response(node.etcd_peer_url, {.target = "/version"}, get_query_timeout(*config_.get_config()))
      .has_status(200);
}

// etcd accepts MoveLeader only on the leader's client socket, which is local to its host. This is the message of
// raftpb/raft.proto into which the leader turns that request, and which it also accepts from a follower.
void PeerClient::request_raft_leadership(const std::string& leader_peer_url, const EtcdStatus& own_status) {
  constexpr uint64_t kMsgTransferLeader = 13;
  const auto config = config_.get_config();
  HttpRequest request = make_peer_port_request(*config, "/raft");
  request.method = "POST";
  request.headers.insert(request.headers.end(), {{"X-Etcd-Cluster-ID", fmt::format("{:x}", own_status.cluster_id)},
                                                 {"X-Server-Version", own_status.version}});
  request.body =
      encode_protobuf({kMsgTransferLeader, own_status.leader_id, own_status.member_id, own_status.raft_term});
  const HttpResult result = client_.fetch_response(leader_peer_url, std::move(request), get_query_timeout(*config));
  if (!result.has_status(204)) throw ClusterError(describe_peer_port_failure(leader_peer_url, result));
}

uint64_t PeerClient::fetch_cluster_id(const std::vector<std::string>& peer_urls) {
  const auto config = config_.get_config();
  std::string message = "cannot reach etcd's peer port";
  for (const std::string& url : peer_urls) {
    const HttpResult result =
        client_.fetch_response(url, make_peer_port_request(*config, "/members"), get_query_timeout(*config));
    if (result.has_status(200))
      return std::stoull(std::string(get_header(result.response->headers, "X-Etcd-Cluster-ID")), nullptr, 16);
    message += "; " + describe_peer_port_failure(url, result);
  }
  throw ClusterError(message);
}

}  // namespace wovenline
