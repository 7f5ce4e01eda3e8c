// What a relay saves for its next process on the same monotonic clock.
#pragma once

#include "clock/host_clock.h"
#include "clock/link_clock.h"
#include "common/ids.h"

namespace wovenline {

// How often a relay saves its clock's state. An older state is as valid, but its intervals are wider.
inline constexpr Duration kClockStateInterval = 5s;

// The reboot across which a trunk has, or has had, a baseline.
enum class BaselineOrigin : uint8_t { kNone, kLocalReboot, kRemoteReboot };

// The clock of a trunk. It outlives the trunk's lanes.
struct TrunkClockState {
  RelayId neighbour = kNoRelay;
  // 0 until the neighbour has named its clock.
  uint32_t remote_clock_id = 0;
  // When the neighbour's last probe arrived.
  Instant receive_time;
  LinkClock clock;
  BaselineOrigin baseline_origin = BaselineOrigin::kNone;
  // UTC minus the neighbour's clock, by its kernel.
  std::optional<UtcInterval> kernel_report;
  StepTracker kernel_steps;

  auto tie_fields() {
    return std::tuple(field<1>(neighbour), field<2>(remote_clock_id), field<3>(receive_time), field<4>(clock),
                      field<5>(baseline_origin), field<6>(kernel_report), field<7>(kernel_steps));
  }
};

struct ClockState {
  // 0 if the state names no clock.
  uint32_t clock_id = 0;
  Instant save_time;
  HostClock host;
  std::vector<TrunkClockState> trunks;

  auto tie_fields() { return std::tuple(field<1>(clock_id), field<2>(save_time), field<3>(host), field<4>(trunks)); }
};

ByteVector encode_clock_state(const ClockState& state);
// An empty state if bytes are malformed, or were saved after now.
ClockState decode_clock_state(Bytes bytes, Instant now);
// Converts the state of release 0.2 to the input of decode_clock_state. Empty if bytes are malformed.
ByteVector convert_released_clock_state(Bytes bytes);

}  // namespace wovenline
