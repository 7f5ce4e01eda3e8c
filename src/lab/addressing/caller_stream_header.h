// Multiplexed callers have no sockets. Each thread of the load generator exchanges their datagrams with the emulator
// over one RecordStream, on a Unix socket.
#pragma once

#include "common/address.h"
#include "common/units.h"

namespace wovenline {

// With multiplexed callers, each thread of the emulator and of the load generator runs this often. Waking a thread of
// a virtual machine costs as much as several datagrams (journal/emulator.md).
inline constexpr Duration kMultiplexedPassInterval = 1ms;

struct CallerStreamHeader {
  // Toward the emulator: when the caller sent the datagram, on the monotonic clock.
  Instant send_time;
  uint32_t caller_index = 0;
  // The advertised address.
  SocketAddress relay;
  uint16_t payload_size = 0;
  // Of the caller. The port is from SourcePorts.
  uint8_t network_index = 0;
  uint8_t port = 0;
};

}  // namespace wovenline
