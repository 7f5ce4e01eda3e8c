// Runs the local etcd member, and never trusts its disk after a restart, because that disk may be old or empty.
//
// While the others have a quorum, the member joins again under a new ID. Otherwise it waits for all nodes, and the one
// whose name sorts first runs a RestartRound. docs/control.md describes the protocol.
#pragma once

#include "runtime/control/supervisor/etcd_process.h"
#include "runtime/control/supervisor/membership_editor.h"
#include "runtime/control/supervisor/periodic_thread.h"
#include "runtime/control/supervisor/storage_maintenance.h"

namespace wovenline {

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
  // It has no effect if etcd has restarted since start_count. A member with a damaged ledger is replaced by a new copy.
  void set_ledger_state(uint64_t start_count, LedgerState state);
  // Executes a request of PeerClient::send_command. It may block for seconds. Throws ClusterError.
  nlohmann::json execute_command(std::string_view command, const nlohmann::json& arguments);

 private:
  // The monitor's step follows the process and its view of the leader; it never waits for another node's supervisor.
  Duration monitor_member();
  void record_election(const EtcdStatus& etcd_status);
  void record_etcd_status(uint64_t start_count, const std::optional<EtcdStatus>& etcd_status, bool has_quorum);

  // The repair thread's step brings a member that does not serve back.
  Duration repair_member();
  void join_cluster(const ControlNodeAddress& leader, const MemberStatus& leader_status);
  void promote_member(const ControlNodeAddress& leader);
  void restart_cluster(const std::vector<NodeStatus>& statuses);
  void delay_next_repair();
  void maintain_storage();
  void check_free_space();
  void transfer_leadership();
  void discard_damaged_member();
  void set_problem(const std::string& problem);

  nlohmann::json stop_for_round();
  void start_for_round(uint64_t token, const StartOrder& order);
  // Both need transition_mutex_.
  void start_member(const StartOrder& order, MemberState state, Duration timeout);
  void stop_member();

  const LiveConfig& config_;
  FileDescriptor directory_lock_;
  EtcdClient etcd_;
  PeerClient peers_;
  MembershipEditor editor_;

  // Held while etcd is started or stopped, or its files are read. It is taken before status_mutex_.
  std::mutex transition_mutex_;
  std::unique_ptr<ChildProcess> process_;
  std::optional<uint64_t> round_token_;

  mutable std::mutex status_mutex_;
  MemberStatus status_;
  EtcdStatus etcd_status_;
  // When a member that has no leader counts as stalled.
  Instant stall_time_;
  Instant election_time_ = kDistantPast;

  // Used by the monitor thread only.
  MemberId observed_leader_id_ = 0;

  // Used by the repair thread only.
  FsyncMonitor fsync_monitor_;
  LearnerGrant grant_;
  Instant next_repair_time_ = kDistantPast;
  Duration repair_backoff_{};
  // Why the last round had to start disks on which etcd had failed before.
  std::string retry_problem_;
  Instant next_transfer_time_ = kDistantPast;
  // A new copy that cannot be loaded either has a newer format, or is damaged everywhere, so it is not replaced again.
  bool has_discarded_member_ = false;

  std::optional<PeriodicThread> monitor_thread_;
  std::optional<PeriodicThread> repair_thread_;
};

}  // namespace wovenline
