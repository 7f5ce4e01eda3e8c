#pragma once

#include <vector>

#include "link/frames.h"
#include "link/link.h"
#include "link/pooled_buffer.h"
#include "link/repair_budget.h"
#include "link/ring_buffer.h"

namespace wovenline {

// Names a part of a message that is acknowledged and repaired as a unit.
using FragmentId = uint64_t;

// One transmission of a fragment.
struct SentFragment {
  FragmentId id : 63;
  // A repeat after a timeout is sent on top of the planned transmissions, so no retransmission waits for its outcome.
  bool is_repeat : 1;
};

// In scheduling order within a traffic class.
enum class TransmissionKind : uint8_t { kOriginal, kRetransmission, kCopy };
inline constexpr size_t kTransmissionKindCount = 3;

// Each traffic class has a queue per transmission kind. Audio has two sets: established flows precede new ones,
// but all copies of audio share the last queue of the second set.
inline constexpr size_t kQueueCount = (kTrafficClassCount + 1) * kTransmissionKindCount;

// A set of queues; the lowest bit is served first.
using QueueMask = uint32_t;
inline constexpr QueueMask kAllQueues = (1 << kQueueCount) - 1;
inline constexpr QueueMask kControlAndAudioQueues = (1 << 3 * kTransmissionKindCount) - 1;
// Those without the copies of audio.
inline constexpr QueueMask kEssentialQueues = kControlAndAudioQueues >> 1;
inline constexpr QueueMask kControlQueues = (1 << kTransmissionKindCount) - 1;
inline constexpr QueueMask kAudioRepairQueues = 0b110'110 << kTransmissionKindCount;

constexpr bool is_duplicate_audio(Priority priority) {
  return priority >= kOriginalAudioLimit && priority < kAllAudioLimit;
}

// The transmission at the head of a queue.
struct Transmission {
  QueueMask queue;
  TrafficClass traffic_class;
  TransmissionKind kind;
  uint8_t hops_ahead;
  Instant latest_departure;
  Chunk chunk;
  bool is_duplicate;
};

// Stores messages until they are acknowledged or expire, and orders their transmissions by strict priority.
class SendQueue {
 public:
  SendQueue(LinkKind kind, uint64_t first_message_number, const LinkDecision& decision, LinkCounters& counters);

  // Returns false if the store is full.
  bool add_message(Bytes header, Bytes body, const MessageOptions& options);

  void discard_duplicates();

  // The first transmission in queues that is still useful. It stays valid until the next non-const call.
  std::optional<Transmission> peek_transmission(Instant now, QueueMask queues);
  // Dequeues the first size bytes of what peek_transmission returned; the rest stays at the head.
  SentFragment take_transmission(const Transmission& transmission, size_t size);
  // Queues plan.copy_count spaced copies of a fragment that was just taken.
  void schedule_copies(Instant now, FragmentId id, const RepairPlan& plan);
  // Moves the copies whose spacing has passed into their queues, and frees expired messages.
  void run_timers(Instant now);
  // When run_timers must release a copy.
  Instant get_copy_time() const { return copies_.empty() ? kNever : copies_.front().time + copies_.front().grace; }

  void acknowledge_fragment(FragmentId id);
  // One transmission of the fragment was lost. If it was the last one in flight, the fragment is queued again if its
  // time and budget allow. Without retransmits_media, only control messages are.
  void record_lost_fragment(Instant now, FragmentId id, bool retransmits_media, RepairBudget& budget);
  // Queues an extra transmission of a control or audio fragment whose acknowledgement is overdue, unless it has
  // had one. With is_outage, audio gets one whenever none is queued.
  void repeat_urgent_fragment(FragmentId id, bool is_outage, RepairBudget& budget);

  // See Link.
  void visit_unacknowledged(Instant now, const MessageVisitor& visitor) const;
  void hand_over_unacknowledged(Instant now, const MessageVisitor& visitor);

  QueueMask get_occupied_queues() const { return occupied_queues_; }
  size_t get_queued_bytes() const { return queued_bytes_; }
  size_t get_queued_bytes(QueueMask queues) const;
  void release_idle_storage();
  void prefetch_storage() const;

 private:
  struct Message {
    // Empty once the message is acknowledged, shed or expired.
    PooledBuffer bytes;
    Instant latest_departure;
    // Assigned at the first transmission, so that the numbers within a datagram are mostly consecutive.
    uint32_t number = 0;
    uint16_t unacknowledged_size = 0;
    Priority priority = 0;
    TrafficClass traffic_class = TrafficClass::kControl;
    uint8_t hops_ahead = 0;
    bool has_number = false;
    bool is_duplicate = false;
  };
  struct Fragment {
    uint64_t message_index = 0;
    uint16_t offset = 0;
    uint16_t size = 0;
    // Planned transmissions that are scheduled, queued or in flight.
    uint8_t pending_count = 0;
    // The copies among them that are queued.
    uint8_t waiting_count = 0;
    bool is_acknowledged = false;
    bool is_repeated = false;
    bool has_queued_copy = false;
  };
  struct QueueEntry {
    FragmentId id : 47;
    bool is_repeat : 1;
    uint64_t size : 16;
  };
  struct ScheduledCopy {
    Instant time;
    Duration grace;
    FragmentId id;
    bool operator<(const ScheduledCopy& other) const { return time + grace > other.time + other.grace; }
  };

  // nullptr if the fragment needs no further transmission.
  Message* find_message(FragmentId id);
  void enqueue_fragment(FragmentId id, const Message& message, TransmissionKind kind, bool is_repeat = false);
  size_t choose_queue(QueueMask queues) const;
  void pop_entry(size_t queue_index);
  void release_message(Message& message);

  const LinkDecision& decision_;
  LinkCounters& counters_;
  RingBuffer<Message> messages_;
  RingBuffer<Fragment> fragments_;
  // The messages below this index were handed over to another link.
  uint64_t handover_end_index_ = 0;
  size_t stored_bytes_ = 0;
  size_t max_stored_bytes_;
  size_t queued_bytes_ = 0;
  uint32_t next_message_number_;
  std::array<uint32_t, kQueueCount> queue_bytes_{};
  QueueMask occupied_queues_ = 0;
  // A heap with the earliest due copy first.
  std::vector<ScheduledCopy> copies_;
  std::array<RingBuffer<QueueEntry>, kQueueCount> queues_;
};

}  // namespace wovenline
