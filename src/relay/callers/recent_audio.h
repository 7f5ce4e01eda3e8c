#pragma once

#include <bitset>
#include <utility>

#include "wire/packet.h"

namespace wovenline {

// Keeps the copies of an audio packet, which failover makes, off the access link. It only saves bytes: the receiving
// SDK is what guarantees that no duplicate is delivered.
class RecentAudio {
 public:
  // Returns false if the packet has certainly been seen.
  bool record_packet(Instant now, const PacketHeader& header) {
    if (!header.route.empty() && std::exchange(ingress_, header.route.front()) != header.route.front())
      ingress_change_time_ = now;
    const int advance = static_cast<int16_t>(header.sequence - highest_);
    if (now - std::exchange(packet_time_, now) > kLifetime || header.epoch != epoch_ || advance <= -kWindowSize) {
      epoch_ = header.epoch;
      highest_ = header.sequence;
      seen_ = 1;
      return true;
    }
    if (advance > 0) {
      seen_ <<= advance;
      highest_ = header.sequence;
    }
    const size_t age = std::max(-advance, 0);
    const bool is_new = !seen_.test(age);
    seen_.set(age);
    return is_new;
  }

  bool contains_packet(Instant now, const PacketHeader& header) const {
    const auto age = static_cast<uint16_t>(highest_ - header.sequence);
    return now - packet_time_ <= kLifetime && header.epoch == epoch_ && age < kWindowSize && seen_.test(age);
  }

  bool has_several_ingresses(Instant now) const { return now - ingress_change_time_ < kDeliveryDeadline; }

 private:
  // Over a deadline's worth at 100 packets a second.
  static constexpr int kWindowSize = 64;
  // No copy arrives this late, and sequence numbers may have wrapped after a longer pause.
  static constexpr Duration kLifetime = 1s;

  Instant packet_time_ = kDistantPast;
  std::bitset<kWindowSize> seen_;
  uint32_t epoch_ = 0;
  uint16_t highest_ = 0;
  RelayId ingress_ = kNoRelay;
  Instant ingress_change_time_ = kDistantPast;
};

}  // namespace wovenline
