#pragma once

#include <deque>
#include <optional>

#include "link/congestion/audio_sample.h"

namespace wovenline {

// Tells when the audio between two regions exceeds their bottleneck: less than the audio arrives, and sending more
// would not help. One trunk cannot, since its share of a full link shrinks whenever another trunk repairs harder.
class AudioOverloadDetector {
 public:
  struct Overload {
    // The newest samples.
    AudioSample sample;
    // A bottleneck delivers a steady rate. An erratic one is what bursts and other traffic leave of its capacity.
    bool is_steady = false;
  };

  // report is the last one in sample.
  std::optional<Overload> add_sample(const AudioSample& sample, const AudioReport& report);
  void clear_samples() { samples_.clear(); }

 private:
  AudioSample sum_samples(size_t first_index, size_t count) const;
  bool is_delivery_inelastic() const;
  // Of the highest to the lowest delivered rate in the newest samples.
  double get_delivery_ratio(size_t sample_count) const;
  bool is_queue_growing() const;

  // The newest of the consecutive samples in which too little arrived.
  std::deque<AudioSample> samples_;
  int overflow_score_ = 0;
};

}  // namespace wovenline
