// The CSV table of round trips between regions (docs/scenarios.md).
#pragma once

#include <string>
#include <vector>

#include "common/units.h"

namespace wovenline {

struct RttMatrix {
  // In row order.
  std::vector<std::string> region_names;
  // Indexed by source row, then by the row of the destination.
  std::vector<std::vector<Duration>> round_trip_times;
};

// Throws InputError, naming source_name and the line.
RttMatrix parse_rtt_matrix(std::string_view text, const std::string& source_name);

}  // namespace wovenline
