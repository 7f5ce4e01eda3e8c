// The files of one cluster: keys, and for each node its configuration, log and disk.
#pragma once

#include <filesystem>

#include "lab/addressing/address_plan.h"
#include "lab/addressing/machine_layout.h"
#include "net/file_descriptor.h"
#include "wire/mesh_keys.h"

namespace wovenline {

struct ClusterSecrets {
  MeshKey mesh_key;
  std::string api_token;
};

ClusterSecrets generate_cluster_secrets();

class ClusterDirectory {
 public:
  // Creates and locks root, and removes an earlier cluster's files. Throws InputError if another cluster uses root, or
  // if that would remove files that no cluster wrote. scenario outlives the object.
  ClusterDirectory(const std::filesystem::path& root, const Scenario& scenario);
  // Removes cluster.json and the control nodes' disks. Logs and configurations stay.
  ~ClusterDirectory();

  // Writes the keys, and the configuration of each node.
  void write_configuration(const AddressPlan& addresses, const ClusterSecrets& secrets, bool bypasses_emulator) const;

  const std::filesystem::path& get_root() const { return root_; }
  std::filesystem::path get_token_file() const { return root_ / "nodes" / "api.token"; }
  std::filesystem::path get_log_file(const std::string& program) const { return root_ / "nodes" / (program + ".log"); }
  std::filesystem::path get_config_file(LabNodeIndex node) const { return get_node_directory(node) / "config.toml"; }
  std::filesystem::path get_log_file(LabNodeIndex node) const { return get_node_directory(node) / "log"; }
  std::filesystem::path get_clock_state_file(LabNodeIndex node) const {
    return get_node_directory(node) / "clock_state";
  }
  std::filesystem::path get_clock_offset_file(LabNodeIndex node) const {
    return get_node_directory(node) / "clock_offset";
  }
  std::filesystem::path get_disk(LabNodeIndex node) const { return get_node_directory(node) / "disk"; }
  std::filesystem::path get_old_disk(LabNodeIndex node) const { return get_node_directory(node) / "old_disk"; }

 private:
  std::filesystem::path get_node_directory(LabNodeIndex node) const;

  std::filesystem::path root_;
  const Scenario& scenario_;
  FileDescriptor lock_;
};

inline std::filesystem::path get_cluster_file(const std::filesystem::path& root) { return root / "cluster.json"; }

}  // namespace wovenline
