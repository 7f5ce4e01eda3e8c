// The callers' moves after a partition depend on timing, so one seed shows little.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/fault_search.h"
#include "lab/simulator/simulation.h"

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

TEST(PartitionRecovery, CallersWithoutARouteDoNotKeepSwappingRelays) {
  constexpr size_t kCallerCount = 16;
  const Scenario scenario = parse_scenario(R"(duration_s = 9
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }, { name = "c", relays = 2 }, { name = "d", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 70 }, { between = ["a", "c"], delay_ms = 5 },
         { between = ["a", "d"], delay_ms = 75 }, { between = ["b", "c"], delay_ms = 75 },
         { between = ["b", "d"], delay_ms = 5 }, { between = ["c", "d"], delay_ms = 75 }]
calls = [{ name = "main", count = 8, start_s = 3, from = "a", to = "b", access = { delay_ms = 5 } }]
events = [{ at_s = 0, action = "partition", sides = [["a-0", "a-1", "c-0", "c-1"], ["b-0", "b-1", "d-0", "d-1"]] }]
)",
                                           "test.toml");
  Simulation simulation(scenario, 1);
  simulation.run_until(7s);
  size_t failover_count = 0;
  for (size_t index = 0; index < kCallerCount; ++index)
    failover_count += simulation.get_caller(index).get_client()->get_statistics().failover_count;
  EXPECT_LE(failover_count, kCallerCount * 5 / 2);
}

}  // namespace
}  // namespace wovenline
