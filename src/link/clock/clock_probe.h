// The message with which neighbouring relays compare their clocks.
#pragma once

#include <optional>

#include "common/bytes.h"
#include "link/clock/offset_interval.h"

namespace wovenline {

inline constexpr size_t kClockProbeSize = 40;

// What a relay states about mesh time, as offsets from one monotonic clock.
struct ClockClaim {
  Duration estimate{};
  OffsetInterval interval;
  // The relay's wall clock minus its estimate, to a millisecond. It saturates at 24 days.
  Duration wall_clock_deviation{};
  // Increases when a relay deliberately changes the time scale. A newer generation overrides any vote.
  uint16_t generation = 0;
  // The share of the relay's neighbours that agree with it.
  uint8_t support_percent = 0;
  // Neighbours have confirmed this clock for some time, so it outweighs those of relays that have just started.
  bool is_established = false;
};

struct ClockProbe {
  struct Echo {
    // The send_time of the newest probe from the receiver.
    Instant send_time;
    // From that probe's arrival to this one's departure.
    Duration hold_time{};
  };

  // On the sender's monotonic clock, as are the offsets of claim.
  Instant send_time;
  std::optional<Echo> echo;
  // Absent if its interval is too wide for the format.
  std::optional<ClockClaim> claim;
  bool requests_reply = false;
};

// The claim's interval is rounded outward.
void write_clock_probe(ByteWriter& writer, const ClockProbe& probe);
std::optional<ClockProbe> read_clock_probe(Bytes bytes);

}  // namespace wovenline
