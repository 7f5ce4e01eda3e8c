#pragma once

#include <optional>

#include "clock/boot_check.h"
#include "clock/clock_probe.h"
#include "clock/offset_filter.h"

namespace wovenline {

// The probe exchange with one neighbour. It translates the neighbour's claim to the local clock.
class NeighbourClock {
 public:
  ClockProbe create_probe(Instant now, const ClockClaim& local_claim);
  // Returns false for a duplicated or reordered probe, which is ignored.
  bool receive_probe(Instant now, const ClockProbe& probe);

  // nullopt without a recent claim. The translation widens the interval by one round trip.
  std::optional<ClockClaim> get_claim(Instant now) const;
  // From the neighbour's estimate minus the incoming delay to that estimate plus the outgoing delay.
  std::optional<OffsetInterval> get_estimate_interval(Instant now) const;
  // The same from the last two exchanges if they show a much longer route, which the filter follows only later.
  std::optional<OffsetInterval> get_baseline_interval(Instant now) const;
  // nullopt unless the neighbour's newest probe has a baseline. wall_offset is the local wall clock minus the local
  // clock.
  std::optional<BaselineComparison> compare_with_baseline(Instant now, Duration wall_offset) const;
  double get_forward_delay_share(Duration local_estimate, Duration round_trip_time) const;

 private:
  bool has_recent_exchange(Instant now) const;

  Instant first_send_time_ = kNever;
  Instant remote_send_time_ = kDistantPast;
  Instant receive_time_ = kDistantPast;
  // The neighbour's clock minus the local one: filtered, and from each of the newest exchanges.
  OffsetFilter offset_filter_;
  std::array<OffsetInterval, 4> recent_offsets_{};
  // The start of the newest exchange, which precedes claim_.
  Instant exchange_time_ = kDistantPast;
  std::optional<ClockClaim> claim_;
  std::optional<OffsetInterval> baseline_;
  OffsetInterval baseline_error_;
  // Since then, each round trip has been close to the one before.
  Instant stable_start_time_ = kNever;
};

}  // namespace wovenline
