// The only link between two regions falls to twice its audio, behind a queue of 520 ms.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

TEST(DeepTrunkQueueTest, CallersOnDetoursWithinTheirRegionDoNotKeepTheQueueFull) {
  std::vector<double> gaps_ms;
  for (int seed = 1; seed <= 9; ++seed) {
    const std::string text = fmt::format("seed = {}\n", seed) + R"(duration_s = 9
regions = [{ name = "a", relays = 3 }, { name = "b", relays = 3 }]
links = [{ between = ["a", "b"], delay_ms = 45 }]
calls = [{ name = "main", count = 6, from = "a", to = "b", video_kbit_s = [300, 500, 800], access = { delay_ms = 6 } }]
events = [{ at_s = 3, action = "set_link", between = ["a", "b"], capacity_mbit_s = 0.94, queue_ms = 520 }]
)";
    gaps_ms.push_back(Simulation(parse_scenario(text, "test.toml"), 1).finish_run().at("audio").at("max_gap_ms"));
  }
  std::ranges::sort(gaps_ms);
  // Replays over the other trunks, and one datagram per audio packet, give a median of about 1,500 ms.
  EXPECT_LT(gaps_ms[gaps_ms.size() / 2], 1100);
  // A search that outlasts the notice of the queue keeps it full for longer.
  EXPECT_LT(gaps_ms.back(), 1800);
}

}  // namespace
}  // namespace wovenline
