#pragma once

#include <algorithm>

#include "common/units.h"

namespace wovenline {

// The largest rate error of one node's unslewed clock. Computer oscillators are specified to 100 ppm or better.
inline constexpr int64_t kMaxClockDriftPpm = 100;

// The most that one clock gains or loses in elapsed, rounded up.
constexpr Duration get_max_drift(Duration elapsed) {
  constexpr int64_t kDivisor = 1'000'000 / kMaxClockDriftPpm;
  return (std::chrono::abs(elapsed) + Duration{kDivisor - 1}) / kDivisor;
}

// True within about 9,000 years of zero, where sums of a few clock values cannot overflow.
constexpr bool is_in_clock_range(Duration value) {
  return value.count() >= INT64_MIN / 32 && value.count() <= INT64_MAX / 32;
}

// Bounds on another clock minus the local clock.
struct OffsetInterval {
  Duration min{};
  Duration max{};

  static OffsetInterval from_point(Duration offset) { return {offset, offset}; }

  Duration get_width() const { return max - min; }
  Duration get_midpoint() const { return min + get_width() / 2; }
  bool contains(Duration offset) const { return min <= offset && offset <= max; }
  bool overlaps(const OffsetInterval& other) const { return min <= other.max && other.min <= max; }
  OffsetInterval widen_by(Duration margin) const { return {min - margin, max + margin}; }
  OffsetInterval extend_to(const OffsetInterval& other) const {
    return {std::min(min, other.min), std::max(max, other.max)};
  }
  // The width is negative if other does not overlap.
  OffsetInterval intersect_with(const OffsetInterval& other) const {
    return {std::max(min, other.min), std::min(max, other.max)};
  }
  OffsetInterval shift_by(Duration distance) const { return {min + distance, max + distance}; }
  OffsetInterval operator+(const OffsetInterval& other) const { return {min + other.min, max + other.max}; }
};

inline bool is_narrower(const OffsetInterval& first, const OffsetInterval& second) {
  return first.get_width() < second.get_width();
}

// A wider interval proves no packet to be in time, so a relay treats it as absent. Drift alone takes 2.8 hours to reach
// it.
inline constexpr Duration kMaxProvenWidth = 2s;

// Bounds on UTC minus the local clock that held at one local time.
struct DriftingInterval {
  OffsetInterval offset;
  Instant time;

  OffsetInterval get_offset_at(Instant local_time) const { return offset.widen_by(get_max_drift(local_time - time)); }
};

}  // namespace wovenline
