// Scenarios that need the caller's recovery to keep promises 3 and 4. Each file is named after the behaviour.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/fault_search.h"
#include "lab/simulator/simulation.h"

namespace wovenline {
namespace {

std::vector<std::filesystem::path> list_scenario_files() {
  std::vector<std::filesystem::path> files(
      std::filesystem::directory_iterator(WOVENLINE_SOURCE_DIR "/tests/simulated_system/failover_scenarios"), {});
  std::ranges::sort(files);
  return files;
}

using FailoverScenario = testing::TestWithParam<std::filesystem::path>;

TEST_P(FailoverScenario, BreaksNoPromise) {
  for (const BrokenPromise& breach : check_scenario(load_scenario(GetParam())))
    ADD_FAILURE() << breach.kind << ": " << breach.details;
}

INSTANTIATE_TEST_SUITE_P(FailoverRegression, FailoverScenario, testing::ValuesIn(list_scenario_files()),
                         [](const auto& info) { return info.param.stem().string(); });

// A file of failover_scenarios, a first seed and a number of seeds. Each range holds a seed that has broken a promise.
using FailoverSeedRange = testing::TestWithParam<std::tuple<std::string, uint64_t, uint64_t>>;

TEST_P(FailoverSeedRange, BreaksNoPromise) {
  const auto& [name, first_seed, seed_count] = GetParam();
  const std::string path = WOVENLINE_SOURCE_DIR "/tests/simulated_system/failover_scenarios/" + name + ".toml";
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    for (const BrokenPromise& breach : check_scenario(load_scenario(path, seed)))
      ADD_FAILURE() << "seed " << seed << ": " << breach.kind << ": " << breach.details;
  }
}

INSTANTIATE_TEST_SUITE_P(
    FailoverRegression, FailoverSeedRange,
    testing::Values(std::tuple("audio_does_not_expire_by_an_inflated_route_estimate", 1009, 4),
                    std::tuple("black_holes_behind_access_queues", 4015, 4),
                    std::tuple("region_crash_with_a_narrow_link_from_the_nearest_standby", 1001, 4),
                    std::tuple("caller_leaves_a_late_route_for_a_remote_relay", 1001, 4),
                    std::tuple("caller_leaves_a_lossy_ecmp_member", 1001, 6),
                    std::tuple("caller_leaves_a_lossy_ecmp_member", 8004, 2),
                    std::tuple("caller_leaves_a_remote_relay_that_loses_its_route", 1001, 4),
                    std::tuple("callers_leave_a_route_at_the_deadline_for_a_shared_relay", 1, 12),
                    std::tuple("fade_after_a_short_stall_gets_no_replay", 1001, 6),
                    std::tuple("false_alarms_on_a_long_trunk_beside_a_black_hole", 1007, 4),
                    std::tuple("sibling_trunk_bypasses_a_narrowed_trunk", 1004, 4)),
    [](const auto& info) { return fmt::format("{}_{}", std::get<0>(info.param), std::get<1>(info.param)); });

// K1082. The callers are in regions of their own, so they cannot bypass the only trunk.
TEST(DeadEcmpMember, TrunkIsDialledFromAnotherPort) {
  const Scenario scenario = parse_scenario(R"(duration_s = 9
warmup_s = 3
regions = [{ name = "a", relays = 1 }, { name = "b", relays = 1 }, { name = "c", relays = 0 }, { name = "d", relays = 0 }]
links = [{ between = ["a", "b"], delay_ms = 50 }, { between = ["a", "c"], delay_ms = 5 }, { between = ["b", "d"], delay_ms = 5 }]
calls = [{ name = "main", count = 2, from = "c", to = "d", video_kbit_s = [] }]
events = [{ at_s = 0, action = "set_link", between = ["a", "b"], ecmp_loss_percent = 100, ecmp_members = 16 }]
windows = [{ name = "moved", from_s = 5, until_s = 7.5 }]
)",
                                           "test.toml");
  EXPECT_GE(Simulation(scenario, 1).finish_run()["windows"]["moved"]["audio"]["on_time_percent"].get<double>(), 99.9);
}

// K1086 and K1087. The link holds about half of the calls. The parameter is its queue in ms.
using LastingAudioOverload = testing::TestWithParam<int>;

TEST_P(LastingAudioOverload, OldestCallsStayWhole) {
  constexpr std::string_view kScenario = R"(seed = {}
duration_s = 36
warmup_s = 3
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = 40 }}]
calls = [{{ name = "old", count = 5, from = "a", to = "b", video_kbit_s = [], access = {{ delay_ms = 10 }} }},
         {{ name = "young", count = 11, start_s = 15, from = "a", to = "b", video_kbit_s = [], access = {{ delay_ms = 10 }} }}]
events = [{{ at_s = 19, action = "set_link", between = ["a", "b"], capacity_mbit_s = 0.7, queue_ms = {} }}]
windows = [{{ name = "settled", from_s = 24, until_s = 35 }}]
)";
  constexpr int kSeedCount = 3;
  double mean_percent = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const Json report =
        Simulation(parse_scenario(fmt::format(kScenario, seed, GetParam()), "test.toml"), 1).finish_run();
    mean_percent +=
        report["windows"]["settled"]["groups"]["old"]["audio"]["on_time_percent"].get<double>() / kSeedCount;
  }
  EXPECT_GE(mean_percent, 98);
}

INSTANTIATE_TEST_SUITE_P(FailoverRegression, LastingAudioOverload, testing::Values(40, 100, 200));

// K723 and K1087. Audio fills 90% of the link, so callers that bypass its trunk would keep it overloaded.
TEST(FullTrunkRecovery, CrashLeavesNoLastingOverload) {
  constexpr std::string_view kScenario = R"(seed = {}
duration_s = 24
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = 35, capacity_mbit_s = 1.5 }}]
calls = [{{ name = "main", count = 20, from = "a", to = "b", video_kbit_s = [300, 800], key_frames_on_demand = true }}]
events = [{{ at_s = 10, until_s = 12, action = "kill", target = "a-0" }}]
windows = [{{ name = "settled", from_s = 18, until_s = 23 }}]
)";
  for (const int seed : {2, 5, 10}) {
    const Json report = Simulation(parse_scenario(fmt::format(kScenario, seed), "test.toml"), 1).finish_run();
    EXPECT_GE(report["windows"]["settled"]["audio"]["on_time_percent"].get<double>(), 98) << "seed " << seed;
  }
}

// Some seeds of these scenarios still break a promise, so the test bounds their number.
using SecondFaultScenario = testing::TestWithParam<std::string>;

TEST_P(SecondFaultScenario, BreaksAPromiseOnAtMostFiveOfTwelveSeeds) {
  const std::string path =
      WOVENLINE_SOURCE_DIR "/tests/simulated_system/second_fault_scenarios/" + GetParam() + ".toml";
  int failed_count = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    const std::vector<BrokenPromise> breaches = check_scenario(load_scenario(path, seed));
    failed_count += breaches.empty() ? 0 : 1;
    for (const BrokenPromise& breach : breaches) {
      EXPECT_TRUE(breach.kind == "audio_gap" || breach.kind == "audio_share")
          << "seed " << seed << ": " << breach.kind << ": " << breach.details;
    }
  }
  EXPECT_LE(failed_count, 5);
}

INSTANTIATE_TEST_SUITE_P(FailoverRegression, SecondFaultScenario,
                         testing::Values("callers_without_a_home_relay_suspend_video_behind_a_policer"),
                         [](const auto& info) { return info.param; });

// K892. The standbys share the loss, so no other port avoids it.
TEST(FailoverRegression, TrialsOfPortsDoNotOverloadALossyPolicer) {
  constexpr int kSeedCount = 6;
  constexpr std::string_view kScenario = R"(duration_s = 25
mesh = { control_nodes = 1 }
regions = [
  { name = "a", relays = 2 },
  { name = "b", relays = 2 },
]
links = [
  { between = ["a", "b"], delay_ms = 15 },
]
calls = [
  { name = "m", count = 6, from = "a", to = "b", access = { delay_ms = 10 } },
]
events = [
  { at_s = 3, action = "set_access", group = "m", percent = 50, loss_percent = 30, capacity_mbit_s = 0.5, queue_ms = 0 },
]
)";
  double mean_bad_percent = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    const Scenario scenario = parse_scenario(fmt::format("seed = {}\n{}", seed, kScenario), "test.toml");
    mean_bad_percent += Simulation(scenario, 1).finish_run()["audio"]["bad_window_percent"].get<double>() / kSeedCount;
  }
  EXPECT_LT(mean_bad_percent, 4);
}

TEST(FailoverRegression, CallerLeavesItsRegionsOnlyRelayOnceWhenItDrains) {
  const Scenario scenario = parse_scenario(R"(duration_s = 10
regions = [{ name = "a", relays = 1 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "main", count = 1, from = "a", to = "b", video_kbit_s = [] }]
events = [{ at_s = 4, action = "drain", target = "a-0" }]
)",
                                           "test.toml");
  Simulation simulation(scenario, 1);
  simulation.run_until(8s);
  EXPECT_EQ(simulation.get_caller(0).get_client()->get_statistics().failover_count, 1U);
}

TEST(FailoverRegression, CallersReturnSoonAfterAShortCutOfTheirRelaysTrunks) {
  const Scenario scenario = parse_scenario(R"(duration_s = 22
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "main", count = 4, from = "a", to = "b", video_kbit_s = [] }]
events = [{ at_s = 3, until_s = 4.5, action = "cut_link", between = ["a-0", "a-1"], one_way = true },
          { at_s = 3, until_s = 4.5, action = "cut_link", between = ["a-0", "b-0"], one_way = true }]
)",
                                           "test.toml");
  Simulation simulation(scenario, 1);
  const auto list_primaries = [&](Duration time) {
    simulation.run_until(time);
    std::vector<RelayId> primaries(8);
    for (size_t index = 0; index < primaries.size(); ++index)
      primaries[index] = simulation.get_caller(index).get_client()->get_statistics().primary_relay;
    return primaries;
  };
  const auto count_routes_without_trunk = [&] {
    size_t route_count = 0;
    for (const RelayIndex relay : {0, 1, 2}) {
      for (const auto& route : simulation.get_relay(relay).get_relay()->get_status().routes)
        route_count += route.route.size() == 1;
    }
    return route_count;
  };
  const std::vector<RelayId> assigned_relays = list_primaries(2s);
  // A caller either moves, or its peer comes to receive at its relay.
  ASSERT_TRUE(list_primaries(5s) != assigned_relays || count_routes_without_trunk() > 0);
  EXPECT_EQ(list_primaries(19s), assigned_relays);
  EXPECT_EQ(count_routes_without_trunk(), 0U);
}

// K400 and K500. All relays stall for 60 ms at 3 s, and a-0 stops for good at stop_time_s. Returns the audio's report.
Json simulate_stall_and_stop(double stop_time_s, std::string_view call_keys, std::string_view further_events = "") {
  constexpr std::string_view kScenario = R"(duration_s = 8
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = 30 }}]
calls = [{{ name = "main", from = "a", to = "b", {} }}]
events = [{{ at_s = 3, until_s = 3.06, action = "pause", target = "*" }},
          {{ at_s = {}, action = "pause", target = "a-0" }}, {}]
)";
  return Simulation(parse_scenario(fmt::format(kScenario, call_keys, stop_time_s, further_events), "test.toml"), 1)
      .finish_run()["audio"];
}

TEST(FailoverRegression, StallOfALightlyLoadedRelayDoesNotDelayItsFailover) {
  for (const double stop_time_s : {3.07, 3.3}) {
    const Json audio = simulate_stall_and_stop(stop_time_s, "count = 6");
    EXPECT_LT(audio["max_gap_ms"].get<double>(), 220) << stop_time_s;
    EXPECT_EQ(audio["min_flow_on_time_percent"].get<double>(), 100) << stop_time_s;
  }
}

TEST(FailoverRegression, AudioLeavesASilentOverloadedRelayBeforeItsSuspicion) {
  for (const char* call_keys : {"count = 40", "count = 40, tls = true, access = { udp_capacity_mbit_s = 0 }"}) {
    for (const double stop_time_s : {3.15, 3.3}) {
      const Json audio = simulate_stall_and_stop(
          stop_time_s, call_keys, R"({ at_s = 1, action = "limit_cpu", target = "a-0", load_percent = 300 })");
      EXPECT_LT(audio["max_gap_ms"].get<double>(), 400) << call_keys << " at " << stop_time_s;
    }
  }
}

TEST(FailoverRegression, CallersThatLeaveTheSameBlackHolesMeetAtTheNextRelay) {
  const Scenario scenario = parse_scenario(R"(duration_s = 8
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 1 }, { name = "c", relays = 1 }]
links = [{ between = ["a", "b"], delay_ms = 28 }, { between = ["a", "c"], delay_ms = 32 },
         { between = ["b", "c"], delay_ms = 38 }]
calls = [{ name = "local", count = 10, from = "a", to = "a", video_kbit_s = [] }]
events = [{ at_s = 4, action = "black_hole", target = "a" }, { at_s = 4.3, action = "black_hole", target = "b" }]
)",
                                           "test.toml");
  EXPECT_LT(Simulation(scenario, 1).finish_run()["audio"]["max_gap_ms"].get<double>(), 1000);
}

// K594. The callers' links to each other's relays cross the same queue as the trunk.
TEST(FailoverRegression, CallersDoNotBypassATrunkThroughItsOwnStandingQueue) {
  constexpr std::string_view kScenario = R"(duration_s = 30
warmup_s = 5
seed = {}
regions = [{{ name = "a", relays = 1 }}, {{ name = "b", relays = 1 }}]
links = [{{ between = ["a", "b"], delay_ms = 70, capacity_mbit_s = 2, queue_ms = 200, competing_flows = 2 }}]
calls = [{{ name = "main", count = 1, from = "a", to = "b", video_kbit_s = [300], access = {{ delay_ms = 10 }} }}]
)";
  for (int seed = 1; seed <= 6; ++seed) {
    Simulation simulation(parse_scenario(fmt::format(kScenario, seed), "test.toml"), 1);
    for (Duration time = 5s; time <= 30s; time += 250ms) {
      simulation.run_until(time);
      SCOPED_TRACE(fmt::format("seed {} at {} s", seed, to_seconds(time)));
      for (const RelayIndex index : {0, 1}) {
        ASSERT_EQ(simulation.get_caller(index).get_client()->get_statistics().failover_count, 0U);
        for (const auto& route : simulation.get_relay(index).get_relay()->get_status().routes)
          ASSERT_EQ(route.route.size(), 2U);
      }
    }
  }
}

// Audio takes 30 to 70% of the link between the regions, which therefore refuses duplicates.
class FullTrunkTest : public testing::TestWithParam<double> {
 protected:
  // Returns the report of the audio, and checks that no caller's link crosses the bottleneck at the end.
  static Json simulate_events(std::string_view events, uint64_t seed, uint32_t expected_first_relay_caller_count) {
    constexpr std::string_view kScenario = R"(duration_s = 36
seed = {}
regions = [{{ name = "a", relays = 2 }}, {{ name = "b", relays = 2 }}]
links = [{{ between = ["a", "b"], delay_ms = 35, capacity_mbit_s = {} }}]
events = [{}]
[[calls]]
name = "main"
count = 20
from = "a"
to = "b"
video_kbit_s = [300, 800]
key_frames_on_demand = true
)";
    Simulation simulation(parse_scenario(fmt::format(kScenario, seed, GetParam(), events), "test.toml"), 1);
    simulation.run_until(34s);
    EXPECT_EQ(simulation.get_relay(0).get_relay()->get_status().primary_caller_count,
              expected_first_relay_caller_count);
    for (RelayIndex relay = 0; relay < 4; ++relay) {
      for (const RouteUsage& usage : simulation.get_relay(relay).get_relay()->get_status().routes)
        EXPECT_GT(usage.route.size(), 1) << relay;
    }
    return simulation.finish_run()["audio"];
  }
};

TEST_P(FullTrunkTest, CallersLeaveARelayThatHasLostItsTrunks) {
  for (const uint64_t seed : {1, 2}) {
    const Json audio = simulate_events(R"({ at_s = 10, action = "cut_link", between = ["a-0", "a-1"] },
{ at_s = 10, action = "cut_link", between = ["a-0", "b-0"] }, { at_s = 10, action = "cut_link", between = ["a-0", "b-1"] })",
                                       seed, 0);
    EXPECT_LT(audio["max_gap_ms"].get<double>(), 1000) << seed;
  }
}

TEST_P(FullTrunkTest, DrainLosesNoAudioAndCallersReturn) {
  for (const uint64_t seed : {1, 2}) {
    const Json audio = simulate_events(R"({ at_s = 8, until_s = 14, action = "drain", target = "a-0" })", seed, 10);
    EXPECT_GE(audio["min_flow_on_time_percent"].get<double>(), 99) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(CapacityInMegabits, FullTrunkTest, testing::Values(2.0, 2.8, 4.6));

}  // namespace
}  // namespace wovenline
