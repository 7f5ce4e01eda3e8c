// Calls leave a relay or a worker that lacks CPU while another has some to spare.
#include <gtest/gtest.h>

#include <sstream>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/fault_search.h"
#include "support/temporary_directory.h"

namespace wovenline {
namespace {

void expect_no_breach(const Scenario& scenario) {
  for (const BrokenPromise& breach : check_scenario(scenario))
    ADD_FAILURE() << "seed " << scenario.seed << ", " << breach.kind << ": " << breach.details;
}

void expect_no_breach(const std::string& text, uint64_t seed_count) {
  for (uint64_t seed = 1; seed <= seed_count; ++seed)
    expect_no_breach(parse_scenario("seed = " + std::to_string(seed) + "\n" + text, "test.toml"));
}

TEST(StarvedRelay, ShedCallersMoveToASiblingWithinASecond) {
  expect_no_breach(R"(duration_s = 8
mesh = { control_nodes = 1 }
regions = [{ name = "a", relays = 3 }]
calls = [{ name = "all", count = 12, from = "a", to = "a", access = { delay_ms = 25 } }]
events = [{ at_s = 2, until_s = 6, action = "limit_cpu", target = "a-1", load_percent = 1500 }]
expect = { "audio.max_gap_ms" = { max = 1000 } })",
                   8);
}

TEST(StarvedRelay, ShedCallersMoveToAnotherRegionWithinASecond) {
  expect_no_breach(R"(duration_s = 8
mesh = { control_nodes = 1 }
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 20 }]
calls = [{ name = "all", count = 6, from = "a", to = "b" }]
events = [{ at_s = 2, until_s = 6, action = "limit_cpu", target = "b", load_percent = 1500 }]
expect = { "audio.max_gap_ms" = { max = 1000 } })",
                   6);
}

TEST(StarvedRelay, ShedCallersReplaceADeadStandbyOutsideTheirRegion) {
  expect_no_breach(R"(duration_s = 10
mesh = { control_nodes = 1 }
regions = [{ name = "a", relays = 1 }, { name = "b", relays = 2 }, { name = "c", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 10 }, { between = ["a", "c"], delay_ms = 50 },
         { between = ["b", "c"], delay_ms = 40 }]
calls = [{ name = "all", count = 6, from = "b", to = "c" }]
events = [{ at_s = 1, action = "kill", target = "a" },
          { at_s = 4, until_s = 8, action = "limit_cpu", target = "b", load_percent = 1500 }]
expect = { "audio.max_gap_ms" = { max = 1000 } })",
                   6);
}

// A call whose own worker stalls moves to the other relay, which costs 0.5% of the audio.
TEST(StarvedRelay, AudioThatWaitsForAStalledWorkerTakesAnotherLane) {
  expect_no_breach(R"(duration_s = 7
mesh = { control_nodes = 1, relay_workers = 2 }
regions = [{ name = "a" }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 10 }]
calls = [{ name = "all", count = 1, from = "a", to = "b" }]
events = [{ at_s = 2, until_s = 2.6, action = "stall", target = "a-0", worker = 0, percent = 100, stall_ms = 600 }]
expect = { "audio.on_time_percent" = { min = 99.4 } })",
                   6);
}

// The pause can move most callers to a-1. Those that leave it again must not keep it as a transit relay, nor their
// peers as the egress.
TEST(StarvedRelay, CallsThatLeaveASheddingRelayDoNotKeepUsingIt) {
  const std::string path =
      WOVENLINE_SOURCE_DIR "/tests/independent/reproductions/pause_of_a_busy_relay_leaves_its_sibling_shedding.toml";
  for (const uint64_t seed : {11, 20, 103, 110}) expect_no_breach(load_scenario(path, seed));
}

// The pause moves all callers to a-1, which sheds about 25. a-0 then has the CPU for all of them at their first
// request.
TEST(StarvedRelay, StandbyWithSpareCpuInvitesAllShedCallersWithinASecond) {
  const std::string text = R"(duration_s = 9
warmup_s = 4
mesh = { control_nodes = 1 }
regions = [{ name = "a", relays = 2 }, { name = "b", relays = 2 }]
links = [{ between = ["a", "b"], delay_ms = 30 }]
calls = [{ name = "main", count = 150, from = "a", to = "b" }]
events = [{ at_s = 1, action = "limit_cpu", target = "*", load_percent = 200 }, { at_s = 4, until_s = 4.3, action = "pause", target = "a-0" }]
expect = { "audio.max_gap_ms" = { max = 1000 } })";
  for (const int seed : {20, 208})
    expect_no_breach(parse_scenario("seed = " + std::to_string(seed) + "\n" + text, "test.toml"));
}

TEST(StarvedRelay, CallersLeaveARegionOfStarvedRelaysWithinASecond) {
  const std::string path =
      WOVENLINE_SOURCE_DIR "/tests/known_issues/former_scenarios/region_of_starved_relays_is_left_late.toml";
  for (const uint64_t seed : {7310022, 600, 601, 602, 603}) expect_no_breach(load_scenario(path, seed));
}

// On these seeds the relays noticed their quota just after a periodic check.
TEST(StarvedRelay, BurstOfCallsEndsAtAHiddenQuota) {
  const std::string path = WOVENLINE_SOURCE_DIR "/tests/independent/reproductions/call_burst_overloads_relay_cpu.toml";
  for (const uint64_t seed : {116, 119}) expect_no_breach(load_scenario(path, seed));
}

TEST(StarvedRelay, FirstSeedsOfTheSearchWithManyWorkersBreakNoPromise) {
  const TemporaryDirectory directory;
  for (const bool has_cpu_faults : {false, true}) {
    std::ostringstream output;
    EXPECT_EQ(run_fault_search({1, 20, 1, directory.get_path(), ClockFaultKind::kNone, has_cpu_faults, true}, output),
              0)
        << output.str();
  }
}

}  // namespace
}  // namespace wovenline
