// Starts the local etcd member and manages its directory.
#pragma once

#include "runtime/control/supervisor/etcd_disk.h"
#include "runtime/support/child_process.h"

namespace wovenline {

enum class StartMode : uint8_t {
  // As a member of a new cluster.
  kBootstrap,
  // With an empty disk, as one of `members`.
  kEmpty,
  kFromDisk,
  // From the disk, as the only member. It keeps every entry of its log. See complete_sole_start.
  kAlone,
  // From the files of the learner that has just been stopped, even if etcd.previous exists.
  kResumedLearner,
};

struct StartOrder {
  StartMode mode = StartMode::kFromDisk;
  // For kEmpty.
  std::vector<EtcdMember> members;
  // For kBootstrap: random, so that each cluster has its own ID.
  std::string cluster_token;
  // Multiplies the time that the member has to find a leader.
  int timeout_factor = 1;
  // For kEmpty. The starting node sets it.
  uint64_t cluster_id = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StartOrder, mode, members, cluster_token, timeout_factor)

std::filesystem::path get_etcd_directory(const ControlConfig& config);

// etcd reads each of its flags from an ETCD_* variable too, which could move its log or turn off fsync. Call this
// before the process has other threads.
void remove_etcd_variables();

// Creates and locks the data directory, and checks the etcd program's version. Throws InputError.
// The lock lasts as long as the result.
FileDescriptor prepare_data_directory(const ControlConfig& config);

// For kEmpty, the present data is set aside until remove_previous_data. If earlier data is still set aside, the present
// data has never been verified, and is deleted instead.
std::unique_ptr<ChildProcess> start_etcd(const ControlConfig& config, const StartOrder& order);
// Whether a member that started empty has received a snapshot, and has made it its database.
bool has_installed_snapshot(const ControlConfig& config);

bool has_previous_data(const ControlConfig& config);
void remove_previous_data(const ControlConfig& config);
// The directory that a start from disk uses: the one that was set aside, if its replacement has not become a voter's.
std::filesystem::path select_restart_directory(const ControlConfig& config);

// Call it once a member that started with kAlone leads. It records the node's present etcd_peer_url and waits for a
// snapshot. After the next start, with kFromDisk, joining members then get a copy of the database instead of the log.
void complete_sole_start(const ControlConfig& config, EtcdClient& etcd);

// The device and inode of the directory, which change if it is replaced or mounted over. Both are 0 if it is missing.
std::pair<dev_t, ino_t> identify_etcd_directory(const ControlConfig& config);
bool has_etcd_data(const ControlConfig& config);
uint64_t measure_etcd_data(const ControlConfig& config);
std::filesystem::file_time_type find_last_etcd_write_time(const ControlConfig& config);
uint64_t measure_free_space(const ControlConfig& config);

}  // namespace wovenline
