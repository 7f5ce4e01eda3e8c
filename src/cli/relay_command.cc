#include <iostream>
#include <memory>

#include "cli/command.h"
#include "runtime/relay/relay_process.h"
#include "runtime/support/signal_receiver.h"

namespace wovenline {

void register_relay_command(Command root) {
  struct Arguments {
    std::string config_file;
    bool check_only = false;
  };
  auto arguments = std::make_shared<Arguments>();
  Command command = root.add_subcommand("relay", "Run one relay");
  command.add_required_option("--config", arguments->config_file, "The relay's TOML configuration");
  command.add_flag("--check", arguments->check_only, "Validate the configuration and the files it names, then exit");
  command.set_action([arguments] {
    // A reload during the start must wait for the relay, not end it.
    const SignalReceiver blocks_reloads{SIGHUP};
    RelayProcessConfig config = load_relay_config(arguments->config_file);
    if (arguments->check_only) {
      const HttpClient loads_tls_files(config.control_client);
      std::cout << arguments->config_file << " is valid\n";
    } else {
      run_relay(std::move(config));
    }
    return 0;
  });
}

}  // namespace wovenline
