// Audio alone fills about 90% of the link between two regions, which then sheds the probes of a failover.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

TEST(AudioFilledTrunk, CallersReturnToARestartedRelay) {
  Scenario scenario = parse_scenario(R"(duration_s = 35
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 35, capacity_mbit_s = 1.5 }]
calls = [{ name = "main", count = 20, from = "a", to = "b", video_kbit_s = [300, 800], key_frames_on_demand = true }]
events = [{ at_s = 10, until_s = 12, action = "kill", target = "a-0" }]
)",
                                     "test.toml");
  uint32_t caller_count = 10;
  for (scenario.seed = 1; scenario.seed <= 4 && caller_count >= 10; ++scenario.seed) {
    Simulation simulation(scenario, 1);
    simulation.run_until(32s);
    caller_count = simulation.get_relay(0).get_relay()->get_status().primary_caller_count;
    EXPECT_GE(simulation.finish_run()["audio"]["on_time_percent"].get<double>(), 90) << "seed " << scenario.seed;
  }
  report_expected_failure(caller_count < 10, fmt::format("{} of 10 callers have returned after 20 s", caller_count));
}

// K206
TEST(AudioFilledTrunk, AudioIsWholeSoonAfterAShortCut) {
  const Scenario scenario = parse_scenario(R"(duration_s = 8
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 40, capacity_mbit_s = 0.95, queue_ms = 20 }]
calls = [{ name = "main", count = 10, from = "a", to = "b", access = { delay_ms = 20 } }]
events = [{ at_s = 3, until_s = 3.8, action = "cut_link", between = ["a", "b"] }]
windows = [{ name = "after", from_s = 4, until_s = 6 }]
)",
                                           "test.toml");
  const double on_time_percent = Simulation(scenario, 1).finish_run()["windows"]["after"]["audio"]["on_time_percent"];
  EXPECT_GE(on_time_percent, 70);
  report_expected_failure(on_time_percent < 98, fmt::format("{:.1f}% of audio in 2 s after the cut", on_time_percent));
}

}  // namespace
}  // namespace wovenline
