// The clocks of a Linux server.
#pragma once

#include <sys/timex.h>

#include <optional>

#include "net/platform/clock.h"
#include "net/platform/posix_clock.h"

namespace wovenline {

// CLOCK_MONOTONIC, which NTP slews but never steps.
inline Instant read_monotonic_clock() { return Instant{read_clock(CLOCK_MONOTONIC)}; }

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
