#pragma once

#include "link/rate/access/access_demand.h"
#include "link/rate/access/delivery_history.h"

namespace wovenline {

// Enough for acknowledgements and a third of the audio.
inline constexpr DataRate kMinAccessCapacity = DataRate::from_kbit_s(40);
inline constexpr DataRate kMaxAccessCapacity = DataRate::from_mbit_s(1000);
// The least capacity, as a multiple of the rate of audio, on which that audio drains its own queue.
inline constexpr double kAudioHeadroom = 1.2;
// Without a pulse, no estimate grows beyond this multiple of the rate in use.
inline constexpr double kMaxUntestedGain = 2.1;

// What one feedback shows, for the parts of AccessRateController. The references are valid during one call.
struct AccessMeasurement {
  Instant now;
  // Since the previous measurement, without silences.
  Duration elapsed{};
  const DeliveryHistory& history;
  const AccessDemand& demand;
  std::optional<QueuedSpan> span;
  // From the start of a pulse until its feedback.
  bool is_probing = false;

  // The share of time_constant that has elapsed.
  double get_step(Duration time_constant) const { return to_seconds(elapsed) / to_seconds(time_constant); }
};

}  // namespace wovenline
