#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

TEST(LossyDetour, TakesTheAudioThatANarrowOneWouldShed) {
  const Scenario scenario = parse_scenario(R"(duration_s = 12
warmup_s = 3
mesh = { relays_per_region = 2 }
regions = [{ name = "a" }, { name = "b" }, { name = "c" }, { name = "d" }]
links = [
  { between = ["a", "b"], delay_ms = 30 },
  { between = ["a", "c"], delay_ms = 20, capacity_mbit_s = 0.74, queue_ms = 50 },
  { between = ["c", "b"], delay_ms = 20 },
  { between = ["a", "d"], delay_ms = 40, loss_percent = 35 },
  { between = ["d", "b"], delay_ms = 10 },
]
calls = [{ name = "main", count = 20, from = "a", to = "b", video_kbit_s = [] }]
events = [{ at_s = 3, between = ["a", "b"], action = "cut_link" }]
)",
                                           "test.toml");
  EXPECT_LT(Simulation(scenario, 1).finish_run()["audio"]["max_gap_ms"].get<double>(), 1000);
}

}  // namespace
}  // namespace wovenline
