#pragma once

#include <algorithm>
#include <utility>

#include "common/units.h"

namespace wovenline {

// The rate of audio between its pauses (DTX).
class SpeechRateMeter {
 public:
  void add_interval(Duration elapsed, double byte_count) {
    const DataRate sample = DataRate::from_bytes(byte_count, elapsed);
    // One interval alone may hold the backlog of an outage.
    const DataRate lasting_rate = std::min(sample, std::exchange(previous_sample_, sample));
    peak_rate_ = std::max(peak_rate_ * (1 - to_seconds(elapsed) / to_seconds(kPeakMemory)), lasting_rate);
    speech_duration_ = sample <= peak_rate_ * kMaxPauseShare ? 0us : speech_duration_ + elapsed;
  }

  // Zero if the audio has not paused recently.
  DataRate get_rate() const { return speech_duration_ < kPauseMemory ? peak_rate_ : DataRate(); }

 private:
  static constexpr Duration kPeakMemory = 10s;
  // A mean over a second no longer shows the pause after this long.
  static constexpr Duration kPauseMemory = 2s;
  // Comfort noise takes less.
  static constexpr double kMaxPauseShare = 0.25;

  DataRate previous_sample_;
  DataRate peak_rate_;
  Duration speech_duration_ = kPauseMemory;
};

}  // namespace wovenline
