#include "link/message_store.h"

#include <bit>

namespace wovenline {
namespace {

// A log in use reuses its segments sooner.
constexpr Duration kReleaseDelay = 500ms;
// For a log that holds only a few small messages, such as the heartbeats or the audio of one caller.
constexpr size_t kShortSegmentSize = 1024;
constexpr size_t kMaxShortSegmentCount = 8;

// From 8 KiB, which holds the largest message, to 16 KiB, of which a video packet wastes 3%. Larger segments would
// nearly all hold a message of some slow link.
unsigned choose_segment_shift(size_t capacity) {
  static_assert(sizeof(StoredMessage) + kMaxMessageSize <= 1 << 13);
  return std::clamp<unsigned>(std::bit_width(capacity >> 11), 13, 14);
}

}  // namespace

bool MessageLog::add_segment(Instant now, size_t first_record_size) {
  remove_expired_segments(now);
  if (used_segment_count_ >= max_segment_count_) return false;
  add_unacknowledged_bytes((segments_.get_end_index() - 1) << segment_shift_, -1);
  spare_segments_.resize(std::min(spare_segments_.size(), used_segment_count_ / 2 + 2));
  const size_t segment_size = size_t{1} << segment_shift_;
  const bool is_shortened = used_segment_count_ < std::min(kMaxShortSegmentCount, max_segment_count_ / 16) &&
                            spare_segments_.empty() && first_record_size <= kShortSegmentSize / 3;
  free_size_ = is_shortened ? kShortSegmentSize : segment_size;
  spare_short_segments_.resize(std::min<size_t>(spare_short_segments_.size(), is_shortened ? 1 : 0));
  auto& spares = is_shortened ? spare_short_segments_ : spare_segments_;
  if (spares.empty()) spares.push_back(std::make_unique_for_overwrite<uint8_t[]>(free_size_));
  segments_.push_back({.bytes = std::move(spares.back()),
                       .expiry_time = now,
                       .skipped_size = static_cast<uint32_t>(segment_size - free_size_)});
  spares.pop_back();
  ++used_segment_count_;
  return true;
}

size_t MessageLog::get_allocated_size() const {
  size_t size = (used_segment_count_ + spare_segments_.size()) << segment_shift_;
  for (uint64_t index = segments_.get_end_index() - segments_.size(); index < segments_.get_end_index(); ++index)
    size -= segments_[index].bytes ? segments_[index].skipped_size : 0;
  return size + spare_short_segments_.size() * kShortSegmentSize;
}

void MessageLog::release_segment(Segment& segment) {
  if (!segment.bytes) return;
  (segment.skipped_size > 0 ? spare_short_segments_ : spare_segments_).push_back(std::move(segment.bytes));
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
  if (used_segment_count_ == segment_count) return;
  spare_segments_.clear();
  spare_short_segments_.clear();
}

MessageStore::MessageStore(size_t capacity)
    : logs_{MessageLog(choose_segment_shift(capacity), capacity),
            MessageLog(choose_segment_shift(capacity), capacity / 4)} {}

void MessageStore::release_expired_segments(Instant now) {
  for (MessageLog& log : logs_) log.release_expired_segments(now);
}

}  // namespace wovenline
