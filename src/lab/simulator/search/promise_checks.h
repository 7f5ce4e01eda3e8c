#pragma once

#include "lab/report/report.h"

namespace wovenline {

struct BrokenPromise {
  // A key of the report's violations, or "audio_gap", "audio_share" or "layer_order".
  std::string kind;
  std::string details;
};

// Shortfalls of single flows that are not breaches.
struct ExcuseCounts {
  // Gaps over 1 s in which no path lasted that long, and those in which one did, but no deadline proof.
  uint64_t pathless_gap_count = 0;
  uint64_t unprovable_gap_count = 0;
  // The report's windows under 98%, of flows without an "audio_share" breach.
  uint64_t bad_window_count = 0;
};

// Checks the report's violations, and promises 3 and 4 wherever PathOracle finds that their premise holds.
// Returns the first breach of each kind, and adds to excuses unless that is null.
std::vector<BrokenPromise> find_broken_promises(const Scenario& scenario, const CallPlan& plan, const RunRecord& record,
                                                const Json& report, ExcuseCounts* excuses = nullptr);

}  // namespace wovenline
