#pragma once

#include "link/frames.h"
#include "link/link_config.h"
#include "link/pooled_buffer.h"
#include "link/repair_budget.h"
#include "link/ring_buffer.h"

namespace wovenline {

// Collects the datagrams that need protection, whatever their flows, and produces parity for them.
class ParityEncoder {
 public:
  ParityEncoder(ParityMode mode, uint64_t first_symbol_number, RepairBudget& budget);

  // penalty is the cost of losing the datagram, whose parity is due by due_time. Symbol numbers are consecutive.
  void add_symbol(uint64_t packet_number, Bytes chunks, double penalty, Instant due_time);
  // Sizes the parity that is due for loss_fraction, and frees the symbols that no parity will cover.
  void schedule_parity(Instant now, double loss_fraction);
  Instant get_due_time() const { return due_time_; }

  bool has_parity() const { return !jobs_.empty(); }
  // The size of the frame that write_parity would write.
  size_t get_parity_size() const { return kParityHeaderSize + jobs_.front().symbol_size; }
  void write_parity(ByteWriter& writer);
  void discard_parity();
  // No more parity follows for the datagrams below this packet number; UINT64_MAX if none follows at all.
  uint64_t get_settled_number() const { return symbols_.empty() ? UINT64_MAX : symbols_.front().packet_number; }

 private:
  struct Symbol {
    PooledBuffer bytes;
    uint64_t packet_number = 0;
    Instant due_time;
    double penalty = 0;
  };
  struct Job {
    uint64_t first_symbol = 0;
    Instant expiry_time;
    uint16_t symbol_size = 0;
    uint8_t symbol_count = 0;
    uint8_t parity_count = 0;
  };

  void schedule_block(Instant now, double loss_fraction);
  void schedule_sliding_window(Instant now, double loss_fraction);
  size_t get_window_size() const { return symbols_.get_end_index() - window_begin_; }
  double get_mean_penalty() const { return penalty_sum_ / static_cast<double>(get_window_size()); }
  void advance_window();
  void add_job(Instant now, size_t parity_count);
  void free_symbols();

  ParityMode mode_;
  RepairBudget& budget_;
  RingBuffer<Symbol> symbols_;
  RingBuffer<Job> jobs_;
  // New parity covers the symbols from this one on.
  uint64_t window_begin_;
  double penalty_sum_ = 0;
  Instant due_time_ = kNever;
  // Sliding window: the symbols added since the last call of schedule_parity, and the parity owed.
  uint32_t added_count_ = 0;
  double credit_ = 0;
  uint8_t next_row_ = 0;
};

}  // namespace wovenline
