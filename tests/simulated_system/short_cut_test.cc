// A cut of the only path that ends within the slack of its audio.
#include <fmt/format.h>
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

// Returns on how many seeds ten calls have under 98% of their audio from 5 s after a cut of their link.
int count_lasting_overloads(std::string_view link_conditions, int seed_count) {
  int overloaded_count = 0;
  for (int seed = 1; seed <= seed_count; ++seed) {
    const std::string text = fmt::format(R"(seed = {}
duration_s = 16
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = 40, {} }}]
calls = [{{ name = "main", count = 10, from = "a", to = "b", access = {{ delay_ms = 20 }} }}]
events = [{{ at_s = 3, until_s = 3.8, action = "cut_link", between = ["a", "b"] }}]
windows = [{{ name = "after", from_s = 9, until_s = 14 }}]
)",
                                         seed, link_conditions);
    const auto audio = Simulation(parse_scenario(text, "test.toml"), 1).finish_run()["windows"]["after"]["audio"];
    overloaded_count += audio["on_time_percent"].get<double>() < 98 ? 1 : 0;
  }
  return overloaded_count;
}

TEST(ShortCut, ItsBacklogRarelyLeavesANearlyFullLinkOverloaded) {
  EXPECT_LE(count_lasting_overloads("capacity_mbit_s = 1.125, queue_ms = 20", 48), 3);
}

TEST(ShortCut, ParityDoesNotKeepTheQueueOfItsBacklogFull) {
  EXPECT_LE(count_lasting_overloads("capacity_mbit_s = 1, queue_ms = 100", 6), 1);
}

}  // namespace
}  // namespace wovenline
