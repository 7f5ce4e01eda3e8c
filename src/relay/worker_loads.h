// The load of each worker, for placing calls and lanes. Thread-safe, without locks.
#pragma once

#include <atomic>
#include <deque>

#include "relay/lane_types.h"

namespace wovenline {

// A load is a share of one worker's CPU. A cost is in microseconds of cpu_work.h per second.
class WorkerLoads {
 public:
  struct alignas(64) Entry {
    // From the worker: the integral of its measured load, and the cost of its primary callers.
    std::atomic<double> busy_seconds = 0;
    std::atomic<double> measured_seconds = 0;
    std::atomic<uint64_t> caller_cost = 0;
    // The cost of all calls that have ever been placed on the worker.
    std::atomic<uint64_t> placed_cost = 0;
    // From WorkerBalancer: its estimate, and the part of placed_cost that this covers.
    std::atomic<double> estimated_load = 0;
    std::atomic<uint64_t> estimated_placed_cost = 0;
  };

  explicit WorkerLoads(size_t worker_count) : entries_(worker_count) {}

  size_t get_worker_count() const { return entries_.size(); }
  Entry& get_entry(size_t worker_index) { return entries_[worker_index]; }
  // Includes the calls that are too new for the estimate.
  double get_load(size_t worker_index) const;
  // Returns preferred_index, unless that worker is stalled, or is busy and above the mean: then the least loaded one.
  size_t choose_worker(size_t preferred_index) const;

  void set_stalled_workers(WorkerMask workers) { stalled_workers_ = workers.to_ullong(); }
  bool is_stalled(size_t worker_index) const { return WorkerMask(stalled_workers_)[worker_index]; }

 private:
  std::deque<Entry> entries_;
  std::atomic<uint64_t> stalled_workers_ = 0;
};

inline constexpr double kLoadPerCost = 1e-6;

}  // namespace wovenline
