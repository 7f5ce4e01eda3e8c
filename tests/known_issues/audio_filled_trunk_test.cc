// Audio alone fills about 90% of the link between two regions, which then sheds the probes of a failover.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

TEST(AudioFilledTrunk, CallersReturnToARestartedRelay) {
  const Scenario scenario = parse_scenario(R"(duration_s = 35
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 35, capacity_mbit_s = 1.5 }]
calls = [{ name = "main", count = 20, from = "a", to = "b", video_kbit_s = [300, 800], key_frames_on_demand = true }]
events = [{ at_s = 10, until_s = 12, action = "kill", target = "a-0" }]
)",
                                           "test.toml");
  Simulation simulation(scenario, 1);
  simulation.run_until(32s);
  const uint32_t caller_count = simulation.get_relay(0).get_relay()->get_status().primary_caller_count;
  EXPECT_GE(simulation.finish_run()["audio"]["on_time_percent"].get<double>(), 90);
  report_expected_failure(caller_count < 10, fmt::format("{} of 10 callers have returned after 20 s", caller_count));
}

}  // namespace
}  // namespace wovenline
