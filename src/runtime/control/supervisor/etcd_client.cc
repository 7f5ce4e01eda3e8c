#include "runtime/control/supervisor/etcd_client.h"

#include <fmt/format.h>

#include "runtime/control/supervisor/unix_socket_client.h"

namespace wovenline {

using nlohmann::json;

uint64_t get_etcd_integer(const json& object, const char* key) {
  const auto found = object.find(key);
  if (found == object.end()) return 0;
  return found->is_string() ? std::stoull(found->get<std::string>()) : found->get<uint64_t>();
}

std::string format_member_id(MemberId member_id) { return json{{"ID", std::to_string(member_id)}}.dump(); }

std::vector<EtcdMember> parse_etcd_members(const json& members) {
  std::vector<EtcdMember> result;
  for (const json& member : members) {
    result.push_back({get_etcd_integer(member, member.contains("ID") ? "ID" : "id"), member.value("name", ""),
                      member.at("peerURLs").at(0), member.value("isLearner", false)});
  }
  return result;
}

EtcdClient::EtcdClient(const EtcdConfig& config)
    : socket_path_(config.client_socket), write_timeout_(config.get_write_timeout()) {}

json EtcdClient::call_method(std::string_view path, std::string body, std::optional<Duration> timeout) {
  const HttpResult result = fetch_unix_socket_response(
      socket_path_, {.method = "POST", .target = fmt::format("/v3/{}", path), .body = std::move(body)},
      timeout.value_or(write_timeout_));
  if (!result.response) throw ClusterError(fmt::format("etcd {}: {}", path, result.error));
  json reply = json::parse(result.response->body, nullptr, false);
  if (!reply.is_object())
    throw ClusterError(fmt::format("etcd {}: status {} without JSON", path, result.response->status));
  if (!result.has_status(200)) throw ClusterError(fmt::format("etcd {}: {}", path, reply.value("message", "failed")));
  return reply;
}

EtcdStatus EtcdClient::fetch_status() {
  const json reply = call_method("maintenance/status", "{}");
  const json& header = reply.at("header");
  return {.cluster_id = get_etcd_integer(header, "cluster_id"),
          .member_id = get_etcd_integer(header, "member_id"),
          .leader_id = get_etcd_integer(reply, "leader"),
          .is_learner = reply.value("isLearner", false),
          .raft_term = get_etcd_integer(reply, "raftTerm"),
          .raft_index = get_etcd_integer(reply, "raftIndex"),
          .applied_index = get_etcd_integer(reply, "raftAppliedIndex"),
          .revision = get_etcd_integer(header, "revision"),
          .database_bytes = get_etcd_integer(reply, "dbSize"),
          .used_database_bytes = get_etcd_integer(reply, "dbSizeInUse"),
          .has_space_alarm = reply.value("errors", json()).dump().find("NOSPACE") != std::string::npos};
}

std::string EtcdClient::fetch_metrics() {
  HttpResult result = fetch_unix_socket_response(socket_path_, {.target = "/metrics"}, write_timeout_);
  if (!result.response) throw ClusterError("etcd metrics: " + result.error);
  return std::move(result.response->body);
}

// Any key will do; "AA==" is one zero byte.
void EtcdClient::confirm_quorum() { call_method("kv/range", R"({"key": "AA=="})"); }

std::vector<EtcdMember> EtcdClient::list_members() {
  return parse_etcd_members(call_method("cluster/member/list", "{}").at("members"));
}

}  // namespace wovenline
