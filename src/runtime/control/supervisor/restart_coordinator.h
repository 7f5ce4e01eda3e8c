// Runs the automatic RestartRounds of a cluster without a quorum, on the node whose name sorts first.
#pragma once

#include "runtime/control/supervisor/restart_round.h"

namespace wovenline {

// One thread at a time may use an instance.
class RestartCoordinator {
 public:
  // The references outlive the coordinator.
  RestartCoordinator(const LiveConfig& config, PeerClient& peers) : config_(config), peers_(peers) {}

  // Runs a round if it is this node's task and one is due. Throws ClusterError with what the cluster waits for.
  void restart_cluster(const std::vector<NodeStatus>& statuses);
  // Call it while the member has a leader and the ledger.
  void reset_backoff();

 private:
  void record_failed_round(const RestartPlan& plan, const std::vector<NodeStatus>& statuses);
  void run_round(const std::vector<NodeStatus>& statuses);

  const LiveConfig& config_;
  PeerClient& peers_;
  Instant next_round_time_ = kDistantPast;
  Duration backoff_{};
  // Why the last round had to start disks on which etcd had failed before.
  std::string retry_problem_;
  RestartPlan last_plan_;
  Instant last_round_time_ = kDistantPast;
  // Of the recent rounds that elected no lasting leader although etcd ran: their number, and that of each starter.
  int failed_round_count_ = 0;
  std::map<std::string, size_t> failed_start_counts_;
};

// Whether the only voter cannot load the ledger while another disk may have it. etcd has a leader, but needs a round.
bool has_sole_start_failed(const std::vector<NodeStatus>& statuses);

// The wait after a failed join or round, which doubles up to a limit.
Duration extend_repair_backoff(Duration backoff);

}  // namespace wovenline
