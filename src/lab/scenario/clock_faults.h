// The wall clock and the kernel status that step_clock and slew_clock events give one relay.
#pragma once

#include "lab/scenario/event.h"

namespace wovenline {

// The error bound that a kernel of the lab reports while no event affects it.
inline constexpr Duration kLabKernelErrorBound = 2ms;

// A slew also moves CLOCK_MONOTONIC and CLOCK_BOOTTIME. A relay keeps time by neither, so only the wall clock is
// modelled.
class ClockFaults {
 public:
  struct State {
    // The wall clock minus true time.
    Duration offset{};
    // Absent while the kernel is not synchronized.
    std::optional<Duration> error_bound = kLabKernelErrorBound;

    bool operator==(const State&) const = default;
  };

  // time is on any clock that runs at the true rate. An undone slew returns at its own rate.
  void apply_event(Duration time, const Event& event, bool is_undo);
  State get_state(Duration time) const;

 private:
  struct Slew {
    Duration start_time{};
    Duration start_offset{};
    Duration end_offset{};
    double rate_ppm = 0;

    Duration get_offset(Duration time) const;
  };

  Duration step_offset_{};
  int unsynchronized_count_ = 0;
  std::vector<Slew> slews_;
};

}  // namespace wovenline
