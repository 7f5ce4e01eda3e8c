// The members of the mesh and the newest advert of each, as one router knows them.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "routing/routing_message.h"
#include "routing/topology.h"

namespace wovenline {

enum class UpdateResult : uint8_t {
  kApplied,
  kObsolete,
  // The delta starts after the stored version.
  kMissingBase,
  kMissingFullAdvert,
};

class LinkStateDatabase {
 public:
  // The owner is node 0.
  explicit LinkStateDatabase(const RelayContact& self);

  // Seeds never expire. The contact in a relay's own advert takes precedence.
  void add_member(Instant now, const RelayContact& contact, bool is_seed);
  // Replaces the list of the control nodes. Its members do not expire either.
  void set_listed_members(Instant now, std::span<const RelayContact> contacts);
  // update is from another origin than the owner.
  UpdateResult apply_update(Instant now, const AdvertUpdate& update);
  void store_advert(Instant now, std::shared_ptr<const Advert> advert);

  // Brings the directory and reachability up to date, expires dead members and returns the new view. local_advert
  // holds the owner's links as measured, which can be ahead of its stored advert.
  std::shared_ptr<const Topology> build_topology(Instant now, std::shared_ptr<const Advert> local_advert,
                                                 std::shared_ptr<const TrafficPolicy> policy = nullptr);

  // The owner's children in the shortest-hop tree from origin.
  // Returns false if no stored links lead from origin to the owner.
  bool list_children(RelayId origin, std::vector<RelayId>& children) const;
  // True if the owner would not reach neighbour without its link to it.
  bool is_bridge(RelayId neighbour) const;

  // Null if no advert of origin has arrived.
  const Advert* find_advert(RelayId origin) const;
  // The adverts of the relays that were reachable at the last build_topology.
  std::vector<VersionNotice> list_versions() const;
  size_t get_member_count() const { return adverts_.size(); }

 private:
  struct Member {
    Instant last_live_time;
    bool is_seed = false;
    NodeSet successors;
    NodeSet predecessors;
    bool is_listed = false;
  };

  // Returns kNoNode if the table is full.
  NodeIndex intern_relay(Instant now, RelayId relay);
  void index_link(Instant now, NodeIndex node, const LinkAdvert& link);
  void replace_advert(NodeIndex node, std::shared_ptr<const Advert> advert);
  // Replaces level with the successors of its nodes that are not in visited, and adds them to visited.
  void advance_level(NodeSet& level, NodeSet& visited, NodeSet& scratch) const;
  void select_first_hops(NodeIndex root, NodeSet& hops) const;
  NodeSet find_reachable(NodeSet first_hops) const;
  void remove_expired_members(Instant now);
  void rebuild_directory();

  Directory directory_;
  // Null while directory_ has changes that no topology has.
  std::shared_ptr<const Directory> shared_directory_;
  AdvertTable adverts_;
  std::vector<Member> members_;
  // The size of every NodeSet.
  size_t node_capacity_ = 0;
  NodeSet reachable_;
  // Kept between calls of list_children to avoid allocation.
  mutable NodeSet level_;
  mutable NodeSet visited_;
  mutable NodeSet scratch_;
  mutable std::vector<NodeIndex> gateways_;
};

}  // namespace wovenline
