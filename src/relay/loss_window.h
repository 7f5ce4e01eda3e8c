#pragma once

#include <deque>

#include "wire/load_report.h"

namespace wovenline {

// The share of a lane's datagrams that were lost in the last kIdleLossWindow. Older outcomes have no weight.
class LossWindow {
 public:
  explicit LossWindow(Instant open_time) : samples_{{.time = open_time}} {}

  // delivered_count and lost_count are totals since open_time. Call it about once per kSampleInterval, or more often.
  double update_loss_fraction(Instant now, uint64_t delivered_count, uint64_t lost_count) {
    const uint64_t total_count = delivered_count + lost_count;
    if (now - samples_.back().time >= kSampleInterval) samples_.push_back({now, total_count, lost_count});
    while (now - samples_.front().time > kIdleLossWindow) samples_.pop_front();
    const Sample& oldest = samples_.front();
    return static_cast<double>(lost_count - oldest.lost_count) /
           std::max<uint64_t>(total_count - oldest.total_count, 1);
  }

  // Whether the last result rests on enough datagrams to tell a clean link from a nearly cut one.
  bool has_enough_samples() const {
    return samples_.back().total_count - samples_.front().total_count >= kMinSampleCount;
  }

 private:
  static constexpr uint64_t kMinSampleCount = 5;
  static constexpr Duration kSampleInterval = 1s;

  struct Sample {
    Instant time;
    uint64_t total_count = 0;
    uint64_t lost_count = 0;
  };

  // Oldest first, and never empty.
  std::deque<Sample> samples_;
};

}  // namespace wovenline
