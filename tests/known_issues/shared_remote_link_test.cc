// The callers of a region without relays share one link to their relays, which their audio fills to about 80%.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

TEST(SharedRemoteLink, OverloadEndsWithItsTrigger) {
  const Scenario scenario = parse_scenario(R"(duration_s = 30
regions = [{ name = "a", relays = 2 }, { name = "c", relays = 0 }]
links = [{ between = ["a", "c"], delay_ms = 20, capacity_mbit_s = 2.4 }]
calls = [{ name = "main", count = 10, from = "c", to = "c", start_s = 0.1, ramp_s = 7 }]
events = [{ at_s = 12, until_s = 13, action = "set_link", between = ["a", "c"], capacity_mbit_s = 1.2 }]
windows = [{ name = "after", from_s = 18, until_s = 30 }]
)",
                                           "test.toml");
  const double on_time_percent = Simulation(scenario, 1).finish_run()["windows"]["after"]["audio"]["on_time_percent"];
  EXPECT_GE(on_time_percent, 60);
  report_expected_failure(on_time_percent < 98, "the repair of remote callers sustains the overload of their link: " +
                                                    std::to_string(on_time_percent) + "% of audio");
}

}  // namespace
}  // namespace wovenline
