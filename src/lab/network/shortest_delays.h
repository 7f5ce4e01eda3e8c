// The baseline of the report's excess latency.
#pragma once

#include "lab/network/network_state.h"

namespace wovenline {

// The delay sum of the shortest uncut path over at least one relay, or nullopt, at index source * region count +
// destination.
std::vector<std::optional<Duration>> compute_shortest_delays(const Scenario& scenario, const NetworkState& state);

}  // namespace wovenline
