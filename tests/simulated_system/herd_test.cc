// A busy link is cut, and each of three detours holds about half of its audio.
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

}  // namespace
}  // namespace wovenline
