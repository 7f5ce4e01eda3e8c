#include <memory>

#include "cli/command.h"
#include "lab/emulator/emulator_server.h"

namespace wovenline {

void register_emulate_command(Command root) {
  const auto options = std::make_shared<EmulatorOptions>();
  Command command = root.add_subcommand("emulate", "Run only a scenario's link emulator, and print its addresses");
  command.add_required_option("scenario", options->scenario_file, "The scenario file");
  command.add_option("--seed", options->seed, "Overrides the scenario's seed");
  command.add_option("--workers", options->worker_count, "Threads for UDP; by default chosen from the scenario's load");
  command.add_option("--udp-port", options->udp_ports, "Also carry PORT or FIRST-LAST of every relay; repeats");
  command.add_option("--tcp-port", options->tcp_ports, "The same for TCP");
  command.add_option("--token-file", options->token_file, "The bearer token that HTTP requests need");
  command.add_option("--block", options->address_block, "For run and up: the reserved block B of 127.B.0.0/16");
  command.add_flag("--endless", options->is_endless, "For up: play only injected events");
  command.add_option("--machine", options->machines, "For run: one entry of its --machines; repeats");
  command.add_option("--machine-index", options->machine_index, "For run: this machine's index");
  command.set_action([options] {
    run_emulator_server(*options);
    return 0;
  });
}

}  // namespace wovenline
