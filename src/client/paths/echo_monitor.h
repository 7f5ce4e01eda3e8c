// Tells whether a relay that answers heartbeats also forwards packets. As in BFD's echo function, a probe is a packet
// that the relay's packet path returns to the caller. It is queued just before a heartbeat, so loss and queueing affect
// both alike, and an answer without an echo points to the relay.
#pragma once

#include "common/units.h"

namespace wovenline {

class EchoMonitor {
 public:
  explicit EchoMonitor(Instant forwarding_time = kDistantPast) : forwarding_time_(forwarding_time) {}

  // An echo, or a packet of the peer, has arrived through the relay.
  void record_forwarding(Instant now) { *this = EchoMonitor(now); }

  // Each heartbeat from first_heartbeat on is preceded by a probe, until the relay forwards a packet.
  void start_check(uint32_t first_heartbeat) { next_heartbeat_ = first_heartbeat; }

  // Returns true if the next probe and heartbeat should follow at once.
  bool record_answer(uint32_t heartbeat_sequence) {
    if (!is_checking() || heartbeat_sequence < next_heartbeat_ || is_black_hole()) return false;
    next_heartbeat_ = heartbeat_sequence + 1;
    return ++missing_echo_count_ < kMaxMissingEchoCount;
  }

  bool is_checking() const { return next_heartbeat_ != 0; }
  bool is_echo_missing() const { return missing_echo_count_ > 0; }
  bool is_black_hole() const { return missing_echo_count_ >= kMaxMissingEchoCount; }
  Instant get_forwarding_time() const { return forwarding_time_; }

 private:
  // One echo can be missing because a datagram ended between it and its heartbeat.
  static constexpr int kMaxMissingEchoCount = 2;

  Instant forwarding_time_;
  // The first heartbeat whose answer counts, or 0 outside a check.
  uint32_t next_heartbeat_ = 0;
  int missing_echo_count_ = 0;
};

}  // namespace wovenline
