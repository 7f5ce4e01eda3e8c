// Several video calls behind one last mile, which is the link of a region without relays.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

// The length of the queue in milliseconds.
using SharedAccessLinkTest = testing::TestWithParam<int>;

TEST_P(SharedAccessLinkTest, CallsShedVideoAndKeepTheirAudio) {
  const std::string text = fmt::format(R"(duration_s = 36
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}, {{ name = "site", relays = 0 }}]
links = [{{ between = ["a", "b"], delay_ms = 35 }}, {{ between = ["site", "a"], delay_ms = 5 }}]
events = [{{ at_s = 1, action = "set_link", between = ["site", "a"], capacity_mbit_s = 5, queue_ms = {} }}]
windows = [{{ name = "settled", from_s = 6, until_s = 36 }}]
[[calls]]
name = "main"
count = 8
from = "site"
to = "b"
video_kbit_s = [300, 500, 800]
follows_target = true
constant_audio = true
)",
                                       GetParam());
  const nlohmann::json settled = Simulation(parse_scenario(text, "test.toml"), 1).finish_run()["windows"]["settled"];
  EXPECT_GE(settled.at("audio").at("min_flow_on_time_percent").get<double>(), 98);
  EXPECT_GE(settled.at("video0").at("complete_frame_percent").get<double>(), 60);
}

INSTANTIATE_TEST_SUITE_P(Queues, SharedAccessLinkTest, testing::Values(20, 50));

TEST(SharedLinkLimitTest, VideoReturnsWithinSecondsOfABurstOfHeavyLoss) {
  const Scenario scenario = parse_scenario(R"(seed = 1
duration_s = 14
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 20 }]
calls = [{ name = "main", count = 4, from = "a", to = "b", video_kbit_s = [300, 500], access = { delay_ms = 15 } }]
events = [{ at_s = 2, until_s = 4, action = "set_access", group = "main", loss_percent = 70 }]
windows = [{ name = "after", from_s = 6, until_s = 9 }]
)",
                                           "test.toml");
  const nlohmann::json video = Simulation(scenario, 1).finish_run()["windows"]["after"]["video0"];
  EXPECT_GE(video.at("complete_frame_percent").get<double>(), 90);
}

// A pulse adds no delay to a queue that is full, so it must not count as spare capacity.
TEST(SharedLongQueueTest, ManyCallsKeepTheirAudio) {
  for (const int seed : {5, 6, 730004, 730013}) {
    const std::string text = fmt::format("seed = {}\n", seed) + R"(duration_s = 24
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }, { name = "site", relays = 0 }]
links = [{ between = ["a", "b"], delay_ms = 70 }, { between = ["site", "a"], delay_ms = 20 }]
events = [{ at_s = 1, action = "set_link", between = ["site", "a"], capacity_mbit_s = 4, queue_ms = 200 }]
windows = [{ name = "settled", from_s = 6, until_s = 24 }]
[[calls]]
name = "main"
count = 16
from = "site"
to = "b"
video_kbit_s = [300, 500, 800]
follows_target = true
constant_audio = true
)";
    const nlohmann::json settled = Simulation(parse_scenario(text, "test.toml"), 1).finish_run()["windows"]["settled"];
    EXPECT_GE(settled.at("audio").at("min_flow_on_time_percent").get<double>(), 98) << "seed " << seed;
  }
}

}  // namespace
}  // namespace wovenline
