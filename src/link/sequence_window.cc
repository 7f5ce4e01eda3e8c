#include "link/sequence_window.h"

#include <algorithm>
#include <bit>

namespace wovenline {
namespace {

// More than twice the delivery deadline, after which no media is sent again.
constexpr Duration kCheckpointInterval = 1s;

}  // namespace

SequenceWindow::SequenceWindow(uint64_t first_number, size_t max_capacity)
    : words_(kRecentWordCount),
      max_word_count_(max_capacity / 64),
      begin_(first_number),
      end_(first_number),
      last_word_(first_number / 64),
      retained_word_(last_word_),
      checkpoint_word_(last_word_) {}

void SequenceWindow::advance_to_word(Instant now, uint64_t word) {
  for (uint64_t age = 0; age < kRecentWordCount; ++age) {
    words_[get_word_index((last_word_ - age) * 64)] = recent_words_[(last_word_ - age) % kRecentWordCount];
  }
  if (now - checkpoint_time_ >= kCheckpointInterval) {
    retained_word_ = checkpoint_word_;
    checkpoint_word_ = last_word_;
    checkpoint_time_ = now;
  }
  while (word - retained_word_ >= words_.size() && words_.size() < max_word_count_) double_capacity();
  const uint64_t cleared_count = std::min<uint64_t>(word - last_word_, words_.size());
  for (uint64_t offset = 0; offset < cleared_count; ++offset) words_[get_word_index((word - offset) * 64)] = 0;
  last_word_ = word;
  for (uint64_t age = 0; age < kRecentWordCount; ++age) {
    recent_words_[(word - age) % kRecentWordCount] = words_[get_word_index((word - age) * 64)];
  }
  if (word >= words_.size()) begin_ = std::max(begin_, (word + 1 - words_.size()) * 64);
}

void SequenceWindow::double_capacity() {
  std::vector<uint64_t> words(words_.size() * 2);
  for (uint64_t word = begin_ / 64; word <= last_word_; ++word) {
    words[word & (words.size() - 1)] = words_[get_word_index(word * 64)];
  }
  words_ = std::move(words);
}

uint64_t SequenceWindow::find_run_begin(uint64_t end, uint64_t floor, bool present) const {
  while (end > floor) {
    const uint64_t word = get_word(end - 1);
    const unsigned bit_count = (end - 1) % 64 + 1;
    const unsigned run_length = std::countl_one((present ? word : ~word) << (64 - bit_count));
    end -= run_length;
    if (run_length < bit_count) break;
  }
  return std::max(end, floor);
}

}  // namespace wovenline
