#include "net/clocks.h"

#include <unistd.h>

#include <algorithm>

namespace wovenline {
namespace {

std::optional<Duration> read_error_bound() {
  timex state{};
  const int clock_state = adjtimex(&state);
  return get_error_bound(clock_state, state, detect_timesyncd());
}

}  // namespace

std::optional<Duration> get_error_bound(int clock_state, const timex& state, bool is_timesyncd_running) {
  if (clock_state < 0 || clock_state == TIME_ERROR || (state.status & STA_UNSYNC) != 0) return std::nullopt;
  // An SNTP client steers the kernel's PLL and resets both errors. That shows in a container too, and after it stops.
  const bool is_error_reset = (state.status & STA_PLL) != 0 && state.esterror == 0;
  if (is_timesyncd_running || is_error_reset) return std::nullopt;
  return Duration{state.maxerror};
}

bool detect_timesyncd() { return access("/run/systemd/timesync", F_OK) == 0; }

ClockReading read_clocks() {
  constexpr Duration kMaxReadingTime = 100us;
  for (;;) {
    // The daemon may set the wall clock and its bound at any time, so the bounds from before and after both apply.
    const std::optional<Duration> earlier_bound = read_error_bound();
    ClockReading reading{read_unslewed_clock(), read_wall_clock()};
    const Duration reading_time = read_unslewed_clock() - reading.now;
    if (reading_time >= kMaxReadingTime) continue;
    const std::optional<Duration> later_bound = read_error_bound();
    if (earlier_bound && later_bound) reading.error_bound = std::max(*earlier_bound, *later_bound) + reading_time;
    return reading;
  }
}

}  // namespace wovenline
