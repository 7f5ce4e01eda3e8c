#pragma once

#include <bit>

#include "link/message_store.h"

namespace wovenline {

// In scheduling order within a traffic class.
enum class TransmissionKind : uint8_t { kOriginal, kRetransmission, kCopy };
inline constexpr size_t kTransmissionKindCount = 3;

// Each traffic class has a queue per transmission kind. Audio has two sets: established flows precede new ones,
// but all copies of audio share the last queue of the second set.
inline constexpr size_t kQueueCount = (kTrafficClassCount + 1) * kTransmissionKindCount;
inline constexpr size_t kEstablishedAudioQueue = kTransmissionKindCount;
inline constexpr size_t kNewAudioQueue = 2 * kTransmissionKindCount;
inline constexpr size_t kAudioCopyQueue = 3 * kTransmissionKindCount - 1;

// A set of queues; the lowest bit is served first.
using QueueMask = uint32_t;
inline constexpr QueueMask kAllQueues = (1 << kQueueCount) - 1;
inline constexpr QueueMask kControlQueues = (1 << kTransmissionKindCount) - 1;
inline constexpr QueueMask kControlAndAudioQueues = (2 << kAudioCopyQueue) - 1;
// Those without the copies of audio.
inline constexpr QueueMask kEssentialQueues = kControlAndAudioQueues >> 1;

constexpr size_t get_queue_index(TrafficClass traffic_class, Priority priority, TransmissionKind kind) {
  // Copies of established audio can fill the whole pacing rate, so they must not precede the originals of new audio.
  if (traffic_class == TrafficClass::kAudio && kind == TransmissionKind::kCopy) return kAudioCopyQueue;
  const size_t level = static_cast<size_t>(traffic_class) + (priority >= kEstablishedAudioLimit ? 1 : 0);
  return level * kTransmissionKindCount + static_cast<size_t>(kind);
}

// The originals of the layers above the first.
inline constexpr QueueMask kUpperVideoQueues =
    1 << get_queue_index(TrafficClass::kVideo1, kNoPriorityLimit, TransmissionKind::kOriginal) |
    1 << get_queue_index(TrafficClass::kVideo2, kNoPriorityLimit, TransmissionKind::kOriginal);
inline constexpr QueueMask kOriginalVideoQueues =
    kUpperVideoQueues | 1 << get_queue_index(TrafficClass::kVideo0, kNoPriorityLimit, TransmissionKind::kOriginal);

constexpr TransmissionKind get_transmission_kind(size_t queue_index) {
  return static_cast<TransmissionKind>(queue_index % kTransmissionKindCount);
}

// The transmissions that wait on one link, in kQueueCount circular lists of the store's nodes.
class SendQueue {
 public:
  explicit SendQueue(MessageStore& store) : store_(store) {}
  SendQueue(const SendQueue&) = delete;
  SendQueue& operator=(const SendQueue&) = delete;
  ~SendQueue() {
    while (occupied_queues_ != 0) pop_chunk(std::countr_zero(occupied_queues_));
  }

  void push_chunk(size_t queue_index, ChunkReference chunk) {
    List& list = lists_[queue_index];
    const uint32_t index = store_.add_node(chunk);
    store_.get_node(index).next_index =
        list.byte_count == 0 ? index : std::exchange(store_.get_node(list.tail_index).next_index, index);
    list.tail_index = index;
    list.byte_count += chunk.size;
    queued_bytes_ += chunk.size;
    ++chunk_count_;
    occupied_queues_ |= 1 << queue_index;
  }

  // Queues an original or a retransmission.
  void push_transmission(TrafficClass traffic_class, Priority priority, TransmissionKind kind, ChunkReference chunk) {
    const bool is_deferred = traffic_class == TrafficClass::kAudio && priority >= deferred_audio_limit_;
    push_chunk(get_queue_index(traffic_class, is_deferred ? kEstablishedAudioLimit : priority, kind), chunk);
  }
  // See RateDecision::deferred_audio_limit. Queued chunks keep their order.
  void set_deferred_audio_limit(Priority limit) { deferred_audio_limit_ = limit; }

  // These three require an occupied queue. The reference is valid until the next push on any link of the store.
  ChunkReference& get_front(size_t queue_index) const {
    return store_.get_node(store_.get_node(lists_[queue_index].tail_index).next_index).chunk;
  }

  void pop_chunk(size_t queue_index) {
    List& list = lists_[queue_index];
    QueueNode& tail = store_.get_node(list.tail_index);
    const QueueNode& head = store_.get_node(tail.next_index);
    list.byte_count -= head.chunk.size;
    queued_bytes_ -= head.chunk.size;
    --chunk_count_;
    store_.remove_node(std::exchange(tail.next_index, head.next_index));
    if (list.byte_count == 0) occupied_queues_ &= ~(1 << queue_index);
  }

  // Removes the first size bytes of the front chunk, which has more.
  void trim_front(size_t queue_index, size_t size) {
    ChunkReference& chunk = get_front(queue_index);
    chunk.offset += size;
    chunk.size -= size;
    lists_[queue_index].byte_count -= size;
    queued_bytes_ -= size;
  }

  // Calls is_removed(chunk) for each chunk, and keeps the order of the others.
  template <typename Predicate>
  void remove_chunks_if(Predicate is_removed) {
    for (QueueMask queues = occupied_queues_; queues != 0; queues &= queues - 1) {
      const size_t queue_index = std::countr_zero(queues);
      for (size_t remaining_size = lists_[queue_index].byte_count; remaining_size > 0;) {
        const ChunkReference chunk = get_front(queue_index);
        remaining_size -= chunk.size;
        pop_chunk(queue_index);
        if (!is_removed(chunk)) push_chunk(queue_index, chunk);
      }
    }
  }

  // Loads the first messages into the cache. Those that have waited for a later pass have left it.
  void prefetch_messages(QueueMask queues) const {
    // More than the usual frame of all layers.
    constexpr size_t kMaxSize = 12'000;
    size_t total_size = 0;
    for (queues &= occupied_queues_; queues != 0 && total_size < kMaxSize; queues &= queues - 1) {
      const uint32_t tail_index = lists_[std::countr_zero(queues)].tail_index;
      uint32_t index = tail_index;
      do {
        index = store_.get_node(index).next_index;
        const ChunkReference& chunk = store_.get_node(index).chunk;
        if (const StoredMessage* message = store_.find_message(chunk.position))
          prefetch_bytes(message, sizeof *message + chunk.offset + chunk.size);
        total_size += chunk.size;
      } while (index != tail_index && total_size < kMaxSize);
    }
  }

  MessageStore& get_store() const { return store_; }
  QueueMask get_occupied_queues() const { return occupied_queues_; }
  size_t get_chunk_count() const { return chunk_count_; }
  size_t get_queued_bytes() const { return queued_bytes_; }
  size_t get_queued_bytes(QueueMask queues) const {
    size_t size = 0;
    for (queues &= occupied_queues_; queues != 0; queues &= queues - 1)
      size += lists_[std::countr_zero(queues)].byte_count;
    return size;
  }

 private:
  struct List {
    uint32_t tail_index = 0;
    // Zero if the list is empty, since no chunk is.
    uint32_t byte_count = 0;
  };

  MessageStore& store_;
  QueueMask occupied_queues_ = 0;
  uint32_t queued_bytes_ = 0;
  uint32_t chunk_count_ = 0;
  Priority deferred_audio_limit_ = kEstablishedAudioLimit;
  std::array<List, kQueueCount> lists_;
};

}  // namespace wovenline
