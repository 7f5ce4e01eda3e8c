#include "turn/allocation_table.h"

#include "relay/worker.h"
#include "turn/turn_server.h"

namespace wovenline {
namespace {

// Sixteen for each of the 4,000 primaries and standbys of a worker that is full of audio calls.
constexpr size_t kMaxAllocationCount = 65'536;
const LimitCounter kAllocationLimit("turn_allocations", "TURN clients get error 508 and try their other relay");
constexpr Duration kSweepInterval = 1s;

}  // namespace

std::optional<size_t> AllocationTable::find_worker(const NetworkPath& path, bool uses_cache) {
  if (const auto cached = cached_workers_.find(path); cached != cached_workers_.end()) {
    if (uses_cache) return cached->second;
    cached_workers_.erase(cached);
  }
  const std::optional<size_t> worker_index = directory_.find_worker(path);
  if (worker_index) cached_workers_[path] = *worker_index;
  return worker_index;
}

std::variant<TurnAllocation*, StunError> AllocationTable::add_allocation(const TurnGrant& grant,
                                                                         const NetworkPath& path, bool is_ipv4) {
  if (!kAllocationLimit.check_capacity(allocations_.size(), kMaxAllocationCount))
    return StunError::kInsufficientCapacity;
  const std::pair key(grant.grant.call_id, grant.grant.participant);
  if (sessions_.contains(key) && sessions_[key]->get_allocations().size() == kMaxAllocationsPerSession)
    return StunError::kAllocationQuotaReached;
  if (!directory_.add_path(path, worker_.index)) return StunError::kAllocationMismatch;
  std::unique_ptr<TurnSession>& session = sessions_[key];
  if (!session) {
    session = std::make_unique<TurnSession>(worker_, grant, poll_queue_);
    session->slot_index = slots_.size();
    slots_.push_back(session.get());
  }
  session->adopt_grant(grant);
  worker_.increment_counter(RelayCounter::kTurnAllocations);
  return allocations_[path] = &session->add_allocation(path, is_ipv4);
}

void AllocationTable::remove_allocation(const TurnAllocation& allocation, bool is_released) {
  const NetworkPath path = allocation.path;
  allocation.session.remove_allocation(allocation, is_released);
  allocations_.erase(path);
  directory_.remove_path(path);
  if (path.transport != Transport::kUdp) output_.append_record(&path, {}, kTurnEndMarker);
}

Instant AllocationTable::poll(ClientSink& sink) {
  if (worker_.now - sweep_time_ >= kSweepInterval) remove_expired_allocations();
  while (timers_.get_next_timeout() <= worker_.now) slots_[timers_.pop_earliest_slot()]->request_poll();
  // The poll of one session can queue another, so the list grows during the loop.
  for (size_t index = 0; index < poll_queue_.size(); ++index) {
    TurnSession& session = *poll_queue_[index];
    const std::optional<Instant> timeout = session.poll(sink);
    timeout ? timers_.set_timeout(session.slot_index, *timeout) : erase_session(session);
  }
  poll_queue_.clear();
  return timers_.get_next_timeout();
}

void AllocationTable::remove_expired_allocations() {
  sweep_time_ = worker_.now;
  cached_workers_.clear();
  for (const TurnSession* session : slots_) {
    for (auto next = session->get_allocations().begin(); next != session->get_allocations().end();) {
      const TurnAllocation& allocation = *next++;
      if (allocation.expiry_time <= worker_.now) remove_allocation(allocation, false);
    }
  }
}

// The last session moves into its slot.
void AllocationTable::erase_session(TurnSession& session) {
  while (!session.get_allocations().empty()) remove_allocation(session.get_allocations().front(), false);
  TurnSession& last = *slots_.back();
  timers_.set_timeout(session.slot_index, worker_.now);
  timers_.set_timeout(std::exchange(last.slot_index, session.slot_index), kNever);
  slots_[last.slot_index] = &last;
  slots_.pop_back();
  sessions_.erase(std::pair(session.get_grant().call_id, session.get_grant().participant));
}

}  // namespace wovenline
