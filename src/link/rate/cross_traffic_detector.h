#pragma once

#include "link/rate/access_sample.h"

namespace wovenline {

// A longer queue endangers the deadline, so a link backs off whatever fills it.
inline constexpr Duration kMaxForeignQueueDelay = 110ms;

// Tells whether other traffic, such as a TCP download, fills the queue of an access link. It models the queue that the
// link's own datagrams would have at the estimated capacity, and compares that with the measured one.
class CrossTrafficDetector {
 public:
  // span ends with the newest sample, whose queue_delay is beyond what jitter explains.
  void add_sample(Instant now, const AccessSpan& span, Duration queue_delay, DataRate capacity) {
    const Duration modelled_delay = own_queue_delay_ + (capacity * kCapacityShare).get_time_for(span.sent_bytes);
    own_queue_delay_ = std::clamp(modelled_delay - span.send_duration, 0us, std::max(queue_delay, 0us));
    if (queue_delay - own_queue_delay_ < kMinForeignDelay) last_explained_time_ = now;
    if (queue_delay > kMaxForeignQueueDelay) long_queue_time_ = now;
    if (now - last_explained_time_ >= kMinForeignTime) detection_time_ = now;
  }
  // The link has caused a queue of queue_delay, at a capacity that it did not know.
  void record_own_queue(Instant now, Duration queue_delay) {
    own_queue_delay_ = queue_delay;
    if (queue_delay > kMaxForeignQueueDelay) long_queue_time_ = now;
    last_explained_time_ = now;
  }

  bool has_cross_traffic(Instant now) const {
    return now - detection_time_ < kMemoryTime && now - long_queue_time_ >= kMemoryTime;
  }

 private:
  // Allows for the error of the capacity.
  static constexpr double kCapacityShare = 0.9;
  static constexpr Duration kMinForeignDelay = 12ms;
  static constexpr Duration kMinForeignTime = 250ms;
  // TCP empties a short queue after each loss, and takes seconds to fill it again.
  static constexpr Duration kMemoryTime = 5s;

  Duration own_queue_delay_{};
  Instant last_explained_time_ = kNever;
  Instant detection_time_ = kDistantPast;
  Instant long_queue_time_ = kDistantPast;
};

}  // namespace wovenline
