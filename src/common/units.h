// Unit types for time and data rate.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace wovenline {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

struct LocalClockTag {};
struct MeshClockTag {};

// A reading of one node's monotonic clock. Its origin is arbitrary, so it means nothing on another node.
using Instant = std::chrono::time_point<LocalClockTag, Duration>;

// Time since the Unix epoch: a wall clock reading, or the mesh time that relays derive from their wall clocks.
using MeshTime = std::chrono::time_point<MeshClockTag, Duration>;

// A timeout that never expires, and a time before every event. Both leave room for arithmetic without overflow.
inline constexpr Instant kNever{Duration{INT64_MAX / 4}};
inline constexpr Instant kDistantPast{Duration{INT64_MIN / 4}};

// The time from the sending application's handoff within which a packet must be delivered.
inline constexpr Duration kDeliveryDeadline = 400ms;

constexpr double to_seconds(Duration duration) { return static_cast<double>(duration.count()) / 1e6; }
constexpr double to_milliseconds(Duration duration) { return static_cast<double>(duration.count()) / 1e3; }
constexpr Duration from_seconds(double seconds) {
  return Duration{static_cast<int64_t>(seconds * 1e6 + (seconds < 0 ? -0.5 : 0.5))};
}
constexpr Duration from_milliseconds(double milliseconds) { return from_seconds(milliseconds / 1e3); }

class DataRate {
 public:
  constexpr DataRate() = default;
  static constexpr DataRate from_bytes_per_second(double value) { return DataRate(value); }
  static constexpr DataRate from_kbit_s(double value) { return DataRate(value * 125); }
  static constexpr DataRate from_mbit_s(double value) { return DataRate(value * 125'000); }
  static constexpr DataRate from_bytes(double byte_count, Duration interval) {
    return DataRate(byte_count / to_seconds(interval));
  }

  constexpr double to_bytes_per_second() const { return bytes_per_second_; }
  constexpr double to_kbit_s() const { return bytes_per_second_ / 125; }
  constexpr double to_mbit_s() const { return bytes_per_second_ / 125'000; }
  constexpr double get_bytes_in(Duration interval) const { return bytes_per_second_ * to_seconds(interval); }
  constexpr Duration get_time_for(double byte_count) const { return from_seconds(byte_count / bytes_per_second_); }

  constexpr auto operator<=>(const DataRate&) const = default;
  constexpr DataRate operator+(DataRate other) const { return DataRate(bytes_per_second_ + other.bytes_per_second_); }
  constexpr DataRate operator-(DataRate other) const { return DataRate(bytes_per_second_ - other.bytes_per_second_); }
  constexpr DataRate operator*(double factor) const { return DataRate(bytes_per_second_ * factor); }
  constexpr double operator/(DataRate other) const { return bytes_per_second_ / other.bytes_per_second_; }
  constexpr DataRate& operator+=(DataRate other) { return *this = *this + other; }

 private:
  explicit constexpr DataRate(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}
  double bytes_per_second_ = 0;
};

}  // namespace wovenline
