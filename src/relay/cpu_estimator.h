// Measures what one worker's work costs on this host, and the CPU that it gets.
#pragma once

#include <optional>

#include "relay/load_meter.h"
#include "relay/relay_status.h"
#include "relay/supply_history.h"

namespace wovenline {

class CpuEstimator {
 public:
  // A worker that is_shedding stays below its quota, so only its saturated samples show the supply.
  void record_sample(const LoadSample& sample, bool is_shedding = false);
  const CpuEstimate& get_estimate() const { return estimate_; }
  // The supply without a drop in the last few samples, which consecutive stalls can have caused.
  double get_confirmed_supply() const;
  // The work, in cores at the costs of cpu_work.h, that takes cores on this host at full batching.
  double get_max_work(double cores) const { return (cores - get_pass_cores()) / estimate_.cost_factor; }
  // The last sample got far more than the supply.
  bool may_have_gained_supply() const { return may_have_gained_supply_; }

 private:
  // Newest first.
  using RecentSupplies = std::array<double, 3>;
  // The smoothed values that a sudden drop of the supply has replaced.
  struct SupplyDrop {
    double cpu_use = 0;
    double load = 0;
    // Since the drop.
    uint64_t sample_count = 0;
  };

  // The longest interval of passes that leaves no backlog.
  static constexpr CpuTime kFullBatchingInterval = 30ms;

  double get_pass_cores() const { return pass_factor_ * (get_cpu_cost(CpuWork::kPass) / kFullBatchingInterval); }
  double get_median_supply() const;
  // Returns whether a sample with cpu_use has refuted and undone the recent drop.
  bool check_supply_drop(double cpu_use);
  void measure_supply(const LoadSample& sample, Duration weight);
  void fit_factors(const LoadSample& sample);

  CpuEstimate estimate_;
  SupplyHistory history_;
  // The cost of a pass differs between hosts independently of the others, and is most of the CPU time at a low load.
  double pass_factor_ = 1;
  // Smoothed shares of the time. work_ is by the costs of cpu_work.h.
  double cpu_use_ = 0;
  double load_ = 0;
  double work_ = 0;
  bool may_have_gained_supply_ = false;
  // Of consecutive samples.
  uint64_t stall_count_ = 0;
  Duration stall_duration_{};
  RecentSupplies recent_supplies_{1, 1, 1};
  RecentSupplies stalled_supplies_{1, 1, 1};
  std::optional<SupplyDrop> supply_drop_;
};

}  // namespace wovenline
