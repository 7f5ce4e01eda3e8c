// `wovenline simulate`.
#include <fmt/format.h>

#include <chrono>
#include <iostream>

#include "cli/command.h"
#include "common/input_error.h"
#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/debug_output.h"
#include "lab/simulator/huge_pages.h"
#include "lab/simulator/layout.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

// In real time. Shorter runs print no progress.
constexpr Duration kProgressInterval = 5s;
// In virtual time: how often the loop checks whether output is due, and so the resolution of --debug-interval.
constexpr Duration kOutputResolution = 100ms;

struct SimulateOptions {
  std::string scenario_path;
  std::string output_directory;
  std::optional<uint64_t> seed;
  std::optional<uint32_t> thread_count;
  bool debug = false;
  std::optional<double> debug_interval_seconds;
  std::string debug_relay_prefix;
};

void play_scenario(Simulation& simulation, const SimulateOptions& options) {
  const Duration duration = simulation.get_scenario().duration;
  const auto start_time = std::chrono::steady_clock::now();
  auto progress_time = start_time + kProgressInterval;
  Duration debug_time = options.debug_interval_seconds ? 0s : kEndOfTime;
  while (simulation.get_time() < duration) {
    const Duration output_time = std::min(simulation.get_time() + kOutputResolution, duration);
    while (simulation.get_time() < output_time) simulation.run_step(duration);
    if (simulation.get_time() >= debug_time) {
      print_relay_states(simulation, options.debug_relay_prefix, std::cout);
      debug_time += from_seconds(options.debug_interval_seconds.value_or(0));
    }
    if (const auto now = std::chrono::steady_clock::now(); now >= progress_time) {
      progress_time = now + kProgressInterval;
      std::cerr << fmt::format("simulated {:.1f} of {} s and {:.1f} million datagrams in {} s\n",
                               to_seconds(simulation.get_time()), to_seconds(duration),
                               simulation.count_sent_datagrams() / 1e6, (now - start_time) / 1s);
    }
  }
}

int run_simulate(const SimulateOptions& options) {
  restart_with_huge_pages();
  Scenario scenario = load_scenario(options.scenario_path, options.seed);
  const size_t thread_count = options.thread_count.value_or(suggest_thread_count(scenario));
  if (thread_count == 0 || thread_count > kMaxSimulationThreadCount) {
    throw InputError(fmt::format("--threads must be from 1 to {}, but is {}", kMaxSimulationThreadCount, thread_count));
  }
  if (const double seconds = options.debug_interval_seconds.value_or(1); !(seconds > 0 && seconds <= 1e6)) {
    throw InputError(fmt::format("--debug-interval must be above 0 and at most 1000000, but is {}", seconds));
  }
  if (!options.debug_relay_prefix.empty() && !options.debug && !options.debug_interval_seconds)
    throw InputError("--debug-relays needs --debug or --debug-interval");
  create_output_directory(options.output_directory);
  Simulation simulation(std::move(scenario), thread_count);
  play_scenario(simulation, options);
  if (options.debug) print_relay_states(simulation, options.debug_relay_prefix, std::cout);
  const Json report = simulation.finish_run();
  if (options.debug) print_worst_flows(report, std::cout);
  return write_report(report, options.output_directory, std::cout);
}

}  // namespace

void register_simulate_command(Command root) {
  const auto options = std::make_shared<SimulateOptions>();
  Command command = root.add_subcommand("simulate", "Play a scenario on virtual time and write its report");
  command.add_required_option("scenario", options->scenario_path, "The scenario file");
  command.add_required_option("--out", options->output_directory, "The directory for report.json and report.html");
  command.add_option("--seed", options->seed, "Replaces the scenario's seed");
  command.add_option("--threads", options->thread_count,
                     "Default: by the scenario's size. The result is the same for any");
  command.add_flag("--debug", options->debug, "Print each relay's counters, links and routes, and the worst flows");
  command.add_option("--debug-interval", options->debug_interval_seconds, "Print the relays every this many seconds");
  command.add_option("--debug-relays", options->debug_relay_prefix, "Print only relays whose name starts with this");
  command.set_action([options] { return run_simulate(*options); });
}

}  // namespace wovenline
