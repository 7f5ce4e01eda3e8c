// The queues between the threads of a relay. Each locks once per batch, not per message or packet.
#pragma once

#include <atomic>
#include <mutex>
#include <stdexcept>
#include <variant>
#include <vector>

#include "common/datagram.h"
#include "common/limit_counter.h"

namespace wovenline {

inline const LimitCounter kThreadMessageLimit("relay_thread_messages",
                                              "measurements and routing messages for a stalled thread are dropped");
inline const LimitCounter kHandoffLimit("relay_handoff_bytes", "packets for a stalled worker are dropped");

// Message is a variant. An alternative that declares kIsRepeated is one that its origin repeats, or that the network
// could have lost as well. Only those are ever dropped.
template <typename Message>
class Mailbox {
 public:
  // Over a second of the reports of 1,500 busy lanes.
  static constexpr size_t kMaxSizeForRepeated = 65'536;
  // The other messages come in batches or at a few per second, so a thread must have stopped for hours to get here.
  static constexpr size_t kMaxSize = 4 * kMaxSizeForRepeated;

  // Moves messages in, in order. Throws std::length_error at kMaxSize: a restart loses less than a missed command.
  void post_messages(std::vector<Message>& messages) {
    const auto is_repeated = []<typename Type>(const Type&) {
      return requires { Type::kIsRepeated; };
    };
    const std::lock_guard lock(mutex_);
    if (pending_.size() >= kMaxSize) throw std::length_error("a thread of the relay has stopped reading its mailbox");
    for (Message& message : messages) {
      if (!std::visit(is_repeated, message) || kThreadMessageLimit.check_capacity(pending_.size(), kMaxSizeForRepeated))
        pending_.push_back(std::move(message));
    }
    messages.clear();
    has_messages_.store(true, std::memory_order_release);
  }

  // Swaps the pending messages into messages, which is empty.
  void take_messages(std::vector<Message>& messages) {
    if (!has_messages_.load(std::memory_order_acquire)) return;
    const std::lock_guard lock(mutex_);
    std::swap(messages, pending_);
    has_messages_.store(false, std::memory_order_relaxed);
  }

 private:
  std::mutex mutex_;
  std::atomic<bool> has_messages_ = false;
  std::vector<Message> pending_;
};

// Serialized packets and datagrams for the worker that owns their connection.
class HandoffBatch {
 public:
  bool is_empty() const { return bytes_.empty(); }

  // A record is a datagram from source, or a packet if that is null.
  void append_record(const NetworkPath* source, Bytes header, Bytes body) {
    const RecordHeader record{static_cast<uint32_t>(header.size() + body.size()), source != nullptr,
                              source != nullptr ? *source : NetworkPath{}};
    for (Bytes part : {Bytes(reinterpret_cast<const uint8_t*>(&record), sizeof record), header, body}) {
      bytes_.insert(bytes_.end(), part.begin(), part.end());
    }
  }

  // Calls visitor(source, bytes) for each record, and empties the batch.
  template <typename Visitor>
  void drain_records(Visitor visitor) {
    for (MutableBytes remaining = bytes_; !remaining.empty();) {
      RecordHeader header;
      std::memcpy(&header, remaining.data(), sizeof header);
      visitor(header.is_datagram ? &header.source : nullptr, remaining.subspan(sizeof header, header.size));
      remaining = remaining.subspan(sizeof header + header.size);
    }
    bytes_.clear();
  }

 private:
  friend class HandoffQueue;

  struct RecordHeader {
    uint32_t size = 0;
    bool is_datagram = false;
    NetworkPath source;
  };

  ByteVector bytes_;
};

class HandoffQueue {
 public:
  // Moves the records of batch in, or discards them and returns false if the worker is too far behind.
  bool post_batch(HandoffBatch& batch) {
    const std::lock_guard lock(mutex_);
    const bool has_room = kHandoffLimit.check_capacity(pending_.size(), kMaxSize);
    if (pending_.empty()) std::swap(pending_, batch.bytes_);
    if (has_room) pending_.insert(pending_.end(), batch.bytes_.begin(), batch.bytes_.end());
    batch.bytes_.clear();
    has_records_.store(true, std::memory_order_release);
    return has_room;
  }

  // Swaps the pending records into batch, which is empty.
  void take_batch(HandoffBatch& batch) {
    if (!has_records_.load(std::memory_order_acquire)) return;
    const std::lock_guard lock(mutex_);
    std::swap(batch.bytes_, pending_);
    has_records_.store(false, std::memory_order_relaxed);
  }

 private:
  // Over 50 ms of what one core can forward.
  static constexpr size_t kMaxSize = 16 << 20;

  std::mutex mutex_;
  std::atomic<bool> has_records_ = false;
  ByteVector pending_;
};

}  // namespace wovenline
