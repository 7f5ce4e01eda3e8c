// A host's limit on packets per second costs video and no audio. Random loss on all its links costs neither.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

void expect_success_on_seeds(std::string_view text, uint64_t seed_count) {
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    const Json report = Simulation(parse_scenario(text, "test.toml", seed), 1).finish_run();
    EXPECT_EQ(report["exit_status"], 0) << "seed " << seed << report["violations"] << report["expect"];
  }
}

TEST(HostPacketLimit, EveryFlowKeepsItsAudioFromTheOnset) {
  expect_success_on_seeds(R"(duration_s = 22
regions = [{ name = "a" }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "all", count = 8, from = "a", to = "b", video_kbit_s = [300, 700, 1500] }]
events = [{ at_s = 0, action = "limit_packets", target = "*", packets_per_second = 6000, packet_window_ms = 20 }]
expect = { "audio.bad_window_percent" = { max = 0 }, "video0.on_time_percent" = { min = 50 } })",
                          6);
}

TEST(HostPacketLimit, RelayWithTwoCallersFindsItsLimit) {
  expect_success_on_seeds(R"(duration_s = 22
mesh = { control_nodes = 1 }
regions = [{ name = "a" }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "all", count = 2, from = "a", to = "b", video_kbit_s = [300, 700, 1500] }]
events = [{ at_s = 1, action = "limit_packets", target = "a-0", packets_per_second = 1300, packet_window_ms = 20 }]
expect = { "audio.bad_window_percent" = { max = 0 }, "video0.on_time_percent" = { min = 30 } })",
                          6);
}

TEST(HostPacketLimit, BurstsOfRandomLossOnAllLinksStopNoVideo) {
  expect_success_on_seeds(R"(duration_s = 40
regions = [{ name = "a", relays = 1 }, { name = "b", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 20 }]
calls = [{ name = "main", count = 6, from = "a", to = "b", video_kbit_s = [300, 500] }]
events = [
  { at_s = 2, until_s = 5, action = "set_access", group = "main", loss_percent = 12 },
  { at_s = 2, until_s = 5, action = "set_link", between = ["a", "b"], loss_percent = 12 },
  { at_s = 14, until_s = 17, action = "set_access", group = "main", loss_percent = 12 },
  { at_s = 14, until_s = 17, action = "set_link", between = ["a", "b"], loss_percent = 12 },
]
windows = [{ name = "after", from_s = 25, until_s = 38 }]
expect = { "video0.on_time_percent" = { min = 99 }, "windows.after.video1.on_time_percent" = { min = 99 } })",
                          4);
}

}  // namespace
}  // namespace wovenline
