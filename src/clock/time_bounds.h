#pragma once

#include "clock/offset_interval.h"

namespace wovenline {

// An interval that contains the time of some clock.
struct TimeBounds {
  MeshTime earliest;
  MeshTime latest;

  bool contains(MeshTime time) const { return earliest <= time && time <= latest; }
  Duration get_width() const { return latest - earliest; }
  TimeBounds widen_by(Duration margin) const { return {earliest - margin, latest + margin}; }
  TimeBounds extend_to(const TimeBounds& other) const {
    return {std::min(earliest, other.earliest), std::max(latest, other.latest)};
  }
};

inline TimeBounds to_time_bounds(Instant local_time, const OffsetInterval& offset) {
  const MeshTime origin{local_time.time_since_epoch()};
  return {origin + offset.min, origin + offset.max};
}

// What scheduling assumes that one side of a caller's bounds costs beyond the link's delay: its relay's error bound,
// the jitter of the samples and their drift.
inline constexpr Duration kClockErrorAllowance = 5ms;

// Without a proof, a packet is opened only if its send time is within this of the receiver's estimate.
inline constexpr Duration kMaxEstimateError = 4s;

}  // namespace wovenline
