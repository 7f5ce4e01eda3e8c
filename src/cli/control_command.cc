#include <fmt/format.h>

#include <iostream>
#include <memory>

#include "cli/command.h"
#include "common/input_error.h"
#include "runtime/control/control_process.h"
#include "runtime/control/supervisor/operator_commands.h"
#include "runtime/control/supervisor/peer_client.h"
#include "runtime/operator/certificates.h"
#include "runtime/support/signal_receiver.h"

namespace wovenline {
namespace {

struct ControlArguments {
  std::string config_file;
  bool check_only = false;
  uint32_t timeout_s = 60;
  std::string dead_node_name;
  bool assume_yes = false;

  ControlConfig load_config() const {
    if (config_file.empty()) throw InputError("--config is required");
    return load_control_config(config_file);
  }
  Duration get_timeout() const { return std::chrono::seconds(timeout_s); }
};

bool ask_for_confirmation() {
  fmt::print("Type 'yes' to continue: ");
  std::fflush(stdout);
  std::string answer;
  return std::cin >> answer && answer == "yes";
}

}  // namespace

void register_control_command(Command root) {
  const auto arguments = std::make_shared<ControlArguments>();
  Command control = root.add_subcommand("control", "Run one control node, which supervises its own etcd member");
  control.add_option("--config", arguments->config_file, "The node's configuration file");
  control.add_flag("--check", arguments->check_only,
                   "Validate the configuration and the files that it names, then exit");
  control.set_action([arguments] {
    // A reload during the start must wait for the node, not end it.
    const SignalReceiver blocks_reloads{SIGHUP};
    const ControlConfig config = arguments->load_config();
    if (!arguments->check_only) {
      run_control_process(arguments->config_file);
      return 0;
    }
    // The constructor loads the TLS files.
    const HttpClient client({.tls = config.tls.value_or(TlsFiles())});
    if (const auto url = HttpUrl::parse_text(config.get_own_node().url); url && config.tls) {
      check_certificate(config.tls->certificate_file, url->host);
    }
    fmt::print("{} is valid\n", arguments->config_file);
    return 0;
  });

  const auto add_step = [&](const std::string& name, const std::string& description) {
    Command step = control.add_subcommand(name, description);
    step.add_option("--config", arguments->config_file, "The configuration file of any control node");
    step.add_option("--timeout", arguments->timeout_s, "Seconds to wait for the nodes at each stage");
    return step;
  };
  add_step("bootstrap", "Create the cluster from running nodes with empty disks").set_action([arguments] {
    bootstrap_cluster(arguments->load_config(), arguments->get_timeout());
    return 0;
  });

  Command replace = add_step("replace-member", "Remove a dead node's member and wait for its replacement to join");
  replace.add_required_option("--dead", arguments->dead_node_name, "The name of the dead node");
  replace.set_action([arguments] {
    replace_member(arguments->load_config(), arguments->dead_node_name, arguments->get_timeout());
    return 0;
  });

  Command recover = add_step("recover", "Restart the cluster without the nodes or disks that are gone for good");
  recover.add_flag("--yes", arguments->assume_yes, "Do not ask for confirmation");
  recover.set_action([arguments] {
    const auto confirm = [&] { return arguments->assume_yes || ask_for_confirmation(); };
    if (recover_cluster(arguments->load_config(), confirm, arguments->get_timeout())) return 0;
    fmt::print("Cancelled; no data was changed.\n");
    return 1;
  });
}

}  // namespace wovenline
