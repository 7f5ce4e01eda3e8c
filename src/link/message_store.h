// The messages that links may still have to send, and the nodes of their queues.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "common/bytes.h"
#include "common/units.h"
#include "link/link_types.h"
#include "link/ring_buffer.h"
#include "link/traffic_class.h"

namespace wovenline {

// The message's bytes follow this header.
struct StoredMessage {
  Instant latest_departure;
  // Assigned at the first transmission, so that the numbers within a datagram are mostly consecutive.
  uint32_t number = 0;
  uint16_t size = 0;
  Priority priority = 0;
  TrafficClass traffic_class = TrafficClass::kControl;
  uint8_t hops_ahead = 0;
  bool is_duplicate = false;
  bool has_duplicate = false;
  bool is_report = false;
  bool is_handed_over = false;

  bool is_duplicate_audio() const { return is_duplicate && !is_report; }
  Bytes get_bytes() const { return {reinterpret_cast<const uint8_t*>(this + 1), size}; }
};

// Never reused, and ascending among the messages of one log.
using MessagePosition = uint64_t;
inline constexpr MessagePosition kNoPosition = UINT64_MAX;

// One transmission of a message or of a part of it.
struct ChunkReference {
  MessagePosition position = 0;
  // Set by RepairTracker: zero, or a fragment's index times kFragmentStep plus the flags below.
  uint32_t fragment_id = 0;
  uint16_t size = 0;
  uint16_t offset = 0;

  static constexpr uint32_t kTrackedFlag = 1;
  // A repeat after a timeout is sent on top of the planned transmissions, so no retransmission waits for its outcome.
  static constexpr uint32_t kRepeatFlag = 2;
  static constexpr uint32_t kFragmentStep = 4;

  bool is_tracked() const { return fragment_id != 0; }
  bool is_repeat() const { return (fragment_id & kRepeatFlag) != 0; }
};

struct QueueNode {
  ChunkReference chunk;
  uint32_t next_index = 0;
};

// A sequence of segments that is only appended to. The memory of a segment is reused once all its messages have been
// acknowledged or have expired. An acknowledgement only counts bytes, and touches no message.
class MessageLog {
 public:
  MessageLog(unsigned segment_shift, size_t capacity)
      : segment_shift_(segment_shift), max_segment_count_(capacity >> segment_shift) {}

  // Returns the offset of size bytes, or kNoPosition if the log is full. Its last quarter is only for is_essential.
  // They stay valid until expiry_time, or until their segment has no unacknowledged bytes.
  uint64_t reserve_bytes(Instant now, size_t size, Instant expiry_time, bool is_essential) {
    if (is_nearly_full()) remove_expired_segments(now);
    if ((size > free_size_ && !add_segment(now, size)) || (is_nearly_full() && !is_essential)) return kNoPosition;
    Instant& segment_expiry_time = segments_[segments_.get_end_index() - 1].expiry_time;
    segment_expiry_time = std::max(segment_expiry_time, expiry_time);
    return (segments_.get_end_index() << segment_shift_) - std::exchange(free_size_, free_size_ - size);
  }

  void add_unacknowledged_bytes(uint64_t offset, int32_t byte_count) {
    const uint64_t index = offset >> segment_shift_;
    if (!segments_.contains(index)) return;
    segments_[index].unacknowledged_bytes += byte_count;
    if (segments_[index].unacknowledged_bytes == 0) release_segment(segments_[index]);
  }

  // nullptr once the segment of offset has been reused.
  uint8_t* find_bytes(uint64_t offset) const {
    const uint64_t index = offset >> segment_shift_;
    return segments_.contains(index) && segments_[index].bytes ? get_bytes(offset) : nullptr;
  }
  uint8_t* get_bytes(uint64_t offset) const {
    const Segment& segment = segments_[offset >> segment_shift_];
    return &segment.bytes[(offset & ((uint64_t{1} << segment_shift_) - 1)) - segment.skipped_size];
  }

  // Call after writing size bytes. The log has left the cache since its last use, and stores that miss stall the CPU.
  void prefetch_ahead(size_t size) const {
    if (segments_[segments_.get_end_index() - 1].skipped_size > 0) return;
    const size_t segment_size = size_t{1} << segment_shift_;
    const size_t next_size = kPrefetchDistance - std::min(free_size_, kPrefetchDistance);
    const size_t next_part_size = std::min(size, next_size);
    const uint8_t* end = &segments_[segments_.get_end_index() - 1].bytes[0] +
                         std::min(segment_size - free_size_ + kPrefetchDistance, segment_size);
    prefetch_bytes(end - (size - next_part_size), size - next_part_size);
    if (!spare_segments_.empty()) prefetch_bytes(&spare_segments_.back()[next_size - next_part_size], next_part_size);
  }

  size_t get_allocated_size() const;
  void release_expired_segments(Instant now);

 private:
  struct Segment {
    // Null once released.
    std::unique_ptr<uint8_t[]> bytes;
    Instant expiry_time;
    // Plus one for the last segment, which is still being written.
    int32_t unacknowledged_bytes = 1;
    // The start of the segment's offsets has no memory.
    uint32_t skipped_size = 0;
  };

  static constexpr size_t kPrefetchDistance = 3072;

  bool is_nearly_full() const { return used_segment_count_ > max_segment_count_ / 4 * 3; }
  bool add_segment(Instant now, size_t first_record_size);
  void release_segment(Segment& segment);
  void remove_expired_segments(Instant time);

  unsigned segment_shift_;
  size_t used_segment_count_ = 0;
  size_t max_segment_count_;
  // Of the last segment.
  size_t free_size_ = 0;
  RingBuffer<Segment> segments_;
  // Released memory, which absorbs the variation of the rate without the allocator.
  std::vector<std::unique_ptr<uint8_t[]>> spare_segments_;
  std::vector<std::unique_ptr<uint8_t[]>> spare_short_segments_;
};

// The links of one worker share a store, which must outlive them. One thread at a time may use it.
class MessageStore {
 public:
  // capacity bounds the bytes of media. Messages that outlive the delivery deadline get a quarter of it on top.
  explicit MessageStore(size_t capacity);

  // Copies header and body. Returns kNoPosition if the store is full.
  MessagePosition append_message(Instant now, Bytes header, Bytes body, const MessageOptions& options) {
    const Instant expiry_time = std::min(options.latest_departure, now + kMaxLifetime);
    const size_t log_index = expiry_time > now + kMaxShortLifetime ? 1 : 0;
    MessageLog& log = logs_[log_index];
    const auto size = static_cast<uint16_t>(header.size() + body.size());
    const size_t record_size =
        (sizeof(StoredMessage) + size + alignof(StoredMessage) - 1) & ~(alignof(StoredMessage) - 1);
    const TrafficClass traffic_class = get_traffic_class(options.priority);
    const uint64_t offset = log.reserve_bytes(now, record_size, expiry_time, !is_video(traffic_class));
    if (offset == kNoPosition) return kNoPosition;
    uint8_t* bytes = log.get_bytes(offset);
    new (bytes) StoredMessage{expiry_time,
                              0,
                              size,
                              options.priority.value_or(0),
                              traffic_class,
                              options.hops_ahead,
                              options.is_duplicate,
                              options.has_duplicate,
                              options.is_report};
    std::copy(body.begin(), body.end(), std::copy(header.begin(), header.end(), bytes + sizeof(StoredMessage)));
    log.add_unacknowledged_bytes(offset, size);
    log.prefetch_ahead(record_size);
    return offset | log_index;
  }
  // Each byte of a message is released at most once, plus once for each call of retain_bytes.
  void release_bytes(MessagePosition position, uint16_t size) {
    logs_[position & 1].add_unacknowledged_bytes(position, -size);
  }
  void retain_bytes(MessagePosition position, uint16_t size) {
    logs_[position & 1].add_unacknowledged_bytes(position, size);
  }
  // nullptr for a message that has been released or has expired, once its memory is reusable.
  StoredMessage* find_message(MessagePosition position) const {
    return reinterpret_cast<StoredMessage*>(logs_[position & 1].find_bytes(position & ~uint64_t{1}));
  }

  // Adding a node invalidates the references to the others.
  uint32_t add_node(const ChunkReference& chunk) {
    if (2 * ++node_count_ > nodes_.size()) nodes_.resize(2 * nodes_.size());
    do {
      if (++last_node_index_ >= 2 * node_count_) last_node_index_ = 0;
    } while (nodes_[last_node_index_].chunk.size != 0);
    nodes_[last_node_index_].chunk = chunk;
    return last_node_index_;
  }
  void remove_node(uint32_t index) {
    nodes_[index].chunk.size = 0;
    --node_count_;
  }
  QueueNode& get_node(uint32_t index) { return nodes_[index]; }

  size_t get_allocated_size() const { return logs_[0].get_allocated_size() + logs_[1].get_allocated_size(); }
  // Frees the memory of a store to which little is appended.
  void release_expired_segments(Instant now);

 private:
  // Bounds the time for which one message can pin its segment and all later ones.
  static constexpr Duration kMaxLifetime = 5s;
  static constexpr Duration kMaxShortLifetime = kDeliveryDeadline * 5 / 4;

  // The second holds the long-lived messages, which would pin the segments of the first. The low bit of a position
  // selects the log.
  std::array<MessageLog, 2> logs_;
  // At most half are in use, and the others have an empty chunk. They are taken in order, because a free list would
  // scatter them and make each step along a queue a cache miss.
  std::vector<QueueNode> nodes_ = std::vector<QueueNode>(4);
  uint32_t node_count_ = 0;
  uint32_t last_node_index_ = 0;
};

}  // namespace wovenline
