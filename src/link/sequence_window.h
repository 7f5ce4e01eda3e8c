#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "common/assertion.h"
#include "common/units.h"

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
    const uint64_t word = number / 64;
    if (word > last_word_) advance_to_word(now, word);
    (is_recent(word) ? recent_words_[word % kRecentWordCount] : words_[get_word_index(number)]) |= uint64_t{1}
                                                                                                   << number % 64;
    end_ = std::max(end_, number + 1);
  }

  // The oldest number whose state is known, and one past the largest inserted.
  uint64_t get_begin() const { return begin_; }
  uint64_t get_end() const { return end_; }
  size_t get_max_capacity() const { return max_word_count_ * 64; }
  // Scans down from end - 1 and returns the start of the run of present (or absent) numbers, at least floor.
  uint64_t find_run_begin(uint64_t end, uint64_t floor, bool present) const;

 private:
  // 256 numbers, which is about a second of a video call.
  static constexpr size_t kRecentWordCount = 4;

  bool is_recent(uint64_t word) const { return last_word_ - word < kRecentWordCount; }
  uint64_t get_word(uint64_t number) const {
    return is_recent(number / 64) ? recent_words_[number / 64 % kRecentWordCount] : words_[get_word_index(number)];
  }
  size_t get_word_index(uint64_t number) const { return number / 64 & (words_.size() - 1); }
  bool is_set(uint64_t number) const { return (get_word(number) >> number % 64 & 1) != 0; }
  void advance_to_word(Instant now, uint64_t word);
  void double_capacity();

  // The newest words, which are written to words_ only when the window advances. That saves a cache miss per use.
  std::array<uint64_t, kRecentWordCount> recent_words_{};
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
