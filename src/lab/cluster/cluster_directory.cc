#include "lab/cluster/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include "common/input_error.h"
#include "lab/cluster/node_config.h"
#include "runtime/http/http_message.h"
#include "runtime/operator/config_output.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"

namespace wovenline {

ClusterSecrets generate_cluster_secrets() {
  SystemEntropy entropy;
  return {generate_mesh_key(1, entropy), generate_api_token()};
}

ClusterDirectory::ClusterDirectory(const std::filesystem::path& root, const Scenario& scenario)
    : root_(std::filesystem::absolute(root)), scenario_(scenario) {
  const std::filesystem::path lock_file = root_ / "cluster.lock";
  std::error_code error;
  std::filesystem::create_directories(root_, error);
  if (error) throw InputError("cannot create the directory " + root.string() + ": " + error.message());
  if (std::filesystem::exists(root_ / "nodes") && !std::filesystem::exists(lock_file)) {
    throw InputError((root / "nodes").string() + " exists and is not a cluster's; choose another directory");
  }
  lock_ = FileDescriptor(open(lock_file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!lock_.is_open()) throw InputError("cannot write to " + root.string() + ": " + std::strerror(errno));
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) throw InputError("another cluster is using " + root.string());
  std::filesystem::remove(get_cluster_file(root_));
  std::filesystem::remove_all(root_ / "nodes");
  std::filesystem::create_directory(root_ / "nodes");
}

ClusterDirectory::~ClusterDirectory() {
  std::error_code ignored;
  std::filesystem::remove(get_cluster_file(root_), ignored);
  for (LabNodeIndex node = scenario_.relays.size(); node < get_node_count(scenario_); ++node) {
    std::filesystem::remove_all(get_disk(node), ignored);
    std::filesystem::remove_all(get_old_disk(node), ignored);
  }
}

std::filesystem::path ClusterDirectory::get_node_directory(LabNodeIndex node) const {
  return root_ / "nodes" / encode_percent_escapes(get_node_name(scenario_, node));
}

void ClusterDirectory::write_configuration(const AddressPlan& addresses, const ClusterSecrets& secrets,
                                           bool bypasses_emulator) const {
  save_key_file(root_ / "nodes" / "mesh.keys", {{secrets.mesh_key}});
  write_file_atomically(get_token_file(), secrets.api_token + "\n", {.is_private = true});
  std::vector<RelayContact> members;
  for (RelayIndex relay = 0; relay < scenario_.relays.size(); ++relay)
    members.push_back(make_contact(scenario_, addresses, relay, bypasses_emulator));
  write_members_file(root_ / "nodes" / "members.toml", members);
  for (LabNodeIndex node = 0; node < get_node_count(scenario_); ++node) {
    std::filesystem::create_directory(get_node_directory(node));
    write_toml_file(get_config_file(node), node < scenario_.relays.size()
                                               ? make_relay_config(scenario_, addresses, node, bypasses_emulator)
                                               : make_control_config(scenario_, addresses, node));
  }
}

}  // namespace wovenline
