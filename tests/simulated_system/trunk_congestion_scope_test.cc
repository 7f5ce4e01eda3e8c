// A congested trunk concerns the calls that use it, on every worker, and no others.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

class TrunkCongestionScope : public testing::TestWithParam<int> {
 protected:
  static Scenario parse_with_workers(const std::string& text) {
    return parse_scenario("mesh = { relay_workers = " + std::to_string(GetParam()) + " }\n" + text, "test.toml");
  }
};

INSTANTIATE_TEST_SUITE_P(WorkerCounts, TrunkCongestionScope, testing::Values(1, 4));

TEST_P(TrunkCongestionScope, NarrowTrunkMovesNoUnrelatedCaller) {
  const Scenario scenario = parse_with_workers(R"(duration_s = 20
regions = [{ name = "a" }, { name = "b" }, { name = "c" }, { name = "d" }]
links = [{ between = ["a", "b"], delay_ms = 60 }, { between = ["a", "d"], delay_ms = 20 },
         { between = ["b", "d"], delay_ms = 20 }, { between = ["a", "c"], delay_ms = 70 }]
calls = [{ name = "voice", count = 10, from = "a", to = "b", video_kbit_s = [] },
         { name = "video", count = 1, from = "a", to = "c", video_kbit_s = [600] }]
events = [{ at_s = 5, action = "set_link", between = ["a", "c"], capacity_mbit_s = 0.25 }]
)");
  Simulation simulation(scenario, 1);
  simulation.run_until(18s);
  for (size_t index = 0; index < 20; ++index)
    EXPECT_EQ(simulation.get_caller(index).get_client()->get_statistics().failover_count, 0U) << index;
}

TEST_P(TrunkCongestionScope, UnrelatedSheddingDoesNotDelayAFailover) {
  std::string links;
  std::string calls;
  for (const std::string region : {"a", "b", "c", "d"}) {
    links += "{ between = ['" + region + "', 'e'], delay_ms = 50, capacity_mbit_s = 2 },";
    calls += "{ name = '" + region + "', count = 2, to = 'e', video_kbit_s = [300, 500, 800], from = '";
    calls += region + "' },";
  }
  const Scenario scenario = parse_with_workers(R"(duration_s = 12
warmup_s = 7
regions = [{ name = "a" }, { name = "b" }, { name = "c" }, { name = "d" }, { name = "e" }]
events = [{ at_s = 8, action = "cut_link", between = ["a-0", "b-0"] },
          { at_s = 8, action = "cut_link", between = ["a-0", "c-0"] },
          { at_s = 8, action = "cut_link", between = ["a-0", "d-0"] },
          { at_s = 8, action = "cut_link", between = ["a-0", "e-0"] }]
links = [)" + links + R"({ between = ["a", "b"], delay_ms = 35 }, { between = ["a", "c"], delay_ms = 20 },
         { between = ["a", "d"], delay_ms = 40 }, { between = ["b", "c"], delay_ms = 35 },
         { between = ["b", "d"], delay_ms = 20 }, { between = ["c", "d"], delay_ms = 35 }]
calls = [)" + calls + R"({ name = "voice", count = 8, from = "a", to = "b", video_kbit_s = [] }]
)");
  EXPECT_LT(Simulation(scenario, 1).finish_run()["groups"]["voice"]["audio"]["max_gap_ms"].get<double>(), 450);
}

}  // namespace
}  // namespace wovenline
