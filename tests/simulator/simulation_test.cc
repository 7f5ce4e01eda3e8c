#include "lab/simulator/simulation.h"

#include <gmock/gmock.h>

#include <sstream>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/debug_output.h"

namespace wovenline {
namespace {

using testing::HasSubstr;

const std::string kMesh = R"(warmup_s = 1
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 30, jitter_ms = 3, loss_percent = 5, capacity_mbit_s = 6 }]
)";

Json simulate_text(const std::string& text, size_t thread_count = 1, uint64_t seed = 1) {
  return Simulation(parse_scenario(kMesh + text, "test.toml", seed), thread_count).finish_run();
}

TEST(Simulation, OneSeedGivesOneReportOnAnyNumberOfThreads) {
  const std::string text = R"(duration_s = 4
calls = [{ name = "main", count = 40, from = "a", to = "b", video_kbit_s = [100], mean_duration_s = 9 }]
events = [{ at_s = 1, until_s = 2, action = "kill", target = "a-0" }])";
  const Json report = simulate_text(text);
  EXPECT_GT(report["audio"]["delivered"], 1000);
  EXPECT_EQ(simulate_text(text, 4), report);
  EXPECT_NE(simulate_text(text, 4, 2)["audio"], report["audio"]);
}

TEST(Simulation, TracesTlsAndPacketLimitsGiveOneReportOnAnyNumberOfThreads) {
  const std::string text = R"(duration_s = 3
calls = [{ name = "udp", count = 20, from = "a", to = "b", access = { trace_model = "weak" }, second_access = {} },
         { name = "tls", count = 20, from = "a", to = "b", tls = true, access = { udp_capacity_mbit_s = 0 } }]
events = [{ at_s = 0, action = "limit_packets", target = "*", packets_per_second = 500 }])";
  const Json report = simulate_text(text);
  EXPECT_GT(report["groups"]["tls"]["audio"]["delivered"], 0);
  EXPECT_LT(report["audio"]["on_time_percent"], 90);
  EXPECT_EQ(simulate_text(text, 4), report);
}

TEST(Simulation, AdmissionsWaitForAControlMajority) {
  const Json report = simulate_text(R"(duration_s = 9
calls = [{ name = "main", count = 1, from = "a", to = "b", start_s = 1 }]
events = [{ at_s = 0, until_s = 3, action = "kill", target = "control-leader" },
          { at_s = 0, until_s = 4, action = "pause", target = "control-follower" }])");
  EXPECT_EQ(report["calls"]["admitted"], 1);
  EXPECT_GT(report["calls"]["admission_p99_ms"], 2900);
  EXPECT_EQ(report["violations"]["lost_admission"], 0);
}

TEST(Simulation, ReportsTheGapWhileNoRelayRuns) {
  const Json report = simulate_text(R"(duration_s = 8
calls = [{ name = "main", count = 1, from = "a", to = "b" }]
events = [{ at_s = 1, until_s = 3, action = "kill", target = "a" }, { at_s = 1, until_s = 3, action = "pause", target = "b" }]
expect = { "audio.max_gap_ms" = { max = 1000 } })");
  EXPECT_GT(report["audio"]["max_gap_ms"], 1900);
  EXPECT_EQ(report["exit_status"], 1);
  std::ostringstream output;
  print_worst_flows(report, output);
  EXPECT_THAT(output.str(), HasSubstr("losses: 0.9"));
}

TEST(Simulation, PrintsTheLinksOfTheChosenRelays) {
  Simulation simulation(parse_scenario(kMesh + "duration_s = 1", "test.toml"), 1);
  simulation.run_until(1s);
  std::ostringstream output;
  print_relay_states(simulation, "a-1", output);
  EXPECT_THAT(output.str(), testing::StartsWith("1.00 s a-1: ready"));
  EXPECT_THAT(output.str(), HasSubstr("link b-1: "));
}

TEST(Simulation, CallersOfARegionWithoutRelaysUseTheNearestRegion) {
  const Json report = Simulation(parse_scenario(R"(duration_s = 4
regions = [{ name = "edge", relays = 0 }, { name = "far" }, { name = "near" }]
links = [{ between = ["edge", "far"], delay_ms = 60 }, { between = ["edge", "near"], delay_ms = 15 },
         { between = ["near", "far"], delay_ms = 100 }]
calls = [{ name = "local", count = 3, from = "edge", to = "same" },
         { name = "distant", count = 3, from = "near", to = "far" }])",
                                                "test.toml"),
                                 1)
                          .finish_run();
  EXPECT_EQ(report["calls"]["admitted"], 6);
  EXPECT_EQ(report["audio"]["on_time_percent"], 100);
  EXPECT_NEAR(report["groups"]["local"]["audio"]["latency_p50_ms"], 10 + 15 + 15 + 10, 3);
  // Neither the empty path within edge nor the 75 ms through it is a path, since edge forwards nothing.
  EXPECT_LT(report["audio"]["excess_latency_p99_ms"], 10);
}

TEST(Simulation, BoundsNameGroupsAndWindowsThatContainDots) {
  const Json report = simulate_text(R"(duration_s = 4
calls = [{ name = "v1", count = 1, from = "a", to = "b" },
         { name = "v1.5", count = 4, from = "a", to = "b", start_s = 1, ramp_s = 2 }]
windows = [{ name = "from_1.2", from_s = 1.2, until_s = 4 }]
expect = { "windows.from_1.2.groups.v1.5.calls.admitted" = { min = 3, max = 3 }, groups.v1.calls.admitted = { max = 1 } })");
  EXPECT_EQ(report["expect"].size(), 2);
  EXPECT_EQ(report["exit_status"], 0) << report["expect"];
}

TEST(Simulation, AudioContinuesWhenARebindIsUndone) {
  const Json report = simulate_text(R"(duration_s = 7
calls = [{ name = "main", count = 5, from = "a", to = "b" }]
events = [{ at_s = 1, until_s = 3, action = "rebind", group = "main" }])");
  EXPECT_LT(report["audio"]["max_gap_ms"], 400);
  EXPECT_GT(report["audio"]["on_time_percent"], 99);
}

}  // namespace
}  // namespace wovenline
