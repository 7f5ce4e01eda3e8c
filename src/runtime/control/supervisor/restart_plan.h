// Chooses which members restart a cluster that has no quorum, when any disk may be old or empty.
#pragma once

#include "runtime/control/supervisor/etcd_disk.h"

namespace wovenline {

struct NodeDisk {
  std::string node_name;
  std::optional<RaftDiskState> state;
  // Why the disk cannot be read or etcd fails on it; empty if nothing is known against it.
  std::string damage;
};

// Exactly a quorum starts, so that an election needs every vote and no leader can be behind the newest disk.
struct RestartPlan {
  // Those that start from their disks; the newest is first. Empty if no disk can restart the cluster.
  std::vector<std::string> starter_names;
  // The voters that complete the quorum with an empty disk.
  size_t empty_starter_count = 0;
  RaftDiskState newest_disk;
  // Why the plan could lose acknowledged writes, or why there is none. Empty if it is safe.
  std::string problem;
};

// The result is safe only if disks has an element for every node, each taken while all members were stopped.
// A damaged disk counts as an empty one.
RestartPlan plan_restart(const std::vector<NodeDisk>& disks);

}  // namespace wovenline
