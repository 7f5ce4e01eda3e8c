#include "client/sent_packet_counter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// After a larger advance into a new epoch, the count is estimated from the rate.
constexpr int kMaxAdvanceAcrossEpochs = 128;
// No packet is reordered by this much, so a sequence number that appears older after such an outage has wrapped.
constexpr Duration kMaxReorderTime = 2s;
constexpr int kSequenceRange = 1 << 16;

}  // namespace

std::optional<int> SentPacketCounter::record_sequence(Instant send_time, uint16_t sequence) {
  if (!highest_sequence_) {
    first_time_ = update_time_ = base_time_ = send_time;
    base_sequence_ = sequence;
  }
  int advance = static_cast<uint16_t>(sequence - highest_sequence_.value_or(sequence));
  int estimated_count = 0;
  const std::optional<Instant> epoch_end_time = std::exchange(epoch_end_time_, std::nullopt);
  if (epoch_end_time && (!may_continue_ || advance > kMaxAdvanceAcrossEpochs)) {
    advance = 0;
    estimated_count = static_cast<int>(estimate_unreported_count(std::min(send_time, *epoch_end_time)));
    base_time_ = estimated_count == 0 ? send_time : kDistantPast;
    base_sequence_ = sequence;
  } else if (send_time - update_time_ > kMaxReorderTime) {
    const int shortfall = static_cast<int>(estimate_unreported_count(send_time)) - advance;
    may_have_wrapped_ = true;
    // The peer may have paused, so its rate decides only if no total will.
    if (!uncounted_count_) estimated_count = (shortfall + kSequenceRange / 2) / kSequenceRange * kSequenceRange;
  } else if (advance >= kSequenceRange / 2) {
    return std::nullopt;
  }
  highest_sequence_ = sequence;
  add_packets(send_time, advance + estimated_count);
  return advance;
}

bool SentPacketCounter::is_before_count(uint16_t sequence) const {
  return update_time_ - base_time_ < kMaxReorderTime && static_cast<int16_t>(sequence - base_sequence_) <= 0;
}

void SentPacketCounter::record_total(uint16_t sequence, uint32_t total_count) {
  total_count += static_cast<uint16_t>(highest_sequence_.value_or(sequence) - sequence);
  uncounted_count_ = uncounted_count_.value_or(total_count - count_);
  count_ = total_count - *uncounted_count_;
  may_have_wrapped_ = false;
}

// The packets are spread over the buckets since the last update, so that an outage does not appear as a burst.
void SentPacketCounter::add_packets(Instant send_time, int count) {
  count_ += count;
  const int64_t previous_index = get_bucket_index(update_time_);
  update_time_ = std::max(update_time_, send_time);
  const int64_t newest_index = get_bucket_index(update_time_);
  if (newest_index == previous_index) buckets_[newest_index % kBucketCount] += static_cast<float>(count);
  for (int64_t index = std::max(previous_index, newest_index - kBucketCount) + 1; index <= newest_index; ++index) {
    buckets_[index % kBucketCount] = static_cast<float>(count) / static_cast<float>(newest_index - previous_index);
  }
}

std::optional<double> SentPacketCounter::get_rate(Instant end_time) const {
  constexpr int64_t kWindowBucketCount = kRateWindow / kBucketDuration;
  const int64_t newest_index = get_bucket_index(update_time_);
  if (newest_index == 0) return std::nullopt;
  const int64_t oldest_index = std::max<int64_t>(newest_index - kBucketCount + 1, 0);
  const int64_t start_index =
      std::max(std::min(get_bucket_index(end_time), newest_index) - kWindowBucketCount, oldest_index);
  const int64_t end_index = std::min(start_index + kWindowBucketCount, newest_index);
  double count = 0;
  for (int64_t index = start_index; index < end_index; ++index) count += buckets_[index % kBucketCount];
  return count / to_seconds((end_index - start_index) * kBucketDuration);
}

uint32_t SentPacketCounter::estimate_unreported_count(Instant end_time) const {
  if (end_time <= update_time_) return 0;
  return std::lround(get_rate(end_time).value_or(0) * to_seconds(end_time - update_time_));
}

}  // namespace wovenline
