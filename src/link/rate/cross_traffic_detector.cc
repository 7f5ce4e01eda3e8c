#include "link/rate/cross_traffic_detector.h"

namespace wovenline {
namespace {

// The model allows for the usual error of the capacity, and a certain detection for any.
constexpr double kModelCapacityShare = 0.9;
constexpr double kCertainCapacityShare = 0.72;
constexpr Duration kMinForeignDelay = 18ms;
constexpr Duration kMinForeignTime = 250ms;
// TCP empties a short queue after each loss, and takes seconds to fill it again.
constexpr Duration kMemoryTime = 5s;
// Until a fall of the capacity is measured, the model takes the link's own queue for that of other traffic.
constexpr Duration kMaxFallDetectionTime = 2s;
// With the first on both callers' links, or the second on one, audio is about to be late.
constexpr Duration kMaxUncertainQueueDelay = 110ms;
constexpr Duration kMaxCertainQueueDelay = 250ms;

}  // namespace

void CrossTrafficDetector::add_sample(Instant now, const AccessSpan& span, Duration queue_delay, DataRate capacity) {
  const Duration modelled_delay = own_queue_delay_ + (capacity * kModelCapacityShare).get_time_for(span.sent_bytes);
  own_queue_delay_ = std::clamp(modelled_delay - span.send_duration, 0us, std::max(queue_delay, 0us));
  unexplained_duration_ += span.send_duration;
  unexplained_bytes_ += span.sent_bytes;
  if (queue_delay - own_queue_delay_ < kMinForeignDelay) {
    unexplained_duration_ = {};
    unexplained_bytes_ = 0;
  }
  if (unexplained_duration_ >= kMinForeignTime) {
    const Duration busy_time = (capacity * kCertainCapacityShare).get_time_for(unexplained_bytes_);
    if (!is_certain(now)) {
      certainty_time_ = now;
      certainty_rate_ = DataRate::from_bytes(unexplained_bytes_, unexplained_duration_);
    }
    is_certain_ = is_certain(now) || unexplained_duration_ - busy_time > queue_delay / 2 + kMinForeignDelay;
    detection_time_ = now;
    if (is_certain_) long_queue_time_ = kDistantPast;
  }
  if (queue_delay > get_max_queue_delay(now)) long_queue_time_ = now;
}

void CrossTrafficDetector::record_own_queue(Instant now, Duration queue_delay) {
  own_queue_delay_ = queue_delay;
  unexplained_duration_ = {};
  unexplained_bytes_ = 0;
  if (queue_delay <= get_max_queue_delay(now)) return;
  long_queue_time_ = now;
  is_certain_ = false;
}

void CrossTrafficDetector::record_capacity_fall(Instant now, DataRate capacity) {
  if (now - certainty_time_ < kMaxFallDetectionTime && certainty_rate_ > capacity * kCertainCapacityShare)
    is_certain_ = false;
}

bool CrossTrafficDetector::has_cross_traffic(Instant now) const {
  return now - detection_time_ < kMemoryTime && now - long_queue_time_ >= kMemoryTime;
}

bool CrossTrafficDetector::is_certain(Instant now) const { return is_certain_ && now - detection_time_ < kMemoryTime; }

Duration CrossTrafficDetector::get_max_queue_delay(Instant now) const {
  return is_certain(now) ? kMaxCertainQueueDelay : kMaxUncertainQueueDelay;
}

}  // namespace wovenline
