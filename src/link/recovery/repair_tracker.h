#pragma once

#include <vector>

#include "link/link_policy.h"
#include "link/number_format.h"
#include "link/repair_budget.h"
#include "link/send_queue.h"

namespace wovenline {

// Queues retransmissions, copies and repeats. A chunk becomes a tracked fragment when it first needs one of them, so
// that the acknowledgement of any of its transmissions cancels the others. Other chunks cost nothing here.
class RepairTracker {
 public:
  RepairTracker(SendQueue& queue, const RepairDecision& decision) : queue_(queue), decision_(decision) {}

  // These four track chunk, which was transmitted, unless it is tracked already.
  // Schedules as many of the copies of plan as the budget allows, and returns the new fragment_id of chunk.
  uint32_t schedule_copies(Instant now, ChunkReference chunk, const RepairPlan& plan);
  // If the transmission was the fragment's last in flight, it is queued again as its time and the budget allow.
  void record_lost_chunk(Instant now, ChunkReference& chunk);
  // Queues an extra transmission of a control or audio fragment whose acknowledgement is overdue, unless it has had
  // one. With is_outage, audio gets one whenever none is queued.
  void repeat_urgent_chunk(Instant now, ChunkReference& chunk, bool is_outage);
  // Schedules one more transmission of an audio fragment, just before it expires.
  void schedule_final_repeat(Instant now, ChunkReference& chunk);

  // Call at most once for each transmission.
  void acknowledge_chunk(const ChunkReference& chunk) {
    if (!chunk.is_tracked()) return queue_.get_store().release_bytes(chunk.position, chunk.size);
    if (Fragment* fragment = find_fragment(chunk)) {
      fragment->is_acknowledged = true;
      queue_.get_store().release_bytes(chunk.position, fragment->size);
    }
  }
  // These two require a tracked chunk.
  bool needs_transmission(const ChunkReference& chunk) { return find_fragment(chunk) != nullptr; }
  void record_sent_copy(const ChunkReference& chunk);

  // Moves the copies whose spacing has passed into their queues, and forgets the fragments that are settled.
  void run_timers(Instant now) {
    if (!copies_.empty()) release_due_copies(now);
    if (!fragments_.empty()) remove_settled_fragments(now);
  }
  // When run_timers must release a copy.
  Instant get_copy_time() const { return copies_.empty() ? kNever : copies_.front().latest_time; }

  void list_unacknowledged(std::vector<MessagePosition>& positions) const;
  RepairBudget& get_budget() { return budget_; }
  void release_idle_storage();
  // Those of about one round trip of a call.
  void prefetch_schedule() const {
    fragments_.prefetch_elements(fragments_.get_begin_index(), std::min<size_t>(fragments_.size(), 8));
    prefetch_bytes(copies_.data(), std::min<size_t>(copies_.size(), 3) * sizeof(ScheduledCopy));
  }

 private:
  struct Fragment {
    MessagePosition position = 0;
    Instant latest_departure;
    uint16_t size = 0;
    // Planned transmissions that are scheduled, queued or in flight.
    uint8_t pending_count = 1;
    // The copies among them that are queued.
    uint8_t waiting_count = 0;
    bool is_acknowledged = false;
    bool is_repeated = false;
    bool has_queued_copy = false;
    bool has_final_repeat = false;
  };
  struct ScheduledCopy {
    Instant earliest_time;
    Instant latest_time;
    ChunkReference chunk;
    size_t queue_index;
    bool operator<(const ScheduledCopy& other) const { return latest_time > other.latest_time; }
  };

  // nullptr if the fragment needs no further transmission.
  Fragment* find_fragment(const ChunkReference& chunk) {
    const uint64_t index =
        expand_number(chunk.fragment_id, fragments_.get_begin_index() * ChunkReference::kFragmentStep) /
        ChunkReference::kFragmentStep;
    return fragments_.contains(index) && !fragments_[index].is_acknowledged ? &fragments_[index] : nullptr;
  }
  const StoredMessage* find_unexpired_message(Instant now, const ChunkReference& chunk) const;
  Fragment* track_chunk(ChunkReference& chunk, const StoredMessage& message);
  void enqueue_copy(size_t queue_index, const ChunkReference& chunk, Fragment& fragment);
  void release_due_copies(Instant now);
  void remove_settled_fragments(Instant now);

  SendQueue& queue_;
  const RepairDecision& decision_;
  RingBuffer<Fragment> fragments_;
  // A heap with the earliest latest_time first.
  std::vector<ScheduledCopy> copies_;
  RepairBudget budget_;
};

}  // namespace wovenline
