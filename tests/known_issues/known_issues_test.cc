// Scenarios that show the README's known issues, and are expected to fail. Any change of timing changes which seeds
// fail, so a pass is printed and fails nothing. Move a scenario to the regression tests with its fix.
#include <gtest/gtest.h>

#include <set>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/fault_search.h"
#include "runtime/support/files.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

const std::filesystem::path kSourceDirectory = WOVENLINE_SOURCE_DIR;

// A violation of promise 1, 2 or 5 is expected only if a comment names it, as search-faults writes it.
bool is_expected_breach(const std::filesystem::path& path, const std::string& kind) {
  return kind == "expect" || kind == "audio_gap" || kind == "audio_share" || kind == "layer_order" ||
         read_file(path).find("# " + kind + ": ") != std::string::npos;
}

// Stops at the first seed that shows the issue.
void expect_failure(const std::filesystem::path& path, uint64_t first_seed, uint64_t seed_count) {
  const std::string name = path.stem();
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const std::vector<BrokenPromise> breaches = check_scenario(load_scenario(path, seed));
    for (const BrokenPromise& breach : breaches)
      ASSERT_TRUE(is_expected_breach(path, breach.kind))
          << "seed " << seed << ": " << breach.kind << ": " << breach.details;
    if (breaches.empty()) continue;
    return report_expected_failure(true, name + ", seed " + std::to_string(seed) + ": " + breaches.front().details);
  }
  report_expected_failure(false, name);
}

using KnownIssue = testing::TestWithParam<std::filesystem::path>;

TEST_P(KnownIssue, IsExpectedToFail) { expect_failure(GetParam(), load_scenario(GetParam()).seed, 3); }

INSTANTIATE_TEST_SUITE_P(Scenarios, KnownIssue,
                         testing::ValuesIn(std::set<std::filesystem::path>(
                             std::filesystem::directory_iterator(kSourceDirectory / "tests/known_issues/scenarios"),
                             {})),
                         [](const auto& info) { return info.param.stem().string(); });

// A regression scenario that passes on its own seed, the first seed that is known to fail, and how many to try.
using SeedDependentScenario = testing::TestWithParam<std::tuple<std::string, uint64_t, uint64_t>>;

TEST_P(SeedDependentScenario, IsExpectedToFail) {
  const auto& [path, first_seed, seed_count] = GetParam();
  expect_failure(kSourceDirectory / path, first_seed, seed_count);
}

INSTANTIATE_TEST_SUITE_P(
    OtherSeeds, SeedDependentScenario,
    testing::Values(
        std::tuple("tests/independent/reproductions/black_hole_slow_neighbour.toml", 30, 170),
        std::tuple("tests/independent/reproductions/call_burst_overloads_relay_cpu.toml", 12, 3),
        std::tuple("tests/independent/reproductions/pause_of_a_busy_relay_leaves_its_sibling_shedding.toml", 11, 3),
        std::tuple("tests/independent/reproductions/thin_link_audio_only.toml", 7, 30),
        std::tuple("tests/independent/reproductions/trunk_beside_tcp.toml", 7, 5),
        std::tuple(
            "tests/simulated_system/failover_scenarios/unconfirmed_copies_end_early_behind_a_shedding_trunk.toml", 2,
            8),
        std::tuple(
            "tests/simulated_system/failover_scenarios/move_from_a_lossy_path_to_a_narrow_one_loses_no_audio.toml", 19,
            150)),
    [](const auto& info) { return std::filesystem::path(std::get<0>(info.param)).stem().string(); });

}  // namespace
}  // namespace wovenline
