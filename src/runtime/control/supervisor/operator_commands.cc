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

bool may_stop_all(const Statuses& statuses) {
  return std::ranges::all_of(statuses,
                             [](const NodeStatus& status) { return !status.member || status.member->may_stop; });
}

// A replacement that keeps the name removes the former member when it joins. If another node is down or a voter is left
// over, node_name is more likely a mistake.
bool is_replaced_under_same_name(const Statuses& statuses, const NodeStatus& leader, const std::string& node_name) {
  const auto is_running_node = [&](const NodeStatus& status) {
    return status.node.name == node_name && status.member && status.member->state != MemberState::kWaiting;
  };
  return std::ranges::any_of(statuses, is_running_node) && leader.member->voter_count <= statuses.size() &&
         std::ranges::all_of(statuses, [](const NodeStatus& status) { return status.member.has_value(); });
}

class Operator {
 public:
  Operator(const ControlConfig& config, Duration timeout) : config_(config), peers_(config_), timeout_(timeout) {}

  Statuses wait_for_cluster(std::string_view goal, const std::function<bool(const Statuses&)>& is_reached) {
    for (const Instant deadline = read_monotonic_clock() + timeout_;; std::this_thread::sleep_for(kPollInterval)) {
      Statuses statuses = fetch_statuses();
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

  void wait_until_all_serve() { wait_for_each_node("every node serves", &NodeStatus::has_raft_leader); }

  // Returns the message for the operator.
  std::string remove_member(const std::string& node_name) {
    bool is_replaced = false;
    bool is_removed = false;
    wait_for_cluster("a leader removes the member", [&](const Statuses& statuses) {
      const NodeStatus* leader = find_raft_leader(statuses);
      if (leader == nullptr) return false;
      is_replaced = is_replaced_under_same_name(statuses, *leader, node_name);
      if (is_replaced) return true;
      require_no_running_member(statuses, node_name);
      try {
        is_removed =
            peers_.send_command(leader->node, "remove-member", {{"name", node_name}}).at("removed").get<bool>();
      } catch (const ClusterError&) {
        // The leader has just changed.
        return false;
      }
      return true;
    });
    if (is_removed) return fmt::format("Removed the member of {}.", node_name);
    if (is_replaced)
      return fmt::format("Node {} is running, and no member of a former host is left; nothing was removed.", node_name);
    return fmt::format("No member is named {}; nothing was removed.", node_name);
  }

  // Stops the members of nodes once all of them allow it. check_statuses throws if that is no longer appropriate.
  RestartRound begin_round(const std::vector<ControlNodeAddress>& nodes, void (*check_statuses)(const Statuses&)) {
    std::optional<RestartRound> round;
    wait_for_cluster("the nodes that answer are stopped", [&](const Statuses& statuses) {
      check_statuses(statuses);
      try {
        if (may_stop_all(statuses)) round.emplace(peers_, nodes, RoundOrigin::kOperator);
      } catch (const ClusterError&) {
        // An automatic round has just started a member.
        return false;
      }
      return round.has_value();
    });
    return std::move(round).value();
  }

  PeerClient& get_peers() { return peers_; }
  std::vector<ControlNodeAddress> get_nodes() const { return config_.get_config()->nodes; }

 private:
  // A host behind a NAT may be unable to reach its own URL, so the command also tries the address that its node listens
  // on.
  Statuses fetch_statuses() {
    Statuses statuses = peers_.fetch_statuses();
    ControlConfig config = *config_.get_config();
    const size_t index = &config.get_own_node() - config.nodes.data();
    if (statuses[index].member) return statuses;
    config.nodes[index].url = (config.tls ? "https://" : "http://") + config.listen.to_string();
    if (NodeStatus local = peers_.fetch_status(config.nodes[index]);
        local.member && local.member->node_name == config.name) {
      config_.reload_config(config);
      statuses[index] = std::move(local);
    }
    return statuses;
  }

  LiveConfig config_;
  PeerClient peers_;
  Duration timeout_;
};

[[noreturn]] void refuse_bootstrap(const std::string& node_name) {
  throw InputError(fmt::format("node {} already has data, so the cluster exists; nothing was changed", node_name));
}

void require_no_serving_member(const Statuses& statuses) {
  for (const NodeStatus& status : statuses) {
    if (status.member && status.member->state == MemberState::kServing) refuse_bootstrap(status.node.name);
  }
}

void require_no_ledger(const std::vector<NodeDisk>& disks) {
  for (const NodeDisk& disk : disks) {
    if (disk.may_have_ledger()) refuse_bootstrap(disk.node_name);
  }
}

void require_no_leader(const Statuses& statuses) {
  if (const NodeStatus* leader = find_raft_leader(statuses); leader != nullptr && !is_ledger_unreadable(statuses)) {
    throw InputError(
        fmt::format("the cluster has a quorum, led by {}; there is nothing to recover", leader->node.name));
  }
}

void print_recovery_risks(const Statuses& statuses, const std::vector<NodeDisk>& disks, const RestartPlan& plan) {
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
  if (plan.starts_alone)
    fmt::print("That node starts alone, and admissions resume only when a majority of the nodes has joined.\n");
}

void require_complete_list(const Statuses& statuses, const PeerUrls& urls) {
  for (const NodeStatus& status : statuses) {
    if (!status.member) continue;
    if (const auto name = find_omitted_node(status.member->listed_peer_urls, urls)) {
      throw InputError(
          fmt::format("this configuration omits node '{}' at {}, which {} lists; give all nodes the same [[nodes]]",
                      *name, status.member->listed_peer_urls.at(*name), status.node.name));
    }
  }
}

Statuses wait_until_stoppable(Operator& operation) {
  return operation.wait_for_cluster("the nodes that answer may be stopped", [&](const Statuses& current) {
    require_complete_list(current, operation.get_peers().get_peer_urls());
    require_no_leader(current);
    return may_stop_all(current);
  });
}

// By node name. A node forgets the failure of its etcd at the next start, so the command remembers it.
using DiskDamages = std::map<std::string, std::string>;

void record_damage(const Statuses& statuses, DiskDamages& damages) {
  for (const NodeStatus& status : statuses) {
    if (status.member && !status.member->get_disk_damage().empty())
      damages[status.node.name] = status.member->get_disk_damage();
  }
}

std::vector<NodeDisk> add_known_damage(std::vector<NodeDisk> disks, const DiskDamages& damages) {
  for (NodeDisk& disk : disks) {
    if (damages.contains(disk.node_name)) disk.damage = damages.at(disk.node_name);
  }
  return disks;
}

RestartPlan plan_recovery(const std::vector<NodeDisk>& disks, size_t node_count) {
  RestartPlan plan = plan_restart(disks);
  if (plan.starter_names.empty()) throw ClusterError(plan.problem);
  // An empty member would vote for that of a node that is left out, if it still runs.
  if (plan.empty_starter_count > 0 && disks.size() < node_count) plan.start_alone();
  return plan;
}

enum class RecoveryOutcome : uint8_t { kServing, kDeclined, kDiskFailed };

RecoveryOutcome attempt_recovery(Operator& operation, const Statuses& statuses,
                                 const std::vector<ControlNodeAddress>& present_nodes,
                                 const std::function<bool()>& confirm, DiskDamages& damages) {
  record_damage(wait_until_stoppable(operation), damages);
  const std::vector<NodeDisk> disks = add_known_damage(inspect_disks(operation.get_peers(), present_nodes), damages);
  const RestartPlan shown_plan = plan_recovery(disks, statuses.size());
  print_recovery_risks(statuses, disks, shown_plan);
  if (!confirm()) return RecoveryOutcome::kDeclined;

  // The nodes may have run other rounds while the operator read. A log that has grown since loses no more than was
  // shown.
  RestartRound round = operation.begin_round(present_nodes, require_no_leader);
  const RestartPlan plan = plan_recovery(add_known_damage(round.get_disks(), damages), statuses.size());
  if (plan.newest_disk.cluster_id != shown_plan.newest_disk.cluster_id ||
      plan.newest_disk.last_index < shown_plan.newest_disk.last_index) {
    throw ClusterError("the disks changed meanwhile; run the command again");
  }
  try {
    round.execute_plan(plan);
  } catch (const ClusterError&) {
    if (!has_failed_starter(plan, operation.get_peers().fetch_statuses())) throw;
  }
  const Statuses result = operation.wait_for_cluster("the remaining nodes serve", [&](const Statuses& current) {
    const auto is_serving_or_left_out = [&](const NodeStatus& status) {
      return status.has_raft_leader() ||
             std::ranges::count(present_nodes, status.node.name, &ControlNodeAddress::name) == 0;
    };
    const auto has_ledger = [](const NodeStatus& status) {
      return status.member && status.member->has_ledger_in_memory;
    };
    return has_failed_starter(plan, current) ||
           (std::ranges::all_of(current, is_serving_or_left_out) && std::ranges::any_of(current, has_ledger));
  });
  record_damage(result, damages);
  return has_failed_starter(plan, result) ? RecoveryOutcome::kDiskFailed : RecoveryOutcome::kServing;
}

}  // namespace

void bootstrap_cluster(const ControlConfig& config, Duration timeout) {
  Operator operation(config, timeout);
  // An interrupted run of this command leaves disks without a ledger, which are replaced.
  operation.wait_for_each_node("every node answers", [&](const NodeStatus& status) {
    require_no_serving_member({status});
    if (status.member && status.member->has_data)
      require_no_ledger(inspect_disks(operation.get_peers(), {status.node}));
    return status.member.has_value();
  });
  RestartRound round = operation.begin_round(operation.get_nodes(), require_no_serving_member);
  require_no_ledger(round.get_disks());
  const StartOrder order{.mode = StartMode::kBootstrap,
                         .cluster_token = fmt::format("{:x}", SystemEntropy().draw_integer())};
  for (const ControlNodeAddress& node : config.nodes) round.start_member(node.name, order);
  operation.wait_until_all_serve();
  fmt::print("Created a cluster of {} nodes.\n", config.nodes.size());
}

void replace_member(const ControlConfig& config, const std::string& dead_node_name, Duration timeout) {
  Operator operation(config, timeout);
  fmt::print("{}\n", operation.remove_member(dead_node_name));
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
  const bool has_majority = present_nodes.size() >= config.get_majority_count();
  operation.wait_for_cluster("a quorum is a majority of the nodes", [&](const Statuses& current) {
    const NodeStatus* leader = find_raft_leader(current);
    return !has_majority || (leader != nullptr && config.is_quorum_a_majority(leader->member->voter_count));
  });
  fmt::print("Recovered with {} of {} nodes.\n", present_nodes.size(), statuses.size());
  if (!has_majority) fmt::print("Calls can only be read until {} nodes run.\n", config.get_majority_count());
  return true;
}

}  // namespace wovenline
