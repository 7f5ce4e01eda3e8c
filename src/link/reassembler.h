#pragma once

#include <unordered_map>

#include "common/inline_vector.h"
#include "link/frames.h"
#include "link/link_types.h"
#include "link/pooled_buffer.h"
#include "link/sequence_window.h"

namespace wovenline {

// Joins chunks into messages and delivers each message at most once.
class Reassembler {
 public:
  Reassembler(LinkKind kind, uint64_t first_number);

  // Returns false at the first malformed chunk; those before it are delivered.
  bool receive_chunks(Instant now, Bytes chunks, MessageHandler& handler);
  // Frees the messages whose missing fragments can no longer be expected.
  void remove_stale_messages(Instant now) {
    if (now >= next_sweep_time_) sweep_messages(now);
  }
  void prefetch_window() const { delivered_.prefetch_newest_word(); }

 private:
  struct ByteRange {
    uint16_t begin;
    uint16_t end;
  };
  struct PartialMessage {
    PooledBuffer bytes;
    Instant expiry_time;
    // Disjoint and not adjacent. The largest message has 9 fragments at the smallest MTU, so at most 5 ranges.
    InlineVector<ByteRange, 8> ranges;

    // Returns whether the message is complete.
    bool add_fragment(Instant now, const Chunk& chunk);
  };

  bool receive_fragment(Instant now, uint64_t number, const Chunk& chunk, MessageHandler& handler);
  // Makes number the current message, whose bytes are empty if too many are incomplete.
  void select_message(uint64_t number, size_t size);
  void sweep_messages(Instant now);

  NumberFormat format_;
  uint32_t max_partial_count_;
  SequenceWindow delivered_;
  // The message of the last fragment, unless its bytes are empty. Without loss it is the only incomplete one.
  uint64_t current_number_ = 0;
  PartialMessage current_;
  std::unordered_map<uint64_t, PartialMessage> others_;
  // No message in others_ has this number or a higher one.
  uint64_t others_end_number_ = 0;
  Instant next_sweep_time_ = kDistantPast;
};

}  // namespace wovenline
