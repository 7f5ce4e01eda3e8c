#include "runtime/control/supervisor/etcd_client.h"

#include <fmt/format.h>

#include "runtime/control/supervisor/grpc_client.h"
#include "runtime/control/supervisor/unix_socket_client.h"

namespace wovenline {
namespace {

// The field numbers of etcd's etcdserverpb/rpc.proto.
enum HeaderField : uint8_t { kClusterId = 1, kOwnMemberId, kRevision };
enum StatusField : uint8_t {
  kHeader = 1,
  kProgramVersion,
  kDatabaseSize,
  kLeaderId,
  kRaftIndex,
  kRaftTerm,
  kAppliedIndex,
  kErrors,
  kUsedDatabaseSize,
  kIsLearner
};
enum MemberField : uint8_t { kMemberId = 1, kMemberName, kMemberPeerUrl, kMemberIsLearner = 5 };
// In the responses of MemberAdd and MemberList.
constexpr size_t kResponseMember = 2;

}  // namespace

EtcdClient::EtcdClient(const EtcdConfig& config)
    : socket_path_(config.client_socket), write_timeout_(config.get_write_timeout()) {}

std::string EtcdClient::call_method(std::string_view method, ProtobufFields request, std::optional<Duration> timeout) {
  return GrpcClient(socket_path_)
      .call_method(fmt::format("/etcdserverpb.{}", method), encode_protobuf(request), timeout.value_or(write_timeout_));
}

EtcdStatus EtcdClient::fetch_status() {
  const std::string response = call_method("Maintenance/Status", {});
  const ProtobufMessage status(response);
  const ProtobufMessage header = status.get_message(kHeader);
  const auto is_space_alarm = [](std::string_view error) { return error.find("NOSPACE") != std::string_view::npos; };
  return {.cluster_id = header.get_integer(kClusterId),
          .member_id = header.get_integer(kOwnMemberId),
          .leader_id = status.get_integer(kLeaderId),
          .is_learner = status.get_integer(kIsLearner) != 0,
          .raft_term = status.get_integer(kRaftTerm),
          .raft_index = status.get_integer(kRaftIndex),
          .applied_index = status.get_integer(kAppliedIndex),
          .revision = header.get_integer(kRevision),
          .database_bytes = status.get_integer(kDatabaseSize),
          .used_database_bytes = status.get_integer(kUsedDatabaseSize),
          .has_space_alarm = std::ranges::any_of(status.get_repeated_bytes(kErrors), is_space_alarm),
          .version = std::string(status.get_bytes(kProgramVersion))};
}

std::string EtcdClient::fetch_metrics() {
  HttpResult result = fetch_unix_socket_response(socket_path_, {.target = "/metrics"}, write_timeout_);
  if (!result.response) throw ClusterError("etcd metrics: " + result.error);
  return std::move(result.response->body);
}

void EtcdClient::confirm_quorum() { call_method("KV/Range", {"any key"}); }

std::vector<EtcdMember> EtcdClient::list_members() {
  const std::string response = call_method("Cluster/MemberList", {});
  const ProtobufMessage list(response);
  std::vector<EtcdMember> members;
  for (const std::string_view bytes : list.get_repeated_bytes(kResponseMember)) {
    const ProtobufMessage member(bytes);
    members.push_back({member.get_integer(kMemberId), std::string(member.get_bytes(kMemberName)),
                       std::string(member.get_bytes(kMemberPeerUrl)), member.get_integer(kMemberIsLearner) != 0});
  }
  return members;
}

MemberId EtcdClient::add_member(const std::string& peer_url, bool is_learner) {
  const std::string response = call_method("Cluster/MemberAdd", {peer_url, uint64_t{is_learner}});
  return ProtobufMessage(response).get_message(kResponseMember).get_integer(kMemberId);
}

}  // namespace wovenline
