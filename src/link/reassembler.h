#pragma once

#include <vector>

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
    if (partial_count_ > 0 && now >= next_sweep_time_) sweep_slots(now);
  }

 private:
  struct PartialMessage;

  bool receive_fragment(Instant now, uint64_t number, const Chunk& chunk, MessageHandler& handler);
  // Returns the slot of number, empty if the message is new.
  PooledBuffer& find_slot(Instant now, uint64_t number);
  PooledBuffer& find_table_slot(Instant now, uint64_t number);
  void sweep_slots(Instant now);
  void grow_table();
  void clear_slot(PooledBuffer& slot);

  NumberFormat format_;
  SequenceWindow delivered_;
  // Indexed by the low bits of the message number. A slot holds a PartialMessage followed by the message's bytes.
  std::vector<PooledBuffer> slots_;
  // The slot of the message that began last. Without loss it is the only incomplete one, and slots_ is not touched.
  PooledBuffer newest_slot_;
  // No message in slots_ has this number or a higher one.
  uint64_t table_end_number_ = 0;
  uint32_t partial_count_ = 0;
  uint32_t max_partial_count_;
  Instant next_sweep_time_ = kDistantPast;
};

}  // namespace wovenline
