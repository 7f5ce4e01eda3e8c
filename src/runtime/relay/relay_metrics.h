// A relay's state as Prometheus text.
#pragma once

#include "runtime/relay/relay_snapshot.h"

namespace wovenline {

std::string render_metrics(const RelaySnapshot& snapshot);

}  // namespace wovenline
