// The one token bucket of CPU time from which a worker pays for copies, path searches, dials, handshakes and detours.
#pragma once

#include <algorithm>

#include "common/cpu_work.h"
#include "common/units.h"

namespace wovenline {

class RecoveryBudget {
 public:
  // capacity is the cores that the worker gets while it is busy, and load is the share of that in use. Until the first
  // call there is no limit, which suits a driver whose work takes no time. At any load, the bucket holds the work of
  // min_burst_time.
  void set_capacity(double capacity, double load, CpuTime min_burst_time = {}) {
    is_limited_ = true;
    rate_ = capacity * (kGuaranteedShare + kSpareShare * (1 - load));
    depth_ = std::max(rate_ * kBurstTime, capacity * min_burst_time);
  }

  bool has_budget(Instant now, CpuWork work) {
    if (!is_limited_) return true;
    tokens_ = std::min(tokens_ + rate_ * (now - update_time_), depth_);
    update_time_ = now;
    return tokens_ > depth_ * get_reserved_share(work);
  }
  void charge_work(CpuWork work, size_t count = 1) { charge_time(get_cpu_cost(work) * count); }
  void charge_time(CpuTime time) { tokens_ -= time; }
  bool try_spend(Instant now, CpuWork work) {
    if (!has_budget(now, work)) return false;
    charge_work(work);
    return true;
  }

 private:
  // Even a saturated worker must be able to fail over.
  static constexpr double kGuaranteedShare = 0.05;
  static constexpr double kSpareShare = 0.5;
  static constexpr CpuTime kBurstTime = 400ms;

  // As the bucket empties, copies stop first, and detours last.
  static double get_reserved_share(CpuWork work) {
    return work == CpuWork::kCopy ? 0.5 : work == CpuWork::kDetour ? 0 : 0.25;
  }

  bool is_limited_ = false;
  double rate_ = 0;
  CpuTime depth_{};
  CpuTime tokens_{};
  Instant update_time_ = kDistantPast;
};

}  // namespace wovenline
