// `init` and `keys`.
#include <iostream>
#include <memory>

#include "cli/command.h"
#include "runtime/operator/key_rotation.h"
#include "runtime/operator/mesh_initializer.h"
#include "runtime/support/key_file.h"

namespace wovenline {
namespace {

void register_init(Command command) {
  const auto host_file = std::make_shared<std::string>();
  const auto output_directory = std::make_shared<std::string>();
  command.add_required_option("hosts", *host_file, "A TOML file of [[relays]] and [[controls]]");
  command.add_required_option("--out", *output_directory, "Receives the secrets, and nodes/NAME for each node");
  command.set_action([host_file, output_directory] {
    initialize_mesh(load_host_list(*host_file), *output_directory, std::cout);
    return 0;
  });
}

void register_key_step(Command command, const std::function<std::string(MeshKeys&)>& apply_step) {
  const auto key_file = std::make_shared<std::string>();
  command.add_required_option("key_file", *key_file, "The mesh key file to change");
  command.set_action([key_file, apply_step] {
    MeshKeys keys = load_key_file(*key_file);
    const std::string message = apply_step(keys);
    // Replacing a symbolic link would leave the file that the nodes read unchanged.
    save_key_file(std::filesystem::canonical(*key_file), keys);
    std::cout << message << '\n';
    return 0;
  });
}

}  // namespace

void register_deployment_command(Command root) {
  register_init(root.add_subcommand("init", "Write keys, certificates and configurations for a list of hosts"));
  Command keys = root.add_subcommand("keys", "Rotate the mesh key in three steps");
  register_key_step(keys.add_subcommand("add", "Add a key that is accepted but not yet used"), [](MeshKeys& mesh_keys) {
    SystemEntropy entropy;
    return add_next_key(mesh_keys, entropy);
  });
  register_key_step(keys.add_subcommand("activate", "Start using the added key"), activate_next_key);
  register_key_step(keys.add_subcommand("retire", "Remove the old key"), retire_old_keys);
}

}  // namespace wovenline
