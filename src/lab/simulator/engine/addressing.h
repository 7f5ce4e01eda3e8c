// The socket addresses of simulated nodes.
#pragma once

#include "lab/simulator/engine/datagram_pool.h"

namespace wovenline {

// An IPv4 address holds the node's index in its low 23 bits, and 5 bits of the generation, so that a rebind changes
// both the IP address and the port.
inline constexpr uint32_t kNodeIndexBits = 23;
inline constexpr uint32_t kSimulatedNetwork = 0x20000000;
inline constexpr uint16_t kFirstSimulatedPort = 7000;

inline SocketAddress to_socket_address(NodeAddress address) {
  return {IpAddress::from_ipv4(kSimulatedNetwork | (address.generation % 32) << kNodeIndexBits | address.node),
          static_cast<uint16_t>(kFirstSimulatedPort + address.generation)};
}

inline NodeAddress to_node_address(const SocketAddress& address) {
  return {address.ip.to_ipv4() % (1U << kNodeIndexBits), static_cast<uint16_t>(address.port - kFirstSimulatedPort)};
}

}  // namespace wovenline
