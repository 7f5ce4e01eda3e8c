#include "lab/scenario/cpu_faults.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr Duration kStep = 100us;

// The share of the time from start_time to end_time in which a process that always has work runs.
double measure_run_share(CpuFaults& faults, Duration start_time, Duration end_time) {
  Duration run_time{};
  for (Duration now = start_time; now < end_time; now += kStep) {
    if (!faults.get_permission(now).may_run) continue;
    faults.charge_cpu_time(kStep);
    run_time += kStep;
  }
  return to_seconds(run_time) / to_seconds(end_time - start_time);
}

TEST(CpuFaults, LimitGrantsItsBudgetWithoutAccumulatingAndEndsWithItsEvent) {
  CpuFaults faults(1);
  const Event limit{.action = EventAction::kLimitCpu, .cpu_load = 2};
  faults.apply_event(0s, limit, false, 0.4);
  EXPECT_NEAR(measure_run_share(faults, 0s, 1s), 0.2, 0.005);
  EXPECT_NEAR(measure_run_share(faults, 10s, 11s), 0.2, 0.005);
  faults.apply_event(11s, limit, true, 0);
  EXPECT_EQ(measure_run_share(faults, 11s, 12s), 1);
}

TEST(CpuFaults, DelayedLimitAppliesAfterItsDelay) {
  CpuFaults faults(1);
  faults.apply_event(0s, {.action = EventAction::kLimitCpu, .cpu_load = 1, .cpu_limit_delay = 1s}, false, 0.5);
  EXPECT_EQ(measure_run_share(faults, 0s, 1s), 1);
  EXPECT_NEAR(measure_run_share(faults, 1s, 2s), 0.5, 0.005);
}

TEST(CpuFaults, StallsTakeTheirShareOfTheTime) {
  CpuFaults faults(1);
  faults.apply_event(0s, {.action = EventAction::kStall, .stall_duration = 10ms, .stall_fraction = 0.2}, false, 0);
  EXPECT_NEAR(measure_run_share(faults, 0s, 60s), 0.8, 0.02);
}

}  // namespace
}  // namespace wovenline
