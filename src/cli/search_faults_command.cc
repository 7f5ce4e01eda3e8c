// `wovenline search-faults`.
#include <fmt/format.h>

#include <iostream>
#include <thread>

#include "cli/command.h"
#include "common/input_error.h"
#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/fault_search.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

// Far above any machine's cores; each thread needs about 20 MiB.
constexpr uint32_t kMaxThreadCount = 1024;

struct SearchArguments {
  FaultSearchOptions options;
  bool adds_clock_faults = false;
  bool has_false_reports = false;
  std::string output_directory;
  std::string scenario_path;
  uint32_t thread_count = std::max(std::thread::hardware_concurrency(), 1U);
};

int run_search(SearchArguments& arguments) {
  FaultSearchOptions& options = arguments.options;
  if (arguments.thread_count == 0 || arguments.thread_count > kMaxThreadCount) {
    throw InputError(fmt::format("--threads must be from 1 to {}, but is {}", kMaxThreadCount, arguments.thread_count));
  }
  if (options.seed_count == 0 || options.first_seed > INT64_MAX ||
      options.seed_count > INT64_MAX - options.first_seed) {
    throw InputError(fmt::format("--seeds must be at least 1, and its sum with --first-seed at most {}", INT64_MAX));
  }
  if (arguments.adds_clock_faults && arguments.has_false_reports)
    throw InputError("--clock-faults and --unreported-clock-faults exclude each other");
  if (arguments.adds_clock_faults) options.clock_faults = ClockFaultKind::kReported;
  if (arguments.has_false_reports) options.clock_faults = ClockFaultKind::kUnreported;
  if (!arguments.scenario_path.empty()) {
    if (options.clock_faults != ClockFaultKind::kNone || options.adds_cpu_faults || options.has_many_workers)
      throw InputError(
          "--scenario excludes --clock-faults, --unreported-clock-faults, --cpu-faults and --many-workers");
    options.scenario_path = arguments.scenario_path;
  }
  options.thread_count = arguments.thread_count;
  options.output_directory = arguments.output_directory;
  create_output_directory(options.output_directory);
  return run_fault_search(options, std::cout) == 0 ? 0 : 1;
}

}  // namespace

void register_search_faults_command(Command root) {
  const auto arguments = std::make_shared<SearchArguments>();
  Command command = root.add_subcommand("search-faults", "Simulate random scenarios and check every promise");
  command.add_required_option("--out", arguments->output_directory, "The directory for the failing scenarios");
  command.add_option("--seeds", arguments->options.seed_count, "How many seeds to play");
  command.add_option("--first-seed", arguments->options.first_seed, "The first seed");
  command.add_option("--threads", arguments->thread_count, "Seeds played at once (default: one per core)");
  command.add_option("--scenario", arguments->scenario_path,
                     "Play this file on each seed, in place of random scenarios");
  command.add_flag("--clock-faults", arguments->adds_clock_faults,
                   "Add slews and restarts with wrong wall clocks, which the kernels report, to each scenario");
  command.add_flag(
      "--unreported-clock-faults", arguments->has_false_reports,
      "Add restarts with wrong wall clocks whose kernels claim to be synchronized, in place of --clock-faults");
  command.add_flag("--cpu-faults", arguments->options.adds_cpu_faults,
                   "Add stalls, CPU limits and pauses of all relays to each scenario");
  command.add_flag("--many-workers", arguments->options.has_many_workers,
                   "Give each relay 8 to 32 workers, and add stalls of one worker and hosts' packet limits");
  command.set_action([arguments] { return run_search(*arguments); });
}

}  // namespace wovenline
