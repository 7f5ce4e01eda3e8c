#pragma once

#include <algorithm>

#include "wire/clock_messages.h"

namespace wovenline {

// The largest rate error of one node's unslewed clock. Computer oscillators are specified to 100 ppm or better.
inline constexpr int64_t kMaxClockDriftPpm = 100;

// The most that one clock gains or loses in elapsed, rounded up.
constexpr Duration get_max_drift(Duration elapsed) {
  constexpr int64_t kDivisor = 1'000'000 / kMaxClockDriftPpm;
  return (std::chrono::abs(elapsed) + Duration{kDivisor - 1}) / kDivisor;
}
// The most that the offset between two clocks changes in elapsed.
constexpr Duration get_max_relative_drift(Duration elapsed) { return 2 * get_max_drift(elapsed); }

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
  // The signed distance by which both bounds of other differ from these in one direction.
  Duration get_displacement_to(const OffsetInterval& other) const {
    const auto [least, greatest] = std::minmax({other.min - min, other.max - max});
    return std::clamp(0us, least, greatest);
  }
  // By how much each bound of other lies outside these.
  OffsetInterval get_extension_to(const OffsetInterval& other) const {
    return {std::min(other.min - min, 0us), std::max(other.max - max, 0us)};
  }
  Duration get_distance_to(const OffsetInterval& other) const {
    return std::chrono::abs(min - other.min) + std::chrono::abs(max - other.max);
  }
  OffsetInterval operator+(const OffsetInterval& other) const { return {min + other.min, max + other.max}; }
  OffsetInterval operator-(const OffsetInterval& other) const { return {min - other.max, max - other.min}; }
  bool operator==(const OffsetInterval&) const = default;

  auto tie_fields() { return std::tuple(field<1>(min), field<2>(max)); }
  bool is_well_formed() const { return is_in_clock_range(min) && is_in_clock_range(max) && min <= max; }
};

inline bool is_narrower(const OffsetInterval& first, const OffsetInterval& second) {
  return first.get_width() < second.get_width();
}

// Bounds that held at one local time, on an offset in which ClockCount clocks drift.
template <int ClockCount>
struct DriftingInterval {
  OffsetInterval offset;
  Instant time;

  OffsetInterval get_offset_at(Instant now) const { return offset.widen_by(ClockCount * get_max_drift(now - time)); }
  // Whether these bounds remain the better ones beside newer, which held at now.
  bool supersedes(const OffsetInterval& newer, Instant now) const {
    return is_narrower(get_offset_at(now), newer) && get_offset_at(now).overlaps(newer);
  }

  auto tie_fields() { return std::tuple(field<1>(offset), field<2>(time)); }
};

// UTC minus the local clock.
using UtcInterval = DriftingInterval<1>;
// Another node's monotonic clock minus the local one.
using RelativeInterval = DriftingInterval<2>;

// nullopt if report is only an estimate.
inline std::optional<OffsetInterval> to_interval(const WallClockReport& report) {
  if (!report.max_error) return std::nullopt;
  return OffsetInterval::from_point(report.offset).widen_by(*report.max_error);
}
inline WallClockReport to_report(const OffsetInterval& interval) {
  return {interval.get_midpoint(), interval.max - interval.get_midpoint()};
}

}  // namespace wovenline
