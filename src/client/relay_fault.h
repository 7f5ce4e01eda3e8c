#pragma once

#include <cstdint>

namespace wovenline {

// What speaks against a relay as a caller's primary. Each fault outweighs all lower ones together, so a set of them is
// also the relay's score, and lower is better.
enum RelayFault : uint16_t {
  // It is not the relay on which the control nodes reserved the call.
  kFaultUnassigned = 1 << 0,
  // It is outside that relay's region.
  kFaultOutsideHomeRegion = 1 << 1,
  // Its route sheds or loses the audio, and the peer's own relay would need no route.
  kFaultLossyRoute = 1 << 2,
  // It is in another region, and its link and its route together miss the deadline.
  kFaultLongPath = 1 << 3,
  // The way to it is slow or lossy beyond the caller's last mile.
  kFaultSlowLink = 1 << 4,
  // The callers receive each other through other relays, but not through it.
  kFaultNotCarrying = 1 << 5,
  // It is short of CPU. This keeps callers from coming, and only one whose call it sheds leaves.
  kFaultOverloaded = 1 << 6,
  kFaultDraining = 1 << 7,
  kFaultNoRoute = 1 << 8,
  // It acknowledges packets but does not echo them.
  kFaultBlackHole = 1 << 9,
  // It does not acknowledge.
  kFaultSilent = 1 << 10,
};

using RelayScore = uint16_t;

// The faults that do no harm to the call.
inline constexpr RelayScore kPlacementFaults = kFaultUnassigned | kFaultOutsideHomeRegion;

}  // namespace wovenline
