#pragma once

#include <algorithm>

#include "common/units.h"
#include "link/ring_buffer.h"

namespace wovenline {

// The set of recently received sequence numbers. Its bitmap grows with the rate, to hold at least the last second.
class SequenceWindow {
 public:
  // max_capacity is a power of two, in numbers.
  SequenceWindow(uint64_t first_number, size_t max_capacity);

  // False for a number that was inserted or is too old to tell.
  bool is_new(uint64_t number) const { return number >= end_ || (number >= begin_ && !is_set(number)); }
  void insert_number(Instant now, uint64_t number) {
    WOVENLINE_ASSERT(is_new(number), "a datagram or message is accepted at most once");
    if (number / 64 >= words_.get_end_index()) advance_to_word(now, number / 64);
    words_[number / 64] |= uint64_t{1} << number % 64;
    end_ = std::max(end_, number + 1);
  }

  // The oldest number whose state is known, and one past the largest inserted.
  uint64_t get_begin() const { return begin_; }
  uint64_t get_end() const { return end_; }
  size_t get_max_capacity() const { return max_word_count_ * 64; }
  // Scans down from end - 1 and returns the start of the run of present (or absent) numbers, at least floor.
  uint64_t find_run_begin(uint64_t end, uint64_t floor, bool present) const;
  void prefetch_newest_word() const { words_.prefetch_elements(end_ / 64, 1); }

 private:
  bool is_set(uint64_t number) const { return (words_[number / 64] >> number % 64 & 1) != 0; }
  void advance_to_word(Instant now, uint64_t word);

  RingBuffer<uint64_t> words_;
  size_t max_word_count_;
  uint64_t begin_;
  uint64_t end_;
  // The bitmap grows rather than overwrite retained_word_, which is one to two checkpoints old.
  uint64_t retained_word_;
  uint64_t checkpoint_word_;
  Instant checkpoint_time_ = kDistantPast;
};

}  // namespace wovenline
