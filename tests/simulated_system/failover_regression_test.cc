// Scenarios that need the caller's recovery to keep promises 3 and 4. Each file is named after the behaviour.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/fault_search.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

std::vector<std::filesystem::path> list_scenario_files() {
  std::vector<std::filesystem::path> files(
      std::filesystem::directory_iterator(WOVENLINE_SOURCE_DIR "/tests/simulated_system/failover_scenarios"), {});
  std::ranges::sort(files);
  return files;
}

using FailoverScenario = testing::TestWithParam<std::filesystem::path>;

TEST_P(FailoverScenario, BreaksNoPromise) {
  for (const BrokenPromise& breach : check_scenario(load_scenario(GetParam())))
    ADD_FAILURE() << breach.kind << ": " << breach.details;
}

INSTANTIATE_TEST_SUITE_P(FailoverRegression, FailoverScenario, testing::ValuesIn(list_scenario_files()),
                         [](const auto& info) { return info.param.stem().string(); });

TEST(FailoverRegression, CallerLeavesItsRegionsOnlyRelayOnceWhenItDrains) {
  const Scenario scenario = parse_scenario(R"(duration_s = 10
regions = [{ name = "a", relays = 1 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "main", count = 1, from = "a", to = "b", video_kbit_s = [] }]
events = [{ at_s = 4, action = "drain", target = "a-0" }]
)",
                                           "test.toml");
  Simulation simulation(scenario, 1);
  simulation.run_until(8s);
  EXPECT_EQ(simulation.get_caller(0).get_client()->get_statistics().failover_count, 1U);
}

TEST(FailoverRegression, CallersThatLeaveTheSameBlackHolesMeetAtTheNextRelay) {
  const Scenario scenario = parse_scenario(R"(duration_s = 8
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 1 }, { name = "c", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 28 }, { between = ["a", "c"], delay_ms = 32 },
         { between = ["b", "c"], delay_ms = 38 }]
calls = [{ name = "local", count = 10, from = "a", to = "a", video_kbit_s = [] }]
events = [{ at_s = 4, action = "black_hole", target = "a" }, { at_s = 4.3, action = "black_hole", target = "b" }]
)",
                                           "test.toml");
  EXPECT_LT(Simulation(scenario, 1).finish_run()["audio"]["max_gap_ms"].get<double>(), 1000);
}

}  // namespace
}  // namespace wovenline
