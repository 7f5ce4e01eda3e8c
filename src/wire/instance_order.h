// The order of a participant's instances. An instance is one opening of its ticket (docs/instances.md).
#pragma once

#include <compare>

#include "wire/message_fields.h"

namespace wovenline {

// Random, and not 0.
using InstanceId = uint32_t;

// An instance stops only for one of a higher rank, so the highest survives even if relays disagree on the newest.
struct InstanceRank {
  // Starts at 0. Only the instance itself raises it, when it is offered a higher one.
  uint32_t generation = 0;
  InstanceId id = 0;

  auto operator<=>(const InstanceRank&) const = default;
  auto tie_fields() { return std::tuple(field<1>(generation), field<2>(id)); }
};

// When an instance started, on the local clock. The bounds follow from causality, so a message that has waited in a
// socket widens them but cannot move them.
struct StartBounds {
  Instant earliest = kDistantPast;
  Instant latest = kNever;

  bool is_known() const { return earliest > kDistantPast; }

  // The instance had run for uptime, rounded down to a millisecond, at some time from start_time to end_time.
  // start_time may be kDistantPast.
  void add_sample(Instant start_time, Duration uptime, Instant end_time) {
    const StartBounds sample{start_time == kDistantPast ? kDistantPast : start_time - uptime - 1ms, end_time - uptime};
    *this = {std::max(earliest, sample.earliest), std::min(latest, sample.latest)};
    // One of the two clocks has drifted or stood still.
    if (earliest > latest) earliest = latest = earliest == sample.earliest ? sample.earliest : sample.latest;
  }
};

// A time in the life of an instance. No wall clock is involved, because those of relays need not agree.
struct InstanceTime {
  InstanceId instance_id = 0;
  Duration uptime{};
  // An estimate, which orders only the times of different instances.
  Instant local_time = kDistantPast;

  bool is_after(const InstanceTime& other) const {
    return instance_id == other.instance_id ? uptime > other.uptime : local_time > other.local_time;
  }
};

}  // namespace wovenline
