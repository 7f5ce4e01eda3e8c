#pragma once

#include <mutex>

#include "lab/scenario/link_conditions.h"

namespace wovenline {

// Passes a fixed allowance in each window of time and drops the rest, as a firewall's flood threshold does. The packet
// that exceeds the allowance passes, and its excess counts toward the next window. Thread-safe.
class WindowPolicer {
 public:
  // cost and rate_per_second are in one unit: bytes or packets.
  bool admit_packet(Duration now, double cost, double rate_per_second, Duration window);
  bool admit_packet(Duration now, const PacketRateLimit& limit) {
    return admit_packet(now, 1, limit.packets_per_second, limit.window);
  }

 private:
  std::mutex mutex_;
  Duration latest_time_ = Duration::min();
  double used_allowance_ = 0;
};

}  // namespace wovenline
