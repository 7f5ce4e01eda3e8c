// Learns for how long a network falls silent although nothing has failed: by jitter, loss, batching or a stalled radio.
#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

class SilenceMeter {
 public:
  // A link has ended a silence of this duration.
  void record_silence(Instant now, Duration duration) {
    if (duration <= get_usual_silence(now)) return;
    peak_ = std::min(duration, kMaxSilence);
    peak_time_ = now;
  }

  // The longest recent silence.
  Duration get_usual_silence(Instant now) const {
    return std::max(peak_ - (now - peak_time_) / kDecayDivisor, kMinSilence);
  }

 private:
  // One lost audio packet, and jitter.
  static constexpr Duration kMinSilence = 55ms;
  // Leaves time for a failover within a second.
  static constexpr Duration kMaxSilence = 250ms;
  // The longest stall is forgotten after 40 s.
  static constexpr int kDecayDivisor = 200;

  Duration peak_{};
  Instant peak_time_ = kDistantPast;
};

}  // namespace wovenline
