// A busy link fails, and each of three detours holds about half of its audio.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

using Herd = testing::TestWithParam<int>;

TEST_P(Herd, SpreadsOverTheDetoursWithAnyWorkerCount) {
  const std::string text = fmt::format("mesh = {{ relay_workers = {}, relays_per_region = 2 }}", GetParam()) + R"(
duration_s = 7
regions = [{ name = "a" }, { name = "b" }, { name = "x" }, { name = "y" }, { name = "z" }]
links = [
  { between = ["a", "b"], delay_ms = 35 },
  { between = ["a", "x"], delay_ms = 20, capacity_mbit_s = 7 },
  { between = ["b", "x"], delay_ms = 20, capacity_mbit_s = 7 },
  { between = ["a", "y"], delay_ms = 26, capacity_mbit_s = 7 },
  { between = ["b", "y"], delay_ms = 26, capacity_mbit_s = 7 },
  { between = ["a", "z"], delay_ms = 33, capacity_mbit_s = 7 },
  { between = ["b", "z"], delay_ms = 33, capacity_mbit_s = 7 },
]
calls = [{ name = "herd", count = 150, from = "a", to = "b" }]
events = [{ at_s = 2, action = "cut_link", between = ["a", "b"] }]
)";
  const auto report = Simulation(parse_scenario(text, "test.toml"), 1).finish_run();
  EXPECT_EQ(report["audio"]["bad_window_percent"].get<double>(), 0);
}

INSTANTIATE_TEST_SUITE_P(WorkerCounts, Herd, testing::Values(1, 32, 64), testing::PrintToStringParamName());

// The link keeps a tenth of the audio's rate, so it is overloaded first and suspect a moment later (K700).
TEST(CollapsedLink, ReplayDoesNotOverflowTheDetours) {
  Scenario scenario = parse_scenario(R"(duration_s = 7
warmup_s = 4
mesh = { relays_per_region = 2 }
regions = [{ name = "a" }, { name = "b" }, { name = "x" }, { name = "y" }, { name = "z" }]
links = [
  { between = ["a", "b"], delay_ms = 35 },
  { between = ["a", "x"], delay_ms = 20, capacity_mbit_s = 10.8 },
  { between = ["b", "x"], delay_ms = 20, capacity_mbit_s = 10.8 },
  { between = ["a", "y"], delay_ms = 26, capacity_mbit_s = 10.8 },
  { between = ["b", "y"], delay_ms = 26, capacity_mbit_s = 10.8 },
  { between = ["a", "z"], delay_ms = 33, capacity_mbit_s = 10.8 },
  { between = ["b", "z"], delay_ms = 33, capacity_mbit_s = 10.8 },
]
calls = [
  { name = "herd", count = 300, from = "a", to = "b", video_kbit_s = [], ramp_s = 2 },
  { name = "bystander", count = 20, from = "a", to = "x", video_kbit_s = [], ramp_s = 2 },
]
events = [{ at_s = 3, action = "set_link", between = ["a", "b"], capacity_mbit_s = 1.8, loss_percent = 15 }]
)",
                                     "test.toml");
  constexpr int kSeedCount = 6;
  double missed_percent = 0;
  for (scenario.seed = 1; scenario.seed <= kSeedCount; ++scenario.seed)
    missed_percent += 100 - Simulation(scenario, 1).finish_run()["audio"]["on_time_percent"].get<double>();
  EXPECT_LT(missed_percent / kSeedCount, 0.7);
}

// K1088. Case 853008 of the scorecard's herd. Its flows miss about three packets each, and a window may miss five.
TEST(CollapsedLink, StalledLanesDoNotHoldTheirAudioForAShortBatch) {
  Scenario scenario = parse_scenario(R"(duration_s = 6.6
warmup_s = 3.5
regions = [{ name = "r0", relays = 9 }, { name = "r1", relays = 15 }, { name = "detour0", relays = 1 },
           { name = "detour1", relays = 5 }, { name = "detour2", relays = 5 }, { name = "detour3", relays = 3 }]
links = [
  { between = ["r0", "r1"], delay_ms = 49.657, jitter_ms = 2 },
  { between = ["r0", "detour0"], delay_ms = 21.604 },
  { between = ["detour0", "r1"], delay_ms = 49.657, jitter_ms = 2, capacity_mbit_s = 4.781, queue_ms = 106.669 },
  { between = ["r0", "detour1"], delay_ms = 13.772 },
  { between = ["detour1", "r1"], delay_ms = 49.657, jitter_ms = 2, capacity_mbit_s = 6.458, queue_ms = 273.924 },
  { between = ["r0", "detour2"], delay_ms = 4.54 },
  { between = ["detour2", "r1"], delay_ms = 49.657, jitter_ms = 2, capacity_mbit_s = 11.034, queue_ms = 103.968 },
  { between = ["r0", "detour3"], delay_ms = 4.427 },
  { between = ["detour3", "r1"], delay_ms = 49.657, jitter_ms = 2, capacity_mbit_s = 4.21, queue_ms = 350.545 },
]
events = [{ at_s = 1, action = "set_link", between = ["r0", "r1"], capacity_mbit_s = 4.98, loss_percent = 15 }]
[[calls]]
name = "main"
count = 166
from = "r0"
to = "r1"
video_kbit_s = [300]
access = { delay_ms = 20.786, jitter_ms = 22.665, loss_percent = 0.579 }
)",
                                     "test.toml");
  std::vector<double> bad_window_percents;
  for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed)
    bad_window_percents.push_back(Simulation(scenario, 1).finish_run()["audio"]["bad_window_percent"]);
  EXPECT_LE(bad_window_percents.front(), 25);
  std::ranges::sort(bad_window_percents);
  // Lanes that await their batch in every stall give a median of about 15%.
  EXPECT_LE(bad_window_percents[bad_window_percents.size() / 2], 6);
}

}  // namespace
}  // namespace wovenline
