// The three roles of rated_load_driver.
#pragma once

#include "load_plan.h"

namespace wovenline::rated_load {

// Runs the plan's leaves that have threads, until SIGTERM or SIGINT.
void run_leaves(const LoadPlan& plan);
// Both play their calls from start_time to the end of the measured time, and return the results.
nlohmann::json play_light_calls(const LoadPlan& plan, Instant start_time);
nlohmann::json play_sdk_calls(const LoadPlan& plan, Instant start_time);

}  // namespace wovenline::rated_load
