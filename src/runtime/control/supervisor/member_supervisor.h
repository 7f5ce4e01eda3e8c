// Runs the local etcd member, and never trusts its disk after a restart, because that disk may be old or empty.
//
// While the others have a quorum, the member joins again under a new ID. Otherwise it waits for all nodes, and the one
// whose name sorts first runs a RestartRound. docs/control.md describes the protocol.
#pragma once

#include "runtime/control/supervisor/etcd_process.h"
#include "runtime/control/supervisor/member_health.h"
#include "runtime/control/supervisor/membership_editor.h"
#include "runtime/control/supervisor/peer_port_proxy.h"
#include "runtime/control/supervisor/periodic_thread.h"
#include "runtime/control/supervisor/restart_coordinator.h"
#include "runtime/control/supervisor/storage_maintenance.h"

namespace wovenline {

// What a LedgerAuditor has found. See MemberStatus for the fields.
struct LedgerAudit {
  bool is_trusted = false;
  std::string damage;
  uint64_t last_sequence = 0;
};

// Thread-safe.
class MemberSupervisor {
 public:
  // config outlives the supervisor. Throws InputError if the data directory or the etcd program is unusable.
  explicit MemberSupervisor(const LiveConfig& config);
  // Stops etcd, which first hands over its leadership.
  ~MemberSupervisor();

  // Call it once the node has bound its ports. Joining removes this node's previous member, which must not happen
  // while another process with the same configuration runs that member.
  void start_repair_thread();

  MemberStatus get_status() const;
  size_t get_voter_count() const { return editor_.get_voter_count(); }
  // It has no effect if etcd has restarted since start_count. A member with a damaged ledger is replaced by a new copy.
  void set_ledger_state(uint64_t start_count, LedgerState state);
  // Likewise. A learner is promoted only once its copy is trusted.
  void set_ledger_audit(uint64_t start_count, const LedgerAudit& audit);
  // Whether this node appends to the ledger.
  void set_ledger_leader(bool is_leader) { is_ledger_leader_ = is_leader; }
  // Executes a request of PeerClient::send_command. It may block for seconds. Throws ClusterError.
  nlohmann::json execute_command(std::string_view command, const nlohmann::json& arguments);

 private:
  // The monitor's step follows the process and its view of the leader; it never waits for another node's supervisor.
  Duration monitor_member();
  void check_process();
  void restart_sole_member(uint64_t start_count);
  void record_election(const EtcdStatus& etcd_status);
  void record_etcd_status(uint64_t start_count, const std::optional<EtcdStatus>& etcd_status, bool has_quorum);

  // The repair thread's step brings a member that does not serve back.
  Duration repair_member();
  void maintain_member(const MemberStatus& status);
  void join_cluster(const ControlNodeAddress& leader, const MemberStatus& leader_status);
  // Returns whether the join has stalled.
  bool check_join_progress();
  void restart_learner_after_snapshot(const MemberStatus& status);
  void promote_member(const ControlNodeAddress& leader, const MemberStatus& status);
  void remove_replaced_data();
  void maintain_storage(const EtcdStatus& etcd_status);
  void check_free_space();
  void check_peer_port(const MemberStatus& status);
  void transfer_leadership(bool has_fault);
  void transfer_leadership_if_isolated(const std::vector<NodeStatus>& statuses, bool has_fault);
  void take_unsupervised_leadership(const MemberStatus& status, const EtcdStatus& etcd_status);
  void force_election(const MemberStatus& status);
  void discard_damaged_member(const MemberStatus& own_status);
  void replace_stale_connections(const MemberStatus& own_status);
  void set_problem(const std::string& problem);

  void require_complete_round(const PeerUrls& sender_urls, const std::set<std::string>& empty_node_names);
  nlohmann::json stop_for_round(bool is_operator);
  void start_for_round(uint64_t token, StartOrder order);
  // These need transition_mutex_.
  nlohmann::json describe_disk() const;
  void start_member(const StartOrder& order, MemberState state, Duration timeout);
  void restart_from_disk(MemberState state, Duration timeout);
  void restart_member_in_place(std::string_view reason);
  void stop_member();

  const LiveConfig& config_;
  const uint64_t incarnation_ = SystemEntropy().draw_integer();
  FileDescriptor directory_lock_;
  EtcdClient etcd_;
  PeerClient peers_;
  MembershipEditor editor_;
  std::atomic<bool> is_ledger_leader_ = false;

  // Held while etcd is started or stopped, or its files are read. It is taken before status_mutex_.
  std::mutex transition_mutex_;
  std::unique_ptr<ChildProcess> process_;
  std::optional<PeerPortProxy> peer_port_proxy_;
  std::pair<dev_t, ino_t> etcd_directory_identity_;
  std::optional<uint64_t> round_token_;
  // Until then, an operator's command restarts the cluster.
  Instant operator_deadline_ = kDistantPast;

  mutable std::mutex status_mutex_;
  MemberStatus status_;
  // See LearnerGrant.
  uint64_t target_index_ = 0;
  // When a member that has no leader counts as stalled.
  Instant stall_time_;
  Instant election_time_ = kDistantPast;

  // Used by the monitor thread only.
  MemberId observed_leader_id_ = 0;

  // Used by the repair thread only.
  FsyncMonitor fsync_monitor_;
  PeerPortMonitor peer_port_monitor_;
  CommitMonitor commit_monitor_;
  StaleConnectionMonitor connection_monitor_;
  RestartCoordinator coordinator_;
  Instant next_join_time_ = kDistantPast;
  Duration join_backoff_{};
  Instant join_deadline_;
  bool has_restarted_learner_ = false;
  MemberId promoted_member_id_ = 0;
  std::filesystem::file_time_type last_write_time_;
  Instant next_transfer_time_ = kDistantPast;
  Instant next_listing_check_time_ = kDistantPast;
  size_t unusable_api_check_count_ = 0;
  size_t isolated_check_count_ = 0;
  size_t unsupervised_check_count_ = 0;
  Instant next_forced_election_time_ = kDistantPast;

  std::optional<PeriodicThread> monitor_thread_;
  std::optional<PeriodicThread> repair_thread_;
};

}  // namespace wovenline
