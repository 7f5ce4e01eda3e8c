#pragma once

#include <vector>

#include "common/prefetch.h"
#include "common/units.h"

namespace wovenline {

// The set of recently received sequence numbers. Its bitmap grows with the rate, to hold at least the last second.
class SequenceWindow {
 public:
  // max_capacity is a power of two, in numbers.
  SequenceWindow(uint64_t first_number, size_t max_capacity);

  // False for a number that was inserted or is too old to tell.
  bool is_new(uint64_t number) const { return number >= end_ || (number >= begin_ && !is_set(number)); }
  // number must be new.
  void insert_number(Instant now, uint64_t number);

  // The oldest number whose state is known, and one past the largest inserted.
  uint64_t get_begin() const { return begin_; }
  uint64_t get_end() const { return end_; }
  size_t get_max_capacity() const { return max_word_count_ * 64; }
  // Scans down from end - 1 and returns the start of the run of present (or absent) numbers, at least floor.
  uint64_t find_run_begin(uint64_t end, uint64_t floor, bool present) const;
  void prefetch_storage() const { prefetch_object(words_[get_word_index(end_)]); }

 private:
  size_t get_word_index(uint64_t number) const { return number / 64 & (words_.size() - 1); }
  bool is_set(uint64_t number) const { return (words_[get_word_index(number)] >> number % 64 & 1) != 0; }
  void advance_to_word(Instant now, uint64_t word);
  void double_capacity();

  std::vector<uint64_t> words_;
  size_t max_word_count_;
  uint64_t begin_;
  uint64_t end_;
  // The newest word of the bitmap; its bits from end_ on are zero.
  uint64_t last_word_;
  // The bitmap grows rather than overwrite retained_word_, which is one to two checkpoints old.
  uint64_t retained_word_;
  uint64_t checkpoint_word_;
  Instant checkpoint_time_ = kDistantPast;
};

}  // namespace wovenline
