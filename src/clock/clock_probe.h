// The message with which neighbouring relays compare their clocks.
#pragma once

#include <optional>

#include "clock/offset_interval.h"
#include "common/bytes.h"
#include "common/ids.h"

namespace wovenline {

// With a baseline; 46 bytes without.
inline constexpr size_t kMaxClockProbeSize = 58;
// The largest scale_age that the format holds.
inline constexpr Duration kMaxScaleAge = 100ms * UINT16_MAX;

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
  // How long relays have shared this time scale. An older scale overrides generations and votes, since callers already
  // depend on it.
  Duration scale_age{};
  // The interval is about as narrow as that of a trusted wall clock.
  bool is_precise = false;
  // The relay's kernel reports that NTP keeps its wall clock synchronized.
  bool is_synchronized = false;
  TimeScaleId scale = kUnnamedTimeScale;
};

// Where a relay saw a neighbour's estimate while that was precise, as offsets from the relay's own monotonic clock.
struct LinkBaseline {
  // From the estimate minus the incoming delay to the estimate plus the outgoing delay.
  OffsetInterval window;
  // From the link's jitter, and from the drift of the monotonic clock since the measurement.
  Duration error{};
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
  // The sender's baseline of the receiver. It is sent only with a claim.
  std::optional<LinkBaseline> baseline;
  bool requests_reply = false;
};

// The claim's interval is rounded outward.
void write_clock_probe(ByteWriter& writer, const ClockProbe& probe);
std::optional<ClockProbe> read_clock_probe(Bytes bytes);

}  // namespace wovenline
