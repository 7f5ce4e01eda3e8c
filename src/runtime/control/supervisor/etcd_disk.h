// Reads the Raft state of an etcd member from its files, and prepares those files for a start.
#pragma once

#include <filesystem>
#include <map>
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
  // Above last_index if damage hides committed entries.
  uint64_t commit_index = 0;
  // As of last_index. They may have acknowledged writes, because a disk records a commit only with the next entry.
  std::set<MemberId> last_voters;
  // Where the members dial each other after a start from this disk.
  std::map<MemberId, std::string> peer_urls;
  uint64_t snapshot_index = 0;
  // See DatabasePosition. The index is above last_index if the log was copied before the database.
  uint64_t database_index = 0;
  uint64_t database_revision = 0;
  // True between begin_sole_start and end_sole_start.
  bool is_sole_start_pending = false;
  // The commit index before a start alone, until the member has loaded the ledger or another member votes; else 0.
  // Such a start commits the whole log and adds to it, but acknowledges nothing.
  uint64_t commit_index_before_sole_start = 0;
  // Why the log is readable only up to last_index, or would be replayed only in part; empty if it is intact.
  std::string log_damage;

  // False if the disk has only the entries that `bootstrap` writes, and so no ledger.
  bool has_leader_entries() const;
  // The last entry that this disk knows a quorum of the cluster to have committed.
  uint64_t get_quorum_commit_index() const {
    return commit_index_before_sole_start > 0 ? commit_index_before_sole_start : commit_index;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RaftDiskState, cluster_id, member_id, last_term, last_index, voters,
                                                commit_index, last_voters, peer_urls, database_index, database_revision,
                                                is_sole_start_pending, commit_index_before_sole_start, log_damage)

// Returns nullopt if etcd_directory holds no log. A torn last write is ignored, as etcd ignores it.
// Throws ClusterError for damage other than that of log_damage.
std::optional<RaftDiskState> read_disk_state(const std::filesystem::path& etcd_directory);

// Reads only the head of the log. Returns 0 if there is none, or if it is damaged.
uint64_t read_cluster_id(const std::filesystem::path& etcd_directory);

// Writes the log of a member without entries, which then waits for the leader to contact it. Without a log, etcd would
// resolve and query every member, and take its ID from the first list that it gets, however old.
void create_empty_log(const std::filesystem::path& etcd_directory, uint64_t cluster_id, MemberId member_id);

// Prepares a stopped member for --force-new-cluster, which reuses the indexes after the log's commit index although the
// database may have applied them. It extends the log to the database's index with empty entries, and commits all of it.
void begin_sole_start(const std::filesystem::path& etcd_directory);
// Call it once a snapshot covers that log, so that no other member replays it.
void end_sole_start(const std::filesystem::path& etcd_directory);
// Call it once the member has loaded the ledger. See RaftDiskState::commit_index_before_sole_start.
void remove_sole_start_commit_index(const std::filesystem::path& etcd_directory);

}  // namespace wovenline
