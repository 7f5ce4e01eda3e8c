#include "runtime/relay/clock_reading.h"

#include <absl/strings/numbers.h>

#include <cmath>

#include "common/input_error.h"
#include "net/clocks.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

Duration read_wall_clock_offset(const std::filesystem::path& path) {
  // About 30 years, far from an overflow.
  constexpr double kMaxOffsetMilliseconds = 1e12;
  std::error_code error;
  double milliseconds = 0;
  try {
    if (!std::filesystem::exists(path, error) || !absl::SimpleAtod(read_trimmed_file(path), &milliseconds)) return {};
  } catch (const InputError&) {
    return {};
  }
  return std::abs(milliseconds) < kMaxOffsetMilliseconds ? from_milliseconds(milliseconds) : Duration{};
}

}  // namespace

// Reads again if the thread was preempted between the two clocks, which would look like a step of the wall clock.
ClockReading read_clocks(const std::filesystem::path& offset_file) {
  constexpr Duration kMaxReadingTime = 100us;
  const Duration offset = offset_file.empty() ? Duration{} : read_wall_clock_offset(offset_file);
  for (;;) {
    const ClockReading reading{read_monotonic_clock(), read_wall_clock() + offset};
    if (read_monotonic_clock() - reading.now < kMaxReadingTime) return reading;
  }
}

}  // namespace wovenline
