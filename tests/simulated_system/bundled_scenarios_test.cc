#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <regex>
#include <sstream>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/search/fault_search.h"
#include "lab/simulator/search/scenario_generator.h"
#include "lab/simulator/simulation.h"
#include "support/temporary_directory.h"

namespace wovenline {
namespace {

constexpr size_t kThreadCount = 4;

class BundledScenario : public testing::TestWithParam<std::string> {};

TEST_P(BundledScenario, MeetsItsExpectations) {
  const Scenario scenario = load_scenario(std::string(WOVENLINE_SOURCE_DIR) + "/scenarios/" + GetParam() + ".toml");
  const TemporaryDirectory directory;
  std::ostringstream summary;
  EXPECT_EQ(write_report(Simulation(scenario, kThreadCount).finish_run(), directory.get_path(), summary), 0)
      << summary.str();
}

INSTANTIATE_TEST_SUITE_P(Small, BundledScenario,
                         testing::Values("capacity_fall", "clean", "control_faults", "control_regions", "deadline",
                                         "failover", "first_call", "four_hop_bursts", "four_hop_loss",
                                         "four_hop_single_call", "herding_small", "hop_limit", "mobile_access",
                                         "overload", "overload_burst", "region_loss", "throttled_start"),
                         [](const auto& info) { return info.param; });

INSTANTIATE_TEST_SUITE_P(Long, BundledScenario,
                         testing::Values("two_networks", "video_residual_loss", "wire_cost_audio", "wire_cost_video"),
                         [](const auto& info) { return info.param; });

INSTANTIATE_TEST_SUITE_P(Extra, BundledScenario,
                         testing::Values("extra/churn_behind_bottleneck", "faults/adsl_video_never_returns",
                                         "faults/long_audio_frames", "extra/long_audio_frames",
                                         "extra/region_without_relays", "extra/blocked_udp"));

INSTANTIATE_TEST_SUITE_P(Congestion, BundledScenario,
                         testing::Values("extra/audio_overload", "extra/extreme_loss", "extra/severe_loss_with_jitter",
                                         "extra/oldest_calls_stay_whole", "extra/shared_policer",
                                         "extra/short_lossy_queue", "extra/short_packet_queue",
                                         "../tests/independent/reproductions/deep_queue"));

INSTANTIATE_TEST_SUITE_P(CapacityEstimation, BundledScenario,
                         testing::Values("extra/access_below_audio", "extra/churn_without_bottleneck",
                                         "extra/far_lossy_bottleneck", "extra/long_queue",
                                         "extra/policed_mobile_access", "extra/tiny_cell"));

INSTANTIATE_TEST_SUITE_P(Routing, BundledScenario,
                         testing::Values("extra/herd_onto_policer", "extra/narrow_detour", "extra/relay_pair_policer",
                                         "../tests/independent/reproductions/thin_link_many_relays"));

INSTANTIATE_TEST_SUITE_P(Clocks, BundledScenario,
                         testing::Values("extra/restart_with_wrong_clock", "extra/reboot_with_wrong_clock",
                                         "extra/reboot_while_cut_off", "extra/calls_on_wide_clock",
                                         "faults/clock_20ms_slow", "faults/all_clocks_wrong", "extra/slewed_clock",
                                         "extra/reboot_with_slewed_clock", "extra/mesh_without_ntp",
                                         "extra/long_access_links"));

TEST(FaultSearch, ClockFaultsOnlyAppendEvents) {
  for (const ClockFaultKind kind : {ClockFaultKind::kReported, ClockFaultKind::kUnreported}) {
    for (uint64_t seed = 1; seed <= 20; ++seed) {
      const std::string text = generate_scenario(seed, kind);
      const std::string untagged_text = absl::StrReplaceAll(text, {{"kernel_status = \"unsynchronized\"\n", ""}});
      EXPECT_TRUE(untagged_text.starts_with(generate_scenario(seed) + "\n[[events]]")) << seed;
    }
  }
}

TEST(FaultSearch, ManyWorkersChangeOnlyTheWorkerCountAndAppendAStall) {
  const std::regex worker_count_line("relay_workers = .*\n");
  int stall_count = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const std::string text = generate_scenario(seed, ClockFaultKind::kNone, false, true);
    EXPECT_TRUE(std::regex_replace(text, worker_count_line, "")
                    .starts_with(std::regex_replace(generate_scenario(seed), worker_count_line, "")));
    const Scenario scenario = parse_scenario(text, "seed.toml");
    EXPECT_GE(scenario.relay_worker_count, 8);
    stall_count += scenario.events.back().worker_index ? 1 : 0;
  }
  EXPECT_GE(stall_count, 5);
}

TEST(FaultSearch, FirstSeedsWithClockOrCpuFaultsBreakNoPromise) {
  const TemporaryDirectory directory;
  for (const ClockFaultKind kind : {ClockFaultKind::kReported, ClockFaultKind::kUnreported, ClockFaultKind::kNone}) {
    const FaultSearchOptions options{1, 20, kThreadCount, directory.get_path(), kind, kind == ClockFaultKind::kNone};
    std::ostringstream output;
    EXPECT_EQ(run_fault_search(options, output), 0) << output.str();
  }
}

TEST(FaultSearch, FirstSeedsWithManyWorkersBreakNoPromise) {
  const TemporaryDirectory directory;
  const FaultSearchOptions options{1, 4, kThreadCount, directory.get_path(), ClockFaultKind::kNone, false, true};
  std::ostringstream output;
  EXPECT_EQ(run_fault_search(options, output), 0) << output.str();
}

TEST(FaultSearch, FirstSeedsBreakNoPromise) {
  const TemporaryDirectory directory;
  std::ostringstream output;
  EXPECT_EQ(run_fault_search({1, 100, kThreadCount, directory.get_path()}, output), 0) << output.str();
}

}  // namespace
}  // namespace wovenline
