// `run`, `up` and `inject` (docs/lab.md). Each returns the exit status and throws InputError for bad input.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace wovenline {

struct ClusterOptions {
  std::string scenario_file;
  std::optional<uint64_t> seed;
  // For configurations, logs and disks, and the report of `run`.
  std::string directory;
  std::optional<uint32_t> emulator_worker_count;
  // As MachineLayout takes them.
  std::vector<std::string> machines;
  uint32_t machine_index = 0;
  // For `up`: the scenario's events are left out, and its calls go on.
  bool is_endless = false;
  // Callers share streams to the emulator instead of having sockets, which saves a fifth or more of the lab's CPU time.
  // It is off because it leaves out the SDK's sockets and C API. Turn it on for thousands of callers; see
  // journal/emulator.md.
  bool multiplexes_callers = false;
  // For `run` on one machine: datagrams go directly over loopback, so link conditions do not apply to them.
  bool bypasses_emulator = false;
};

int run_scenario(const ClusterOptions& options);
int keep_cluster_up(ClusterOptions options);
// event_file "-" is standard input.
int inject_events(const std::string& state_directory, const std::string& event_file);

}  // namespace wovenline
