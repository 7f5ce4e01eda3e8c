#include "lab/emulator/worker_estimate.h"

#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"

namespace wovenline {
namespace {

TEST(WorkerEstimateTest, CountsHopsAndRepair) {
  Scenario scenario = load_scenario(WOVENLINE_SOURCE_DIR "/scenarios/four_hop_bursts.toml");
  const size_t lossy_count = choose_worker_count(scenario, 1, 32);
  EXPECT_GE(lossy_count, 4U);
  EXPECT_EQ(choose_worker_count(scenario, 1, 4), 2U);
  EXPECT_LT(choose_worker_count(scenario, 3, 32), lossy_count);
  scenario.events.clear();
  const size_t clean_count = choose_worker_count(scenario, 1, 32);
  EXPECT_LT(clean_count, lossy_count);
  scenario.groups[0].to.region = 1;
  EXPECT_LT(choose_worker_count(scenario, 1, 32), clean_count);
}

TEST(WorkerEstimateTest, OneCallNeedsOneWorker) {
  EXPECT_EQ(choose_worker_count(load_scenario(WOVENLINE_SOURCE_DIR "/scenarios/four_hop_single_call.toml"), 1, 32), 1U);
}

}  // namespace
}  // namespace wovenline
