#pragma once

#include <cmath>
#include <optional>

#include "link/rate/access_sample.h"

namespace wovenline {

// Spreads video frames in time where sending each at once does harm, although the mean rate may fit.
class FrameSmoother {
 public:
  // A sample with much loss may be a frame that overflowed a short queue. If it comes with a queue, that is certain.
  void add_sample(Instant now, Instant send_time, const AccessSpan& span, bool has_queue) {
    if (span.sent_bytes - span.delivered_bytes < (has_queue ? kMinOverflowBytes : kMinUnqueuedOverflowBytes) ||
        send_time <= overflow_time_)
      return;
    const bool is_repeated = now - overflow_time_ < kOverflowMemory;
    if (is_repeated && !has_queue) return;
    overflow_gain_ = is_repeated ? std::max(overflow_gain_ * kOverflowBackoff, kMinOverflowGain) : kMaxGain;
    overflow_time_ = now;
  }
  // Video is waiting for late acknowledgements. The link may have narrowed, and the backlog would fill its queue.
  void record_late_feedback(Instant now) { late_feedback_time_ = now; }

  // The highest rate after an overflow, as a multiple of the mean rate.
  std::optional<double> get_overflow_gain(Instant now) const {
    return now - overflow_time_ < kOverflowMemory ? std::optional(overflow_gain_) : std::nullopt;
  }
  // The same after late feedback.
  std::optional<double> get_resumption_gain(Instant now) const {
    const double progress = to_seconds(now - late_feedback_time_) / to_seconds(kResumptionTime);
    return progress < 1 ? std::optional(std::lerp(kMinResumptionGain, kMaxGain, progress)) : std::nullopt;
  }

 private:
  // Two full datagrams, and three, which random loss of 1% seldom takes from one sample.
  static constexpr double kMinOverflowBytes = 2500;
  static constexpr double kMinUnqueuedOverflowBytes = 4000;
  // At this gain, a key frame of twelve times the mean takes 115 ms.
  static constexpr double kMaxGain = 3.5;
  static constexpr double kMinOverflowGain = 1.5;
  static constexpr double kOverflowBackoff = 0.8;
  static constexpr Duration kOverflowMemory = 20s;
  static constexpr double kMinResumptionGain = 1.3;
  static constexpr Duration kResumptionTime = 300ms;

  Instant overflow_time_ = kDistantPast;
  double overflow_gain_ = kMaxGain;
  Instant late_feedback_time_ = kDistantPast;
};

}  // namespace wovenline
