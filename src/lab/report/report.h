// report.json, report.html, the terminal summary and the exit status of a run.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <ostream>

#include "lab/checker/run_record.h"
#include "lab/network/wire_counters.h"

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
  // Merged over all threads. With null, the wire fields are null and routes are not verified.
  const WireCounters* wire = nullptr;
  ToolHealth emulator_health;
  std::optional<RelayResourceUsage> resource_usage;
  // Exits of nodes that no event has caused.
  size_t crashed_node_count = 0;
  // Sentences that qualify the figures, such as what a simulation skipped.
  std::vector<std::string> notes;
  // Top-level fields to add to report.json.
  Json extra_fields = Json::object();
};

// Computes report.json, including "expect", "target", "passed" and "exit_status". It uses up to thread_count threads.
// The field "timeline" holds the data of the page's charts; write_report leaves it out of report.json.
Json build_report(const Scenario& scenario, const CallPlan& plan, const RunResults& results, size_t thread_count = 8);

// Writes report.json and report.html into output_directory, which it creates, and prints the summary to output.
// Returns the exit status: 0, 1 or 3.
int write_report(const Json& report, const std::filesystem::path& output_directory, std::ostream& output);

}  // namespace wovenline
