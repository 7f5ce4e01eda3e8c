// Small versions of scenarios/cpu_overload.toml and cpu_faults.toml.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

void expect_success(const Json& report) {
  EXPECT_EQ(report["exit_status"], 0) << report["violations"] << report["expect"];
}

TEST(CpuShortage, OverloadShedsTheNewestCallsRefusesNewOnesAndEndsWithItsCause) {
  Simulation simulation(parse_scenario(R"(duration_s = 22
regions = [{ name = "a" }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "old", count = 30, from = "a", to = "b" },
         { name = "new", count = 70, from = "a", to = "b", start_s = 1 },
         { name = "late", count = 10, from = "a", to = "b", start_s = 7, ramp_s = 4 }]
events = [{ at_s = 5, until_s = 12, action = "limit_cpu", target = "*", load_percent = 460 }]
windows = [{ name = "short", from_s = 6.5, until_s = 11.5 }, { name = "after", from_s = 15, until_s = 20 }]
[expect]
"groups.late.calls.refused" = { min = 10 }
"windows.short.groups.old.audio.whole_call_percent" = { min = 100 }
"windows.short.audio.whole_call_percent" = { min = 45, max = 70 }
"windows.after.audio.whole_call_percent" = { min = 100 })",
                                       "test.toml"),
                        1);
  expect_success(simulation.finish_run());
}

// settings has the seed, the events and the expectations.
void expect_success_in_two_regions(const std::string& settings, int call_count, int relay_count = 1) {
  Simulation simulation(parse_scenario(settings + fmt::format(R"(
regions = [{{ name = "a", relays = {0} }}, {{ name = "b", relays = {0} }}]
links = [{{ between = ["a", "b"], delay_ms = 30 }}]
calls = [{{ name = "main", count = {1}, from = "a", to = "b" }}])",
                                                              relay_count, call_count),
                                       "test.toml"),
                        1);
  expect_success(simulation.finish_run());
}

// The bound of 35% is that of cpu_overload.toml.
TEST(CpuShortage, CallsStayWholeThroughTheSuddenLossOfTwoThirdsOfTheCpu) {
  expect_success_in_two_regions(R"(seed = 1
duration_s = 10
events = [{ at_s = 2, action = "limit_cpu", target = "*", load_percent = 300 }]
expect = { "audio.whole_call_percent" = { min = 35 } })",
                                200);
}

TEST(CpuShortage, CallsStayWholeThroughAFurtherLossOfCpu) {
  expect_success_in_two_regions(R"(seed = 3
duration_s = 13
events = [{ at_s = 2, action = "limit_cpu", target = "*", load_percent = 250 },
          { at_s = 7, action = "limit_cpu", target = "*", load_percent = 150 }]
windows = [{ name = "short", from_s = 6, until_s = 11.4 }]
expect = { "windows.short.audio.whole_call_percent" = { min = 35 } })",
                                200);
}

TEST(CpuShortage, MostCallsStayWholeThroughAnOverloadOfHalfASecond) {
  expect_success_in_two_regions(R"(seed = 1
duration_s = 7
warmup_s = 4
mesh = { control_nodes = 1 }
events = [{ at_s = 1, until_s = 1.5, action = "limit_cpu", target = "a", load_percent = 350 }]
expect = { "audio.whole_call_percent" = { min = 50 } })",
                                150);
}

TEST(CpuShortage, MostCallsStayWholeThroughTheCrashOfABusySibling) {
  expect_success_in_two_regions(R"(seed = 1
duration_s = 9
warmup_s = 4
mesh = { control_nodes = 1 }
events = [{ at_s = 1, action = "limit_cpu", target = "*", load_percent = 200 },
          { at_s = 4, until_s = 7, action = "kill", target = "a-0" }]
expect = { "audio.whole_call_percent" = { min = 60 } })",
                                150, 2);
}

// The relays have the CPU for all flows. On these seeds, stalls fall into three consecutive load samples.
TEST(CpuShortage, ConsecutiveShortStallsShedNoBaseLayer) {
  const std::string text = R"(
duration_s = 12
mesh = { control_nodes = 1 }
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "voice", from = "a", to = "b", count = 100, video_kbit_s = [], access = { delay_ms = 22, jitter_ms = 12, loss_percent = 2 } },
         { name = "video", from = "a", to = "b", count = 30, video_kbit_s = [300, 500], access = { delay_ms = 25, jitter_ms = 15, loss_percent = 1.5 } }]
events = [{ at_s = 1, action = "limit_cpu", target = "*", load_percent = 120 },
          { at_s = 2, until_s = 10, action = "stall", target = "*", percent = 20, stall_ms = 50 }]
expect = { "video0.complete_frame_percent" = { min = 96 }, "audio.whole_call_percent" = { min = 100 } })";
  for (const int seed : {1, 4})
    expect_success(Simulation(parse_scenario(fmt::format("seed = {}{}", seed, text), "test.toml"), 1).finish_run());
}

TEST(CpuShortage, PairedAudioKeepsAllCallsOfAModerateOverload) {
  Simulation simulation(parse_scenario(R"(duration_s = 7
warmup_s = 2
regions = [{ name = "a" }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "all", count = 100, from = "a", to = "b" }]
events = [{ at_s = 2, action = "limit_cpu", target = "*", load_percent = 330 }]
expect = { "audio.min_flow_on_time_percent" = { min = 100 } })",
                                       "test.toml"),
                        1);
  expect_success(simulation.finish_run());
}

TEST(CpuShortage, ShedCallersMoveToSiblingsWithSpareCpu) {
  Simulation simulation(parse_scenario(R"(duration_s = 9
warmup_s = 2
regions = [{ name = "a", relays = 3 }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "all", count = 90, from = "a", to = "b" }]
events = [{ at_s = 2, action = "limit_cpu", target = "a-0", load_percent = 1500 }]
windows = [{ name = "moved", from_s = 6, until_s = 7.4 }]
expect = { "windows.moved.audio.on_time_percent" = { min = 98 } })",
                                       "test.toml"),
                        1);
  simulation.run_until(7s);
  for (const RelayIndex relay : {1, 2}) {
    EXPECT_GE(simulation.get_relay(relay).get_relay()->get_status().primary_caller_count, 35);
  }
  expect_success(simulation.finish_run());
}

TEST(CpuShortage, SaturatedMeshRecoversFromOneStallOfAllRelays) {
  Simulation simulation(parse_scenario(R"(duration_s = 14
warmup_s = 3
mesh = { rtt_matrix = "../region_rtt.csv", region_count = 10, relays_per_region = 4 }
calls = [{ name = "all", count = 92, from = "*", to = "*", access = { delay_ms = 20, jitter_ms = 10 } }]
events = [{ at_s = 2, action = "limit_cpu", target = "*", load_percent = 140 },
          { at_s = 4, until_s = 5, action = "pause", target = "*" }]
windows = [{ name = "after", from_s = 9, until_s = 12 }]
expect = { "windows.after.audio.on_time_percent" = { min = 95 } })",
                                       WOVENLINE_SOURCE_DIR "/scenarios/test.toml"),
                        1);
  expect_success(simulation.finish_run());
}

TEST(CpuShortage, EarlierStallDoesNotDelayTheSearchAfterARegionIsLost) {
  Simulation simulation(parse_scenario(R"(duration_s = 12
regions = [{ name = "a", relays = 3 }, { name = "b", relays = 3 }, { name = "c", relays = 3 },
           { name = "d", relays = 3 }]
links = [{ between = ["a", "b"], delay_ms = 49 }, { between = ["b", "c"], delay_ms = 10 },
         { between = ["b", "d"], delay_ms = 10 }]
calls = [{ name = "all", count = 3, from = "a", to = "b" }]
events = [{ at_s = 1, until_s = 1.3, action = "pause", target = "*" }, { at_s = 5, action = "kill", target = "b" }]
expect = { "audio.max_gap_ms" = { max = 1000 } })",
                                       "test.toml"),
                        1);
  expect_success(simulation.finish_run());
}

TEST(CpuShortage, TransitLeavesASaturatedRelayThatShedsNothing) {
  Simulation simulation(parse_scenario(R"(duration_s = 30
regions = [{ name = "a" }, { name = "b" }, { name = "near" }, { name = "far" }]
links = [{ between = ["a", "near"], delay_ms = 10 }, { between = ["near", "b"], delay_ms = 10 },
         { between = ["a", "far"], delay_ms = 15 }, { between = ["far", "b"], delay_ms = 15 }]
calls = [{ name = "all", count = 20, from = "a", to = "b" }]
events = [{ at_s = 1, action = "limit_cpu", target = "near", load_percent = 500 }]
expect = { "audio.on_time_percent" = { min = 100 } })",
                                       "test.toml"),
                        1);
  const auto count_near_flows = [&] {
    size_t flow_count = 0;
    for (const RouteUsage& usage : simulation.get_relay(0).get_relay()->get_status().routes) {
      if (usage.route.contains(to_relay_id(2))) flow_count += usage.flow_count;
    }
    return flow_count;
  };
  simulation.run_until(1s);
  EXPECT_EQ(count_near_flows(), 20);
  simulation.run_until(28s);
  EXPECT_LE(count_near_flows(), 10);
  expect_success(simulation.finish_run());
}

TEST(CpuShortage, PacketLimitOfAllHostsCostsVideoAndNoAudio) {
  Simulation simulation(parse_scenario(R"(duration_s = 32
regions = [{ name = "a" }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "all", count = 8, from = "a", to = "b", video_kbit_s = [300, 700, 1500] }]
events = [{ at_s = 0, action = "limit_packets", target = "*", packets_per_second = 6000, packet_window_ms = 20 }]
windows = [{ name = "settled", from_s = 20, until_s = 30 }]
[expect]
"windows.settled.audio.on_time_percent" = { min = 98 }
"windows.settled.video0.on_time_percent" = { min = 30 })",
                                       "test.toml"),
                        1);
  expect_success(simulation.finish_run());
}

// A relay also refuses calls while it has such a limit.
TEST(CpuShortage, RandomLossOnAllLinksOfAHostLimitsVideoForOnlyOneTest) {
  Simulation simulation(parse_scenario(R"(duration_s = 25
regions = [{ name = "a" }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 20, loss_percent = 12 }]
calls = [{ name = "lossy", count = 6, from = "a", to = "b", video_kbit_s = [300], access = { loss_percent = 12 } }])",
                                       "test.toml"),
                        1);
  std::array<Duration, 2> limited_durations{};
  for (Duration time = 0s; time < 25s; time += 100ms) {
    simulation.run_until(time);
    for (const RelayIndex relay : {0, 1}) {
      if (simulation.get_relay(relay).get_relay()->get_status().cpu_limit < kNoPriorityLimit)
        limited_durations[relay] += 100ms;
    }
  }
  EXPECT_LE(std::ranges::max(limited_durations), 3s);
  expect_success(simulation.finish_run());
}

TEST(CpuShortage, CallersOfAFailedRelaySpreadOverItsRegionAndReturnAfterItsRestart) {
  Simulation simulation(parse_scenario(R"(duration_s = 22
warmup_s = 2
regions = [{ name = "a", relays = 4 }, { name = "b", relays = 4 }]
links = [{ between = ["a", "b"], delay_ms = 15 }]
calls = [{ name = "all", count = 120, from = "a", to = "b", audio_frame_ms = 60 }]
events = [{ at_s = 1, until_s = 5, action = "kill", target = "a-0" }])",
                                       "test.toml"),
                        1);
  const auto count_callers = [&](RelayIndex relay) {
    return simulation.get_relay(relay).get_relay()->get_status().primary_caller_count;
  };
  simulation.run_until(4s);
  EXPECT_EQ(count_callers(1) + count_callers(2) + count_callers(3), 120);
  for (const RelayIndex relay : {1, 2, 3}) EXPECT_NEAR(count_callers(relay), 40, 8);
  simulation.run_until(20s);
  EXPECT_GE(count_callers(0), 27);
  expect_success(simulation.finish_run());
}

}  // namespace
}  // namespace wovenline
