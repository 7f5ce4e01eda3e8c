#include "runtime/control/supervisor/operator_commands.h"

#include <fmt/format.h>

#include <thread>

#include "common/input_error.h"
#include "net/clocks.h"
#include "runtime/control/supervisor/restart_round.h"

namespace wovenline {
namespace {

constexpr Duration kPollInterval = 50ms;

using Statuses = std::vector<NodeStatus>;

std::string describe_node(const NodeStatus& status) {
  if (!status.member) return status.error;
  return fmt::format("{}: {}{}{}", status.node.name, nlohmann::json(status.member->state).get<std::string>(),
                     status.member->problem.empty() ? "" : ", ", status.member->problem);
}

class Operator {
 public:
  Operator(const ControlConfig& config, Duration timeout) : config_(config), peers_(config_), timeout_(timeout) {}

  Statuses wait_for_cluster(std::string_view goal, const std::function<bool(const Statuses&)>& is_reached) {
    for (const Instant deadline = read_monotonic_clock() + timeout_;; std::this_thread::sleep_for(kPollInterval)) {
      Statuses statuses = peers_.fetch_statuses();
      if (is_reached(statuses)) return statuses;
      if (read_monotonic_clock() < deadline) continue;
      std::string message = fmt::format("timed out after {} s waiting until {}", to_seconds(timeout_), goal);
      for (const NodeStatus& status : statuses) message += "\n  " + describe_node(status);
      throw ClusterError(message);
    }
  }

  Statuses wait_for_each_node(std::string_view goal, const std::function<bool(const NodeStatus&)>& is_reached) {
    return wait_for_cluster(
        goal, [&](const Statuses& statuses) { return std::all_of(statuses.begin(), statuses.end(), is_reached); });
  }

  void wait_until_all_serve() {
    wait_for_each_node("every node serves",
                       [](const NodeStatus& status) { return status.member && status.member->has_raft_leader; });
  }

  bool remove_member(const std::string& node_name) {
    const Statuses statuses = wait_for_cluster(
        "the cluster has a leader", [](const Statuses& current) { return find_raft_leader(current) != nullptr; });
    return peers_.send_command(find_raft_leader(statuses)->node, "remove-member", {{"name", node_name}}).at("removed");
  }

  PeerClient& get_peers() { return peers_; }

 private:
  LiveConfig config_;
  PeerClient peers_;
  Duration timeout_;
};

void require_no_leader(const Statuses& statuses) {
  if (const NodeStatus* leader = find_raft_leader(statuses)) {
    throw InputError(
        fmt::format("the cluster has a quorum, led by {}; there is nothing to recover", leader->node.name));
  }
}

void print_recovery_risks(const Statuses& statuses, const std::vector<NodeDisk>& disks, const RestartPlan& plan,
                          bool starts_alone) {
  for (const NodeDisk& disk : disks) {
    fmt::print("{}: {}{}\n", disk.node_name,
               disk.state ? fmt::format("log ends at term {}, index {}", disk.state->last_term, disk.state->last_index)
                          : "no data",
               disk.damage.empty() ? "" : " (left out: " + disk.damage + ")");
  }
  for (const NodeStatus& status : statuses) {
    if (!status.member) fmt::print("{} (left out; erase its disk before it returns)\n", status.error);
  }
  fmt::print(
      "The cluster will restart from the disk of {0}.\n"
      "An admission or deletion is lost if it was stored only on nodes that are left out or whose disks are old or "
      "empty.\n"
      "Relays will stop carrying the calls whose admissions are lost.\n",
      plan.starter_names.front());
  if (starts_alone) {
    fmt::print(
        "Too few members remain for a quorum, so the last batch on that disk may be lost too, and admissions resume\n"
        "only when a majority of the nodes has joined.\n");
  }
}

Statuses wait_until_stoppable(Operator& operation) {
  return operation.wait_for_cluster("the nodes that answer may be stopped", [](const Statuses& current) {
    require_no_leader(current);
    return std::ranges::all_of(current,
                               [](const NodeStatus& status) { return !status.member || status.member->may_stop; });
  });
}

// By node name. A node forgets the failure of its etcd at the next start, so the command remembers it.
using DiskDamages = std::map<std::string, std::string>;

std::vector<NodeDisk> add_known_damage(std::vector<NodeDisk> disks, const DiskDamages& damages) {
  for (NodeDisk& disk : disks) {
    if (damages.contains(disk.node_name)) disk.damage = damages.at(disk.node_name);
  }
  return disks;
}

enum class RecoveryOutcome : uint8_t { kServing, kDeclined, kDiskFailed };

RecoveryOutcome attempt_recovery(Operator& operation, const Statuses& statuses,
                                 const std::vector<ControlNodeAddress>& present_nodes,
                                 const std::function<bool()>& confirm, DiskDamages& damages) {
  wait_until_stoppable(operation);
  const std::vector<NodeDisk> disks =
      add_known_damage(RestartRound(operation.get_peers(), present_nodes).get_disks(), damages);
  const RestartPlan plan = plan_restart(disks);
  if (plan.starter_names.empty()) throw ClusterError(plan.problem);
  const bool starts_alone = present_nodes.size() <= plan.newest_disk.voters.size() / 2 ||
                            (plan.empty_starter_count > 0 && present_nodes.size() < statuses.size());
  print_recovery_risks(statuses, disks, plan, starts_alone);
  if (!confirm()) return RecoveryOutcome::kDeclined;

  // The nodes may have run other rounds while the operator read, so this takes new tokens.
  wait_until_stoppable(operation);
  RestartRound round(operation.get_peers(), present_nodes);
  if (nlohmann::json(plan_restart(add_known_damage(round.get_disks(), damages)).newest_disk) !=
      nlohmann::json(plan.newest_disk)) {
    throw ClusterError("the disks changed meanwhile; run the command again");
  }
  try {
    starts_alone ? round.start_member(plan.starter_names.front(), {.mode = StartMode::kAlone})
                 : round.execute_plan(plan);
  } catch (const ClusterError&) {
    if (!has_failed_starter(plan, operation.get_peers().fetch_statuses())) throw;
  }
  const Statuses result = operation.wait_for_cluster("the remaining nodes serve", [&](const Statuses& current) {
    return has_failed_starter(plan, current) || std::ranges::all_of(current, [&](const NodeStatus& status) {
             const bool is_present = std::ranges::count(present_nodes, status.node.name, &ControlNodeAddress::name) > 0;
             return !is_present || (status.member && status.member->has_raft_leader);
           });
  });
  for (const NodeStatus& status : result) {
    if (status.member && !status.member->disk_damage.empty()) damages[status.node.name] = status.member->disk_damage;
  }
  return has_failed_starter(plan, result) ? RecoveryOutcome::kDiskFailed : RecoveryOutcome::kServing;
}

}  // namespace

void bootstrap_cluster(const ControlConfig& config, Duration timeout) {
  Operator operation(config, timeout);
  operation.wait_for_each_node("every node answers", [](const NodeStatus& status) {
    if (status.member && status.member->has_data) {
      throw InputError(
          fmt::format("node {} already has data, so the cluster exists; nothing was changed", status.node.name));
    }
    return status.member.has_value();
  });
  RestartRound round(operation.get_peers(), config.nodes);
  for (const NodeDisk& disk : round.get_disks()) {
    if (disk.state) throw InputError(fmt::format("node {} was bootstrapped by another command", disk.node_name));
  }
  const StartOrder order{.mode = StartMode::kBootstrap,
                         .cluster_token = fmt::format("{:x}", SystemEntropy().draw_integer())};
  for (const ControlNodeAddress& node : config.nodes) round.start_member(node.name, order);
  operation.wait_until_all_serve();
  fmt::print("Created a cluster of {} nodes.\n", config.nodes.size());
}

void replace_member(const ControlConfig& config, const std::string& dead_node_name, Duration timeout) {
  Operator operation(config, timeout);
  if (operation.remove_member(dead_node_name)) {
    fmt::print("Removed the member of {}.\n", dead_node_name);
  } else {
    fmt::print("No member is named {}; nothing was removed.\n", dead_node_name);
  }
  fmt::print(
      "Waiting for every node of the configuration to serve. Start the replacement now if it does not run yet.\n");
  std::fflush(stdout);
  operation.wait_until_all_serve();
  fmt::print("All {} nodes serve.\n", config.nodes.size());
}

bool recover_cluster(const ControlConfig& config, const std::function<bool()>& confirm, Duration timeout) {
  Operator operation(config, timeout);
  const Statuses statuses = wait_until_stoppable(operation);
  std::vector<ControlNodeAddress> present_nodes;
  for (const NodeStatus& status : statuses) {
    if (status.member) present_nodes.push_back(status.node);
  }
  if (present_nodes.empty())
    throw ClusterError("no node answers; start the remaining nodes first\n  " + statuses.front().error);

  // Damage may show only when etcd starts. Each failed attempt finds another such disk.
  DiskDamages damages;
  RecoveryOutcome outcome = RecoveryOutcome::kDiskFailed;
  while (outcome == RecoveryOutcome::kDiskFailed)
    outcome = attempt_recovery(operation, statuses, present_nodes, confirm, damages);
  if (outcome == RecoveryOutcome::kDeclined) return false;
  for (const NodeStatus& status : statuses) {
    if (!status.member) operation.remove_member(status.node.name);
  }
  fmt::print("Recovered with {} of {} nodes.\n", present_nodes.size(), statuses.size());
  return true;
}

}  // namespace wovenline
