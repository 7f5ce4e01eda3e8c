// Multiplexed callers have no sockets. Each thread of the load generator exchanges their datagrams with the emulator
// over one RecordStream, at kLabCallerStreamPort.
#pragma once

#include "common/address.h"
#include "common/units.h"

namespace wovenline {

struct CallerStreamHeader {
  // Toward the emulator: when the caller sent the datagram, on the monotonic clock.
  Instant send_time;
  uint32_t caller_index = 0;
  // The advertised address.
  SocketAddress relay;
  uint16_t payload_size = 0;
};

}  // namespace wovenline
