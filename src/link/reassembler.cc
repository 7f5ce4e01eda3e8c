#include "link/reassembler.h"

#include <algorithm>

#include "common/inline_vector.h"

namespace wovenline {
namespace {

// Three seconds of a 40 Mbit/s call, and of the busiest trunk. A jump in numbers clears up to this many bits.
constexpr size_t kAccessWindowCapacity = 1 << 14;
constexpr size_t kTrunkWindowCapacity = 1 << 20;
// Incomplete messages per link. They bound what a peer can make this node store, to 1 MiB and 72 MiB.
constexpr uint32_t kMaxAccessPartialCount = 256;
constexpr uint32_t kMaxTrunkPartialCount = 16'384;
// At most about one message in eight is incomplete, and slots are indexed by message number.
constexpr uint32_t kSlotsPerPartialMessage = 8;
// Counted from the latest fragment. It exceeds the delivery deadline and a few retransmissions of a control message.
constexpr Duration kPartialMessageTimeout = 1s;

struct ByteRange {
  uint16_t begin;
  uint16_t end;
};

}  // namespace

struct Reassembler::PartialMessage {
  uint64_t number;
  Instant expiry_time;
  // Disjoint and not adjacent. The largest message has 9 fragments at the smallest MTU, so at most 5 ranges.
  InlineVector<ByteRange, 8> ranges;

  static PartialMessage& from_slot(const PooledBuffer& slot) { return *reinterpret_cast<PartialMessage*>(slot.data()); }

  // Returns the range that contains added after merging.
  ByteRange add_range(ByteRange added) {
    size_t kept_count = 0;
    for (const ByteRange range : ranges) {
      if (range.end < added.begin || range.begin > added.end) {
        ranges[kept_count++] = range;
      } else {
        added = {std::min(range.begin, added.begin), std::max(range.end, added.end)};
      }
    }
    ranges.truncate(kept_count);
    ranges.push_back(added);
    return added;
  }
};

Reassembler::Reassembler(LinkKind kind, uint64_t first_number)
    : format_(kind),
      delivered_(first_number, kind == LinkKind::kTrunk ? kTrunkWindowCapacity : kAccessWindowCapacity),
      max_partial_count_(kind == LinkKind::kTrunk ? kMaxTrunkPartialCount : kMaxAccessPartialCount) {
  static_assert(sizeof(PartialMessage) + kMaxMessageSize <= PooledBuffer::kMaxSize);
}

bool Reassembler::receive_chunks(Instant now, Bytes chunks, MessageHandler& handler) {
  ChunkReader reader(chunks, format_);
  while (const std::optional<Chunk> chunk = reader.read_chunk()) {
    const uint64_t number = format_.restore_number(chunk->message_number, delivered_.get_end());
    if (static_cast<int64_t>(number) < 0) return false;
    if (!delivered_.is_new(number)) continue;
    if (!chunk->is_fragment()) {
      delivered_.insert_number(now, number);
      handler.handle_message(chunk->data);
    } else if (!receive_fragment(now, number, *chunk, handler)) {
      return false;
    }
  }
  return reader.is_valid();
}

bool Reassembler::receive_fragment(Instant now, uint64_t number, const Chunk& chunk, MessageHandler& handler) {
  PooledBuffer& slot = find_slot(now, number);
  if (slot.empty()) {
    if (partial_count_ == max_partial_count_) return true;
    slot = PooledBuffer(sizeof(PartialMessage) + chunk.message_size);
    new (slot.data()) PartialMessage{.number = number};
    ++partial_count_;
  }
  const MutableBytes message = slot.get_bytes().subspan(sizeof(PartialMessage));
  if (message.size() != chunk.message_size) return false;

  PartialMessage& partial = PartialMessage::from_slot(slot);
  partial.expiry_time = now + kPartialMessageTimeout;
  std::copy(chunk.data.begin(), chunk.data.end(), message.begin() + chunk.offset);
  const ByteRange range = partial.add_range({chunk.offset, static_cast<uint16_t>(chunk.offset + chunk.data.size())});
  if (range.begin == 0 && range.end == message.size()) {
    delivered_.insert_number(now, number);
    handler.handle_message(message);
    clear_slot(slot);
  }
  return true;
}

PooledBuffer& Reassembler::find_slot(Instant now, uint64_t number) {
  if (!newest_slot_.empty() && PartialMessage::from_slot(newest_slot_).number == number) return newest_slot_;
  if (number < table_end_number_) return find_table_slot(now, number);
  if (!newest_slot_.empty()) {
    const uint64_t previous_number = PartialMessage::from_slot(newest_slot_).number;
    table_end_number_ = std::max(table_end_number_, previous_number + 1);
    find_table_slot(now, previous_number) = std::exchange(newest_slot_, {});
  }
  return newest_slot_;
}

PooledBuffer& Reassembler::find_table_slot(Instant now, uint64_t number) {
  if (slots_.empty()) slots_.resize(kSlotsPerPartialMessage);
  while (true) {
    PooledBuffer& slot = slots_[number & (slots_.size() - 1)];
    if (slot.empty() || PartialMessage::from_slot(slot).number == number) return slot;
    if (PartialMessage::from_slot(slot).expiry_time < now ||
        slots_.size() >= size_t{max_partial_count_} * kSlotsPerPartialMessage) {
      clear_slot(slot);
      return slot;
    }
    grow_table();
  }
}

void Reassembler::grow_table() {
  std::vector<PooledBuffer> slots(slots_.size() * 2);
  for (PooledBuffer& slot : slots_) {
    if (!slot.empty()) slots[PartialMessage::from_slot(slot).number & (slots.size() - 1)] = std::move(slot);
  }
  slots_ = std::move(slots);
}

void Reassembler::clear_slot(PooledBuffer& slot) {
  slot.reset();
  --partial_count_;
}

void Reassembler::sweep_slots(Instant now) {
  next_sweep_time_ = now + kPartialMessageTimeout / 2;
  const auto clear_if_stale = [&](PooledBuffer& slot) {
    if (!slot.empty() && PartialMessage::from_slot(slot).expiry_time < now) clear_slot(slot);
  };
  clear_if_stale(newest_slot_);
  std::for_each(slots_.begin(), slots_.end(), clear_if_stale);
}

}  // namespace wovenline
