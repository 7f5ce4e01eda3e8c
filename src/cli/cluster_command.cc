// `run`, `up` and `inject`.
#include <absl/strings/str_split.h>

#include <memory>

#include "cli/command.h"
#include "lab/cluster/commands.h"
#include "lab/simulator/huge_pages.h"

namespace wovenline {
namespace {

std::shared_ptr<ClusterOptions> add_cluster_options(Command& command) {
  auto options = std::make_shared<ClusterOptions>();
  command.add_required_option("scenario", options->scenario_file, "The scenario file");
  command.add_option("--seed", options->seed, "Overrides the scenario's seed");
  command.add_option("--emulator-workers", options->emulator_worker_count,
                     "The emulator's UDP threads; by default chosen from the scenario's load");
  return options;
}

void register_run(Command command) {
  const std::shared_ptr<ClusterOptions> options = add_cluster_options(command);
  const auto machines = std::make_shared<std::string>();
  command.add_required_option("--out", options->directory, "The directory for report.json, report.html and the logs");
  command.add_option("--machines", *machines,
                     "For several machines: IP[:PORT][/ROLE+ROLE] of each, separated by commas");
  command.add_option("--machine-index", options->machine_index,
                     "This machine's index in --machines; 0 writes the report");
  command.add_flag("--multiplex-callers", options->multiplexes_callers,
                   "For thousands of callers: share streams to the emulator instead of one socket each");
  command.add_flag("--bypass-emulator", options->bypasses_emulator,
                   "For benchmarks: send datagrams directly over loopback, without link conditions");
  command.set_action([options, machines] {
    options->machines = absl::StrSplit(*machines, ',', absl::SkipEmpty());
    if (options->multiplexes_callers) restart_with_huge_pages();
    return run_scenario(*options);
  });
}

void register_up(Command command) {
  const std::shared_ptr<ClusterOptions> options = add_cluster_options(command);
  command.add_required_option("--state-dir", options->directory, "The directory for cluster.json and the logs");
  command.set_action([options] { return keep_cluster_up(*options); });
}

void register_inject(Command command) {
  const auto state_directory = std::make_shared<std::string>();
  const auto event_file = std::make_shared<std::string>();
  command.add_required_option("--state-dir", *state_directory, "The directory that `up` was given");
  command.add_required_option("file", *event_file, "A file of [[events]], or - for standard input");
  command.set_action([state_directory, event_file] { return inject_events(*state_directory, *event_file); });
}

}  // namespace

void register_cluster_command(Command root) {
  register_run(root.add_subcommand("run", "Play a scenario on real processes and write its report"));
  register_up(root.add_subcommand("up", "Start a scenario's network, nodes and calls, until SIGINT or SIGTERM"));
  register_inject(root.add_subcommand("inject", "Play events on a cluster that `up` has started"));
}

}  // namespace wovenline
