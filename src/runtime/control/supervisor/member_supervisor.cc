#include "runtime/control/supervisor/member_supervisor.h"

#include <fmt/format.h>

#include "net/clocks.h"
#include "runtime/control/supervisor/restart_round.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

using nlohmann::json;

// A new Raft leader is noticed within this time, which adds to every failover.
constexpr Duration kMonitorInterval = 40ms;
constexpr Duration kRepairInterval = 100ms;
constexpr Duration kMaintenanceInterval = 500ms;
// Between attempts with damaged disks, all members may be stopped for this long, so that `recover` can take over.
constexpr Duration kRecoveryWindow = 2s;
// A transfer costs an election, so storage whose state keeps changing must not cause many.
constexpr Duration kMinTransferInterval = 10s;
// The wait before the next attempt doubles up to this, so that an etcd that keeps failing does not churn the cluster.
constexpr Duration kMaxRepairBackoff = 10s;
// A running voter is stalled after this many election timeouts without a leader.
constexpr int kStallElectionCount = 5;
// The winner of an election claims the ledger in two round trips, which is within this many election timeouts.
constexpr int kClaimElectionCount = 2;
// Pessimistic rates, from which the timeouts for loading a disk and for receiving a copy follow.
constexpr DataRate kDiskLoadRate = DataRate::from_mbit_s(400);
constexpr DataRate kTransferRate = DataRate::from_mbit_s(20);
constexpr Duration kBaseStartTimeout = 3s;
constexpr Duration kBaseJoinTimeout = 15s;
constexpr Duration kShutdownTimeout = 3s;
// etcd allocates its log in files of 64 MB, and keeps one in reserve; a third allows for growth.
constexpr uint64_t kLogFileBytes = 192 << 20;

// A learner copies the leader's database, so it waits until the leader has verified that, or has handed over.
bool should_delay_join(const NodeStatus& leader, const std::vector<NodeStatus>& statuses) {
  const auto may_lead = [](const NodeStatus& status) {
    return status.member && status.member->has_raft_leader && !status.member->has_storage_fault();
  };
  const LedgerState state = leader.member->ledger_state;
  return (state == LedgerState::kLoading || state == LedgerState::kDamaged) && std::ranges::any_of(statuses, may_lead);
}

// etcd exits with 1 after a fatal error and with 2 after a panic. Any other end was caused from outside.
bool is_own_failure(int exit_status) { return exit_status == 1 || exit_status == 2; }

}  // namespace

MemberSupervisor::MemberSupervisor(const LiveConfig& config)
    : config_(config),
      directory_lock_(prepare_data_directory(*config.get_config())),
      etcd_(config.get_config()->etcd),
      peers_(config),
      editor_(config, etcd_, peers_) {
  status_.has_data = has_etcd_data(*config.get_config());
  monitor_thread_.emplace([this] { return monitor_member(); });
}

void MemberSupervisor::start_repair_thread() {
  repair_thread_.emplace([this] { return repair_member(); });
}

MemberSupervisor::~MemberSupervisor() {
  repair_thread_.reset();
  monitor_thread_.reset();
  if (process_) process_->stop_process(status_.has_raft_leader ? kShutdownTimeout : Duration::zero());
}

MemberStatus MemberSupervisor::get_status() const {
  const std::scoped_lock lock(status_mutex_);
  MemberStatus status = status_;
  if (read_monotonic_clock() - election_time_ > kClaimElectionCount * config_.get_config()->etcd.election_timeout)
    status.elected_node_name.clear();
  if (status.problem.empty() && status.ledger_state == LedgerState::kDamaged)
    status.problem = "its copy of the ledger is damaged or has a newer format";
  if (status.problem.empty()) status.problem = status.disk_damage;
  status.voter_count = editor_.get_voter_count();
  status.may_stop = status.state == MemberState::kWaiting || status.state == MemberState::kJoining ||
                    (!status.has_raft_leader && read_monotonic_clock() > stall_time_);
  return status;
}

void MemberSupervisor::set_ledger_state(uint64_t start_count, LedgerState state) {
  const std::scoped_lock lock(status_mutex_);
  if (status_.start_count == start_count) status_.ledger_state = state;
}

json MemberSupervisor::execute_command(std::string_view command, const json& arguments) {
  if (command == "stop") return stop_for_round();
  if (command == "add-learner") return editor_.add_learner(arguments.at("name"), arguments.at("cluster_id"));
  if (command == "remove-member") return {{"removed", editor_.remove_dead_member(arguments.at("name"))}};
  if (command == "start") {
    start_for_round(arguments.at("token"), arguments.at("order"));
  } else if (command == "promote-learner") {
    editor_.promote_learner(arguments.at("member_id"));
  } else {
    throw ClusterError(fmt::format("unknown command '{}'", command));
  }
  return json::object();
}

Duration MemberSupervisor::monitor_member() {
  if (const std::unique_lock lock(transition_mutex_, std::try_to_lock); lock && process_) {
    if (const std::optional<int> exit_status = process_->wait_for_exit(Duration::zero())) {
      log_warning("etcd exited", {{"status", *exit_status}});
      stop_member();
      const std::scoped_lock status_lock(status_mutex_);
      if (is_own_failure(*exit_status))
        status_.disk_damage =
            fmt::format("etcd failed on this disk with exit status {}; see the node's log", *exit_status);
    }
  }
  const MemberStatus before = get_status();
  if (before.state == MemberState::kWaiting) return kMonitorInterval;
  std::optional<EtcdStatus> etcd_status;
  bool has_quorum = false;
  try {
    etcd_status = etcd_.fetch_status();
    if (before.state != MemberState::kServing && etcd_status->leader_id != 0 && !etcd_status->is_learner) {
      etcd_.confirm_quorum();
      editor_.refresh_voter_count();
      has_quorum = true;
    }
    if (etcd_status->leader_id != observed_leader_id_) record_election(*etcd_status);
  } catch (const std::exception& error) {
    log_debug("etcd is not available", {{"error", error.what()}});
  }
  record_etcd_status(before.start_count, etcd_status, has_quorum);
  return kMonitorInterval;
}

void MemberSupervisor::record_election(const EtcdStatus& etcd_status) {
  observed_leader_id_ = etcd_status.leader_id;
  std::string node_name;
  if (etcd_status.leader_id != 0 && !etcd_status.is_learner) {
    for (const EtcdMember& member : etcd_.list_members()) {
      if (member.id == etcd_status.leader_id) node_name = member.name;
    }
  }
  log_info("the Raft leader changed", {{"leader", node_name}});
  const std::scoped_lock lock(status_mutex_);
  status_.elected_node_name = node_name;
  election_time_ = read_monotonic_clock();
}

void MemberSupervisor::record_etcd_status(uint64_t start_count, const std::optional<EtcdStatus>& etcd_status,
                                          bool has_quorum) {
  const std::scoped_lock lock(status_mutex_);
  if (status_.start_count != start_count || status_.state == MemberState::kWaiting) return;
  if (has_quorum) {
    status_.state = MemberState::kServing;
    log_info("etcd member is serving", {{"member_id", fmt::format("{:x}", etcd_status->member_id)}});
  }
  etcd_status_ = etcd_status.value_or(EtcdStatus());
  status_.has_raft_leader = status_.state == MemberState::kServing && etcd_status_.leader_id != 0;
  status_.is_raft_leader = status_.has_raft_leader && etcd_status_.leader_id == etcd_status_.member_id;
  if (!status_.has_raft_leader) return;
  status_.raft_term = etcd_status_.raft_term;
  status_.database_bytes = etcd_status_.database_bytes;
  status_.problem.clear();
  stall_time_ = read_monotonic_clock() + kStallElectionCount * config_.get_config()->etcd.election_timeout;
}

Duration MemberSupervisor::repair_member() try {
  const MemberStatus status = get_status();
  if (status.has_raft_leader) {
    repair_backoff_ = {};
    retry_problem_.clear();
    maintain_storage();
    if (status.ledger_state == LedgerState::kLoaded) has_discarded_member_ = false;
    if (status.is_raft_leader && status.has_storage_fault()) transfer_leadership();
    if (status.ledger_state == LedgerState::kDamaged && !has_discarded_member_) discard_damaged_member();
    return kMaintenanceInterval;
  }
  check_free_space();
  if (!status.may_stop) return kRepairInterval;
  const std::vector<NodeStatus> statuses = peers_.fetch_statuses();
  const NodeStatus* leader = find_raft_leader(statuses);
  const bool is_stalled = [&] {
    const std::scoped_lock lock(status_mutex_);
    return read_monotonic_clock() > stall_time_;
  }();
  if (leader != nullptr && status.state == MemberState::kJoining && !is_stalled) {
    promote_member(leader->node);
  } else if (read_monotonic_clock() < next_repair_time_) {
    return kRepairInterval;
  } else if (leader == nullptr) {
    restart_cluster(statuses);
  } else if (status.state != MemberState::kServing && !should_delay_join(*leader, statuses)) {
    join_cluster(leader->node, *leader->member);
  }
  return kRepairInterval;
} catch (const std::exception& error) {
  set_problem(error.what());
  return kRepairInterval;
}

void MemberSupervisor::join_cluster(const ControlNodeAddress& leader, const MemberStatus& leader_status) {
  const auto config = config_.get_config();
  const std::scoped_lock lock(transition_mutex_);
  if (const MemberStatus status = get_status(); !status.may_stop || status.state == MemberState::kServing) return;
  stop_member();
  // The present data is kept unless the disk has space for a new copy.
  const uint64_t needed_bytes = kLogFileBytes + leader_status.database_bytes;
  if (measure_free_space(*config) + measure_etcd_data(*config) < needed_bytes) {
    throw ClusterError(fmt::format("the disk is too full to join: etcd needs {} MiB", needed_bytes >> 20));
  }
  const uint64_t cluster_id = read_cluster_id(get_etcd_directory(*config));
  grant_ = peers_.send_command(leader, "add-learner", {{"name", config->name}, {"cluster_id", cluster_id}});
  delay_next_repair();
  if (measure_free_space(*config) < needed_bytes) std::filesystem::remove_all(get_etcd_directory(*config));
  start_member({.mode = StartMode::kEmpty, .members = grant_.members}, MemberState::kJoining,
               kBaseJoinTimeout + kTransferRate.get_time_for(leader_status.database_bytes));
}

void MemberSupervisor::promote_member(const ControlNodeAddress& leader) {
  {
    const std::scoped_lock lock(status_mutex_);
    if (!etcd_status_.is_learner || etcd_status_.member_id != grant_.member_id ||
        etcd_status_.applied_index < grant_.target_index) {
      return;
    }
  }
  peers_.send_command(leader, "promote-learner", {{"member_id", grant_.member_id}});
}

void MemberSupervisor::restart_cluster(const std::vector<NodeStatus>& statuses) {
  const auto config = config_.get_config();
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
  if (config->name != statuses.front().node.name) {
    if (!statuses.front().member->problem.empty()) set_problem(statuses.front().member->problem);
    return;
  }
  if (!retry_problem_.empty()) {
    next_repair_time_ = read_monotonic_clock() + kRecoveryWindow;
    throw ClusterError(std::exchange(retry_problem_, ""));
  }
  delay_next_repair();
  RestartRound round(peers_, config->nodes);
  RestartPlan plan = plan_restart(round.get_disks());
  const std::string problem = plan.problem.empty() ? "" : plan.problem + "; see 'wovenline control recover'";
  if (!problem.empty()) {
    // etcd also fails for causes that pass, such as a full disk, so the disks that are needed are tried again.
    std::vector<NodeDisk> disks = round.get_disks();
    for (NodeDisk& disk : disks) disk.damage.clear();
    plan = plan_restart(disks);
  }
  if (!plan.problem.empty()) {
    next_repair_time_ = read_monotonic_clock() + kMaxRepairBackoff;
    throw ClusterError(problem);
  }
  log_info("restarting the cluster", {{"newest_node", plan.starter_names.front()},
                                      {"term", plan.newest_disk.last_term},
                                      {"index", plan.newest_disk.last_index},
                                      {"empty_starters", plan.empty_starter_count}});
  retry_problem_ = problem;
  round.execute_plan(plan);
}

void MemberSupervisor::delay_next_repair() {
  repair_backoff_ = std::min(2 * repair_backoff_ + kMaintenanceInterval, kMaxRepairBackoff);
  next_repair_time_ = read_monotonic_clock() + repair_backoff_;
}

void MemberSupervisor::maintain_storage() {
  const auto config = config_.get_config();
  remove_previous_data(*config);
  editor_.refresh_voter_count();
  const EtcdStatus etcd_status = etcd_.fetch_status();
  fsync_monitor_.update_measurement(read_monotonic_clock(), etcd_);
  const bool is_full = is_storage_full(*config, etcd_status);
  {
    const std::scoped_lock lock(status_mutex_);
    if (is_full != status_.is_storage_full) log_warning(is_full ? "storage is full" : "storage is no longer full");
    status_.is_storage_full = is_full;
    status_.is_disk_slow = fsync_monitor_.is_slow();
    status_.fsync_ms = fsync_monitor_.get_mean_ms();
  }
  if (etcd_status.has_space_alarm) recover_from_space_alarm(etcd_, config->etcd, etcd_status);
}

// A full disk stops etcd, and maintain_storage then does not run.
void MemberSupervisor::check_free_space() {
  const auto config = config_.get_config();
  const bool is_full = measure_free_space(*config) < std::max(config->min_free_disk_bytes, kLogFileBytes / 3);
  const std::scoped_lock lock(status_mutex_);
  status_.is_storage_full = is_full;
}

// The node whose member leads Raft claims the ledger, so this moves admission too.
void MemberSupervisor::transfer_leadership() {
  if (read_monotonic_clock() < next_transfer_time_) return;
  const std::vector<EtcdMember> members = etcd_.list_members();
  for (const NodeStatus& status : peers_.fetch_statuses()) {
    const auto member = std::ranges::find(members, status.node.name, &EtcdMember::name);
    if (!status.member || !status.member->can_lead() || member == members.end()) continue;
    log_warning("transferring the leadership because of a storage fault", {{"node", status.node.name}});
    next_transfer_time_ = read_monotonic_clock() + kMinTransferInterval;
    etcd_.call_method("maintenance/transfer-leadership", json{{"targetID", std::to_string(member->id)}}.dump());
    return;
  }
}

// Stops the member, so that it joins again. One node at a time does so, and only while the leader, from which the new
// copy comes, has an intact one and keeps its quorum.
void MemberSupervisor::discard_damaged_member() {
  const auto config = config_.get_config();
  const std::vector<NodeStatus> statuses = peers_.fetch_statuses();
  const NodeStatus* leader = find_raft_leader(statuses);
  if (leader == nullptr || leader->member->ledger_state != LedgerState::kLoaded) return;
  size_t serving_count = 0;
  for (const NodeStatus& status : statuses) {
    if (!status.member) continue;
    if (!status.member->has_raft_leader) return;
    if (status.member->ledger_state == LedgerState::kDamaged && status.node.name < config->name) return;
    ++serving_count;
  }
  if (serving_count <= config->get_majority_count()) return;
  log_warning("replacing the member, whose copy of the ledger is damaged");
  has_discarded_member_ = true;
  const std::scoped_lock lock(transition_mutex_);
  stop_member();
}

void MemberSupervisor::set_problem(const std::string& problem) {
  const std::scoped_lock lock(status_mutex_);
  if (std::exchange(status_.problem, problem) != problem) log_warning("etcd member is waiting", {{"reason", problem}});
}

json MemberSupervisor::stop_for_round() {
  const std::scoped_lock lock(transition_mutex_);
  if (!get_status().may_stop) throw ClusterError("the member has a leader or is still starting");
  stop_member();
  round_token_ = SystemEntropy().draw_integer();
  json reply{{"token", *round_token_}, {"damage", get_status().disk_damage}};
  try {
    if (const std::optional<RaftDiskState> disk = read_disk_state(get_etcd_directory(*config_.get_config())))
      reply["disk"] = *disk;
  } catch (const std::exception& error) {
    reply["damage"] = error.what();
  }
  return reply;
}

void MemberSupervisor::start_for_round(uint64_t token, const StartOrder& order) {
  const auto config = config_.get_config();
  const std::scoped_lock lock(transition_mutex_);
  if (round_token_ != token) throw ClusterError("a newer round has replaced this one");
  const uint64_t byte_count = order.mode == StartMode::kEmpty ? 0 : measure_etcd_data(*config);
  start_member(order, MemberState::kStarting,
               (order.mode == StartMode::kFromDisk ? kBaseStartTimeout : kBaseJoinTimeout) +
                   kStallElectionCount * config->etcd.election_timeout + kDiskLoadRate.get_time_for(byte_count));
}

void MemberSupervisor::start_member(const StartOrder& order, MemberState state, Duration timeout) {
  round_token_.reset();
  process_ = start_etcd(*config_.get_config(), order);
  log_info("etcd started", {{"pid", process_->get_pid()}, {"state", json(state).get<std::string>()}});
  const std::scoped_lock lock(status_mutex_);
  status_ = {.state = state,
             .has_data = true,
             .start_count = status_.start_count + 1,
             .etcd_pid = process_->get_pid(),
             .ledger_state = LedgerState::kLoading};
  etcd_status_ = {};
  stall_time_ = read_monotonic_clock() + timeout;
}

void MemberSupervisor::stop_member() {
  round_token_.reset();
  process_.reset();
  const bool has_data = has_etcd_data(*config_.get_config());
  const std::scoped_lock lock(status_mutex_);
  status_ = {.has_data = has_data,
             .start_count = status_.start_count,
             .disk_damage = status_.disk_damage,
             .problem = status_.problem};
}

}  // namespace wovenline
