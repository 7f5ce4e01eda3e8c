// Counts the packets that the peer has sent in one layer, from the sequence numbers in its packets and reports.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/units.h"

namespace wovenline {

// All times are the peer's send times, on this caller's clock.
class SentPacketCounter {
 public:
  // The span over which get_rate averages.
  static constexpr Duration kRateWindow = 4400ms;

  // The peer has restarted, so its sequence numbers start anew, or its time scale has changed, and they continue.
  // The previous epoch sent nothing after end_time.
  void start_epoch(Instant end_time, bool may_continue) {
    epoch_end_time_ = end_time;
    may_continue_ = may_continue;
    uncounted_count_.reset();
  }
  // The peer had used every sequence number up to this one at send_time. Returns how many of them are new, or nullopt
  // if a later one is known.
  std::optional<int> record_sequence(Instant send_time, uint16_t sequence);
  // Follows record_sequence for sequence, up to which the peer had used total_count numbers.
  void record_total(uint16_t sequence, uint32_t total_count);
  // The packets that the peer sent before get_count began. Known from the first record_total of an epoch.
  std::optional<uint32_t> get_uncounted_count() const { return uncounted_count_; }
  bool needs_total() const { return highest_sequence_ && (!uncounted_count_ || may_have_wrapped_); }

  uint32_t get_count() const { return count_; }
  // Whether get_count omits a packet that has just arrived, because the count began at it or after it.
  bool is_before_count(uint16_t sequence) const;
  // The time up to which get_count is complete.
  Instant get_update_time() const { return update_time_; }
  // Packets per second in the kRateWindow before end_time, or in the nearest span that has been observed. nullopt just
  // after the first contact.
  std::optional<double> get_rate(Instant end_time) const;
  // The packets from get_update_time to end_time, if the peer has kept its rate.
  uint32_t estimate_unreported_count(Instant end_time) const;

 private:
  static constexpr Duration kBucketDuration = 200ms;
  static constexpr int64_t kBucketCount = 32;

  int64_t get_bucket_index(Instant time) const { return (time - first_time_) / kBucketDuration; }
  void add_packets(Instant send_time, int count);

  std::optional<uint16_t> highest_sequence_;
  // Set until the first sequence number of a new epoch.
  std::optional<Instant> epoch_end_time_;
  Instant first_time_;
  // Where the count began, or resumed after a close.
  uint16_t base_sequence_ = 0;
  Instant base_time_ = kDistantPast;
  Instant update_time_;
  uint32_t count_ = 0;
  std::optional<uint32_t> uncounted_count_;
  bool may_continue_ = false;
  bool may_have_wrapped_ = false;
  // A ring of packet counts, up to the bucket of update_time_.
  std::array<float, kBucketCount> buckets_{};
};

}  // namespace wovenline
