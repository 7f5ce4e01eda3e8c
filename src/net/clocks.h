// The machine's clocks.
#pragma once

#include <sys/timex.h>

#include <ctime>
#include <optional>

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

// CLOCK_MONOTONIC_RAW plus the time that the machine has been suspended. NTP can slew the other clocks far faster than
// an oscillator drifts, so the deadline proof depends on this one.
Instant read_unslewed_clock();

// Simultaneous readings of the unslewed clock and the wall clock.
struct ClockReading {
  Instant now;
  MeshTime wall_time;
  // The kernel's bound on the error of wall_time. Absent unless an NTP daemon keeps it synchronized.
  std::optional<Duration> error_bound;
};

ClockReading read_clocks();

// The bound that the results of adjtimex prove. is_timesyncd_running is from detect_timesyncd.
std::optional<Duration> get_error_bound(int clock_state, const timex& state, bool is_timesyncd_running);
// Whether systemd-timesyncd runs. It tells the kernel at each update that the error is zero.
bool detect_timesyncd();

}  // namespace wovenline
