#include "runtime/control/supervisor/restart_coordinator.h"

#include "net/clocks.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

// Between attempts with damaged disks, all members may be stopped for this long, so that `recover` can take over.
constexpr Duration kRecoveryWindow = 2s;
// An etcd that keeps failing must not churn the cluster.
constexpr Duration kMinRepairBackoff = 500ms;
constexpr Duration kMaxRepairBackoff = 10s;
// `recover` waits for a round to time out, so the longest stays within that command's default timeout.
constexpr int kMaxTimeoutFactor = 4;
// A round has failed if the next is needed within this time.
constexpr Duration kFailedRoundInterval = 5min;

}  // namespace

Duration extend_repair_backoff(Duration backoff) {
  return std::min(2 * backoff + kMinRepairBackoff, kMaxRepairBackoff);
}

bool has_sole_start_failed(const std::vector<NodeStatus>& statuses) {
  return is_ledger_unreadable(statuses) && find_raft_leader(statuses)->member->voter_count == 1 &&
         std::ranges::any_of(statuses, [](const NodeStatus& status) {
           return status.member && status.member->has_data && status.member->get_disk_damage().empty();
         });
}

void RestartCoordinator::restart_cluster(const std::vector<NodeStatus>& statuses) {
  if (read_monotonic_clock() < next_round_time_) return;
  if (find_raft_leader(statuses) == nullptr && std::ranges::any_of(statuses, &NodeStatus::has_raft_leader)) {
    std::string errors;
    for (const NodeStatus& status : statuses) {
      if (!status.member) errors += "; " + status.error;
    }
    if (!errors.empty()) throw ClusterError("etcd has a leader, but a join needs the API of its node" + errors);
  }
  bool has_data = false;
  bool has_stopped_member = false;
  for (const NodeStatus& status : statuses) {
    if (!status.member) throw ClusterError("there is no quorum, and a restart needs every node: " + status.error);
    if (!status.member->may_stop) return;
    has_data = has_data || status.member->has_data;
    has_stopped_member = has_stopped_member || status.member->state != MemberState::kServing;
  }
  // If every member still runs, only the network is at fault.
  if (!has_stopped_member) throw ClusterError("every member runs, but etcd has no leader");
  if (!has_data) throw ClusterError(plan_restart({}).problem);
  const NodeStatus& first = statuses.front();
  if (config_.get_config()->name != first.node.name) {
    if (!first.member->problem.empty()) throw ClusterError(first.member->problem);
    return;
  }
  if (!retry_problem_.empty()) {
    next_round_time_ = read_monotonic_clock() + kRecoveryWindow;
    throw ClusterError(std::exchange(retry_problem_, ""));
  }
  // A copy of this node would leave the member of the original running.
  if (const NodeStatus other = peers_.fetch_status(first.node);
      other.member && other.member->incarnation != first.member->incarnation)
    throw ClusterError(fmt::format("another process runs node '{}', at {}", first.node.name, first.node.url));
  record_failed_round(std::exchange(last_plan_, {}), statuses);
  backoff_ = extend_repair_backoff(backoff_);
  next_round_time_ = read_monotonic_clock() + backoff_;
  run_round(statuses);
}

void RestartCoordinator::reset_backoff() {
  backoff_ = {};
  retry_problem_.clear();
}

void RestartCoordinator::record_failed_round(const RestartPlan& plan, const std::vector<NodeStatus>& statuses) {
  if (read_monotonic_clock() - last_round_time_ > kFailedRoundInterval) {
    failed_round_count_ = 0;
    failed_start_counts_.clear();
  } else if (!plan.starter_names.empty() && !has_failed_starter(plan, statuses)) {
    ++failed_round_count_;
    for (const std::string& name : plan.starter_names) ++failed_start_counts_[name];
  }
}

void RestartCoordinator::run_round(const std::vector<NodeStatus>& statuses) {
  std::set<std::string> empty_node_names;
  for (const NodeStatus& status : statuses) {
    if (status.member && !status.member->has_data) empty_node_names.insert(status.node.name);
  }
  RestartRound round(peers_, config_.get_config()->nodes, RoundOrigin::kAutomatic, empty_node_names);
  std::vector<NodeDisk> disks = round.get_disks();
  for (NodeDisk& disk : disks) disk.failed_start_count = failed_start_counts_[disk.node_name];
  RestartPlan plan = plan_restart(disks);
  if (!plan.problem.empty() && std::ranges::none_of(disks, &NodeDisk::may_have_ledger))
    throw ClusterError(plan.problem);
  const std::string problem = plan.problem.empty() ? "" : plan.problem + "; see 'wovenline control recover'";
  if (!problem.empty()) {
    // etcd also fails for causes that pass, such as a full disk, so the disks that are needed are tried again.
    for (NodeDisk& disk : disks) {
      if (disk.state) disk.damage = disk.state->log_damage;
    }
    plan = plan_restart(disks);
  }
  if (!plan.problem.empty()) {
    next_round_time_ = read_monotonic_clock() + kMaxRepairBackoff;
    throw ClusterError(problem);
  }
  log_info("restarting the cluster", {{"newest_node", plan.starter_names.front()},
                                      {"term", plan.newest_disk.last_term},
                                      {"index", plan.newest_disk.last_index},
                                      {"empty_starters", plan.empty_starter_count},
                                      {"starts_alone", plan.starts_alone}});
  retry_problem_ = problem;
  last_plan_ = plan;
  last_round_time_ = read_monotonic_clock();
  round.execute_plan(plan, std::min(failed_round_count_ + 1, kMaxTimeoutFactor));
}

}  // namespace wovenline
