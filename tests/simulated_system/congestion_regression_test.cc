// Audio must outlast the onset of a bottleneck; see journal/congestion-onset.md.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

// The mean of one report field, given as a JSON pointer, over seeds 1 to seed_count.
double simulate_mean(const std::string& text, const std::string& field, int seed_count) {
  double sum = 0;
  for (int seed = 1; seed <= seed_count; ++seed) {
    const Scenario scenario = parse_scenario("seed = " + std::to_string(seed) + "\nwarmup_s = 4\n" + text, "test.toml");
    const auto report = Simulation(scenario, 1).finish_run();
    sum += report.flatten().at(field).get<double>();
  }
  return sum / seed_count;
}

constexpr const char* kRegions = R"(regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
)";

TEST(CongestionRegression, BackoffDoesNotRefillALongAccessQueue) {
  const std::string text = std::string(kRegions) + R"(duration_s = 7
links = [{ between = ["a", "b"], delay_ms = 40 }]
calls = [{ name = "main", count = 30, from = "a", to = "b", video_kbit_s = [300, 500, 800], access = { delay_ms = 20, jitter_ms = 5 } }]
events = [{ at_s = 1, action = "set_access", group = "main", capacity_mbit_s = 0.7, queue_ms = 400 }]
)";
  // The flows whose key frame meets the fall remain, about one in twenty.
  EXPECT_LE(simulate_mean(text, "/audio/bad_window_percent", 3), 10);
}

TEST(CongestionRegression, AudioOutlastsTheOnsetOfAShortQueueOnAMobileLink) {
  const std::string text = std::string(kRegions) + R"(duration_s = 7
links = [{ between = ["a", "b"], delay_ms = 10 }]
calls = [{ name = "main", count = 8, from = "a", to = "b", video_kbit_s = [300, 500, 800], access = { delay_ms = 40, jitter_ms = 10, loss_percent = 3, burst_ms = 20 } }]
events = [{ at_s = 1, action = "set_access", group = "main", percent = 50, capacity_mbit_s = 0.3, queue_ms = 30 }]
)";
  EXPECT_LE(simulate_mean(text, "/audio/bad_window_percent", 8), 12);
}

TEST(CongestionRegression, AudioOutlastsAFallOnAPathWithoutTimeForARetransmission) {
  const std::string text = std::string(kRegions) + R"(duration_s = 12
links = [{ between = ["a", "b"], delay_ms = 100, jitter_ms = 2 }]
calls = [{ name = "main", count = 20, from = "a", to = "b", video_kbit_s = [300, 500, 800] }]
events = [{ at_s = 1, action = "set_link", between = ["a", "b"], capacity_mbit_s = 8, loss_percent = 15 }]
)";
  EXPECT_LE(simulate_mean(text, "/audio/bad_window_percent", 4), 2);
}

TEST(CongestionRegression, PathThatGainsJitterAndLossKeepsItsAudioCopies) {
  const std::string text = std::string(kRegions) + R"(duration_s = 12
links = [{ between = ["a", "b"], delay_ms = 22, jitter_ms = 3 }]
calls = [{ name = "main", count = 11, from = "a", to = "b", video_kbit_s = [] }]
events = [{ at_s = 1, action = "set_link", between = ["a", "b"], loss_percent = 25, jitter_ms = 40, delay_ms = 52 }]
)";
  EXPECT_GE(simulate_mean(text, "/audio/on_time_percent", 8), 99.3);
}

TEST(CongestionRegression, LongerLossyPathIsTakenForNeitherAQueueNorCrossTraffic) {
  const std::string text = std::string(kRegions) + R"(duration_s = 8
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "main", count = 10, from = "a", to = "b", video_kbit_s = [300, 500, 800] }]
events = [{ at_s = 1, action = "set_link", between = ["a", "b"], delay_ms = 110, jitter_ms = 60, loss_percent = 10 }]
windows = [{ name = "settled", from_s = 4, until_s = 6 }]
)";
  EXPECT_GE(simulate_mean(text, "/windows/settled/video1/on_time_percent", 6), 90);
}

// K983. The callers' own links to the other region are clear. Without a bypass, 81% of the audio is on time.
TEST(CongestionRegression, CallersBypassTrunksThatShedAudioAtSevereLoss) {
  std::string text = std::string(kRegions) + R"(duration_s = 16
links = [{ between = ["a", "b"], delay_ms = 20 }]
calls = [{ name = "main", count = 20, from = "a", to = "b", video_kbit_s = [], access = { delay_ms = 10 } }]
)";
  for (const char* trunk : {R"("a-0", "b-0")", R"("a-0", "b-1")", R"("a-1", "b-0")", R"("a-1", "b-1")"}) {
    text += std::string("[[events]]\nbetween = [") + trunk + R"(]
at_s = 3
action = "set_link"
loss_percent = 70
capacity_mbit_s = 1.5
one_way = true
)";
  }
  EXPECT_GE(simulate_mean(text, "/audio/on_time_percent", 4), 89);
}

// K1200. Half of the seeds have such a gap if the rate that was sent bounds the rise of the capacity.
TEST(CongestionRegression, CapacityRecoversAtOnceWhenSevereLossProvesRandom) {
  Scenario scenario = parse_scenario(std::string(kRegions) + R"(duration_s = 7
warmup_s = 4
links = [{ between = ["a", "b"], delay_ms = 20 }]
calls = [{ name = "all", count = 20, from = "a", to = "b", video_kbit_s = [300, 800], access = { delay_ms = 10 } }]
events = [{ at_s = 1, action = "set_link", between = ["a", "b"], loss_percent = 65, capacity_mbit_s = 10, one_way = true }]
)",
                                     "test.toml");
  int long_gap_count = 0;
  for (scenario.seed = 1; scenario.seed <= 12; ++scenario.seed)
    long_gap_count += Simulation(scenario, 1).finish_run()["audio"]["max_gap_ms"] > 1000 ? 1 : 0;
  EXPECT_LE(long_gap_count, 3);
}

// K1201. With batches of full datagrams, over 80% of the windows are bad. The others are K1080.
TEST(CongestionRegression, AudioIsNotBatchedIntoATinyQueue) {
  constexpr int kSeedCount = 4;
  double bad_window_percent = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const Scenario scenario =
        load_scenario(WOVENLINE_SOURCE_DIR "/tests/known_issues/scenarios/tiny_queue_of_many_lanes.toml", seed);
    bad_window_percent += Simulation(scenario, 1).finish_run()["audio"]["bad_window_percent"].get<double>();
  }
  EXPECT_LE(bad_window_percent / kSeedCount, 65);
}

// K108. In the order of their arrival, the old calls' packets wait behind the excess, and 0.8% are missed.
TEST(CongestionRegression, OldestCallsPrecedeTheExcessAudioBehindAQueue) {
  const std::string text = R"(duration_s = 12.6
regions = [{ name = "a", relays = 3 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 25 }]
calls = [{ name = "old", count = 20, from = "a", to = "b", video_kbit_s = [], access = { delay_ms = 5 } },
         { name = "young", count = 30, from = "a", to = "b", start_s = 3, access = { delay_ms = 5 } }]
events = [{ at_s = 7, action = "set_link", between = ["a", "b"], capacity_mbit_s = 2.7, queue_ms = 80 }]
)";
  EXPECT_GE(simulate_mean(text, "/groups/old/audio/on_time_percent", 6), 99.5);
}

// K868. Copies in place of parity would fill the queue, and 1% would be missed.
TEST(CongestionRegression, StartOfTcpCostsATrunkLittleAudio) {
  const std::string text = std::string(kRegions) + R"(duration_s = 5
links = [{ between = ["a", "b"], delay_ms = 25 }]
calls = [{ name = "voice", count = 160, from = "a", to = "b" },
         { name = "video", count = 40, from = "a", to = "b", video_kbit_s = [150, 250, 400] }]
events = [{ at_s = 0, action = "set_link", between = ["a", "b"], capacity_mbit_s = 60, queue_ms = 200, competing_flows = 4 }]
)";
  EXPECT_GE(simulate_mean(text, "/audio/on_time_percent", 4), 99.45);
}

TEST(CongestionRegression, SingleCallKeepsVideo0OnAThinLossyTrunk) {
  const std::string text = std::string(kRegions) + R"(duration_s = 25
links = [{ between = ["a", "b"], delay_ms = 40 }]
calls = [{ name = "main", count = 1, from = "a", to = "b", video_kbit_s = [300, 500, 800] }]
events = [{ at_s = 3, action = "set_link", between = ["a", "b"], capacity_mbit_s = 0.6, queue_ms = 100, loss_percent = 3, jitter_ms = 5 }]
)";
  EXPECT_GE(simulate_mean(text, "/video0/on_time_percent", 6), 70);
}

TEST(CongestionRegression, TrunkYieldsVideo1ToAnotherTrunksVideo0) {
  const std::string text = std::string(kRegions) + R"(duration_s = 15.5
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "main", count = 30, from = "a", to = "b", video_kbit_s = [300, 500, 800], access = { delay_ms = 20, jitter_ms = 5 } }]
events = [{ at_s = 0, until_s = 4, action = "set_link", between = ["a", "b"], capacity_mbit_s = 39, queue_ms = 300 },
  { at_s = 4, action = "set_link", between = ["a", "b"], capacity_mbit_s = 21, loss_percent = 10 }]
windows = [{ name = "lossy", from_s = 7, until_s = 14 }]
)";
  EXPECT_GE(simulate_mean(text, "/windows/lossy/video0/complete_frame_percent", 4), 95);
}

}  // namespace
}  // namespace wovenline
