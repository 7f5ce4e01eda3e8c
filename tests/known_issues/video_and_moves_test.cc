// Known issues that cost video or moves, and break no promise about audio.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

// K1223. 97% is the scenario's target.
TEST(CableCut, LeavesTheLowestVideoLayerDecodable) {
  const Scenario scenario = load_scenario(WOVENLINE_SOURCE_DIR "/scenarios/extra/cable_cut.toml", 101);
  const Json video = Simulation(scenario, 1).finish_run()["windows"]["settled"]["video0"];
  const double decodable_percent = video["decodable_frame_percent"];
  EXPECT_GE(video["on_time_percent"].get<double>(), 99);
  EXPECT_GE(decodable_percent, 88);
  report_expected_failure(decodable_percent < 97,
                          std::to_string(decodable_percent) + "% of video0 is decodable from 6 s after a cable cut");
}

// K1225. All of a caller's relays are behind the link that fails.
TEST(AccessOutages, MoveNoFlowToOtherRelays) {
  constexpr std::string_view kScenario = R"(duration_s = 30
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "main", count = 6, from = "a", to = "b", video_kbit_s = [], access = { delay_ms = 25, trace_model = "lte", outages_per_minute = 3 } }]
)";
  constexpr int kSeedCount = 8;
  double moves_per_flow = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const Json report = Simulation(parse_scenario(kScenario, "test.toml", seed), 1).finish_run();
    moves_per_flow += report["routing"]["moves_per_flow"].get<double>() / kSeedCount;
  }
  EXPECT_LE(moves_per_flow, 0.5);
  report_expected_failure(moves_per_flow > 0,
                          "outages of callers' links cause " + std::to_string(moves_per_flow) + " moves per flow");
}

}  // namespace
}  // namespace wovenline
