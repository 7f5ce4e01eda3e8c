// The supervisors' requests to each other, which the operator's commands use too.
#pragma once

#include <future>
#include <map>
#include <set>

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

// What the node has found in the log of its running member.
enum class LedgerState : uint8_t { kUnknown, kLoading, kLoaded, kDamaged };

// Each etcd_peer_url in a node's [[nodes]], by name.
using PeerUrls = std::map<std::string, std::string>;

PeerUrls list_peer_urls(const ControlConfig& config);
// The name of a node of required_urls that urls lacks or has at another address.
std::optional<std::string> find_omitted_node(const PeerUrls& required_urls, const PeerUrls& urls);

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
  std::string node_name;
  PeerUrls listed_peer_urls;
  // Random for each process.
  uint64_t incarnation = 0;
  MemberId member_id = 0;
  // The last batch that the member has stored.
  uint64_t ledger_sequence = 0;
  // Whether the node has loaded the ledger, which stays usable if the stored copy is damaged afterwards.
  bool has_ledger_in_memory = false;
  bool is_peer_port_unresponsive = false;
  // The effective one of the node and its etcd. See PeerPortProxy.
  uid_t user_id = 0;
  // The nodes whose API this one cannot use. Only its replies to other nodes have them.
  std::set<std::string> unusable_node_names;

  // The following fields are not sent to other nodes.
  // Whether the member has every write from before its start.
  bool has_complete_copy = false;
  // Whether that copy has passed a verification, and has not diverged since.
  bool is_copy_trusted = false;
  // Whether etcd runs with StartMode::kAlone.
  bool is_starting_alone = false;
  // The node whose member has just won a Raft election, or empty.
  std::string elected_node_name;
  // What the last verification or comparison has found; empty if nothing.
  std::string ledger_damage;

  bool has_storage_fault() const { return is_storage_full || is_disk_slow || ledger_state == LedgerState::kDamaged; }
  bool should_hand_over() const { return has_storage_fault() || is_peer_port_unresponsive; }
  bool needs_replacement() const { return ledger_state == LedgerState::kDamaged || is_peer_port_unresponsive; }
  bool can_lead() const { return has_raft_leader && ledger_state == LedgerState::kLoaded && !should_hand_over(); }
  bool has_unreadable_ledger() const {
    return state == MemberState::kServing && ledger_state == LedgerState::kDamaged && !has_ledger_in_memory;
  }
  // Why a restart should not use the node's disk; empty if nothing is known against it.
  std::string get_disk_damage() const {
    return has_unreadable_ledger() ? "its copy of the ledger is damaged" : disk_damage;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberStatus, state, has_data, has_raft_leader, is_raft_leader,
                                                may_stop, raft_term, start_count, etcd_pid, voter_count, database_bytes,
                                                is_storage_full, is_disk_slow, ledger_state, disk_damage, problem,
                                                node_name, listed_peer_urls, incarnation, member_id, ledger_sequence,
                                                has_ledger_in_memory, is_peer_port_unresponsive, user_id,
                                                unusable_node_names)

struct NodeStatus {
  ControlNodeAddress node;
  // nullopt if the node did not answer; error then names the cause.
  std::optional<MemberStatus> member;
  std::string error;

  bool has_raft_leader() const { return member && member->has_raft_leader; }
};

const NodeStatus* find_raft_leader(const std::vector<NodeStatus>& statuses);
// Throws ClusterError if the etcd of node_name runs.
void require_no_running_member(const std::vector<NodeStatus>& statuses, const std::string& node_name);
// Whether etcd has a quorum, but none of its members can load the ledger.
bool is_ledger_unreadable(const std::vector<NodeStatus>& statuses);

// config outlives the client.
HttpClientConfig make_peer_client_config(const LiveConfig& config);
HttpRequest make_peer_request(const ControlConfig& config, std::string target, std::string body);
// A GET for a node's etcd_peer_url.
HttpRequest make_peer_port_request(const ControlConfig& config, std::string target);
// Whether the bearer token of request is one of tokens.
bool has_token(const HttpRequest& request, const std::vector<std::string>& tokens);
// Throws ClusterError, naming the node, unless the result is JSON with status 200.
nlohmann::json parse_peer_reply(const std::string& node_name, const HttpResult& result);

// Thread-safe.
class PeerClient {
 public:
  using CommandHandler = std::function<nlohmann::json(std::string_view command, const nlohmann::json& arguments)>;

  // config outlives the client. execute_own_command, if set, takes the requests for the node itself, which may be
  // unable to reach its own URL.
  explicit PeerClient(const LiveConfig& config, CommandHandler execute_own_command = {})
      : config_(config),
        execute_own_command_(std::move(execute_own_command)),
        client_(make_peer_client_config(config)) {}

  PeerUrls get_peer_urls() const { return list_peer_urls(*config_.get_config()); }
  // Asks all nodes at once.
  std::vector<NodeStatus> fetch_statuses();
  // These two ask the process at node.url, even for the node itself.
  std::future<NodeStatus> request_status(const ControlNodeAddress& node);
  NodeStatus fetch_status(const ControlNodeAddress& node) { return request_status(node).get(); }
  // Throws ClusterError.
  nlohmann::json send_command(const ControlNodeAddress& node, std::string_view command,
                              const nlohmann::json& arguments);
  // The members that a node's etcd knows. Its peer port answers this without a quorum. Throws ClusterError.
  std::vector<EtcdMember> fetch_etcd_members(const ControlNodeAddress& node);
  bool reaches_peer_port(const ControlNodeAddress& node);
  // Asks the Raft leader's etcd to transfer the leadership to the member of own_status. Throws ClusterError.
  void request_raft_leadership(const std::string& leader_peer_url, const EtcdStatus& own_status);
  // Asks each of peer_urls in turn, until an etcd answers. Throws ClusterError.
  uint64_t fetch_cluster_id(const std::vector<std::string>& peer_urls);

 private:
  const LiveConfig& config_;
  CommandHandler execute_own_command_;
  HttpClient client_;
};

}  // namespace wovenline
