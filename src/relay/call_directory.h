// Which worker serves each call. Thread-safe, without locks, so a stalled worker delays no other.
#pragma once

#include <atomic>
#include <vector>

#include "relay/worker_loads.h"
#include "wire/packet.h"
#include "wire/ticket.h"

namespace wovenline {

// The low bits of a call's random ID select a slot, which is leased to one worker. Calls that share a slot share its
// worker, so the table needs no keys and cannot overflow. A call stays on its worker while it has a session.
class CallDirectory {
 public:
  // loads outlives the directory.
  CallDirectory(WorkerLoads& loads, Instant start_time);

  // Returns the call's worker. A slot without a lease goes to the worker that WorkerLoads chooses.
  size_t place_call(Instant now, const Grant& grant);
  // Called every few seconds for each session of the worker.
  void renew_lease(Instant now, CallId call_id, size_t worker_index);
  // The only worker that can have a session of the call.
  size_t find_worker(CallId call_id) const {
    if (slots_.empty()) return 0;
    const Lease lease = slots_[get_slot_index(call_id)].load(std::memory_order_relaxed);
    return lease.end_period == 0 ? get_preferred_worker(call_id) : lease.worker_index;
  }

 private:
  struct Lease {
    uint32_t worker_index : 6;
    // Zero in a slot that has never been leased.
    uint32_t end_period : 26;
  };
  static_assert(kMaxWorkerCount <= 1 << 6);

  size_t get_slot_index(CallId call_id) const { return call_id & (slots_.size() - 1); }
  size_t get_preferred_worker(CallId call_id) const { return get_steering_byte(call_id) % loads_.get_worker_count(); }
  uint32_t get_period(Instant now) const;

  WorkerLoads& loads_;
  const Instant start_time_;
  // Empty with one worker.
  std::vector<std::atomic<Lease>> slots_;
};

}  // namespace wovenline
