// The socket addresses of simulated nodes.
#pragma once

#include "lab/simulator/engine/datagram_pool.h"

namespace wovenline {

// An IPv4 address holds the node's index in its low 23 bits, then 5 bits of the generation, so that a rebind changes
// both the IP address and the port, and then the network.
inline constexpr uint32_t kNodeIndexBits = 23;
inline constexpr uint32_t kNetworkIndexShift = 28;
inline constexpr uint32_t kSimulatedNetwork = 0x20000000;
inline constexpr uint16_t kFirstSimulatedPort = 7000;
// With SourcePorts::kPortCount, it fills half of the port range. Later rebind events reuse generations.
inline constexpr uint16_t kGenerationCount = 512;

inline SocketAddress to_socket_address(NodeAddress address) {
  return {IpAddress::from_ipv4(kSimulatedNetwork | address.network_index << kNetworkIndexShift |
                               (address.generation % 32) << kNodeIndexBits | address.node),
          static_cast<uint16_t>(kFirstSimulatedPort + address.port * kGenerationCount + address.generation)};
}

inline NodeAddress to_node_address(const SocketAddress& address) {
  const uint16_t port_offset = address.port - kFirstSimulatedPort;
  return {address.ip.to_ipv4() % (1U << kNodeIndexBits), static_cast<uint16_t>(port_offset % kGenerationCount),
          static_cast<uint8_t>(address.ip.to_ipv4() >> kNetworkIndexShift & 1),
          static_cast<uint8_t>(port_offset / kGenerationCount)};
}

}  // namespace wovenline
