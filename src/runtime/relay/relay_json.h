// A relay's state as JSON.
#pragma once

#include "runtime/relay/relay_snapshot.h"

namespace wovenline {

std::string render_status(const RelaySnapshot& snapshot);
// Returns an array.
std::string render_callers(const std::vector<CallerDetails>& callers);

}  // namespace wovenline
