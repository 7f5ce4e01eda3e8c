// The message with which neighbouring relays compare their clocks.
#pragma once

#include <optional>

#include "clock/offset_interval.h"
#include "common/bytes.h"

namespace wovenline {

// With a baseline and its error; 46 bytes without.
inline constexpr size_t kMaxClockProbeSize = 70;

// What a relay states about mesh time, as offsets from one relay's local clock.
struct ClockClaim {
  Duration estimate{};
  // Contains UTC. Absent if no kernel vouches for the relay's clock.
  std::optional<OffsetInterval> interval;
  // The interval comes from a neighbour of the relay, and not from its own kernel.
  bool is_derived = false;
  // The relay has finished its start-up wait. Before that, interval is its kernel's unchecked report.
  bool is_ready = false;
  // The relay uses another time than interval, or none.
  bool is_outvoted = false;
  // The step of the relay's wall clock that it has not accepted, to a millisecond. It saturates at kMaxClaimedStep.
  Duration step_distance{};
  // Most neighbours share that step, and it is so old that the relay begins to follow it within 10 s.
  bool is_step_due = false;
  // The relay gives its callers notice of that step.
  bool is_step_announced = false;

  bool is_from_own_kernel() const { return interval && !is_derived && is_ready; }
};

inline constexpr Duration kMaxClaimedStep = std::chrono::milliseconds{INT32_MAX};

struct ClockProbe {
  struct Echo {
    // The send_time of the newest probe from the receiver.
    Instant send_time;
    // From that probe's arrival to this one's departure.
    Duration hold_time{};
  };

  // On the sender's local clock, as are the offsets of claim.
  Instant send_time;
  std::optional<Echo> echo;
  ClockClaim claim;
  bool requests_reply = false;
  // For how much longer no relay may claim a proof, because two majorities disagree. Whole seconds, up to 255.
  Duration dispute_duration{};
  // From minus the delay to the sender to plus the delay to the receiver, by the two relays' estimates when the
  // receiver last used its own kernel. Sent only while it does not.
  std::optional<OffsetInterval> baseline;
  // UTC minus the receiver's estimate at that time, by its kernel, beyond the least error bound.
  OffsetInterval baseline_error;
};

// Omits an interval that is wider than kMaxProvenWidth.
void write_clock_probe(ByteWriter& writer, const ClockProbe& probe);
std::optional<ClockProbe> read_clock_probe(Bytes bytes);

}  // namespace wovenline
