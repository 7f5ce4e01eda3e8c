// Counts the times for which no video was delivered although the peer sent some. The SDK does not know frames, so it
// cannot count a picture that stands still because of one missing packet.
#pragma once

#include <numeric>

#include "common/units.h"
#include "wire/reception_counts.h"

namespace wovenline {

class FreezeCounter {
 public:
  // Called at least every 50 ms. end_time is kNever unless the call has ended.
  void record_counts(Instant now, const ReceptionCounts& counts, Instant end_time) {
    if (end_time != kNever && end_time - delivery_time_ <= kMinFreezeDuration) delivery_time_ = kNever;
    const int64_t delivered_count = sum_video_packets(counts.on_time_packets);
    const int64_t missed_count = sum_video_packets(counts.expected_packets) - delivered_count;
    if (missed_count <= earlier_missed_count_) confirmation_time_ = kNever;
    if (now >= confirmation_time_) {
      ++freeze_count_;
      confirmation_time_ = kNever;
    }
    // A report can overtake a frame that follows a pause, so the missing packets get their time to arrive.
    if (now - delivery_time_ > kMinFreezeDuration && missed_count > missed_count_) {
      confirmation_time_ = now + kDeliveryDeadline;
      earlier_missed_count_ = missed_count_;
      delivery_time_ = kNever;
    }
    if (delivered_count == delivered_count_) return;
    count_at_delivery_ = freeze_count_ + (confirmation_time_ != kNever);
    delivery_time_ = now;
    delivered_count_ = delivered_count;
    missed_count_ = missed_count;
  }

  // Withdraws a freeze since the last delivery if counts show that the peer sent nothing in it.
  void review_open_freeze(const ReceptionCounts& counts) {
    if (sum_video_packets(counts.expected_packets) - delivered_count_ <= missed_count_)
      freeze_count_ = std::min(freeze_count_, count_at_delivery_);
  }

  // The peer had no enabled video layer at stop_time. Packets missed before it start no freeze, unless they already
  // have.
  void record_video_stop(Instant stop_time, const ReceptionCounts& counts) {
    if (delivery_time_ != kNever && stop_time - delivery_time_ <= kMinFreezeDuration)
      missed_count_ = sum_video_packets(counts.expected_packets) - sum_video_packets(counts.on_time_packets);
  }

  uint32_t get_count() const { return freeze_count_; }

 private:
  static constexpr Duration kMinFreezeDuration = 500ms;

  static int64_t sum_video_packets(const std::array<uint32_t, kLayerCount>& counts) {
    return std::accumulate(counts.begin() + 1, counts.end(), int64_t{0});
  }

  // As of the last delivery. delivery_time_ is kNever before the first, and during a freeze.
  Instant delivery_time_ = kNever;
  int64_t delivered_count_ = 0;
  int64_t missed_count_ = 0;
  // When a suspected freeze counts, and missed_count_ before it.
  Instant confirmation_time_ = kNever;
  int64_t earlier_missed_count_ = 0;
  uint32_t freeze_count_ = 0;
  // Includes a freeze that was not confirmed yet.
  uint32_t count_at_delivery_ = 0;
};

}  // namespace wovenline
