// Random loss and stalled hosts must not be taken for congestion or failure; see journal/false-signals.md.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

TEST(LinkRegression, SingleCallOnALossyTrunkMissesAlmostNoVideo) {
  constexpr int kSeedCount = 200;
  int64_t missed_count = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const Scenario scenario = parse_scenario("seed = " + std::to_string(seed) + R"(
duration_s = 14
warmup_s = 1
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 30, loss_percent = 18 }]
calls = [{ name = "main", count = 1, from = "a", to = "b", start_s = 8, video_kbit_s = [500], access = { delay_ms = 1 } }]
)",
                                             "test.toml");
    const auto video = Simulation(scenario, 1).finish_run()["video0"];
    missed_count += video["offered"].get<int64_t>() - video["delivered"].get<int64_t>();
  }
  // Of about 100,000 packets. One false backoff costs 5 to 20.
  EXPECT_LE(missed_count, 50);
}

// The jitter resembles a queue, so only the loss at a higher rate refutes a bottleneck.
TEST(LinkRegression, SevereLossWithJitterShedsNoAudio) {
  for (const uint64_t seed : {4, 7, 11, 19, 23}) {
    const Scenario scenario =
        load_scenario(std::string(WOVENLINE_SOURCE_DIR) + "/scenarios/extra/severe_loss_with_jitter.toml", seed);
    const auto audio = Simulation(scenario, 1).finish_run()["audio"];
    EXPECT_LE(audio["bad_window_percent"].get<double>(), 5) << "seed " << seed;
  }
}

TEST(LinkRegression, HeavyLossBetweenStallingRelaysRefusesNoCall) {
  for (const int seed : {3, 10, 18}) {
    const Scenario scenario = parse_scenario("seed = " + std::to_string(seed) + R"(
duration_s = 40
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 10 }]
calls = [{ name = "churn", count = 20, from = "a", to = "b", video_kbit_s = [], mean_duration_s = 3 }]
events = [
  { at_s = 2, action = "set_link", between = ["a", "b"], loss_percent = 30 },
  { at_s = 2, action = "stall", target = "*", percent = 25, stall_ms = 100 },
]
)",
                                             "test.toml");
    EXPECT_EQ(Simulation(scenario, 1).finish_run()["calls"]["refused"], 0) << "seed " << seed;
  }
}

TEST(LinkRegression, ParityProtectsAudioWhereItsCopiesWouldExceedTheBottleneck) {
  const Scenario scenario = parse_scenario(R"(duration_s = 20
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 110 }]
calls = [{ name = "main", count = 20, from = "a", to = "b", video_kbit_s = [300] }]
events = [{ at_s = 2, action = "set_link", between = ["a", "b"], capacity_mbit_s = 4.5, loss_percent = 15 }]
windows = [{ name = "steady", from_s = 8, until_s = 18 }]
)",
                                           "test.toml");
  EXPECT_GE(Simulation(scenario, 1).finish_run()["windows"]["steady"]["audio"]["on_time_percent"].get<double>(), 99.5);
}

}  // namespace
}  // namespace wovenline
