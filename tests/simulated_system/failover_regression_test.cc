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

TEST(FailoverRegression, CallersReturnSoonAfterAShortCutOfTheirRelaysTrunks) {
  const Scenario scenario = parse_scenario(R"(duration_s = 22
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "main", count = 4, from = "a", to = "b", video_kbit_s = [] }]
events = [{ at_s = 3, until_s = 4.5, action = "cut_link", between = ["a-0", "a-1"], one_way = true },
          { at_s = 3, until_s = 4.5, action = "cut_link", between = ["a-0", "b-0"], one_way = true }]
)",
                                           "test.toml");
  Simulation simulation(scenario, 1);
  const auto list_primaries = [&](Duration time) {
    simulation.run_until(time);
    std::vector<RelayId> primaries(8);
    for (size_t index = 0; index < primaries.size(); ++index)
      primaries[index] = simulation.get_caller(index).get_client()->get_statistics().primary_relay;
    return primaries;
  };
  const auto count_routes_without_trunk = [&] {
    size_t route_count = 0;
    for (const RelayIndex relay : {0, 1, 2}) {
      for (const auto& route : simulation.get_relay(relay).get_relay()->get_status().routes)
        route_count += route.route.size() == 1;
    }
    return route_count;
  };
  const std::vector<RelayId> assigned_relays = list_primaries(2s);
  // A caller either moves, or its peer comes to receive at its relay.
  ASSERT_TRUE(list_primaries(5s) != assigned_relays || count_routes_without_trunk() > 0);
  EXPECT_EQ(list_primaries(19s), assigned_relays);
  EXPECT_EQ(count_routes_without_trunk(), 0U);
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
