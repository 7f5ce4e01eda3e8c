// Scenarios that show the README's known issues, and are expected to fail. Any change of timing changes which seeds
// fail, so a pass is printed and fails nothing. A run that is worse than its entry in bounds.toml fails the test.
// Move a scenario to the regression tests with its fix.
#include <gtest/gtest.h>

#include <set>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/fault_search.h"
#include "lab/simulator/simulation.h"
#include "runtime/support/files.h"
#include "runtime/support/toml_table.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

const std::filesystem::path kSourceDirectory = WOVENLINE_SOURCE_DIR;

// A violation of promise 1, 2 or 5 is expected only if a comment names it, as search-faults writes it.
bool is_expected_breach(const std::filesystem::path& path, const std::string& kind) {
  return kind == "expect" || kind == "audio_gap" || kind == "audio_share" || kind == "layer_order" ||
         read_file(path).find("# " + kind + ": ") != std::string::npos;
}

void expect_within_bounds(const std::string& name, const Json& report) {
  const TomlTable bounds = TomlTable::load_file(kSourceDirectory / "tests/known_issues/bounds.toml").get_table(name);
  EXPECT_LE(report["audio"]["max_gap_ms"].get<double>(), bounds.get_number("max_gap_ms", 0, 1e6));
  for (const std::string layer : {"audio", "video0"}) {
    if (report[layer]["offered"] == 0) continue;
    EXPECT_GE(report[layer]["on_time_percent"].get<double>(), bounds.get_number("min_" + layer + "_percent", 0, 100));
  }
  EXPECT_LE(report["violations"]["late"].get<int64_t>(), bounds.get_integer("max_late_count", 0, INT32_MAX, 0));
}

// Checks the run against its bounds. Returns its first breach, or an empty string.
std::string play_within_bounds(const std::filesystem::path& path, uint64_t seed) {
  const std::string seed_text = "seed " + std::to_string(seed);
  SCOPED_TRACE(seed_text);
  Simulation simulation(load_scenario(path, seed), 1);
  const Json report = simulation.finish_run();
  expect_within_bounds(path.stem(), report);
  std::string first_failure;
  for (const BrokenPromise& breach :
       find_broken_promises(simulation.get_scenario(), simulation.get_plan(), simulation.get_record(), report)) {
    EXPECT_TRUE(is_expected_breach(path, breach.kind)) << breach.kind << ": " << breach.details;
    if (first_failure.empty()) first_failure = ", " + seed_text + ": " + breach.details;
  }
  return first_failure;
}

// Plays at least min_seed_count seeds, and then stops once one has shown the issue.
void expect_failure(const std::filesystem::path& path, uint64_t first_seed, uint64_t min_seed_count,
                    uint64_t max_seed_count) {
  std::string first_failure;
  for (uint64_t index = 0; index < (first_failure.empty() ? max_seed_count : min_seed_count); ++index) {
    const std::string failure = play_within_bounds(path, first_seed + index);
    if (first_failure.empty()) first_failure = failure;
  }
  report_expected_failure(!first_failure.empty(), path.stem().string() + first_failure);
}

using KnownIssue = testing::TestWithParam<std::filesystem::path>;

TEST_P(KnownIssue, IsExpectedToFail) { expect_failure(GetParam(), load_scenario(GetParam()).seed, 3, 3); }

INSTANTIATE_TEST_SUITE_P(Scenarios, KnownIssue,
                         testing::ValuesIn(std::set<std::filesystem::path>(
                             std::filesystem::directory_iterator(kSourceDirectory / "tests/known_issues/scenarios"),
                             {})),
                         [](const auto& info) { return info.param.stem().string(); });

// A regression scenario that passes on its own seed, the first seed that is known to fail, and how many to try.
using SeedDependentScenario = testing::TestWithParam<std::tuple<std::string, uint64_t, uint64_t>>;

TEST_P(SeedDependentScenario, IsExpectedToFail) {
  const auto& [path, first_seed, seed_count] = GetParam();
  expect_failure(kSourceDirectory / path, first_seed, 3, seed_count);
}

INSTANTIATE_TEST_SUITE_P(
    OtherSeeds, SeedDependentScenario,
    testing::Values(
        std::tuple("tests/independent/reproductions/black_hole_slow_neighbour.toml", 30, 170),
        std::tuple("tests/independent/reproductions/shared_clock_step_behind_standing_queues.toml", 1, 3),
        std::tuple("tests/known_issues/scenarios/stalls_move_the_egress_to_an_overloaded_relay.toml", 109, 3),
        std::tuple("tests/independent/reproductions/thin_link_audio_only.toml", 7, 30),
        std::tuple("tests/known_issues/rare_scenarios/callers_wait_on_very_lossy_full_trunks.toml", 7, 20),
        std::tuple("tests/known_issues/rare_scenarios/cut_just_after_shed_audio.toml", 21, 10),
        std::tuple("tests/known_issues/rare_scenarios/region_loss_on_long_lossy_path.toml", 16, 10),
        std::tuple("tests/known_issues/rare_scenarios/remote_video_calls_share_a_narrowed_link.toml", 5, 20),
        std::tuple("tests/known_issues/rare_scenarios/jitter_hides_the_one_fast_trunk.toml", 1, 60),
        std::tuple("tests/simulated_system/failover_scenarios/"
                   "new_call_without_a_relay_in_its_region_knows_further_relays_at_once.toml",
                   730007, 10),
        std::tuple("tests/simulated_system/failover_scenarios/narrow_trunk_with_a_lossy_link_to_the_only_standby.toml",
                   730005, 13),
        std::tuple("tests/simulated_system/failover_scenarios/shed_video_does_not_delay_the_recovery_from_a_cut.toml",
                   730118, 10),
        std::tuple(
            "tests/simulated_system/failover_scenarios/move_from_a_lossy_path_to_a_narrow_one_loses_no_audio.toml", 19,
            150)),
    [](const auto& info) { return std::filesystem::path(std::get<0>(info.param)).stem().string(); });

// The seeds of a former expected failure keep their bounds, which cover more than its regression test. The parameters
// are the scenario, the first seed and the number of seeds.
using FormerIssue = SeedDependentScenario;

TEST_P(FormerIssue, StaysWithinItsBounds) {
  const auto& [path, first_seed, seed_count] = GetParam();
  for (uint64_t index = 0; index < seed_count; ++index) play_within_bounds(kSourceDirectory / path, first_seed + index);
}

INSTANTIATE_TEST_SUITE_P(
    Scenarios, FormerIssue,
    testing::Values(
        std::tuple("tests/independent/reproductions/call_burst_overloads_relay_cpu.toml", 12, 3),
        std::tuple("tests/independent/reproductions/pause_of_a_busy_relay_leaves_its_sibling_shedding.toml", 11, 3),
        std::tuple("tests/independent/reproductions/trunk_beside_tcp.toml", 7, 5),
        std::tuple(
            "tests/simulated_system/failover_scenarios/unconfirmed_copies_end_early_behind_a_shedding_trunk.toml", 2,
            8),
        std::tuple("tests/simulated_system/failover_scenarios/false_alarms_on_a_long_trunk_beside_a_black_hole.toml", 1,
                   3),
        std::tuple(
            "tests/simulated_system/failover_scenarios/region_crash_with_a_narrow_link_from_the_nearest_standby.toml",
            1, 3),
        std::tuple("tests/simulated_system/failover_scenarios/black_holes_behind_access_queues.toml", 77002779, 3),
        std::tuple("tests/known_issues/former_scenarios/call_stays_on_a_slow_path_beside_slewing_clocks.toml", 1, 3),
        std::tuple("tests/known_issues/former_scenarios/region_of_starved_relays_is_left_late.toml", 7310022, 3),
        std::tuple("tests/known_issues/former_scenarios/short_cuts_behind_a_policer.toml", 1, 3),
        std::tuple("tests/simulated_system/failover_scenarios/shed_video_does_not_delay_the_recovery_from_a_cut.toml",
                   730002, 3),
        std::tuple("tests/known_issues/former_scenarios/standing_queue_silences_a_downlink.toml", 1, 3),
        std::tuple("tests/known_issues/scenarios/audio_returns_slowly_after_an_access_dip.toml", 1, 3),
        std::tuple("tests/known_issues/scenarios/video_calls_share_a_short_packet_queue.toml", 1, 3),
        std::tuple("tests/known_issues/scenarios/audio_overload_hits_old_calls.toml", 1, 3),
        std::tuple("tests/known_issues/rare_scenarios/callers_wait_on_very_lossy_full_trunks.toml", 1, 3),
        std::tuple("tests/known_issues/rare_scenarios/cut_just_after_shed_audio.toml", 1, 3),
        std::tuple("tests/known_issues/rare_scenarios/region_loss_on_long_lossy_path.toml", 2, 3),
        std::tuple("tests/known_issues/rare_scenarios/remote_video_calls_share_a_narrowed_link.toml", 5002392, 3),
        std::tuple("tests/known_issues/scenarios/stalls_during_a_cpu_shortage_hit_all_calls.toml", 6, 3)),
    [](const auto& info) { return std::filesystem::path(std::get<0>(info.param)).stem().string(); });

INSTANTIATE_TEST_SUITE_P(
    OtherSeeds, FormerIssue,
    testing::Values(std::tuple("tests/independent/reproductions/pause_of_a_busy_relay_leaves_its_sibling_shedding.toml",
                               20, 3),
                    std::tuple("tests/known_issues/former_scenarios/jitter_delays_the_one_fast_trunk.toml", 4, 3),
                    std::tuple("tests/known_issues/scenarios/audio_returns_slowly_after_an_access_dip.toml", 9, 3),
                    std::tuple("tests/known_issues/scenarios/video_calls_share_a_short_packet_queue.toml", 6, 3)),
    [](const auto& info) { return std::filesystem::path(std::get<0>(info.param)).stem().string(); });

}  // namespace
}  // namespace wovenline
