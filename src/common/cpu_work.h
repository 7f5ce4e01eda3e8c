// What each kind of work costs a relay. The CPU budget and the simulator's CPU model both read this table.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

namespace wovenline {

using CpuTime = std::chrono::duration<double, std::micro>;

enum class CpuWork : uint8_t {
  // One iteration of a worker's loop, with its wake-up and the cache misses after it.
  kPass,
  // Messages through the kernel, each of one or more datagrams, and their bytes in either direction.
  kReceivedMessage,
  kSentMessage,
  kByte,
  kForwardedPacket,
  // The rest is recovery work, which draws on the RecoveryBudget. A copy includes its share of a message.
  kCopy,
  kDetour,
  // One link that a path search examines.
  kSearchedLink,
  // Building or authenticating one hello.
  kHello,
  // Deriving keys and creating the session.
  kHandshake,
  // Publishing a caller's location at three relays, and their replies.
  kRendezvous,
};

// bench/cpu/calibrate.py measures these on real processes (docs/cpu.md). The costs of a copy, a detour, a hello and a
// rendezvous are estimates.
constexpr CpuTime get_cpu_cost(CpuWork work) {
  constexpr std::array kMicroseconds{113.0, 1.9, 7.5, 0.0004, 1.8, 4.0, 4.0, 0.24, 3.0, 59.0, 30.0};
  return CpuTime{kMicroseconds[static_cast<size_t>(work)]};
}

}  // namespace wovenline
