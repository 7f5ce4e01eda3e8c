#pragma once

#include "lab/scenario/scenario.h"

namespace wovenline {

// Enough emulator workers on one machine for the scenario's packet rate, within half of core_count.
size_t choose_worker_count(const Scenario& scenario, size_t machine_count, size_t core_count);

}  // namespace wovenline
