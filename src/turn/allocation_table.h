// The TURN sessions and allocations of one worker, and the way to those of the others.
#pragma once

#include "relay/mailbox.h"
#include "relay/timer_tree.h"
#include "turn/allocation_directory.h"
#include "turn/turn_session.h"

namespace wovenline {

class AllocationTable {
 public:
  AllocationTable(Worker& worker, AllocationDirectory& directory, HandoffBatch& output)
      : worker_(worker), directory_(directory), output_(output) {}

  TurnAllocation* find_allocation(const NetworkPath& path) const {
    const auto entry = allocations_.find(path);
    return entry != allocations_.end() ? entry->second : nullptr;
  }
  // The worker that has the allocation of path. With uses_cache, the answer may be a second old and takes no lock.
  std::optional<size_t> find_worker(const NetworkPath& path, bool uses_cache);
  std::variant<TurnAllocation*, StunError> add_allocation(const TurnGrant& grant, const NetworkPath& path,
                                                          bool is_ipv4);
  // See TurnSession::remove_allocation.
  void remove_allocation(const TurnAllocation& allocation, bool is_released);
  // Returns the next timeout.
  Instant poll(ClientSink& sink);

 private:
  void remove_expired_allocations();
  void erase_session(TurnSession& session);

  Worker& worker_;
  AllocationDirectory& directory_;
  HandoffBatch& output_;
  FiveTupleMap<TurnAllocation*> allocations_;
  FiveTupleMap<size_t> cached_workers_;
  absl::flat_hash_map<std::pair<CallId, ParticipantIndex>, std::unique_ptr<TurnSession>> sessions_;
  TimerTree timers_;
  // By slot of timers_.
  std::vector<TurnSession*> slots_;
  std::vector<TurnSession*> poll_queue_;
  Instant sweep_time_ = kDistantPast;
};

}  // namespace wovenline
