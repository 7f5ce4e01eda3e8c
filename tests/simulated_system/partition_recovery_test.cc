// The callers' moves after a partition depend on timing, so one seed shows little.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/fault_search.h"

namespace wovenline {
namespace {

TEST(PartitionRecovery, AudioContinuesWhileTheCallersMoveToACommonRelay) {
  const std::filesystem::path path = WOVENLINE_SOURCE_DIR
      "/tests/simulated_system/failover_scenarios/ended_trunk_queue_does_not_delay_the_recovery_from_a_cut.toml";
  for (int seed = 2; seed <= 13; ++seed) {
    for (const BrokenPromise& breach : check_scenario(load_scenario(path, seed)))
      ADD_FAILURE() << "seed " << seed << ": " << breach.kind << ": " << breach.details;
  }
}

}  // namespace
}  // namespace wovenline
