#pragma once

#include "relay/shared_state.h"

namespace wovenline {

// What the coordinator and each worker have alike: the time, counters and outgoing messages.
struct ThreadContext {
  ThreadContext(SharedState& shared_state, Instant start_time);

  // Messages are delivered in order, from the end of the current or next poll. A worker may post to itself.
  void post_to_worker(size_t worker_index, WorkerMessage message) {
    worker_outboxes_[worker_index].push_back(std::move(message));
  }
  void flush_worker_outbox(size_t worker_index);

  // Rounds a periodic timeout to this thread's 100 ms grid, so that an idle relay wakes rarely.
  Instant align_timeout(Instant timeout) const;
  void increment_counter(RelayCounter counter) { ++counters[static_cast<size_t>(counter)]; }

  SharedState& shared;
  Instant now;
  Random random;
  RelayCounters counters{};

 protected:
  std::vector<std::vector<WorkerMessage>> worker_outboxes_;

 private:
  const Instant grid_origin_;
};

}  // namespace wovenline
