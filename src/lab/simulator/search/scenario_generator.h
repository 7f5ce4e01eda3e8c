#pragma once

#include <cstdint>
#include <string>

namespace wovenline {

// Returns the text of a small scenario with a random topology, random calls and overlapping faults of every kind.
// One seed gives one text, in which it is also the scenario's seed. seed is at most INT64_MAX.
// adds_clock_faults appends slews, and restarts and reboots with wrong wall clocks. It also makes every kernel report
// its steps, and leaves the rest of the scenario unchanged.
// adds_cpu_faults appends stalls, CPU limits and pauses of all relays.
std::string generate_scenario(uint64_t seed, bool adds_clock_faults = false, bool adds_cpu_faults = false);

}  // namespace wovenline
