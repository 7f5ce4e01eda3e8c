#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

TEST(StandingQueue, TimelyAudioStaysProvableBesideLongDownloads) {
  const Scenario scenario = parse_scenario(R"(duration_s = 60
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 10 }]
events = [{ at_s = 3, action = "set_access", group = "main", competing_flows = 1 }]
windows = [{ name = "settled", from_s = 16, until_s = 58 }]

[[calls]]
name = "main"
count = 8
from = "a"
to = "b"
video_kbit_s = [300]
access = { delay_ms = 10, jitter_ms = 3, capacity_mbit_s = 0.4, queue_ms = 150 }
)",
                                           "test.toml");
  EXPECT_GE(Simulation(scenario, 1).finish_run()["windows"]["settled"]["audio"]["on_time_percent"].get<double>(), 98);
}

}  // namespace
}  // namespace wovenline
