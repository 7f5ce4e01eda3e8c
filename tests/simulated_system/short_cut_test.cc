// A cut of the only path that ends within the slack of its audio.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

TEST(ShortCut, AudioIsRepeatedBeforeTheEndOfTheCutIsKnown) {
  constexpr int kFlowCount = 40;
  const Scenario scenario = parse_scenario(R"(duration_s = 7
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 40 }]
calls = [{ from = "a", to = "b", name = "main", count = 20, video_kbit_s = [], access = { delay_ms = 20 } }]
events = [{ at_s = 2.5, until_s = 2.8, action = "cut_link", between = ["a", "b"] }]
)",
                                           "test.toml");
  const auto audio = Simulation(scenario, 1).finish_run()["audio"];
  // Waiting a round trip for the first report costs each flow four packets.
  EXPECT_LE(audio["offered"].get<int64_t>() - audio["delivered"].get<int64_t>(), kFlowCount * 5 / 2);
}

TEST(ShortCut, DoesNotDelayTheBypassOfATrunkThatIsReallyNarrow) {
  const Scenario scenario = parse_scenario(R"(duration_s = 11
regions = [{ name = "a", relays = 1 }, { name = "b", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 80 }]
calls = [{ name = "main", count = 2, from = "a", to = "b" }]
events = [
  { at_s = 3, until_s = 3.5, action = "set_access", group = "main", loss_percent = 100 },
  { at_s = 3.5, action = "set_link", between = ["a-0", "b-0"], capacity_mbit_s = 0.06, queue_ms = 500 },
]
)",
                                           "test.toml");
  EXPECT_LT(Simulation(scenario, 1).finish_run()["audio"]["max_gap_ms"].get<double>(), 1000);
}

TEST(ShortCut, ItsBacklogRarelyLeavesANearlyFullLinkOverloaded) {
  constexpr int kSeedCount = 48;
  int overloaded_count = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const Scenario scenario = load_scenario(
        WOVENLINE_SOURCE_DIR "/tests/known_issues/scenarios/nearly_full_link_stays_overloaded_after_a_cut.toml", seed);
    const auto audio = Simulation(scenario, 1).finish_run()["windows"]["after"]["audio"];
    overloaded_count += audio["on_time_percent"].get<double>() < 98 ? 1 : 0;
  }
  EXPECT_LE(overloaded_count, kSeedCount / 3);
}

}  // namespace
}  // namespace wovenline
