#pragma once

#include <algorithm>

#include "wire/priority.h"

namespace wovenline {

// Sheds video from the top while a worker is short of CPU. It never sheds audio.
class CpuLimit {
 public:
  // Called about every 100 ms with the busy share of that time.
  void record_load(double load) {
    load_ += kSmoothing * (load - load_);
    overloaded_count_ = load > kHighLoad ? overloaded_count_ + 1 : 0;
    if (overloaded_count_ >= kOverloadedSamples) {
      limit_ = std::max<int>(limit_ - kDecreaseStep, kRanksPerLayer);
    } else if (load < kLowLoad) {
      limit_ = std::min<int>(limit_ + (load < kIdleLoad ? kDecreaseStep : kIncreaseStep), kNoPriorityLimit);
    }
  }

  Priority get_limit() const { return limit_; }
  double get_smoothed_load() const { return load_; }

 private:
  // A busier worker batches more, so it keeps up until it is almost never idle.
  static constexpr double kHighLoad = 0.95;
  static constexpr double kLowLoad = 0.85;
  static constexpr double kIdleLoad = 0.5;
  // One busy sample can be a preemption or a burst of handshakes.
  static constexpr int kOverloadedSamples = 2;
  // A layer is shed in 400 ms and restored in about 3 s.
  static constexpr int kDecreaseStep = kRanksPerLayer / 4;
  static constexpr int kIncreaseStep = kRanksPerLayer / 32;
  static constexpr double kSmoothing = 0.2;

  Priority limit_ = kNoPriorityLimit;
  double load_ = 0;
  int overloaded_count_ = 0;
};

}  // namespace wovenline
