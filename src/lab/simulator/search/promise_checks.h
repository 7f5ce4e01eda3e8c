#pragma once

#include "lab/report/report.h"

namespace wovenline {

struct BrokenPromise {
  // A key of the report's violations, or "audio_gap", "audio_share" or "layer_order".
  std::string kind;
  std::string details;
};

// Checks the report's violations, and promises 3 and 4 wherever PathOracle finds that their premise holds.
// Returns the first breach of each kind.
std::vector<BrokenPromise> find_broken_promises(const Scenario& scenario, const CallPlan& plan, const RunRecord& record,
                                                const Json& report);

}  // namespace wovenline
