#include "link/reassembler.h"

#include <algorithm>

namespace wovenline {
namespace {

// Three seconds of a 40 Mbit/s call, and of the busiest trunk. A jump in numbers clears up to this many bits.
constexpr size_t kAccessWindowCapacity = 1 << 14;
constexpr size_t kTrunkWindowCapacity = 1 << 20;
// Incomplete messages per link. They bound what a peer can make this node store, to 1 MiB and 72 MiB.
constexpr uint32_t kMaxAccessPartialCount = 256;
constexpr uint32_t kMaxTrunkPartialCount = 16'384;
// Counted from the latest fragment. It exceeds the delivery deadline and a few retransmissions of a control message.
constexpr Duration kPartialMessageTimeout = 1s;

}  // namespace

bool Reassembler::PartialMessage::add_fragment(Instant now, const Chunk& chunk) {
  expiry_time = now + kPartialMessageTimeout;
  ByteRange added{chunk.offset, static_cast<uint16_t>(chunk.offset + chunk.data.size())};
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
  std::copy(chunk.data.begin(), chunk.data.end(), bytes.data() + chunk.offset);
  return added.begin == 0 && added.end == bytes.size();
}

Reassembler::Reassembler(LinkKind kind, uint64_t first_number)
    : format_(kind),
      max_partial_count_(kind == LinkKind::kTrunk ? kMaxTrunkPartialCount : kMaxAccessPartialCount),
      delivered_(first_number, kind == LinkKind::kTrunk ? kTrunkWindowCapacity : kAccessWindowCapacity) {}

[[gnu::flatten]] bool Reassembler::receive_chunks(Instant now, Bytes chunks, MessageHandler& handler) {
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
  if (current_.bytes.empty() || current_number_ != number) select_message(number, chunk.message_size);
  if (current_.bytes.empty()) return true;
  if (current_.bytes.size() != chunk.message_size) return false;
  if (current_.add_fragment(now, chunk)) {
    delivered_.insert_number(now, number);
    handler.handle_message(current_.bytes.get_bytes());
    current_.bytes.reset();
  }
  return true;
}

[[gnu::noinline]] void Reassembler::select_message(uint64_t number, size_t size) {
  if (!current_.bytes.empty()) {
    others_end_number_ = std::max(others_end_number_, current_number_ + 1);
    others_.emplace(current_number_, std::exchange(current_, {}));
  }
  current_number_ = number;
  if (const auto entry = number < others_end_number_ ? others_.find(number) : others_.end(); entry != others_.end()) {
    current_ = std::move(others_.extract(entry).mapped());
  } else if (others_.size() < max_partial_count_) {
    current_.bytes = PooledBuffer(size);
    current_.ranges.truncate(0);
  }
}

void Reassembler::sweep_messages(Instant now) {
  next_sweep_time_ = now + kPartialMessageTimeout / 2;
  if (current_.expiry_time < now) current_.bytes.reset();
  std::erase_if(others_, [now](const auto& entry) { return entry.second.expiry_time < now; });
}

}  // namespace wovenline
