// Starts the local etcd member and manages its directory.
#pragma once

#include "runtime/control/supervisor/etcd_client.h"
#include "runtime/support/child_process.h"

namespace wovenline {

enum class StartMode : uint8_t {
  // As a member of a new cluster.
  kBootstrap,
  // With an empty disk, as one of `members`.
  kEmpty,
  kFromDisk,
  // From the disk, as the only member. Entries that the disk does not know to be committed are dropped.
  kAlone,
};

struct StartOrder {
  StartMode mode = StartMode::kFromDisk;
  // For kEmpty.
  std::vector<EtcdMember> members;
  // For kBootstrap: random, so that each cluster has its own ID.
  std::string cluster_token;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StartOrder, mode, members, cluster_token)

std::filesystem::path get_etcd_directory(const ControlConfig& config);

// etcd reads each of its flags from an ETCD_* variable too, which could move its log or turn off fsync. Call this
// before the process has other threads.
void remove_etcd_variables();

// Creates and locks the data directory, and checks the etcd program's version. Throws InputError.
// The lock lasts as long as the result.
FileDescriptor prepare_data_directory(const ControlConfig& config);

// For kEmpty, the present data is set aside until remove_previous_data.
std::unique_ptr<ChildProcess> start_etcd(const ControlConfig& config, const StartOrder& order);
void remove_previous_data(const ControlConfig& config);

bool has_etcd_data(const ControlConfig& config);
uint64_t measure_etcd_data(const ControlConfig& config);
uint64_t measure_free_space(const ControlConfig& config);

}  // namespace wovenline
