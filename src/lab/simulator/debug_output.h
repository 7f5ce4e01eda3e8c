// The output of `wovenline simulate --debug`.
#pragma once

#include <ostream>

#include "lab/simulator/simulation.h"

namespace wovenline {

// Prints the counters, links and routes of every relay whose name starts with name_prefix.
void print_relay_states(const Simulation& simulation, std::string_view name_prefix, std::ostream& output);

// Prints the report's worst flows, with the times of their losses, routes and statuses.
void print_worst_flows(const Json& report, std::ostream& output);

}  // namespace wovenline
