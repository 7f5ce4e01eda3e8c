// Reads the Raft state of a stopped etcd member from its write-ahead log and snapshot files.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "runtime/control/supervisor/etcd_client.h"

namespace wovenline {

struct RaftDiskState {
  uint64_t cluster_id = 0;
  MemberId member_id = 0;
  uint64_t last_term = 0;
  uint64_t last_index = 0;
  // As of the last entry that this disk knows to be committed, which is the configuration that etcd restarts with.
  std::set<MemberId> voters;
  uint64_t commit_index = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RaftDiskState, cluster_id, member_id, last_term, last_index, voters,
                                                commit_index)

// Returns nullopt if etcd_directory holds no log. A torn last record is ignored, as etcd ignores it.
// Throws ClusterError for other damage.
std::optional<RaftDiskState> read_disk_state(const std::filesystem::path& etcd_directory);

// Reads only the head of the log. Returns 0 if there is none, or if it is damaged.
uint64_t read_cluster_id(const std::filesystem::path& etcd_directory);

}  // namespace wovenline
