// A relay's clock readings, which a test can replace.
#pragma once

#include <filesystem>

#include "net/clocks.h"

namespace wovenline {

// The error bound of a wall_clock_offset_file that states none.
inline constexpr Duration kDefaultOffsetFileErrorBound = 2ms;

// offset_file is wall_clock_offset_file. If it is not empty, it replaces the kernel's status. It holds an offset of the
// wall clock in milliseconds, and optionally an error bound in milliseconds or the word "unsynchronized".
ClockReading read_relay_clocks(const std::filesystem::path& offset_file);

// Logs a warning if the host runs a daemon that gives the kernel a false error bound.
void check_time_daemon();

}  // namespace wovenline
