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

// Plays at least min_seed_count seeds, and then stops once one has shown the issue.
void expect_failure(const std::filesystem::path& path, uint64_t first_seed, uint64_t min_seed_count,
                    uint64_t max_seed_count) {
  const std::string name = path.stem();
  std::string first_failure;
  for (uint64_t index = 0; index < (first_failure.empty() ? max_seed_count : min_seed_count); ++index) {
    const std::string seed_text = "seed " + std::to_string(first_seed + index);
    SCOPED_TRACE(seed_text);
    Simulation simulation(load_scenario(path, first_seed + index), 1);
    const Json report = simulation.finish_run();
    expect_within_bounds(name, report);
    for (const BrokenPromise& breach :
         find_broken_promises(simulation.get_scenario(), simulation.get_plan(), simulation.get_record(), report)) {
      ASSERT_TRUE(is_expected_breach(path, breach.kind)) << breach.kind << ": " << breach.details;
      if (first_failure.empty()) first_failure = ", " + seed_text + ": " + breach.details;
    }
  }
  report_expected_failure(!first_failure.empty(), name + first_failure);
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
        std::tuple("tests/independent/reproductions/thin_link_audio_only.toml", 7, 30),
        std::tuple(
            "tests/simulated_system/failover_scenarios/move_from_a_lossy_path_to_a_narrow_one_loses_no_audio.toml", 19,
            150)),
    [](const auto& info) { return std::filesystem::path(std::get<0>(info.param)).stem().string(); });

}  // namespace
}  // namespace wovenline
