#include "link/message_store.h"

#include <bit>

namespace wovenline {
namespace {

// A log in use reuses its segments sooner.
constexpr Duration kReleaseDelay = 500ms;

// From 8 KiB, which holds the largest message, to 64 KiB, of which a video packet wastes 1% and which the allocator
// still takes from its heap.
unsigned choose_segment_shift(size_t capacity) {
  static_assert(sizeof(StoredMessage) + kMaxMessageSize <= 1 << 13);
  return std::clamp<unsigned>(std::bit_width(capacity >> 11), 13, 16);
}

}  // namespace

bool MessageLog::add_segment(Instant now) {
  for (; !segments_.empty() && segments_.front().expiry_time < now; segments_.pop_front()) {
    spare_segments_.push_back(std::move(segments_.front().bytes));
  }
  spare_segments_.resize(std::min(spare_segments_.size(), segments_.size() / 4 + 2));
  is_nearly_full_ = segments_.size() >= max_segment_count_ / 4 * 3;
  if (segments_.size() >= max_segment_count_) return false;
  free_size_ = size_t{1} << segment_shift_;
  if (spare_segments_.empty()) spare_segments_.push_back(std::make_unique_for_overwrite<uint8_t[]>(free_size_));
  segments_.push_back({std::move(spare_segments_.back()), now});
  spare_segments_.pop_back();
  return true;
}

void MessageLog::release_expired_segments(Instant now) {
  for (; !segments_.empty() && segments_.front().expiry_time + kReleaseDelay < now; segments_.pop_front()) {
    segments_.front().bytes.reset();
    spare_segments_.clear();
    is_nearly_full_ = false;
  }
  if (segments_.empty()) free_size_ = 0;
}

MessageStore::MessageStore(size_t capacity)
    : logs_{MessageLog(choose_segment_shift(capacity), capacity),
            MessageLog(choose_segment_shift(capacity), capacity / 4)} {}

void MessageStore::release_expired_segments(Instant now) {
  for (MessageLog& log : logs_) log.release_expired_segments(now);
}

}  // namespace wovenline
