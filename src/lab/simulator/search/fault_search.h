// The seeded random-fault search (docs/simulator.md).
#pragma once

#include "lab/simulator/search/promise_checks.h"
#include "lab/simulator/search/scenario_generator.h"

namespace wovenline {

struct FaultSearchOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 100;
  size_t thread_count = 1;
  // It exists, and gets seed-N.toml for each failing seed.
  std::filesystem::path output_directory;
  ClockFaultKind clock_faults = ClockFaultKind::kNone;
  bool adds_cpu_faults = false;
  bool has_many_workers = false;
  // If not empty, each seed plays this file in place of a generated scenario, and no file is written.
  std::filesystem::path scenario_path;
};

// Plays one scenario on one thread.
std::vector<BrokenPromise> check_scenario(const Scenario& scenario, ExcuseCounts* excuses = nullptr);

// Prints each breach, then a summary. Returns the number of failing seeds.
uint64_t run_fault_search(const FaultSearchOptions& options, std::ostream& output);

}  // namespace wovenline
