// Gives a forwarded request a deadline on its receiver's clock. A request that is delayed on its way could otherwise
// undo changes that were acknowledged after its sender had answered 503.
#pragma once

#include <string>

#include "common/units.h"

namespace wovenline {

// In a request, the deadline. In a response, the receiver's time. Release 0.3.0 sends and checks neither.
inline constexpr std::string_view kProcessTimeHeader = "Wovenline-Process-Time";

// A reading of the monotonic clock of one process.
struct ProcessTime {
  // Random and not 0, unless the time is unknown.
  uint64_t process_id = 0;
  Instant time;

  // Malformed text gives an unknown time.
  static ProcessTime parse_text(std::string_view text);
  std::string to_string() const;
  // An unknown deadline has passed, and so has one of another process.
  bool is_past(const ProcessTime& deadline) const { return deadline.process_id != process_id || time > deadline.time; }
};

// A lower bound on another process's time, from its last response.
class RemoteClock {
 public:
  void record_response(Instant now, const ProcessTime& remote_time) {
    process_id_ = remote_time.process_id;
    offset_ = remote_time.time - now;
  }
  ProcessTime convert_time(Instant local_time) const { return {process_id_, local_time + offset_}; }

 private:
  uint64_t process_id_ = 0;
  Duration offset_{};
};

}  // namespace wovenline
