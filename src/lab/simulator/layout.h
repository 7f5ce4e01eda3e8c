#pragma once

#include "lab/simulator/engine/engine.h"
#include "lab/workload/call_plan.h"

namespace wovenline {

inline EngineNodeId get_caller_node(const Scenario& scenario, CallerIndex caller_index) {
  return scenario.relays.size() + caller_index;
}

// Groups relays and callers into partitions. It depends on the scenario alone, never on the number of threads.
EngineLayout plan_layout(const Scenario& scenario, const CallPlan& plan);

// A number of threads that shortens the run without wasting a shared machine.
size_t suggest_thread_count(const Scenario& scenario);

}  // namespace wovenline
