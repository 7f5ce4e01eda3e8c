// Changes etcd's membership on behalf of other nodes. They ask the Raft leader's node, which serializes the changes.
#pragma once

#include <atomic>

#include "runtime/control/supervisor/peer_client.h"

namespace wovenline {

// What a node needs to start as a learner.
struct LearnerGrant {
  MemberId member_id = 0;
  std::vector<EtcdMember> members;
  // The learner has every acknowledged write once it has applied this index.
  uint64_t target_index = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LearnerGrant, member_id, members, target_index)

// Thread-safe. Every method throws ClusterError.
class MembershipEditor {
 public:
  // The references outlive the editor.
  MembershipEditor(const LiveConfig& config, EtcdClient& etcd, PeerClient& peers)
      : config_(config), etcd_(etcd), peers_(peers) {}

  // Replaces the node's member by a learner with a new ID. cluster_id is that of the node's disk, or 0.
  LearnerGrant add_learner(const std::string& node_name, uint64_t cluster_id);
  void promote_learner(MemberId member_id);
  // Removes the member of a node that does not answer. Returns false if there is no such member.
  bool remove_dead_member(const std::string& node_name);
  // If a majority of the nodes vote but their quorum is smaller than that, adds a voter for an absent node, which
  // raises the quorum. That voter never runs, so it has no name. A join of its node moves it to another absent node,
  // if it is still needed. It is removed when its node leaves [[nodes]].
  void update_placeholder_voters();

  // It falls before this node removes a voter, and otherwise follows refresh_voter_count.
  size_t get_voter_count() const { return voter_count_; }
  void refresh_voter_count();

 private:
  std::vector<EtcdMember> list_current_members();
  // Returns false if every node has a member.
  bool add_placeholder();
  void remove_member(const EtcdMember& member, size_t voter_count);
  void require_no_other_join(const std::string& node_name);

  const LiveConfig& config_;
  EtcdClient& etcd_;
  PeerClient& peers_;
  std::mutex mutex_;
  std::atomic<size_t> voter_count_ = 0;
  // The node that last got a grant, and when.
  std::string granted_node_name_;
  Instant grant_time_ = kDistantPast;
  // Since when a placeholder has been needed.
  std::optional<Instant> minority_quorum_time_;
};

}  // namespace wovenline
