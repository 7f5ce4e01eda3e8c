#include "runtime/relay/clock_reading.h"

#include <absl/strings/numbers.h>

#include <cmath>
#include <fstream>

#include "runtime/support/logging.h"

namespace wovenline {
namespace {

std::optional<Duration> parse_milliseconds(const std::string& text) {
  // About 30 years, far from an overflow.
  constexpr double kMaxMilliseconds = 1e12;
  double milliseconds = 0;
  const bool is_valid = absl::SimpleAtod(text, &milliseconds) && std::abs(milliseconds) < kMaxMilliseconds;
  return is_valid ? std::optional(from_milliseconds(milliseconds)) : std::nullopt;
}

}  // namespace

ClockReading read_relay_clocks(const std::filesystem::path& offset_file) {
  ClockReading reading = read_clocks();
  if (offset_file.empty()) return reading;
  std::string offset_text;
  std::string bound_text;
  std::ifstream(offset_file) >> offset_text >> bound_text;
  reading.wall_time += parse_milliseconds(offset_text).value_or(0us);
  reading.error_bound = bound_text.empty() ? kDefaultOffsetFileErrorBound : parse_milliseconds(bound_text);
  return reading;
}

void check_time_daemon() {
  if (!detect_timesyncd()) return;
  log_warning(
      "systemd-timesyncd reports no real clock error, so the clock counts as unsynchronized; run chrony with rtcsync");
}

}  // namespace wovenline
