#include "runtime/control/forward_deadline.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

namespace wovenline {

ProcessTime ProcessTime::parse_text(std::string_view text) {
  uint64_t process_id = 0;
  int64_t microseconds = 0;
  if (!(std::istringstream(std::string(text)) >> process_id >> microseconds)) return {};
  return {process_id, std::clamp(Instant{Duration{microseconds}}, kDistantPast, kNever)};
}

std::string ProcessTime::to_string() const { return fmt::format("{} {}", process_id, time.time_since_epoch().count()); }

}  // namespace wovenline
