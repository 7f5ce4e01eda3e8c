#pragma once

#include "lab/load/load_generator.h"

namespace wovenline {

// What the threads of one run_load share. A call's entries in record have one writer each.
struct LoadContext {
  const CallPlan& plan;
  const LoadConfig& config;
  RunRecord& record;
  LoadProgress& progress;

  Duration read_time() const {
    return std::chrono::floor<Duration>(std::chrono::steady_clock::now() - config.start_time);
  }
  Duration get_end_time(size_t call_index) const {
    const Duration end_time = plan.calls[call_index].end_time;
    return config.endless && end_time == plan.duration ? kNever.time_since_epoch() : end_time;
  }
};

// An acknowledged admission.
struct AdmittedCall {
  size_t call_index = 0;
  std::array<std::string, 2> tickets;
};

}  // namespace wovenline
