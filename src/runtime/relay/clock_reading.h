// Simultaneous readings of the monotonic clock and the wall clock.
#pragma once

#include <filesystem>
#include <optional>

#include "common/units.h"

namespace wovenline {

struct ClockReading {
  Instant now;
  MeshTime wall_time;
  // The kernel's bound on the error of wall_time. Absent unless an NTP daemon keeps it synchronized.
  std::optional<Duration> ntp_error_bound;
};

// offset_file is wall_clock_offset_file, and may be empty.
ClockReading read_clocks(const std::filesystem::path& offset_file);

}  // namespace wovenline
