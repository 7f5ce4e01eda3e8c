// Estimates the part of the deadline that a caller's link and its clock bound take. Senders and relays schedule by
// it; it proves nothing.
#pragma once

#include "clock/call_clock.h"
#include "clock/link_offset.h"
#include "common/ids.h"

namespace wovenline {

// Each direction costs its own delay and the least delay of the opposite one, which add up to a round trip. A standing
// queue lengthens the round trip, but the proof keeps the bounds from before it, so it costs only its own direction.
class AccessCostEstimator {
 public:
  // The proof of a packet from primary was better by gain than the packet's own translation.
  void record_retained_gain(RelayId primary, Duration gain) { retained_gain_ = {primary, gain}; }

  // offset is that of the link to primary.
  void update_costs(RelayId primary, Duration base_round_trip_time, const LinkOffset& offset, const CallClock& clock) {
    uplink_cost_ = std::max(base_round_trip_time - (offset.trusted.min - offset.proven.min), 0us);
    downlink_cost_ = std::max(base_round_trip_time - (offset.proven.max - offset.trusted.max), 0us);
    max_downlink_cost_.reset();
    if (!offset.recent) return;
    // A link that has opened behind the queue has no earlier bounds, but the receivers have retained theirs.
    Duration gain = std::max(offset.trusted.get_width() - clock.min_round_trip_time, 0us);
    if (retained_gain_.first == primary) gain = std::min(gain, retained_gain_.second);
    if (offset.proven.min - offset.recent->min + offset.margin > kMinQueueDelay)
      uplink_cost_ = std::clamp(offset.recent->max - offset.trusted.min - offset.margin, 0us, uplink_cost_);
    if (offset.recent->max - offset.proven.max + gain <= kMinQueueDelay) return;
    max_downlink_cost_ = std::max(offset.trusted.max - offset.recent->min - gain, 0us);
    downlink_cost_ = std::min(downlink_cost_, *max_downlink_cost_);
  }

  Duration get_uplink_cost() const { return uplink_cost_; }
  Duration get_downlink_cost() const { return downlink_cost_; }
  // See CallerHeartbeat::max_downlink_cost.
  std::optional<Duration> get_max_downlink_cost() const { return max_downlink_cost_; }

 private:
  // A relay drops no packet for a smaller error of its estimate.
  static constexpr Duration kMinQueueDelay = 25ms;

  std::pair<RelayId, Duration> retained_gain_{kNoRelay, {}};
  Duration uplink_cost_{};
  Duration downlink_cost_{};
  std::optional<Duration> max_downlink_cost_;
};

}  // namespace wovenline
