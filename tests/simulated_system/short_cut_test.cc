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

// Plays a scenario of tests/known_issues, whose own bound no release has met, and returns the report of each seed.
std::vector<Json> simulate_known_issue(const std::string& name, uint64_t seed_count) {
  std::vector<Json> reports;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    const Scenario scenario = load_scenario(WOVENLINE_SOURCE_DIR "/tests/known_issues/scenarios/" + name, seed);
    reports.push_back(Simulation(scenario, 1).finish_run());
  }
  return reports;
}

// K865. Release 0.2.1 has 82% and a mean gap of 354 ms, and 0.3.0 has 75% and 476 ms.
TEST(ShortCut, RecoveryDoesNotKeepANarrowLinkOverloaded) {
  constexpr int kSeedCount = 16;
  double mean_percent = 0;
  double mean_gap_ms = 0;
  for (const Json& report : simulate_known_issue("short_cut_of_a_narrow_link.toml", kSeedCount)) {
    mean_percent += report["windows"]["after"]["audio"]["on_time_percent"].get<double>() / kSeedCount;
    mean_gap_ms += report["audio"]["max_gap_ms"].get<double>() / kSeedCount;
  }
  EXPECT_GE(mean_percent, 79.5);
  EXPECT_LE(mean_gap_ms, 420);
}

// K107. The proof of the deadline leaves 270 ms, so each cut of 300 ms costs a flow 1.5 packets.
TEST(ShortCut, RepeatedCutsCostLittleMoreThanTheDeadlineForces) {
  constexpr int kSeedCount = 4;
  double mean_percent = 0;
  for (const Json& report : simulate_known_issue("short_cuts.toml", kSeedCount))
    mean_percent += report["audio"]["bad_window_percent"].get<double>() / kSeedCount;
  EXPECT_LE(mean_percent, 5);
}

// K107. A capacity that is measured beside the recovery's own traffic would shed audio.
TEST(ShortCut, RepeatedCutsBehindAPolicerShedNoAudio) {
  constexpr std::string_view kScenario = R"(seed = {}
duration_s = 11
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = 40, capacity_mbit_s = 3, queue_ms = 0 }}]
calls = [{{ from = "a", to = "b", name = "main", count = 20, video_kbit_s = [], access = {{ delay_ms = 20 }} }}]
events = [{{ at_s = 2.5, until_s = 2.8, action = "cut_link", between = ["a", "b"] }},
          {{ at_s = 4.8, until_s = 5.1, action = "cut_link", between = ["a", "b"] }},
          {{ at_s = 6.4, until_s = 6.7, action = "cut_link", between = ["a", "b"] }},
          {{ at_s = 7.2, until_s = 7.5, action = "cut_link", between = ["a", "b"] }}]
)";
  for (int seed = 1; seed <= 6; ++seed) {
    const Json report = Simulation(parse_scenario(fmt::format(kScenario, seed), "test.toml"), 1).finish_run();
    EXPECT_LT(report["audio"]["max_gap_ms"].get<double>(), 600) << "seed " << seed;
  }
}

// K869.
TEST(ShortCut, RecoveryBehindACutKeepsItsBoundOnBytesOnFurtherSeeds) {
  constexpr const char* kPath = WOVENLINE_SOURCE_DIR
      "/tests/simulated_system/failover_scenarios/unconfirmed_copies_end_early_behind_a_shedding_trunk.toml";
  for (uint64_t seed = 2; seed <= 9; ++seed) {
    const Json report = Simulation(load_scenario(kPath, seed), 1).finish_run();
    EXPECT_LE(report["wire"]["access_bytes_per_payload_byte"].get<double>(), 2.92) << "seed " << seed;
  }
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
