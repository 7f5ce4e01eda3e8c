// report.json, report.html, the terminal summary and the exit status of a run.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <ostream>

#include "lab/checker/wire_record.h"

namespace wovenline {

using Json = nlohmann::ordered_json;

// From the kernel, over the measured time.
struct RelayResourceUsage {
  // User, system and softirq time of all relays.
  double cpu_seconds = 0;
  double max_memory_mib = 0;
};

struct RunResults {
  // "run" or "simulate".
  std::string mode;
  RunRecord record;
  WireRecord wire;
  std::optional<RelayResourceUsage> resource_usage;
  // Sentences that qualify the figures, such as what a simulation skipped.
  std::vector<std::string> notes;
  // Top-level fields to add to report.json.
  Json extra_fields = Json::object();
};

// Call before the run. Throws InputError if an [expect] or [target] key names no numeric field of the report.
void validate_bounds(const Scenario& scenario);

// Computes report.json, including "expect", "target", "passed" and "exit_status". It uses up to thread_count threads.
// A route's relay ID is the relay's index in the scenario plus 1.
Json build_report(const Scenario& scenario, const CallPlan& plan, const RunResults& results, size_t thread_count = 8);

// Writes report.json and report.html into output_directory, which it creates, and prints the summary to output.
// Returns the exit status: 0, 1 or 3.
int write_report(const Json& report, const std::filesystem::path& output_directory, std::ostream& output);

}  // namespace wovenline
