// Blocking calls to the local etcd member, through gRPC.
#pragma once

#include <nlohmann/json.hpp>

#include "runtime/control/supervisor/control_config.h"
#include "runtime/control/supervisor/protobuf_message.h"
#include "runtime/http/http_client.h"

namespace wovenline {

// A request to etcd or to another control node failed or timed out. A write may still take effect.
class ClusterError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

using MemberId = uint64_t;

struct EtcdStatus {
  uint64_t cluster_id = 0;
  MemberId member_id = 0;
  // 0 while there is none.
  MemberId leader_id = 0;
  bool is_learner = false;
  uint64_t raft_term = 0;
  uint64_t raft_index = 0;
  uint64_t applied_index = 0;
  uint64_t revision = 0;
  uint64_t database_bytes = 0;
  uint64_t used_database_bytes = 0;
  bool has_space_alarm = false;
  // Of the member's program, such as "3.5.16".
  std::string version;
};

struct EtcdMember {
  MemberId id = 0;
  // Empty until the member has started.
  std::string name;
  std::string peer_url;
  bool is_learner = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdMember, id, name, peer_url, is_learner)

// Thread-safe. Every method throws ClusterError.
class EtcdClient {
 public:
  explicit EtcdClient(const EtcdConfig& config);

  // method is "SERVICE/METHOD" of etcd's etcdserverpb/rpc.proto, and the result is a serialized protocol buffer.
  // Without a timeout, that of a write applies.
  std::string call_method(std::string_view method, ProtobufFields request, std::optional<Duration> timeout = {});

  EtcdStatus fetch_status();
  // In the Prometheus text format.
  std::string fetch_metrics();
  // A linearizable read: it succeeds only if a quorum has a leader that has committed an entry of its own term.
  void confirm_quorum();
  std::vector<EtcdMember> list_members();
  MemberId add_member(const std::string& peer_url, bool is_learner);
  void remove_member(MemberId member_id) { call_method("Cluster/MemberRemove", {member_id}); }

 private:
  std::filesystem::path socket_path_;
  Duration write_timeout_;
};

}  // namespace wovenline
