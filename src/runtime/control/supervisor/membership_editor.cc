#include "runtime/control/supervisor/membership_editor.h"

#include <fmt/format.h>

#include "net/clocks.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

// A node reports that it is joining within this time after its grant.
constexpr Duration kGrantTimeout = 2s;
// A node that runs asks to join within this time, which makes a placeholder needless.
constexpr Duration kPlaceholderDelay = 3s;
// With a placeholder, one crash ends the quorum, so a running join gets the time that the largest ledger needs.
constexpr Duration kPlaceholderDelayDuringJoin = 20s;

size_t count_voters(const std::vector<EtcdMember>& members) {
  return std::count_if(members.begin(), members.end(), [](const EtcdMember& member) { return !member.is_learner; });
}

bool is_placeholder(const EtcdMember& member) { return !member.is_learner && member.name.empty(); }

bool needs_placeholder(size_t voter_count, const ControlConfig& config) {
  return voter_count >= config.get_majority_count() && !config.is_quorum_a_majority(voter_count);
}

bool is_joining(const NodeStatus& status) { return status.member && status.member->state == MemberState::kJoining; }

bool belongs_to_node(const EtcdMember& member, const std::string& node_name, const ControlConfig& config) {
  const ControlNodeAddress* node = config.find_node(node_name);
  return member.name == node_name || (node != nullptr && member.peer_url == node->etcd_peer_url);
}

}  // namespace

LearnerGrant MembershipEditor::add_learner(const std::string& node_name, uint64_t cluster_id) {
  const auto config = config_.get_config();
  const ControlNodeAddress* node = config->find_node(node_name);
  if (node == nullptr) throw ClusterError(fmt::format("node '{}' is not in this node's [[nodes]]", node_name));
  // A node stops its member before it asks, so a request for a running one comes from a copy or a replaced host.
  if (const NodeStatus status = peers_.fetch_status(*node);
      status.member && status.member->state != MemberState::kWaiting)
    throw ClusterError(fmt::format("another process runs node '{}', at {}", node_name, node->url));
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) throw ClusterError("another membership change is in progress");
  const EtcdStatus own_status = etcd_.fetch_status();
  if (cluster_id != 0 && cluster_id != own_status.cluster_id) {
    throw ClusterError(
        fmt::format("the data of '{}' belongs to another cluster; move it away to join this one", node_name));
  }
  std::vector<EtcdMember> members = list_current_members();
  const auto is_foreign_learner = [&](const EtcdMember& member) {
    return member.is_learner && !belongs_to_node(member, node_name, *config);
  };
  if (std::any_of(members.begin(), members.end(), is_foreign_learner)) {
    require_no_other_join(node_name);
    members = list_current_members();
  }
  // etcd allows one learner, so one that was abandoned goes too.
  for (const EtcdMember& member : members) {
    if (member.is_learner) remove_member(member, count_voters(members));
  }
  for (const EtcdMember& member : members) {
    if (member.is_learner || !belongs_to_node(member, node_name, *config)) continue;
    if (member.id == own_status.member_id) throw ClusterError("a node cannot replace its own running member");
    // The join may fail, and changes would be refused until the next placeholder.
    if (is_placeholder(member) && needs_placeholder(count_voters(members) - 1, *config)) add_placeholder();
    remove_member(member, count_voters(etcd_.list_members()));
  }
  const MemberId member_id = etcd_.add_member(node->etcd_peer_url, /*is_learner=*/true);
  granted_node_name_ = node_name;
  grant_time_ = read_monotonic_clock();
  return {.member_id = member_id, .members = etcd_.list_members(), .target_index = etcd_.fetch_status().raft_index};
}

void MembershipEditor::promote_learner(MemberId member_id) {
  const std::scoped_lock lock(mutex_);
  etcd_.call_method("Cluster/MemberPromote", {member_id});
  voter_count_ = count_voters(etcd_.list_members());
}

bool MembershipEditor::remove_dead_member(const std::string& node_name) {
  require_no_running_member(peers_.fetch_statuses(), node_name);
  const std::scoped_lock lock(mutex_);
  const std::vector<EtcdMember> members = list_current_members();
  for (const EtcdMember& member : members) {
    if (!belongs_to_node(member, node_name, *config_.get_config())) continue;
    remove_member(member, count_voters(members));
    return true;
  }
  return false;
}

void MembershipEditor::update_placeholder_voters() {
  const auto config = config_.get_config();
  const auto is_obsolete = [&](const EtcdMember& member) {
    return is_placeholder(member) &&
           std::ranges::count(config->nodes, member.peer_url, &ControlNodeAddress::etcd_peer_url) == 0;
  };
  std::vector<EtcdMember> members = etcd_.list_members();
  const Instant now = read_monotonic_clock();
  minority_quorum_time_ = needs_placeholder(count_voters(members), *config)
                              ? std::optional(minority_quorum_time_.value_or(now))
                              : std::nullopt;
  const Duration delay = now - minority_quorum_time_.value_or(now);
  if (delay <= kPlaceholderDelay && std::ranges::none_of(members, is_obsolete)) return;
  const std::vector<NodeStatus> statuses = peers_.fetch_statuses();
  const size_t serving_count = std::ranges::count_if(statuses, &NodeStatus::has_raft_leader);

  const std::scoped_lock lock(mutex_);
  members = list_current_members();
  const size_t voter_count = count_voters(members);
  if (const auto obsolete = std::ranges::find_if(members, is_obsolete); obsolete != members.end())
    return remove_member(*obsolete, voter_count);
  if (delay <= kPlaceholderDelayDuringJoin && std::ranges::any_of(statuses, is_joining)) return;
  if (!needs_placeholder(voter_count, *config) || serving_count < voter_count || add_placeholder()) return;
  // A node that crashes during its join leaves a learner at the only address that a placeholder can take.
  const auto learner = std::ranges::find(members, true, &EtcdMember::is_learner);
  for (const NodeStatus& status : statuses) {
    if (learner != members.end() && !status.member && belongs_to_node(*learner, status.node.name, *config))
      remove_member(*learner, voter_count);
  }
}

bool MembershipEditor::add_placeholder() {
  const auto config = config_.get_config();
  const std::vector<EtcdMember> members = etcd_.list_members();
  for (const ControlNodeAddress& node : config->nodes) {
    if (std::ranges::any_of(members, [&](const auto& member) { return belongs_to_node(member, node.name, *config); }))
      continue;
    log_info("adding a placeholder voter", {{"node", node.name}});
    etcd_.add_member(node.etcd_peer_url, /*is_learner=*/false);
    return true;
  }
  return false;
}

void MembershipEditor::refresh_voter_count() {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) voter_count_ = count_voters(etcd_.list_members());
}

// etcd 3.4 lists members from local state, which the linearizable read brings up to date.
std::vector<EtcdMember> MembershipEditor::list_current_members() {
  etcd_.confirm_quorum();
  return etcd_.list_members();
}

void MembershipEditor::remove_member(const EtcdMember& member, size_t voter_count) {
  if (!member.is_learner) voter_count_ = voter_count - 1;
  log_info("removing etcd member", {{"name", member.name}, {"peer_url", member.peer_url}});
  etcd_.remove_member(member.id);
}

// One node at a time loses its vote, so that a quorum of the voters stays a majority of the nodes.
void MembershipEditor::require_no_other_join(const std::string& node_name) {
  if (granted_node_name_ != node_name && read_monotonic_clock() - grant_time_ < kGrantTimeout) {
    throw ClusterError(fmt::format("node '{}' is joining first", granted_node_name_));
  }
  for (const NodeStatus& status : peers_.fetch_statuses()) {
    if (status.node.name != node_name && is_joining(status)) {
      throw ClusterError(fmt::format("node '{}' is joining first", status.node.name));
    }
  }
}

}  // namespace wovenline
