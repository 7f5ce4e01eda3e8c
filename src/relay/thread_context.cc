#include "relay/thread_context.h"

namespace wovenline {
namespace {

constexpr Duration kTimerGrid = 100ms;

}  // namespace

ThreadContext::ThreadContext(SharedState& shared_state, Instant start_time)
    : shared(shared_state),
      now(start_time),
      random(shared.entropy.draw_integer()),
      worker_outboxes_(shared.config.worker_count),
      grid_origin_(start_time - random.draw_duration(0s, kTimerGrid)) {}

void ThreadContext::flush_worker_outbox(size_t worker_index) {
  if (worker_outboxes_[worker_index].empty()) return;
  shared.workers[worker_index].mailbox.post_messages(worker_outboxes_[worker_index]);
  shared.wake_thread(worker_index);
}

Instant ThreadContext::align_timeout(Instant timeout) const {
  return grid_origin_ + (timeout - grid_origin_ + kTimerGrid / 2) / kTimerGrid * kTimerGrid;
}

}  // namespace wovenline
