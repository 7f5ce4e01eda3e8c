#pragma once

#include <optional>

#include "clock/clock_probe.h"
#include "clock/offset_filter.h"

namespace wovenline {

// A neighbour's claim on the local monotonic clock. The interval includes the uncertainty of the translation.
struct NeighbourClaim : ClockClaim {
  // The width of the interval at the neighbour.
  Duration source_width{};
  // From the estimate minus the incoming delay to the estimate plus the outgoing delay.
  OffsetInterval estimate_window;
  // The same from the last few exchanges alone. It is wider after the route has lengthened.
  OffsetInterval recent_estimate_window;
  // The second shortest of those round trips minus the width of that window: the noise in the measured delays.
  Duration jitter{};
  // The estimate changed by over a millisecond from the previous claim, or there was none.
  bool has_moved = true;
  bool has_baseline = false;
  // By the neighbour's baseline: the local estimate if the outgoing delay is unchanged, and if the incoming one is.
  // Absent until the delays have been measured twice.
  std::optional<OffsetInterval> recovered_estimates;
  Duration baseline_error{};
};

// The probe exchange with one neighbour. It translates the neighbour's claim to the local monotonic clock.
class NeighbourClock {
 public:
  ClockProbe create_probe(Instant now, const ClockClaim& local_claim);
  // Returns false for a duplicated or reordered probe, which is ignored.
  bool receive_probe(Instant now, const ClockProbe& probe);

  // nullopt without a recent claim.
  std::optional<NeighbourClaim> get_claim(Instant now) const;
  double get_forward_delay_share(Duration local_estimate) const;

 private:
  // From the fastest recent probe in each direction, since one that was queued says nothing of the path.
  OffsetInterval get_recent_offset() const;
  Duration get_jitter() const;
  bool has_recent_exchange(Instant now) const;

  Instant first_send_time_ = kNever;
  Instant remote_send_time_ = kDistantPast;
  Instant receive_time_ = kDistantPast;
  // The neighbour's monotonic clock minus the local one: filtered, and from each of the newest exchanges.
  OffsetFilter offset_filter_;
  std::array<OffsetInterval, 4> recent_offsets_{};
  // The filter's interval at two exchanges, the newer first, that were at least kMinSnapshotInterval apart.
  std::array<std::optional<OffsetInterval>, 2> offset_snapshots_;
  Instant snapshot_time_ = kDistantPast;
  // The start of the newest exchange, which precedes claim_.
  Instant exchange_time_ = kDistantPast;
  std::optional<ClockClaim> claim_;
  Instant claim_time_ = kDistantPast;
  bool has_moved_ = true;
  std::optional<LinkBaseline> baseline_;
};

}  // namespace wovenline
