#include <fmt/format.h>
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

// Both first relays lose their clocks, so the links to them open behind the queue.
constexpr std::string_view kCrashes = R"(
  { at_s = 8, until_s = 9, action = "kill", target = "a-0", disk = "empty" },
  { at_s = 8, until_s = 9, action = "kill", target = "b-0", disk = "empty" },
  { at_s = 16, action = "kill", target = "a-1" },
  { at_s = 16, action = "kill", target = "b-1" })";

// K821. The parameters are the delay of one caller's link from 5 s on in milliseconds, and whether the relays then
// crash. The trunk has the rest of a delay of 310 ms.
using StandingAccessQueue = testing::TestWithParam<std::tuple<int, bool>>;

TEST_P(StandingAccessQueue, CostsOnlyItsOwnDirection) {
  const auto [delay_ms, crashes_relays] = GetParam();
  const std::string text = fmt::format(R"(duration_s = 45
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = {} }}]
calls = [{{ name = "main", count = 1, from = "a", to = "b", video_kbit_s = [], access = {{ delay_ms = 30 }} }}]
windows = [{{ name = "settled", from_s = 20, until_s = 44 }}]
events = [{{ at_s = 5, action = "set_access", group = "main", percent = 50, delay_ms = {} }}, {}]
)",
                                       280 - delay_ms, delay_ms, crashes_relays ? kCrashes : "");
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    const auto report = Simulation(parse_scenario(text, "test.toml", seed), 1).finish_run();
    EXPECT_GE(report["windows"]["settled"]["audio"]["on_time_percent"].get<double>(), 98) << "seed " << seed;
    EXPECT_EQ(report["violations"]["late"].get<int>(), 0) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, StandingAccessQueue,
                         testing::Combine(testing::Values(170, 270), testing::Bool()));

}  // namespace
}  // namespace wovenline
