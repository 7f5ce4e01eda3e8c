#include "runtime/relay/clock_reading.h"

#include <absl/strings/numbers.h>
#include <sys/timex.h>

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

std::optional<Duration> read_ntp_error_bound() {
  // The kernel adds 500 us a second to maxerror between updates, so this is 50 minutes without one. The longest default
  // poll interval is 34 minutes, in systemd-timesyncd.
  constexpr Duration kMaxErrorBound = 1500ms;
  timex state{};
  if (adjtimex(&state) < 0 || (state.status & STA_UNSYNC) != 0) return std::nullopt;
  const Duration error_bound{state.maxerror};
  return error_bound <= kMaxErrorBound ? std::optional(error_bound) : std::nullopt;
}

}  // namespace

// Reads again if the thread was preempted between the two clocks, which would look like a step of the wall clock.
ClockReading read_clocks(const std::filesystem::path& offset_file) {
  constexpr Duration kMaxReadingTime = 100us;
  const Duration offset = offset_file.empty() ? Duration{} : read_wall_clock_offset(offset_file);
  // The kernel knows nothing of the offset in the file.
  const std::optional<Duration> ntp_error_bound = offset_file.empty() ? read_ntp_error_bound() : std::nullopt;
  for (;;) {
    const ClockReading reading{read_monotonic_clock(), read_wall_clock() + offset, ntp_error_bound};
    if (read_monotonic_clock() - reading.now < kMaxReadingTime) return reading;
  }
}

}  // namespace wovenline
