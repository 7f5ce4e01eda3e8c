// The clocks that every platform provides.
#pragma once

#include <optional>

#include "common/units.h"

namespace wovenline {

// A monotonic clock that also runs while the machine is suspended. Applications see it in send_time_us.
Instant read_boot_clock();
// As read_boot_clock, but at the oscillator's own rate. NTP can slew other clocks far faster than an oscillator drifts,
// so the deadline proof depends on this one.
Instant read_unslewed_clock();
// The sum of the times for which the machine was suspended, or nullopt if the platform does not tell.
std::optional<Duration> read_suspended_time();
Duration read_thread_cpu_time();

inline MeshTime read_wall_clock() {
  return MeshTime{std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch())};
}

}  // namespace wovenline
