#pragma once

#include "link/frames.h"
#include "link/link_config.h"
#include "link/link_policy.h"
#include "link/pooled_buffer.h"
#include "link/repair_budget.h"
#include "link/ring_buffer.h"

namespace wovenline {

// Collects the datagrams that need protection, whatever their flows, and produces parity for them.
//
// Against bursts, block parity is interleaved: consecutive datagrams go to different blocks, and the parity of each is
// spread over time, so that an outage takes a small part of every block. Each block has its own range of symbol
// numbers.
class ParityEncoder {
 public:
  // The encoders of a link share next_symbol_number, from which each block reserves its range. Parity is charged to the
  // budget of traffic_class. That of audio is spread over kAudioParitySpread, and never interleaved.
  ParityEncoder(LinkKind kind, ParityMode mode, TrafficClass traffic_class, uint64_t& next_symbol_number,
                RepairBudget& budget);

  // penalty is the cost of losing the datagram, whose parity is due by due_time. Returns its symbol number.
  uint64_t add_symbol(Instant now, uint64_t packet_number, Bytes chunks, double penalty, Instant due_time);
  // Sizes and releases the parity that is due, and frees the symbols that no parity will cover.
  void schedule_parity(Instant now, const ParityDecision& decision);
  // When schedule_parity must run next.
  Instant get_due_time() const;

  bool has_parity() const { return released_job_count_ > 0; }
  // The size of the frame that write_parity would write.
  size_t get_parity_size() const { return kParityHeaderSize + jobs_.front().symbol_size; }
  void write_parity(ByteWriter& writer);
  void discard_parity();
  // Retransmissions of the datagrams below this packet number need not wait for parity; UINT64_MAX if none need to.
  uint64_t get_settled_number() const {
    return symbols_.empty() || is_interleaved_ ? UINT64_MAX : symbols_.front().packet_number;
  }
  bool empty() const { return symbols_.empty(); }

 private:
  struct Symbol {
    // Empty for the unused numbers of an interleaved block.
    PooledBuffer bytes;
    uint64_t packet_number = 0;
    Instant due_time;
    double penalty = 0;
  };
  // One parity symbol.
  struct Job {
    uint64_t first_symbol = 0;
    // Neither this job nor a later one covers a symbol below this.
    uint64_t window_begin = 0;
    uint64_t number_offset = 0;
    Instant release_time;
    uint16_t symbol_size = 0;
    uint8_t symbol_count = 0;
    uint8_t row = 0;
  };

  Instant get_closing_time() const;
  void schedule_blocks(Instant now, const ParityDecision& decision);
  void schedule_sliding_window(Instant now, double loss_fraction);
  void open_window(Instant now);
  void advance_window();
  void close_window();
  Job make_job(size_t block_index) const;
  // Adds up to job_count jobs as the budget allows, for each block in turn.
  void add_jobs(Instant now, size_t job_count, Duration spread);
  void free_symbols();

  ParityMode mode_;
  TrafficClass traffic_class_;
  size_t max_depth_;
  uint64_t& next_symbol_number_;
  RepairBudget& budget_;
  RingBuffer<Symbol> symbols_;
  RingBuffer<Job> jobs_;
  // The first jobs, whose time has come.
  size_t released_job_count_ = 0;

  // New parity covers the symbols from this number on: source_count_ of them, in depth_ blocks.
  uint64_t window_begin_ = 0;
  // Added to the window's indices in symbols_, it gives their numbers on the wire.
  uint64_t number_offset_ = 0;
  uint64_t reserved_end_number_ = 0;
  size_t source_count_ = 0;
  size_t depth_ = 1;
  bool is_interleaved_ = false;
  double penalty_sum_ = 0;
  Instant opening_time_;
  Instant due_time_ = kNever;

  // Sliding window: the symbols added since the last call of schedule_parity, and the parity owed.
  uint32_t added_count_ = 0;
  double credit_ = 0;
  uint8_t next_row_ = 0;
};

}  // namespace wovenline
