// Estimates the one-way delay between a TURN client and its relay from the client's responses to ICE checks.
#pragma once

#include <utility>

#include "turn/stun_message.h"

namespace wovenline {

class AccessDelayMeter {
 public:
  // The relay has sent the peer's check to the allocation with relayed_port.
  void record_check(Instant now, uint16_t relayed_port, const TransactionId& id) {
    if (relayed_port != relayed_port_) *this = {};
    relayed_port_ = relayed_port;
    // The response to a repeated check counts from the repetition, which cannot overstate the delay.
    if (id != check_id_ && now - check_time_ < kResponseTimeout) return;
    check_id_ = id;
    check_time_ = now;
  }

  void record_response(Instant arrival_time, const TransactionId& id) {
    if (id != check_id_ || check_time_ == kDistantPast) return;
    min_round_trip_time_ = std::min(min_round_trip_time_, arrival_time - std::exchange(check_time_, kDistantPast));
    sample_count_ = std::min(sample_count_ + 1, kMinSampleCount);
  }

  // Half of the shortest round trip, or zero if that is unknown. A queue is in one direction, so half of it would
  // discard the timely packets of the other.
  Duration get_delay() const {
    return sample_count_ < kMinSampleCount ? 0us : std::min(min_round_trip_time_ / 2, kMaxDelay);
  }

 private:
  static constexpr Duration kResponseTimeout = 1s;
  // A longer round trip probably has a queue that has stood since the first check.
  static constexpr Duration kMaxDelay = 100ms;
  // A client that is still connecting can be slow to respond.
  static constexpr int kMinSampleCount = 3;

  uint16_t relayed_port_ = 0;
  TransactionId check_id_{};
  Instant check_time_ = kDistantPast;
  Duration min_round_trip_time_ = Duration::max();
  int sample_count_ = 0;
};

}  // namespace wovenline
