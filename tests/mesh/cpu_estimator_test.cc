#include "relay/cpu_estimator.h"

#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"
#include "wire/caller_cost.h"

namespace wovenline {
namespace {

// A worker with 1,000 passes a second, which gets supply_cores while it is runnable.
LoadSample make_sample(double work_cores, double supply_cores, double pass_factor = 1, double work_factor = 1) {
  LoadSample sample{.interval = kLoadSampleInterval, .pass_count = 50, .work = work_cores * kLoadSampleInterval};
  const CpuTime cpu_time = pass_factor * sample.pass_count * get_cpu_cost(CpuWork::kPass) + work_factor * sample.work;
  sample.cpu_time = std::chrono::round<Duration>(cpu_time);
  sample.load = cpu_time / sample.interval / supply_cores;
  return sample;
}

CpuEstimate record_samples(CpuEstimator& estimator, const LoadSample& sample, int count = 100) {
  for (int index = 0; index < count; ++index) estimator.record_sample(sample);
  return estimator.get_estimate();
}

TEST(CpuEstimatorTest, SupplyShowsCompetitionLongBeforeSaturation) {
  CpuEstimator estimator;
  EXPECT_NEAR(record_samples(estimator, make_sample(0.002, 0.05, 0.2)).supply_cores, 0.05, 0.01);
  EXPECT_EQ(record_samples(estimator, make_sample(0.002, 1, 0.2)).supply_cores, 1);
}

TEST(CpuEstimatorTest, PauseOfAnIdleWorkerLeavesItsSupply) {
  CpuEstimator estimator;
  record_samples(estimator, {.interval = 100ms, .cpu_time = 300us, .load = 0.003});
  EXPECT_EQ(record_samples(estimator, {.interval = 2s, .cpu_time = 300us, .load = 1}, 1).supply_cores, 1);
}

TEST(CpuEstimatorTest, SupplyFollowsThreeLongSamplesOfAStarvedWorker) {
  CpuEstimator estimator;
  record_samples(estimator, make_sample(0.01, 1));
  const LoadSample starved_sample{.interval = 200ms, .cpu_time = 1ms, .load = 1};
  EXPECT_GT(record_samples(estimator, starved_sample, 2).supply_cores, 0.3);
  EXPECT_LT(record_samples(estimator, starved_sample, 1).supply_cores, 0.01);
}

// Each pass uses 100 us of CPU time.
double estimate_supply_after_pass(Duration start_delay, Duration pass_duration) {
  CpuEstimator estimator;
  record_samples(estimator, make_sample(0.01, 1));
  LoadMeter meter(Instant{}, kDefaultReceiveBatchDelay);
  const Instant start_time = meter.begin_wait(Instant{}, Instant{1ms}).end_time + start_delay;
  meter.begin_pass(start_time);
  EXPECT_TRUE(meter.end_pass(start_time + pass_duration, 0));
  return record_samples(estimator, meter.take_sample(start_time + pass_duration, 100us, 0), 1).supply_cores;
}

TEST(CpuEstimatorTest, SupplyFollowsOneSampleWithTwoLongWaitsButNotOneStall) {
  EXPECT_LT(estimate_supply_after_pass(100ms, 100ms), 0.01);
  EXPECT_GT(estimate_supply_after_pass(200ms, 100us), 0.5);
  EXPECT_GT(estimate_supply_after_pass(0ms, 200ms), 0.5);
}

TEST(CpuEstimatorTest, DropOfTheSupplyIsUndoneByASampleThatGetsFarMore) {
  CpuEstimator estimator;
  record_samples(estimator, make_sample(0.2, 0.8));
  EXPECT_LT(record_samples(estimator, {.interval = 60ms, .cpu_time = 10ms, .load = 1}, 3).supply_cores, 0.2);
  EXPECT_GT(estimator.get_confirmed_supply(), 0.5);
  estimator.record_sample(make_sample(0.3, 1), true);
  EXPECT_GT(estimator.get_estimate().supply_cores, 0.5);
}

TEST(CpuEstimatorTest, CheapPassesAtALowLoadDoNotMakeCallersLookCheap) {
  CpuEstimator estimator;
  EXPECT_GT(record_samples(estimator, make_sample(0.01, 1, 0.2, 1)).cost_factor, 0.9);
}

TEST(CpuEstimatorTest, CostsFollowFastAndSlowHostsUnderLoad) {
  for (const double factor : {0.4, 2.0}) {
    CpuEstimator estimator;
    record_samples(estimator, make_sample(0.01, 1, factor, factor));
    const CpuEstimate estimate = record_samples(estimator, make_sample(0.3, 1, factor, factor));
    EXPECT_NEAR(estimate.cost_factor, factor, 0.25 * factor);
    EXPECT_NEAR(estimate.demand_cores, 0.3 * factor, 0.08 * factor);
  }
}

// In audio callers.
std::optional<uint64_t> report_capacity(const RelayConfig& config, const LoadSample& sample) {
  MemoryMesh mesh({config});
  for (size_t worker_index = 0; worker_index < config.worker_count; ++worker_index) {
    for (int index = 0; index < 100; ++index) mesh.get_relay(1).record_load(worker_index, sample);
  }
  mesh.run_for(300ms);
  const std::optional<uint64_t> capacity = mesh.get_relay(1).build_load_report().cpu_capacity;
  return capacity ? std::optional(*capacity / estimate_caller_cost({64}, {64})) : std::nullopt;
}

TEST(CpuCapacityTest, DefaultFollowsTheWorkersTheQuotaAndTheCompetition) {
  LoadSample sample = make_sample(0, 1, 0.2);
  const double core_capacity = report_capacity({}, sample).value();
  EXPECT_NEAR(core_capacity, 1200, 100);
  EXPECT_NEAR(report_capacity({.worker_count = 4}, sample).value(), 4 * core_capacity, 4);
  sample.allowed_cores = 0.125;
  EXPECT_NEAR(report_capacity({.worker_count = 4}, sample).value(), core_capacity / 2, 10);
  // A contended supply counts whole if it was measured at a load of 1, and by three quarters at a load of a half.
  EXPECT_NEAR(report_capacity({}, make_sample(0, 0.05, 0.44)).value(), 0.05 * core_capacity, 10);
  EXPECT_NEAR(report_capacity({}, make_sample(0, 0.05, 0.2)).value(), 0.75 * 0.05 * core_capacity, 10);
}

// In audio callers, after phases of 3 s in which the hypervisor withholds those shares of the time.
double report_capacity_after_steal(const std::vector<double>& steal_shares) {
  MemoryMesh mesh({RelayConfig{}});
  for (const double steal_share : steal_shares) {
    LoadSample sample = make_sample(0, 1, 0.2);
    sample.load += steal_share;
    for (int index = 0; index < 60; ++index) mesh.get_relay(1).record_load(0, sample);
  }
  mesh.run_for(300ms);
  const uint64_t caller_count =
      mesh.get_relay(1).build_load_report().cpu_capacity.value() / estimate_caller_cost({64}, {64});
  return static_cast<double>(caller_count);
}

TEST(CpuCapacityTest, LeavesRoomForStealThatRecurs) {
  const double core_capacity = report_capacity_after_steal({0});
  EXPECT_NEAR(report_capacity_after_steal({0.5, 0, 0.4, 0, 0}), 0.6 * core_capacity, 20);
  std::vector<double> old_steal_shares(45);
  old_steal_shares[0] = old_steal_shares[2] = 0.5;
  EXPECT_NEAR(report_capacity_after_steal(old_steal_shares), core_capacity, 20);
}

TEST(CpuCapacityTest, ReturnsAfterOneShortageOfVaryingDepth) {
  EXPECT_NEAR(report_capacity_after_steal({0, 0.7, 0.5, 0.7, 0, 0}), report_capacity_after_steal({0}), 20);
}

TEST(CpuCapacityTest, ConfiguredCapacityReplacesTheEstimate) {
  EXPECT_EQ(report_capacity({.capacity_callers = 5000}, make_sample(0.1, 1)), std::nullopt);
}

TEST(CpuCapacityTest, TransitWorkReducesTheCapacity) {
  EXPECT_NEAR(report_capacity({}, make_sample(0.6, 1)).value(), 340, 20);
}

}  // namespace
}  // namespace wovenline
