#pragma once

#include <optional>

#include "link/clock/clock_probe.h"
#include "link/clock/offset_filter.h"

namespace wovenline {

// The probe exchange with one neighbour. It translates the neighbour's claim to the local monotonic clock.
class NeighbourClock {
 public:
  ClockProbe create_probe(Instant now, const ClockClaim& local_claim);
  // Returns false for a duplicated or reordered probe, which is ignored.
  bool receive_probe(Instant now, const ClockProbe& probe);

  // The interval includes the uncertainty of the translation. nullopt without a recent claim.
  std::optional<ClockClaim> get_claim(Instant now) const;
  double get_forward_delay_share(Duration local_estimate) const;

 private:
  bool has_recent_exchange(Instant now) const;

  Instant first_send_time_ = kNever;
  Instant remote_send_time_ = kDistantPast;
  Instant receive_time_ = kDistantPast;
  // The neighbour's monotonic clock minus the local one: filtered, and from each of the newest exchanges.
  OffsetFilter offset_filter_;
  std::array<OffsetInterval, 4> recent_offsets_{};
  // The start of the newest exchange, which precedes claim_.
  Instant exchange_time_ = kDistantPast;
  std::optional<ClockClaim> claim_;
};

}  // namespace wovenline
