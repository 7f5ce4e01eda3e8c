#include "link/message_store.h"

#include <bit>

namespace wovenline {
namespace {

// A log in use reuses its segments sooner.
constexpr Duration kReleaseDelay = 500ms;

// From 8 KiB, which holds the largest message, to 16 KiB, of which a video packet wastes 3%. Larger segments would
// nearly all hold a message of some slow link.
unsigned choose_segment_shift(size_t capacity) {
  static_assert(sizeof(StoredMessage) + kMaxMessageSize <= 1 << 13);
  return std::clamp<unsigned>(std::bit_width(capacity >> 11), 13, 14);
}

}  // namespace

bool MessageLog::add_segment(Instant now) {
  remove_expired_segments(now);
  if (used_segment_count_ >= max_segment_count_) return false;
  add_unacknowledged_bytes((segments_.get_end_index() - 1) << segment_shift_, -1);
  spare_segments_.resize(std::min(spare_segments_.size(), used_segment_count_ / 2 + 2));
  free_size_ = size_t{1} << segment_shift_;
  if (spare_segments_.empty()) spare_segments_.push_back(std::make_unique_for_overwrite<uint8_t[]>(free_size_));
  segments_.push_back({std::move(spare_segments_.back()), now});
  spare_segments_.pop_back();
  ++used_segment_count_;
  return true;
}

void MessageLog::release_segment(Segment& segment) {
  if (!segment.bytes) return;
  spare_segments_.push_back(std::move(segment.bytes));
  --used_segment_count_;
}

void MessageLog::remove_expired_segments(Instant time) {
  for (; !segments_.empty() && (segments_.front().expiry_time < time || !segments_.front().bytes);
       segments_.pop_front()) {
    release_segment(segments_.front());
  }
  if (segments_.empty()) free_size_ = 0;
}

void MessageLog::release_expired_segments(Instant now) {
  const size_t segment_count = used_segment_count_;
  remove_expired_segments(now - kReleaseDelay);
  if (used_segment_count_ < segment_count) spare_segments_.clear();
}

MessageStore::MessageStore(size_t capacity)
    : logs_{MessageLog(choose_segment_shift(capacity), capacity),
            MessageLog(choose_segment_shift(capacity), capacity / 4)} {}

void MessageStore::release_expired_segments(Instant now) {
  for (MessageLog& log : logs_) log.release_expired_segments(now);
}

}  // namespace wovenline
