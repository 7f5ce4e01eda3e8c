#include "link/sequence_window.h"

#include <algorithm>
#include <bit>

namespace wovenline {
namespace {

// More than twice the delivery deadline, after which no media is sent again.
constexpr Duration kCheckpointInterval = 1s;
constexpr size_t kMinWordCount = 4;

}  // namespace

SequenceWindow::SequenceWindow(uint64_t first_number, size_t max_capacity)
    : words_(first_number / 64),
      max_word_count_(max_capacity / 64),
      begin_(first_number),
      end_(first_number),
      retained_word_(first_number / 64),
      checkpoint_word_(retained_word_) {}

void SequenceWindow::advance_to_word(Instant now, uint64_t word) {
  if (now - checkpoint_time_ >= kCheckpointInterval) {
    retained_word_ = std::exchange(checkpoint_word_, end_ / 64);
    checkpoint_time_ = now;
  }
  if (word - words_.get_end_index() >= max_word_count_) words_ = RingBuffer<uint64_t>(word + 1 - max_word_count_);
  while (words_.get_end_index() <= word) {
    const bool is_full = words_.size() >= kMinWordCount && std::has_single_bit(words_.size());
    if (is_full && (words_.get_begin_index() < retained_word_ || words_.size() >= max_word_count_)) words_.pop_front();
    words_.push_back(0);
  }
  begin_ = std::max(begin_, words_.get_begin_index() * 64);
}

uint64_t SequenceWindow::find_run_begin(uint64_t end, uint64_t floor, bool present) const {
  while (end > floor) {
    const uint64_t word = words_[(end - 1) / 64];
    const unsigned bit_count = (end - 1) % 64 + 1;
    const unsigned run_length = std::countl_one((present ? word : ~word) << (64 - bit_count));
    end -= run_length;
    if (run_length < bit_count) break;
  }
  return std::max(end, floor);
}

}  // namespace wovenline
