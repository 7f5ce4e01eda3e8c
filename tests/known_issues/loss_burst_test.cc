// Bursts of loss that do not depend on the rate are taken for a limit, which costs video.
#include <gtest/gtest.h>

#include "lab/scenario/scenario_parser.h"
#include "lab/simulator/simulation.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

// The mean of the report's field at pointer, over the seeds from 1 to seed_count.
double measure_mean(std::string_view text, const std::string& pointer, uint64_t seed_count) {
  double sum = 0;
  for (uint64_t seed = 1; seed <= seed_count; ++seed)
    sum += Simulation(parse_scenario(text, "test.toml", seed), 1).finish_run().flatten().at(pointer).get<double>();
  return sum / static_cast<double>(seed_count);
}

// The whole run. LossyAccessLink.BurstsOfLossDoNotLimitVideo has a stricter bound for the time after the start.
TEST(LossBursts, LeaveMostVideoOfAnAccessLink) {
  constexpr std::string_view kScenario = R"(duration_s = 25
regions = [{ name = "a" }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 20 }]
calls = [{ count = 2, name = "main", from = "a", to = "b", video_kbit_s = [300], access = { delay_ms = 15, loss_percent = 15, burst_ms = 40 } }]
)";
  EXPECT_GE(measure_mean(kScenario, "/video0/on_time_percent", 8), 65);
}

// K866. The layer takes 89% of the link, which is all that media may use.
TEST(LossBursts, DoNotStopALayerThatBarelyFitsAShortQueue) {
  constexpr std::string_view kScenario = R"(duration_s = 25
regions = [{ name = "a" }, { name = "b" }]
links = [{ between = ["a", "b"], delay_ms = 20 }]
calls = [{ count = 2, name = "main", from = "a", to = "b", video_kbit_s = [150], access = { delay_ms = 15, capacity_mbit_s = 0.3, queue_ms = 20 } }]
)";
  const double on_time_percent = measure_mean(kScenario, "/video0/on_time_percent", 8);
  EXPECT_GE(on_time_percent, 25);
  report_expected_failure(on_time_percent < 65,
                          "a short queue leaves " + std::to_string(on_time_percent) + "% of a layer that fits");
}

}  // namespace
}  // namespace wovenline
