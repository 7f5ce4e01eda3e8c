#include "runtime/control/supervisor/member_supervisor.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "net/clocks.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

using nlohmann::json;

// A new Raft leader is noticed within this time, which adds to every failover.
constexpr Duration kMonitorInterval = 40ms;
constexpr Duration kRepairInterval = 100ms;
constexpr Duration kMaintenanceInterval = 500ms;
// An operator's command starts the members within this time of stopping them.
constexpr Duration kOperatorRoundTimeout = 20s;
// A transfer costs an election, so storage whose state keeps changing must not cause many.
constexpr Duration kMinTransferInterval = 10s;
// How soon a leader notices that the others have removed it from their [[nodes]].
constexpr Duration kListingCheckInterval = 3s;
// At least 6 s, which outlasts a short pause of the other nodes.
constexpr size_t kMinIsolatedCheckCount = 3;
// One check could see an election.
constexpr size_t kMinUnsupervisedCheckCount = 2;
// A running voter is stalled after this many election timeouts without a leader.
constexpr int kStallElectionCount = 5;
// The winner of an election claims the ledger in two round trips, which is within this many election timeouts.
constexpr int kClaimElectionCount = 2;
// Followers campaign within two of their election timeouts, which may be longer than this node's.
constexpr int kForcedElectionCount = 4;
// Pessimistic rates, from which the timeouts for loading a disk and for receiving a copy follow.
constexpr DataRate kDiskLoadRate = DataRate::from_mbit_s(400);
constexpr DataRate kTransferRate = DataRate::from_mbit_s(20);
constexpr Duration kBaseStartTimeout = 3s;
constexpr Duration kBaseJoinTimeout = 15s;
// A join that makes progress may take this many times its timeout. It has a limit because it delays other joins.
constexpr int kMaxJoinTimeoutFactor = 20;
// One node joins at a time. Another that waits asks within this time, even if one of its status requests times out.
constexpr Duration kFailedJoinDelay = 1500ms;
// A learner reports a damaged copy for this long before it takes another, so that the leader verifies its own.
constexpr Duration kDamageReportDuration = 3s;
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

Duration estimate_start_timeout(const ControlConfig& config, StartMode mode) {
  return (mode == StartMode::kFromDisk ? kBaseStartTimeout : kBaseJoinTimeout) +
         kStallElectionCount * config.etcd.election_timeout +
         kDiskLoadRate.get_time_for(mode == StartMode::kEmpty ? 0 : measure_etcd_data(config));
}

// One node at a time replaces its member, and only while the leader, from which the new copy comes, can provide one and
// keeps its quorum.
bool may_replace_member(const ControlConfig& config, const std::vector<NodeStatus>& statuses) {
  const NodeStatus* leader = find_raft_leader(statuses);
  if (leader == nullptr || leader->member->ledger_state != LedgerState::kLoaded || leader->member->needs_replacement())
    return false;
  size_t serving_count = 0;
  for (const NodeStatus& status : statuses) {
    if (!status.member) continue;
    if (status.node.name == config.name) continue;
    if (!status.member->has_raft_leader || (status.member->needs_replacement() && status.node.name < config.name))
      return false;
    ++serving_count;
  }
  return serving_count >= config.get_majority_count();
}

bool has_joinable_member(const std::vector<NodeStatus>& statuses) {
  return std::ranges::any_of(statuses, [](const NodeStatus& status) {
    return status.has_raft_leader() && !status.member->is_peer_port_unresponsive;
  });
}

bool has_waiting_node(const std::vector<NodeStatus>& statuses) {
  return std::ranges::any_of(statuses, [](const NodeStatus& status) {
    return status.member && status.member->state == MemberState::kWaiting;
  });
}

bool has_peer_contact(const std::vector<NodeStatus>& statuses, const std::string& own_name) {
  return std::ranges::any_of(statuses,
                             [&](const NodeStatus& status) { return status.member && status.node.name != own_name; });
}

// Whether most of the other nodes that answer cannot forward requests to node_name.
bool is_api_unusable(const std::vector<NodeStatus>& statuses, const std::string& node_name) {
  size_t node_count = 0;
  size_t failure_count = 0;
  for (const NodeStatus& status : statuses) {
    if (!status.member || status.node.name == node_name) continue;
    ++node_count;
    failure_count += status.member->unusable_node_names.count(node_name);
  }
  return 2 * failure_count > node_count;
}

// etcd exits with 1 after a fatal error and with 2 after a panic. Any other end was caused from outside.
bool is_own_failure(int exit_status) { return exit_status == 1 || exit_status == 2; }

}  // namespace

MemberSupervisor::MemberSupervisor(const LiveConfig& config)
    : config_(config),
      directory_lock_(prepare_data_directory(*config.get_config())),
      etcd_(config.get_config()->etcd),
      peers_(config, std::bind_front(&MemberSupervisor::execute_command, this)),
      editor_(config, etcd_, peers_),
      coordinator_(config, peers_) {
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
  stop_member();
}

MemberStatus MemberSupervisor::get_status() const {
  const std::scoped_lock lock(status_mutex_);
  MemberStatus status = status_;
  if (read_monotonic_clock() - election_time_ > kClaimElectionCount * config_.get_config()->etcd.election_timeout)
    status.elected_node_name.clear();
  const auto config = config_.get_config();
  status.node_name = config->name;
  status.listed_peer_urls = list_peer_urls(*config);
  status.incarnation = incarnation_;
  status.user_id = geteuid();
  status.has_ledger_in_memory = status.ledger_state == LedgerState::kLoaded && status.is_copy_trusted;
  if (!status.ledger_damage.empty()) status.ledger_state = LedgerState::kDamaged;
  if (status.problem.empty() && status.ledger_state == LedgerState::kDamaged)
    status.problem = "its copy of the ledger is damaged or has a newer format";
  if (status.problem.empty() && status.is_peer_port_unresponsive)
    status.problem = "etcd accepts no connections on its peer port";
  if (status.problem.empty()) status.problem = status.disk_damage;
  status.voter_count = editor_.get_voter_count();
  status.may_stop = status.state == MemberState::kWaiting || status.state == MemberState::kJoining ||
                    status.has_unreadable_ledger() || (!status.has_raft_leader && read_monotonic_clock() > stall_time_);
  return status;
}

void MemberSupervisor::set_ledger_state(uint64_t start_count, LedgerState state) {
  const std::scoped_lock lock(status_mutex_);
  if (status_.start_count == start_count) status_.ledger_state = state;
}

void MemberSupervisor::set_ledger_audit(uint64_t start_count, const LedgerAudit& audit) {
  const std::scoped_lock lock(status_mutex_);
  if (status_.start_count != start_count || status_.state == MemberState::kWaiting) return;
  if (!audit.damage.empty() && status_.ledger_damage.empty()) {
    log_error("the stored ledger is damaged", {{"reason", audit.damage}});
    if (status_.state == MemberState::kJoining) stall_time_ = read_monotonic_clock() + kDamageReportDuration;
  }
  status_.is_copy_trusted = audit.is_trusted;
  status_.ledger_damage = audit.damage;
  status_.ledger_sequence = audit.last_sequence;
}

json MemberSupervisor::execute_command(std::string_view command, const json& arguments) {
  if (command == "status") return get_status();
  if (command == "stop") {
    require_complete_round(arguments.value("peer_urls", PeerUrls()),
                           arguments.value("empty_nodes", std::set<std::string>()));
    return stop_for_round(arguments.value("is_operator", false));
  }
  if (command == "inspect") {
    const std::scoped_lock lock(transition_mutex_);
    return describe_disk();
  }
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
  check_process();
  const MemberStatus before = get_status();
  if (before.state == MemberState::kWaiting) return kMonitorInterval;
  std::optional<EtcdStatus> etcd_status;
  bool has_quorum = false;
  try {
    etcd_status = etcd_.fetch_status();
    const bool has_served = before.state == MemberState::kServing && before.has_complete_copy;
    if (!has_served && etcd_status->leader_id != 0 && !etcd_status->is_learner) {
      etcd_.confirm_quorum();
      if (before.is_starting_alone) {
        restart_sole_member(before.start_count);
        return kMonitorInterval;
      }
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

void MemberSupervisor::check_process() {
  const std::unique_lock lock(transition_mutex_, std::try_to_lock);
  if (!lock) return;
  const auto config = config_.get_config();
  const MemberState state = get_status().state;
  if (!process_) {
    // The data volume may be mounted after the node has started.
    const bool has_data = has_etcd_data(*config);
    const std::scoped_lock status_lock(status_mutex_);
    status_.has_data = has_data;
  } else if (const std::optional<int> exit_status = process_->wait_for_exit(Duration::zero())) {
    log_warning("etcd exited", {{"status", *exit_status}});
    stop_member();
    const std::scoped_lock status_lock(status_mutex_);
    if (is_own_failure(*exit_status)) {
      // A learner's failure says nothing about the data that it has set aside.
      (state == MemberState::kJoining ? status_.problem : status_.disk_damage) =
          fmt::format("etcd failed on this disk with exit status {}; see the node's log", *exit_status);
    }
  } else if (identify_etcd_directory(*config) != etcd_directory_identity_) {
    log_warning("stopping etcd, because its directory was removed or mounted over");
    stop_member();
  } else if (get_status().has_raft_leader) {
    operator_deadline_ = kDistantPast;
  }
}

void MemberSupervisor::restart_sole_member(uint64_t start_count) {
  const std::scoped_lock lock(transition_mutex_);
  if (!process_ || get_status().start_count != start_count) return;
  const auto config = config_.get_config();
  complete_sole_start(*config, etcd_);
  restart_from_disk(MemberState::kStarting, estimate_start_timeout(*config, StartMode::kAlone));
}

void MemberSupervisor::restart_from_disk(MemberState state, Duration timeout) {
  process_.reset();
  try {
    start_member({.mode = state == MemberState::kJoining ? StartMode::kResumedLearner : StartMode::kFromDisk}, state,
                 timeout);
  } catch (const std::exception&) {
    stop_member();
    throw;
  }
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
    // No member ID is logged, because the cluster's ID, a credential of PeerPortProxy, is a hash of the first ones.
    log_info("etcd member is serving");
  }
  const EtcdStatus current = etcd_status.value_or(EtcdStatus());
  if (etcd_status) status_.member_id = current.member_id;
  if (has_quorum ||
      (status_.state == MemberState::kJoining && current.is_learner && current.applied_index >= target_index_))
    status_.has_complete_copy = true;
  status_.has_raft_leader =
      status_.state == MemberState::kServing && status_.has_complete_copy && current.leader_id != 0;
  status_.is_raft_leader = status_.has_raft_leader && current.leader_id == current.member_id;
  if (!status_.has_raft_leader) return;
  status_.raft_term = current.raft_term;
  status_.database_bytes = current.database_bytes;
  status_.problem.clear();
  stall_time_ = read_monotonic_clock() + kStallElectionCount * config_.get_config()->etcd.election_timeout;
}

Duration MemberSupervisor::repair_member() try {
  const MemberStatus status = get_status();
  check_peer_port(status);
  if (status.state == MemberState::kServing && status.needs_replacement()) discard_damaged_member(status);
  if (get_status().has_raft_leader) {
    maintain_member(get_status());
    if (!status.has_unreadable_ledger() || status.voter_count > 1) return kMaintenanceInterval;
  }
  check_free_space();
  if (!status.may_stop) return kRepairInterval;
  if (status.state == MemberState::kServing && !status.has_raft_leader) replace_stale_connections(status);
  const bool is_joining = status.state == MemberState::kJoining && !check_join_progress();
  const std::vector<NodeStatus> statuses = peers_.fetch_statuses();
  const NodeStatus* leader = find_raft_leader(statuses);
  if (leader == nullptr || has_sole_start_failed(statuses)) {
    coordinator_.restart_cluster(statuses);
  } else if (is_joining) {
    restart_learner_after_snapshot(get_status());
    promote_member(leader->node, get_status());
  } else if (status.state != MemberState::kServing && read_monotonic_clock() >= next_join_time_ &&
             !should_delay_join(*leader, statuses)) {
    join_cluster(leader->node, *leader->member);
  }
  return kRepairInterval;
} catch (const std::exception& error) {
  set_problem(error.what());
  return kRepairInterval;
}

void MemberSupervisor::maintain_member(const MemberStatus& status) {
  join_backoff_ = {};
  if (status.ledger_state == LedgerState::kLoaded) coordinator_.reset_backoff();
  connection_monitor_ = {};
  remove_replaced_data();
  editor_.refresh_voter_count();
  const EtcdStatus etcd_status = etcd_.fetch_status();
  // A node with the ledger appends heartbeats, or claims the ledger, so the commit index must grow.
  if (!status.has_ledger_in_memory) commit_monitor_ = {};
  if (commit_monitor_.add_sample(etcd_status, kMaintenanceInterval) >=
      config_.get_config()->etcd.get_takeover_timeout())
    force_election(status);
  maintain_storage(etcd_status);
  if (isolated_check_count_ > 0 && has_peer_contact(peers_.fetch_statuses(), status.node_name))
    isolated_check_count_ = 0;
  if (status.is_raft_leader) transfer_leadership(status.should_hand_over());
  if (status.is_raft_leader) editor_.update_placeholder_voters();
  take_unsupervised_leadership(status, etcd_status);
}

void MemberSupervisor::join_cluster(const ControlNodeAddress& leader, const MemberStatus& leader_status) {
  const auto config = config_.get_config();
  const std::scoped_lock lock(transition_mutex_);
  const MemberStatus status = get_status();
  if (!status.may_stop || status.state == MemberState::kServing) return;
  // A round that has stopped this member stays valid unless that leader still grants the join.
  if (process_) stop_member();
  if (status.state == MemberState::kJoining) {
    next_join_time_ = read_monotonic_clock() + kFailedJoinDelay + join_backoff_;
    throw ClusterError("its join did not complete, and is repeated after other nodes have had time to join");
  }
  // The present data is kept until the new copy is verified, unless it is an unverified copy itself.
  const uint64_t needed_bytes = kLogFileBytes + leader_status.database_bytes;
  if (measure_free_space(*config) + (has_previous_data(*config) ? measure_etcd_data(*config) : 0) < needed_bytes) {
    throw ClusterError(
        fmt::format("the disk is too full to join: a new copy needs {} MiB of free space", needed_bytes >> 20));
  }
  const uint64_t cluster_id = peers_.fetch_cluster_id({leader.etcd_peer_url});
  const LearnerGrant grant = peers_.send_command(
      leader, "add-learner", {{"name", config->name}, {"cluster_id", read_cluster_id(get_etcd_directory(*config))}});
  const Duration timeout = kBaseJoinTimeout + kTransferRate.get_time_for(leader_status.database_bytes);
  join_backoff_ = extend_repair_backoff(join_backoff_);
  next_join_time_ = read_monotonic_clock() + join_backoff_;
  has_restarted_learner_ = false;
  join_deadline_ = read_monotonic_clock() + kMaxJoinTimeoutFactor * timeout;
  {
    const std::scoped_lock status_lock(status_mutex_);
    target_index_ = grant.target_index;
  }
  start_member({.mode = StartMode::kEmpty, .members = grant.members, .cluster_id = cluster_id}, MemberState::kJoining,
               timeout);
}

// A learner answers no request until it has its copy, so only its files show the progress of the transfer.
bool MemberSupervisor::check_join_progress() {
  const std::filesystem::file_time_type write_time = find_last_etcd_write_time(*config_.get_config());
  const Instant now = read_monotonic_clock();
  const std::scoped_lock lock(status_mutex_);
  if (std::exchange(last_write_time_, write_time) != write_time && status_.state == MemberState::kJoining &&
      !status_.is_copy_trusted && status_.ledger_damage.empty()) {
    stall_time_ = std::max(stall_time_, std::min(now + kBaseJoinTimeout, join_deadline_));
  }
  return now > stall_time_;
}

// etcd serves no client until it has applied its own announcement. If a snapshot covers that entry, it repeats it only
// after 5 s plus two election timeouts, or at its next start.
void MemberSupervisor::restart_learner_after_snapshot(const MemberStatus& status) {
  if (has_restarted_learner_ || status.member_id != 0 || !has_installed_snapshot(*config_.get_config())) return;
  const std::scoped_lock lock(transition_mutex_);
  if (!process_ || get_status().start_count != status.start_count || status.state != MemberState::kJoining) return;
  has_restarted_learner_ = true;
  restart_from_disk(MemberState::kJoining, kBaseJoinTimeout);
}

void MemberSupervisor::promote_member(const ControlNodeAddress& leader, const MemberStatus& status) {
  if (status.state != MemberState::kJoining || !status.is_copy_trusted || status.member_id == promoted_member_id_)
    return;
  remove_replaced_data();
  peers_.send_command(leader, "promote-learner", {{"member_id", status.member_id}});
  promoted_member_id_ = status.member_id;
}

void MemberSupervisor::remove_replaced_data() {
  const std::scoped_lock lock(transition_mutex_);
  if (!get_status().is_copy_trusted) return;
  const auto config = config_.get_config();
  remove_previous_data(*config);
  remove_sole_start_commit_index(get_etcd_directory(*config));
}

void MemberSupervisor::maintain_storage(const EtcdStatus& etcd_status) {
  const auto config = config_.get_config();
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

void MemberSupervisor::check_peer_port(const MemberStatus& status) {
  if (status.state != MemberState::kServing) {
    peer_port_monitor_ = {};
    return;
  }
  peer_port_monitor_.probe_port(*config_.get_config());
  const std::scoped_lock lock(status_mutex_);
  status_.is_peer_port_unresponsive = status_.state == MemberState::kServing && peer_port_monitor_.is_unresponsive();
}

// The node whose member leads Raft claims the ledger, so this moves admission too.
void MemberSupervisor::transfer_leadership(bool has_fault) {
  if (read_monotonic_clock() < std::max(next_transfer_time_, has_fault ? kDistantPast : next_listing_check_time_))
    return;
  const auto config = config_.get_config();
  const std::vector<NodeStatus> statuses = peers_.fetch_statuses();
  next_listing_check_time_ = read_monotonic_clock() + kListingCheckInterval;
  transfer_leadership_if_isolated(statuses, has_fault);
  // One check could see the end of a pause.
  unusable_api_check_count_ = is_api_unusable(statuses, config->name) ? unusable_api_check_count_ + 1 : 0;
  const auto has_better_api = [&](const NodeStatus& candidate) {
    return unusable_api_check_count_ > 1 && std::ranges::none_of(statuses, [&](const NodeStatus& status) {
             return status.member && status.member->unusable_node_names.contains(candidate.node.name);
           });
  };
  // Such a node forwards no request to this one.
  const auto omits_this_node = [&](const NodeStatus& status) {
    if (!status.member) return false;
    const auto url = status.member->listed_peer_urls.find(config->name);
    return url == status.member->listed_peer_urls.end() || url->second != config->get_own_node().etcd_peer_url;
  };
  const std::vector<EtcdMember> members = etcd_.list_members();
  for (const NodeStatus& status : statuses) {
    if (!has_fault && !omits_this_node(status) && !has_better_api(status)) continue;
    const auto member = std::ranges::find(members, status.node.name, &EtcdMember::name);
    if (!status.member || !status.member->can_lead() || member == members.end()) continue;
    log_warning("transferring the leadership",
                {{"node", status.node.name},
                 {"reason", has_fault ? "a fault of this node" : "that node does not list or reach this one"}});
    unusable_api_check_count_ = 0;
    next_transfer_time_ = read_monotonic_clock() + kMinTransferInterval;
    etcd_.call_method("Maintenance/MoveLeader", {member->id});
    return;
  }
}

// etcd has a quorum, so other nodes run, but none can forward a request to this one. Their state is unknown, so each
// member is tried in turn. A healthy node tries each once, so if all are isolated, the leadership ends on such a node.
void MemberSupervisor::transfer_leadership_if_isolated(const std::vector<NodeStatus>& statuses, bool has_fault) {
  const auto config = config_.get_config();
  if (has_peer_contact(statuses, config->name) || ++isolated_check_count_ < kMinIsolatedCheckCount) return;
  std::vector<EtcdMember> members = etcd_.list_members();
  std::erase_if(members, [&](const EtcdMember& member) {
    return member.is_learner || member.name.empty() || member.name == config->name;
  });
  const size_t attempt_count = isolated_check_count_ - kMinIsolatedCheckCount;
  if (members.empty() || (attempt_count >= members.size() && !has_fault)) return;
  const size_t index = attempt_count % members.size();
  log_warning("transferring the leadership", {{"node", members[index].name}, {"reason", "no other node answers"}});
  etcd_.call_method("Maintenance/MoveLeader", {members[index].id});
}

// Only the Raft leader's node changes the membership, so no node can join while its process is frozen. If that process
// ran, it would take the ledger back. So a cut between the two APIs alone moves nothing, and only one node asks.
void MemberSupervisor::take_unsupervised_leadership(const MemberStatus& status, const EtcdStatus& etcd_status) {
  const bool is_unsupervised = is_ledger_leader_ && !status.is_raft_leader && status.can_lead() &&
                               find_raft_leader(peers_.fetch_statuses()) == nullptr;
  unsupervised_check_count_ = is_unsupervised ? unsupervised_check_count_ + 1 : 0;
  if (unsupervised_check_count_ < kMinUnsupervisedCheckCount || read_monotonic_clock() < next_transfer_time_) return;
  const std::vector<EtcdMember> members = etcd_.list_members();
  const auto leader = std::ranges::find(members, etcd_status.leader_id, &EtcdMember::id);
  if (leader == members.end()) return;
  log_warning("requesting the Raft leadership", {{"node", leader->name}, {"reason", "that node does not answer"}});
  next_transfer_time_ = read_monotonic_clock() + kMinTransferInterval;
  peers_.request_raft_leadership(leader->peer_url, etcd_status);
}

// A transfer needs a follower with every entry, so etcd is paused instead, until the others have elected a leader. If
// they cannot, it is elected again.
void MemberSupervisor::force_election(const MemberStatus& status) {
  if (read_monotonic_clock() < next_forced_election_time_) return;
  const size_t follower_count = std::ranges::count_if(peers_.fetch_statuses(), [&](const NodeStatus& node) {
    return node.has_raft_leader() && !node.member->is_raft_leader && node.member->raft_term <= status.raft_term;
  });
  const std::scoped_lock lock(transition_mutex_);
  if (!process_ || follower_count <= status.voter_count / 2) return;
  log_warning("forcing an election, because the member leads but commits nothing");
  process_->send_signal(SIGSTOP);
  std::this_thread::sleep_for(kForcedElectionCount * config_.get_config()->etcd.election_timeout);
  process_->send_signal(SIGCONT);
  commit_monitor_ = {};
  next_forced_election_time_ = read_monotonic_clock() + kMinTransferInterval;
}

// Stops the member, so that it joins again. If no member can be joined, all stop for a restart of the cluster. That
// needs every node, so while one is down they restart in place, once another waits to join or they lack a leader.
void MemberSupervisor::discard_damaged_member(const MemberStatus& own_status) {
  const std::vector<NodeStatus> statuses = peers_.fetch_statuses();
  const bool are_all_ports_stuck = own_status.is_peer_port_unresponsive && !has_joinable_member(statuses);
  if (!are_all_ports_stuck && !may_replace_member(*config_.get_config(), statuses)) return;
  const bool restarts_in_place =
      are_all_ports_stuck && std::ranges::any_of(statuses, [](const NodeStatus& status) { return !status.member; });
  const bool needs_connections =
      own_status.has_raft_leader ? own_status.is_copy_trusted && has_waiting_node(statuses) : own_status.may_stop;
  if (restarts_in_place && (!needs_connections || own_status.has_storage_fault())) return;
  const std::scoped_lock lock(transition_mutex_);
  if (const MemberStatus status = get_status();
      status.start_count != own_status.start_count || !status.needs_replacement())
    return;
  if (restarts_in_place) return restart_member_in_place("no member accepts connections");
  log_warning("replacing the member", {{"reason", own_status.problem}});
  stop_member();
}

void MemberSupervisor::replace_stale_connections(const MemberStatus& own_status) {
  const auto config = config_.get_config();
  const size_t reachable_count = std::ranges::count_if(peers_.fetch_statuses(), [&](const NodeStatus& status) {
    return status.member && status.member->state == MemberState::kServing &&
           (status.node.name == config->name || peers_.reaches_peer_port(status.node));
  });
  if (!connection_monitor_.add_sample(read_monotonic_clock(), reachable_count >= config->get_majority_count(),
                                      config->etcd.election_timeout))
    return;
  const std::scoped_lock lock(transition_mutex_);
  if (const MemberStatus status = get_status();
      process_ && status.start_count == own_status.start_count && !status.has_raft_leader)
    restart_member_in_place("the member has no leader, although new connections reach a quorum");
}

// The disk cannot be old, because this process has run the member on it until now. So the member stays a voter, and
// kServing keeps it from being replaced while it has no leader.
void MemberSupervisor::restart_member_in_place(std::string_view reason) {
  if (!describe_disk().at("damage").get<std::string>().empty()) return;
  log_warning("restarting etcd", {{"reason", reason}});
  peer_port_monitor_ = {};
  restart_from_disk(MemberState::kServing, estimate_start_timeout(*config_.get_config(), StartMode::kFromDisk));
}

void MemberSupervisor::set_problem(const std::string& problem) {
  const std::scoped_lock lock(status_mutex_);
  if (std::exchange(status_.problem, problem) != problem) log_warning("etcd member is waiting", {{"reason", problem}});
}

// A replaced host keeps its former [[nodes]], and would restart the cluster without the disk of its replacement.
void MemberSupervisor::require_complete_round(const PeerUrls& sender_urls,
                                              const std::set<std::string>& empty_node_names) {
  const auto config = config_.get_config();
  // A list whose further nodes are all empty names replacements, and is newer than that of a node that still runs.
  const PeerUrls own_urls = list_peer_urls(*config);
  PeerUrls urls_with_data = sender_urls;
  for (const std::string& name : empty_node_names) urls_with_data.erase(name);
  if (get_status().state == MemberState::kServing && find_omitted_node(sender_urls, own_urls) &&
      !find_omitted_node(urls_with_data, own_urls))
    return;
  if (const auto name = find_omitted_node(own_urls, sender_urls))
    throw ClusterError(fmt::format("refusing a restart by a sender whose [[nodes]] omits node '{}' at {}", *name,
                                   config->find_node(*name)->etcd_peer_url));
}

json MemberSupervisor::stop_for_round(bool is_operator) {
  const std::scoped_lock lock(transition_mutex_);
  if (is_operator) operator_deadline_ = read_monotonic_clock() + kOperatorRoundTimeout;
  if (!is_operator && read_monotonic_clock() < operator_deadline_)
    throw ClusterError("an operator's command is restarting the cluster");
  if (!get_status().may_stop) throw ClusterError("the member has a leader or is still starting");
  stop_member();
  round_token_ = SystemEntropy().draw_integer();
  json reply = describe_disk();
  reply["token"] = *round_token_;
  return reply;
}

void MemberSupervisor::start_for_round(uint64_t token, StartOrder order) {
  const auto config = config_.get_config();
  const std::scoped_lock lock(transition_mutex_);
  if (round_token_ != token) throw ClusterError("a newer round has replaced this one");
  if (order.mode == StartMode::kEmpty) {
    std::vector<std::string> peer_urls;
    std::ranges::transform(order.members, std::back_inserter(peer_urls), &EtcdMember::peer_url);
    order.cluster_id = peers_.fetch_cluster_id(peer_urls);
  }
  try {
    start_member(order, MemberState::kStarting, order.timeout_factor * estimate_start_timeout(*config, order.mode));
  } catch (const std::system_error& error) {
    const std::scoped_lock status_lock(status_mutex_);
    if (order.mode == StartMode::kFromDisk || order.mode == StartMode::kAlone)
      status_.disk_damage = fmt::format("etcd cannot start on this disk: {}", error.what());
    throw;
  }
}

json MemberSupervisor::describe_disk() const {
  json reply{{"damage", get_status().get_disk_damage()}};
  try {
    if (const std::optional<RaftDiskState> disk = read_disk_state(select_restart_directory(*config_.get_config()))) {
      reply["disk"] = *disk;
      if (!disk->log_damage.empty()) reply["damage"] = disk->log_damage;
    }
  } catch (const std::exception& error) {
    reply["damage"] = error.what();
  }
  return reply;
}

void MemberSupervisor::start_member(const StartOrder& order, MemberState state, Duration timeout) {
  round_token_.reset();
  std::unique_ptr<ChildProcess> process = start_etcd(*config_.get_config(), order);
  if (!config_.get_config()->tls) peer_port_proxy_.emplace(config_, peers_);
  process_ = std::move(process);
  etcd_directory_identity_ = identify_etcd_directory(*config_.get_config());
  log_info("etcd started", {{"pid", process_->get_pid()}, {"state", json(state).get<std::string>()}});
  const std::scoped_lock lock(status_mutex_);
  status_ = {.state = state,
             .has_data = true,
             .start_count = status_.start_count + 1,
             .etcd_pid = process_->get_pid(),
             .ledger_state = LedgerState::kLoading,
             .is_starting_alone = order.mode == StartMode::kAlone};
  stall_time_ = read_monotonic_clock() + timeout;
}

void MemberSupervisor::stop_member() {
  round_token_.reset();
  process_.reset();
  peer_port_proxy_.reset();
  // A killed etcd leaves its sockets, which some backup tools cannot copy.
  std::error_code error;
  std::filesystem::remove(config_.get_config()->etcd.client_socket, error);
  std::filesystem::remove(config_.get_config()->etcd.peer_socket, error);
  const std::string disk_damage = get_status().get_disk_damage();
  const bool has_data = has_etcd_data(*config_.get_config());
  const std::scoped_lock lock(status_mutex_);
  status_ = {
      .has_data = has_data, .start_count = status_.start_count, .disk_damage = disk_damage, .problem = status_.problem};
}

}  // namespace wovenline
