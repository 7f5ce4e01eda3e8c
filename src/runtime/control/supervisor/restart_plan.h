// Chooses which members restart a cluster that has no quorum, when any disk may be old or empty.
#pragma once

#include "runtime/control/supervisor/etcd_disk.h"

namespace wovenline {

struct NodeDisk {
  std::string node_name;
  std::optional<RaftDiskState> state;
  // Why the disk cannot be read or etcd fails on it; empty if nothing is known against it.
  std::string damage;
  // The node's etcd_peer_url in the configuration.
  std::string peer_url;
  // The recent rounds that started this disk and elected no leader. Disks with fewer are preferred where that is safe.
  size_t failed_start_count = 0;

  bool may_have_ledger() const { return state ? state->has_leader_entries() : !damage.empty(); }
};

// Exactly a quorum starts, so that an election needs every vote and no leader can be behind the newest disk.
struct RestartPlan {
  // Those that start from their disks; the newest is first. Empty if no disk can restart the cluster.
  std::vector<std::string> starter_names;
  // The voters that complete the quorum with an empty disk.
  size_t empty_starter_count = 0;
  // If no quorum can form, the only starter becomes the only member, and the others join it.
  bool starts_alone = false;
  RaftDiskState newest_disk;
  // Why the plan could lose acknowledged writes, or why there is none. Empty if it is safe.
  std::string problem;

  void start_alone();
};

// The result is safe only if disks has an element for every node, each taken while all members were stopped.
// A damaged disk counts as an empty one.
RestartPlan plan_restart(std::vector<NodeDisk> disks);

}  // namespace wovenline
