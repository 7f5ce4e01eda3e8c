#pragma once

#include <atomic>
#include <vector>

#include "common/units.h"

namespace wovenline {

struct IngressLoad {
  DataRate rate;
  // Those with flows, and at least one.
  size_t worker_count = 1;
};

// The media that enters the mesh at each worker of one relay. Each worker has a PathSelector, but all see the same
// faults and load the same links, so their limits apply to the sum. Thread-safe.
class IngressRates {
 public:
  explicit IngressRates(size_t worker_count) : rates_(worker_count) {}

  void set_rate(size_t worker_index, DataRate rate) { rates_[worker_index].store(rate, std::memory_order_relaxed); }

  IngressLoad sum_rates() const {
    DataRate sum;
    size_t worker_count = 0;
    for (const std::atomic<DataRate>& entry : rates_) {
      const DataRate rate = entry.load(std::memory_order_relaxed);
      sum += rate;
      if (rate > DataRate()) ++worker_count;
    }
    return {sum, std::max<size_t>(worker_count, 1)};
  }

 private:
  std::vector<std::atomic<DataRate>> rates_;
};

}  // namespace wovenline
