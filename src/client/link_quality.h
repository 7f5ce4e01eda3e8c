// Judges the link between a caller and one relay by its round trip and its loss.
#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

class LinkQuality {
 public:
  // loss_fraction is that of the worse direction.
  void record_measurement(Duration round_trip_time, double loss_fraction) {
    round_trip_time_ = round_trip_time;
    lowest_round_trip_time_ = std::min(lowest_round_trip_time_, round_trip_time);
    loss_fraction_ = loss_fraction;
  }

  Duration get_round_trip_time() const { return round_trip_time_; }
  double get_loss_fraction() const { return loss_fraction_; }
  // The part of the deadline that the link uses: its round trip, and the time to repair its loss.
  Duration get_cost() const { return round_trip_time_ + get_repair_time(); }
  Duration get_repair_time() const { return from_seconds(loss_fraction_ * to_seconds(kRepairTimePerLoss)); }
  bool exceeds_max_cost() const { return get_cost() > kMaxCost; }
  // Whether the link loses or queues packets, so that further traffic on its path would probably harm the call.
  bool is_congested() const { return loss_fraction_ > kCongestedLossFraction || has_queue(); }
  bool has_queue() const { return get_queue_delay() > kCongestedQueueDelay; }
  // Whether this link lacks the queue of other. One that was dialled through that queue has no lower round trip to
  // compare with.
  bool avoids_queue_of(const LinkQuality& other) const {
    return !has_queue() && round_trip_time_ + kCongestedQueueDelay < other.round_trip_time_;
  }

 private:
  // The time that repair takes, per unit of loss: 15% costs 150 ms.
  static constexpr Duration kRepairTimePerLoss = 1s;
  // With the peer's access link and the clock bounds, this leaves no time for a route between regions.
  static constexpr Duration kMaxCost = 280ms;
  // Both are above the usual loss and jitter of a mobile link.
  static constexpr double kCongestedLossFraction = 0.12;
  static constexpr Duration kCongestedQueueDelay = 60ms;

  Duration get_queue_delay() const { return round_trip_time_ - std::min(lowest_round_trip_time_, round_trip_time_); }

  Duration round_trip_time_{};
  Duration lowest_round_trip_time_ = Duration::max();
  double loss_fraction_ = 0;
};

}  // namespace wovenline
