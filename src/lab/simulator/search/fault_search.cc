#include "lab/simulator/search/fault_search.h"

#include <fmt/format.h>

#include <future>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/scenario_generator.h"
#include "lab/simulator/simulation.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

// About once a minute on eight threads.
constexpr uint64_t kSeedsPerProgressLine = 1000;

}  // namespace

std::vector<BrokenPromise> check_scenario(const Scenario& scenario, ExcuseCounts* excuses) {
  try {
    Simulation simulation(scenario, 1);
    const Json report = simulation.finish_run();
    return find_broken_promises(simulation.get_scenario(), simulation.get_plan(), simulation.get_record(), report,
                                excuses);
  } catch (const std::exception& error) {
    return {{"exception", error.what()}};
  }
}

uint64_t run_fault_search(const FaultSearchOptions& options, std::ostream& output) {
  std::atomic<uint64_t> next_index{0};
  std::mutex mutex;
  uint64_t finished_count = 0;
  uint64_t failed_count = 0;
  std::map<std::string, uint64_t> kind_counts;
  ExcuseCounts total_excuses;
  const auto search_seeds = [&] {
    for (uint64_t index = next_index++; index < options.seed_count; index = next_index++) {
      const uint64_t seed = options.first_seed + index;
      const std::filesystem::path path = options.output_directory / fmt::format("seed-{}.toml", seed);
      const std::string text =
          generate_scenario(seed, options.clock_faults, options.adds_cpu_faults, options.has_many_workers);
      const Scenario scenario =
          options.scenario_path.empty() ? parse_scenario(text, path) : load_scenario(options.scenario_path, seed);
      ExcuseCounts excuses;
      const std::vector<BrokenPromise> breaches = check_scenario(scenario, &excuses);
      const std::lock_guard lock(mutex);
      total_excuses.pathless_gap_count += excuses.pathless_gap_count;
      total_excuses.unprovable_gap_count += excuses.unprovable_gap_count;
      total_excuses.bad_window_count += excuses.bad_window_count;
      std::string comments;
      for (const BrokenPromise& breach : breaches) {
        ++kind_counts[breach.kind];
        comments += fmt::format("# {}: {}\n", breach.kind, breach.details);
        output << fmt::format("seed {}: {}: {}", seed, breach.kind, breach.details) << std::endl;
      }
      if (!breaches.empty()) {
        ++failed_count;
        if (options.scenario_path.empty()) write_file_atomically(path, comments + text);
      }
      if (++finished_count % kSeedsPerProgressLine == 0) output << finished_count << " seeds played" << std::endl;
    }
  };
  std::vector<std::future<void>> threads;
  for (size_t index = 0; index < options.thread_count; ++index) {
    threads.push_back(std::async(std::launch::async, search_seeds));
  }
  for (std::future<void>& thread : threads) thread.get();
  output << fmt::format("excused: {} gaps without a path, {} gaps without a deadline proof, {} windows under 98%\n",
                        total_excuses.pathless_gap_count, total_excuses.unprovable_gap_count,
                        total_excuses.bad_window_count);
  output << fmt::format("{} of {} seeds broke a promise\n", failed_count, options.seed_count);
  for (const auto& [kind, count] : kind_counts) output << fmt::format("  {}: {}\n", kind, count);
  return failed_count;
}

}  // namespace wovenline
