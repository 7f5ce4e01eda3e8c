// The machine's clocks.
#pragma once

#include <ctime>

#include "common/units.h"

namespace wovenline {

inline Duration read_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return Duration{int64_t{time.tv_sec} * 1'000'000 + time.tv_nsec / 1000};
}

// CLOCK_MONOTONIC, which NTP slews but never steps.
inline Instant read_monotonic_clock() { return Instant{read_clock(CLOCK_MONOTONIC)}; }
// CLOCK_BOOTTIME, which also runs while the machine is suspended.
inline Instant read_boot_clock() { return Instant{read_clock(CLOCK_BOOTTIME)}; }
inline MeshTime read_wall_clock() { return MeshTime{read_clock(CLOCK_REALTIME)}; }

}  // namespace wovenline
