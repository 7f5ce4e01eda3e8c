#pragma once

#include "relay/shared_state.h"

namespace wovenline {

// Finds the workers that have stopped while others run. Such a worker cannot report that its lanes have failed.
class StallDetector {
 public:
  static constexpr Duration kCheckInterval = 30ms;

  // Returns whether the result has changed.
  bool check_workers(Instant now, const SharedState& shared) {
    WorkerMask late_workers;
    for (size_t index = 0; index < shared.workers.size(); ++index)
      late_workers[index] = shared.workers[index].next_poll_time.load(std::memory_order_relaxed) < now - kMaxLateness;
    // After a pause of the process, all workers are late at one check. If they stay so, no other lane would help.
    WorkerMask stalled_workers = late_workers & std::exchange(late_workers_, late_workers);
    if (stalled_workers.count() == shared.workers.size()) stalled_workers.reset();
    return std::exchange(stalled_workers_, stalled_workers) != stalled_workers;
  }

  WorkerMask get_stalled_workers() const { return stalled_workers_; }

 private:
  // Longer than the passes of an overloaded worker.
  static constexpr Duration kMaxLateness = 50ms;

  WorkerMask late_workers_;
  WorkerMask stalled_workers_;
};

}  // namespace wovenline
