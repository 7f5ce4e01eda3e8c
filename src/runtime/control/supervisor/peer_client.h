// The supervisors' requests to each other, which the operator's commands use too.
#pragma once

#include "runtime/control/supervisor/etcd_client.h"

namespace wovenline {

inline constexpr std::string_view kSupervisorPathPrefix = "/internal/v1/supervisor/";

enum class MemberState : uint8_t {
  // etcd is stopped, because its disk is not trusted until a quorum or all nodes have been consulted.
  kWaiting,
  // etcd runs as a voter but has not seen a quorum yet.
  kStarting,
  // etcd runs as a learner.
  kJoining,
  kServing,
};
NLOHMANN_JSON_SERIALIZE_ENUM(MemberState, {{MemberState::kWaiting, "waiting"},
                                           {MemberState::kStarting, "starting"},
                                           {MemberState::kJoining, "joining"},
                                           {MemberState::kServing, "serving"}})

// What the node has found in the log of its running member. Earlier versions do not report it.
enum class LedgerState : uint8_t { kUnknown, kLoading, kLoaded, kDamaged };

struct MemberStatus {
  MemberState state = MemberState::kWaiting;
  bool has_data = false;
  // Both are false unless the state is kServing.
  bool has_raft_leader = false;
  bool is_raft_leader = false;
  // Whether etcd may be stopped for a restart of the cluster: it is no voter, or has long been without a leader.
  bool may_stop = true;
  uint64_t raft_term = 0;
  // Counts the starts of etcd.
  uint64_t start_count = 0;
  int etcd_pid = 0;
  size_t voter_count = 0;
  uint64_t database_bytes = 0;
  // Whether the disk or etcd's quota is nearly used up.
  bool is_storage_full = false;
  bool is_disk_slow = false;
  double fsync_ms = 0;
  LedgerState ledger_state = LedgerState::kUnknown;
  // Set from a failure of etcd until its next start.
  std::string disk_damage;
  // Why the node does not serve, if that is known.
  std::string problem;
  // The node whose member has just won a Raft election, or empty. It is not sent to other nodes.
  std::string elected_node_name;

  bool has_storage_fault() const { return is_storage_full || is_disk_slow || ledger_state == LedgerState::kDamaged; }
  bool can_lead() const { return has_raft_leader && ledger_state == LedgerState::kLoaded && !has_storage_fault(); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberStatus, state, has_data, has_raft_leader, is_raft_leader,
                                                may_stop, raft_term, start_count, etcd_pid, voter_count, database_bytes,
                                                is_storage_full, is_disk_slow, ledger_state, disk_damage, problem)

struct NodeStatus {
  ControlNodeAddress node;
  // nullopt if the node did not answer; error then names the cause.
  std::optional<MemberStatus> member;
  std::string error;
};

const NodeStatus* find_raft_leader(const std::vector<NodeStatus>& statuses);

HttpClientConfig make_peer_client_config(const ControlConfig& config);
HttpRequest make_peer_request(const ControlConfig& config, std::string target, std::string body);
// Throws ClusterError, naming the node, unless the result is JSON with status 200.
nlohmann::json parse_peer_reply(const std::string& node_name, const HttpResult& result);

// Thread-safe.
class PeerClient {
 public:
  // config outlives the client.
  explicit PeerClient(const LiveConfig& config)
      : config_(config), client_(make_peer_client_config(*config.get_config())) {}

  // Asks all nodes at once.
  std::vector<NodeStatus> fetch_statuses();
  // Throws ClusterError.
  nlohmann::json send_command(const ControlNodeAddress& node, std::string_view command,
                              const nlohmann::json& arguments);
  // The members that a node's etcd knows. Its peer port answers this without a quorum. Throws ClusterError.
  std::vector<EtcdMember> fetch_etcd_members(const ControlNodeAddress& node);

 private:
  const LiveConfig& config_;
  HttpClient client_;
};

}  // namespace wovenline
