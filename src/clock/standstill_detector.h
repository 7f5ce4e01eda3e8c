// A link that opens just after a relay's clock has stood still measures the new offset, while the links before it on
// a route still have the old one. Their sum would make packets seem younger, so the relay covers the difference.
#pragma once

#include <array>
#include <optional>

#include "clock/offset_bounds.h"
#include "wire/clock_translation.h"

namespace wovenline {

// Compares the arrival of a caller's packets with their stamps.
class ArrivalMonitor {
 public:
  // Returns by how much the packet arrived earlier than the fastest of the last second, or nullopt without those.
  std::optional<Duration> add_packet(Instant now, uint32_t send_time_ms);

 private:
  // The arrival time minus the stamp in milliseconds, which wraps: the least of this period and of the two before it.
  std::array<uint32_t, 3> min_delays_ms_{};
  uint32_t period_count_ = 0;
  Instant period_start_time_ = kDistantPast;
};

class StandstillDetector {
 public:
  // gain is from an ArrivalMonitor. A standstill advances the packets of all callers, and a queue that drains those of
  // a few.
  void record_arrival(Instant now, Duration gain);
  // The local clock may have stood still for duration, until now.
  void record_standstill(Instant now, Duration duration);
  // For a packet that leaves on a link that was accepted at open_time.
  void cover_translation(Instant now, Instant open_time, std::optional<ClockTranslation>& translation) const {
    if (now < end_time_ && open_time > start_time_ && translation) translation->add_link(-duration_, 0us, duration_);
  }

 private:
  // The early packets less the others.
  int early_packet_count_ = 0;
  Duration duration_{};
  // A link that was accepted before start_time_ has measured the old offset, and covers the standstill itself.
  Instant start_time_ = kDistantPast;
  Instant end_time_ = kDistantPast;
};

}  // namespace wovenline
