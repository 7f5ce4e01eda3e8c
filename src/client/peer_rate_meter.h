// The peer's recent packet rate in one layer, from which its packets during an outage are estimated.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

#include "common/units.h"

namespace wovenline {

// All times are the peer's send times, on this caller's clock.
class PeerRateMeter {
 public:
  // The span over which get_rate averages.
  static constexpr Duration kRateWindow = 4400ms;

  // The packets are spread over the time since the last call, so that an outage does not appear as a burst.
  void add_packets(Instant send_time, int64_t count) {
    if (first_time_ == kNever) first_time_ = update_time_ = send_time;
    const int64_t previous_index = get_bucket_index(update_time_);
    update_time_ = std::max(update_time_, send_time);
    const int64_t newest_index = get_bucket_index(update_time_);
    if (newest_index == previous_index) buckets_[newest_index % kBucketCount] += static_cast<float>(count);
    for (int64_t index = std::max(previous_index, newest_index - kBucketCount) + 1; index <= newest_index; ++index)
      buckets_[index % kBucketCount] = static_cast<float>(count) / static_cast<float>(newest_index - previous_index);
  }

  // The time up to which the peer's packets are known; kNever before the first.
  Instant get_update_time() const { return update_time_; }

  // Packets per second in the kRateWindow before end_time, or in the nearest span that has been observed. nullopt just
  // after the first contact.
  std::optional<double> get_rate(Instant end_time) const {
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

  // The packets from get_update_time to end_time, if the peer has kept its rate.
  uint32_t estimate_unreported_count(Instant end_time) const {
    if (end_time <= update_time_) return 0;
    return std::lround(get_rate(end_time).value_or(0) * to_seconds(end_time - update_time_));
  }

 private:
  static constexpr Duration kBucketDuration = 200ms;
  static constexpr int64_t kBucketCount = 32;

  int64_t get_bucket_index(Instant time) const { return (time - first_time_) / kBucketDuration; }

  Instant first_time_ = kNever;
  Instant update_time_ = kNever;
  // A ring of packet counts, up to the bucket of update_time_.
  std::array<float, kBucketCount> buckets_{};
};

}  // namespace wovenline
