// Judges the link between a caller and one relay by its round trip and its loss.
#pragma once

#include <algorithm>

#include "link/rate/recent_minimum.h"

namespace wovenline {

class LinkQuality {
 public:
  // loss_fraction is that of the worse direction.
  void record_measurement(Instant now, Duration round_trip_time, double loss_fraction) {
    round_trip_time_ = round_trip_time;
    base_round_trip_time_.add_sample(now, round_trip_time, kBaseWindow);
    loss_fraction_ = loss_fraction;
    first_measurement_time_ = std::min(first_measurement_time_, now);
    queue_start_time_ = has_queue() ? std::min(queue_start_time_, now) : kNever;
  }

  // A heartbeat of request_time was answered at reply_time. An idle link's smoothed round trip lags by seconds.
  void record_heartbeat(Instant request_time, Instant reply_time) {
    const bool is_delayed = reply_time - request_time - kMaxJitter > base_round_trip_time_.get_minimum();
    if (is_delayed || request_time - heartbeat_request_time_ > kMaxHeartbeatInterval) lossless_start_time_ = reply_time;
    heartbeat_request_time_ = request_time;
    heartbeat_round_trip_time_ = reply_time - request_time;
  }

  // A queue delay of about this much does not count as a queue for as long as it lasts.
  void record_harmless_delay(Duration delay) {
    harmless_delay_ = exceeds_max_cost() ? 0ms : std::max(delay, std::min(harmless_delay_, get_queue_delay()));
  }

  Duration get_round_trip_time() const { return round_trip_time_; }
  Duration get_heartbeat_round_trip_time() const { return heartbeat_round_trip_time_; }
  double get_loss_fraction() const { return loss_fraction_; }
  // The part of the deadline that the link uses: its round trip, and the time to repair its loss.
  Duration get_cost() const { return round_trip_time_ + get_repair_time(); }
  Duration get_repair_time() const { return from_seconds(loss_fraction_ * to_seconds(kRepairTimePerLoss)); }
  bool exceeds_max_cost() const { return get_cost() > kMaxCost; }
  // Whether the link loses or queues packets, so that further traffic on its path would probably harm the call.
  bool is_congested() const { return is_lossy() || has_queue(); }
  bool is_lossy() const { return loss_fraction_ > kCongestedLossFraction; }
  bool has_queue() const { return get_queue_delay() > std::max(kCongestedQueueDelay, harmless_delay_ + kMaxJitter); }
  Duration get_queue_delay() const {
    return round_trip_time_ - std::min(base_round_trip_time_.get_minimum(), round_trip_time_);
  }
  // kNever without a queue.
  Instant get_queue_start_time() const { return queue_start_time_; }
  // Whether this link lacks the queue of other. One that was dialled through that queue has no lower round trip to
  // compare with.
  bool avoids_queue_of(const LinkQuality& other) const {
    if (has_queue()) return false;
    return round_trip_time_ + kCongestedQueueDelay < other.round_trip_time_ ||
           (first_measurement_time_ + kMinBaseAge < other.queue_start_time_ &&
            heartbeat_request_time_ >= other.queue_start_time_ &&
            heartbeat_round_trip_time_ - base_round_trip_time_.get_minimum() < kMaxJitter);
  }
  // Whether a heartbeat that was sent after start_time was answered within max_round_trip_time.
  bool has_answered_within(Duration max_round_trip_time, Instant start_time) const {
    return heartbeat_request_time_ > start_time && heartbeat_round_trip_time_ < max_round_trip_time;
  }
  // Whether the heartbeats of the last seconds were all answered without a retransmission.
  bool has_lossless_heartbeats() const { return heartbeat_request_time_ - lossless_start_time_ > kMinLosslessTime; }

 private:
  static constexpr Duration kMinLosslessTime = 3500ms;
  // After a longer one, a heartbeat was lost, or they are too few to show loss.
  static constexpr Duration kMaxHeartbeatInterval = 1500ms;
  // A delay that has lasted for one to two of these is a longer path and not a queue.
  static constexpr Duration kBaseWindow = 10s;
  // A queue may have existed for this long before the smoothed round trip shows it.
  static constexpr Duration kMinBaseAge = 500ms;
  // The time that repair takes, per unit of loss: 15% costs 150 ms.
  static constexpr Duration kRepairTimePerLoss = 1s;
  // With the peer's access link and the clock bounds, this leaves no time for a route between regions.
  static constexpr Duration kMaxCost = 280ms;
  // Both are above the usual loss and jitter of a mobile link.
  static constexpr double kCongestedLossFraction = 0.12;
  static constexpr Duration kCongestedQueueDelay = 60ms;
  static constexpr Duration kMaxJitter = kCongestedQueueDelay / 2;

  Duration round_trip_time_{};
  RecentMinimum base_round_trip_time_;
  Duration harmless_delay_{};
  double loss_fraction_ = 0;
  Instant first_measurement_time_ = kNever;
  Instant queue_start_time_ = kNever;
  // Of the heartbeat that was answered last.
  Instant heartbeat_request_time_ = kDistantPast;
  Duration heartbeat_round_trip_time_{};
  Instant lossless_start_time_ = kDistantPast;
};

}  // namespace wovenline
