#include "relay/cpu_estimator.h"

#include <cmath>

namespace wovenline {
namespace {

// Long enough that one stall is a small part of the supply.
constexpr Duration kSupplyMemory = 1s;
// Shorter than the interval of load reports, so that the demand keeps up with the attached callers.
constexpr Duration kDemandMemory = 250ms;
// Slow wake-ups, and one stall of an idle worker, make it wait for up to this share of the time.
constexpr double kIgnoredWaitShare = 0.1;
// The share of a sample's error that the factors absorb.
constexpr double kFitGain = 0.1;
// No host is this much faster than the table.
constexpr double kMinFactor = 0.1;
// Below this work, the CPU time is mostly uncounted.
constexpr double kIdleCores = 0.01;
// The supply has changed if all recent measurements differ from its mean by this factor.
constexpr double kSupplyTolerance = 1.15;
// A sample contains a stall if it has this much runnable time, or is saturated with this share of the demand. A few in
// a row lower only the mean of the supply. A lasting shortage of that size makes all calls late anyway.
constexpr Duration kMinStallTime = 2 * kLoadSampleInterval;
constexpr double kMaxStalledShare = 0.2;
constexpr uint64_t kMaxIgnoredStallCount = 3;
// A worker with very little CPU has long passes, so six of its samples would take over a second.
constexpr Duration kMaxIgnoredStallTime = 500ms;
// A stalled sample shows starvation if its repeated_delay exceeds both the first value, and the time that its work
// takes at the known supply times the second.
constexpr Duration kMinStarvationDelay = 20ms;
constexpr double kMinStarvationSlowdown = 5;
// One sample can exceed a quota by less than this factor.
constexpr double kMinSupplyGain = 1.4;
// Short stalls in three consecutive samples look like a quota. A drop of the supply is confirmed after the first number
// of further samples, and can be refuted for the second.
constexpr uint64_t kDropConfirmationSampleCount = 3;
constexpr uint64_t kMaxRefutableDropSampleCount = 8;

void smooth_value(double& mean, double value, Duration interval, Duration memory) {
  mean = std::lerp(value, mean, std::exp(-to_seconds(interval) / to_seconds(memory)));
}

double get_runnable_share(double load) { return load - kIgnoredWaitShare * (1 - load); }

double compute_supply(double cpu_use, double load) {
  return get_runnable_share(load) > cpu_use ? cpu_use / get_runnable_share(load) : 1;
}

}  // namespace

void CpuEstimator::record_sample(const LoadSample& sample, bool is_shedding) {
  // The passes of a probe have no wake-up.
  if (!sample.is_probe) fit_factors(sample);
  // A pause of the process weighs no more than a stall.
  const Duration weight = std::min(sample.interval, kLoadSampleInterval * 3 / 2);
  const double cpu_use = CpuTime(sample.cpu_time) / sample.interval;
  const bool is_stall = sample.load * sample.interval >= kMinStallTime ||
                        (sample.is_saturated() && cpu_use < kMaxStalledShare * estimate_.demand_cores);
  stall_count_ = is_stall ? stall_count_ + 1 : 0;
  stall_duration_ = is_stall ? stall_duration_ + std::min(sample.interval, kMaxIgnoredStallTime / 2) : 0us;
  if (check_supply_drop(cpu_use) || !is_shedding || sample.is_saturated()) measure_supply(sample, weight);
  smooth_value(work_, sample.work / sample.interval, weight, kDemandMemory);
  may_have_gained_supply_ = cpu_use > kMinSupplyGain * estimate_.supply_cores;
  history_.record_sample(sample, weight);
  estimate_.recurring_supply_cores = history_.get_recurring_supply();
  estimate_.allowed_cores = sample.allowed_cores;
  estimate_.demand_cores = get_pass_cores() + estimate_.cost_factor * work_;
}

double CpuEstimator::get_confirmed_supply() const {
  if (!supply_drop_ || supply_drop_->sample_count >= kDropConfirmationSampleCount) return estimate_.supply_cores;
  return std::max(compute_supply(supply_drop_->cpu_use, supply_drop_->load), estimate_.supply_cores);
}

bool CpuEstimator::check_supply_drop(double cpu_use) {
  if (supply_drop_ && ++supply_drop_->sample_count > kMaxRefutableDropSampleCount) supply_drop_.reset();
  if (!supply_drop_ || cpu_use <= kMinSupplyGain * estimate_.supply_cores) return false;
  cpu_use_ = supply_drop_->cpu_use;
  load_ = supply_drop_->load;
  supply_drop_.reset();
  return true;
}

void CpuEstimator::measure_supply(const LoadSample& sample, Duration weight) {
  const double cpu_use = CpuTime(sample.cpu_time) / sample.interval;
  const auto push_supply = [&](RecentSupplies& supplies) {
    std::shift_right(supplies.begin(), supplies.end(), 1);
    supplies.front() = compute_supply(cpu_use, sample.load);
  };
  if (stall_count_ == 0 || stall_count_ > kMaxIgnoredStallCount) push_supply(recent_supplies_);
  if (stall_count_ > 0) push_supply(stalled_supplies_);
  if (stall_count_ >= stalled_supplies_.size() && stall_duration_ >= kMaxIgnoredStallTime)
    recent_supplies_ = stalled_supplies_;
  if (stall_count_ > 0 && sample.repeated_delay > kMinStarvationDelay &&
      estimate_.supply_cores * sample.repeated_delay > kMinStarvationSlowdown * sample.cpu_time)
    recent_supplies_.fill(stalled_supplies_.front());
  smooth_value(cpu_use_, cpu_use, weight, kSupplyMemory);
  smooth_value(load_, sample.load, weight, kSupplyMemory);
  const double mean_supply = compute_supply(cpu_use_, load_);
  const auto [min_supply, max_supply] = std::ranges::minmax(recent_supplies_);
  estimate_.supply_cores = std::clamp(mean_supply, min_supply / kSupplyTolerance, max_supply * kSupplyTolerance);
  if (estimate_.supply_cores == mean_supply) return;
  if (estimate_.supply_cores < mean_supply && !supply_drop_) supply_drop_ = SupplyDrop{cpu_use_, load_};
  estimate_.supply_cores = std::min(estimate_.supply_cores, get_median_supply());
  load_ = sample.load;
  cpu_use_ = estimate_.supply_cores * std::max(get_runnable_share(load_), cpu_use);
}

double CpuEstimator::get_median_supply() const {
  const auto& [first, second, third] = recent_supplies_;
  return std::clamp(first, std::min(second, third), std::max(second, third));
}

// Normalized least mean squares: each factor absorbs the error in proportion to its part of the work.
void CpuEstimator::fit_factors(const LoadSample& sample) {
  const double passes = get_cpu_cost(CpuWork::kPass) * sample.pass_count / sample.interval;
  const double work = (sample.work + sample.recovery_work) / sample.interval;
  const double error =
      CpuTime(sample.cpu_time) / sample.interval - pass_factor_ * passes - estimate_.cost_factor * work;
  const double step = kFitGain * error / (passes * passes + work * work + kIdleCores * kIdleCores);
  pass_factor_ = std::max(pass_factor_ + step * passes, kMinFactor);
  estimate_.cost_factor = std::max(estimate_.cost_factor + step * work, kMinFactor);
}

}  // namespace wovenline
