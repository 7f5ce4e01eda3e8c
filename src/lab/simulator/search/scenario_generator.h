#pragma once

#include <cstdint>
#include <string>

namespace wovenline {

enum class ClockFaultKind : uint8_t {
  kNone,
  // Slews, and restarts and reboots with wrong wall clocks. Every kernel reports its error.
  kReported,
  // Restarts and reboots with wrong wall clocks, while every kernel claims to be synchronized.
  kUnreported,
};

// Returns the text of a small scenario with a random topology, random calls and overlapping faults of every kind.
// One seed gives one text, in which it is also the scenario's seed. seed is at most INT64_MAX.
// Clock faults, and with adds_cpu_faults stalls and CPU limits, are appended, and leave the rest of the scenario
// unchanged apart from the kernels' status. has_many_workers changes only relay_workers, and appends a stall of one
// worker to half of the scenarios and a packet limit to a fifth.
std::string generate_scenario(uint64_t seed, ClockFaultKind clock_faults = ClockFaultKind::kNone,
                              bool adds_cpu_faults = false, bool has_many_workers = false);

}  // namespace wovenline
