// Tells a stopped relay from a partitioned one: only the host of the first answers that the relay's ports are closed.
#pragma once

#include <vector>

#include "control/relay_registry.h"
#include "net/file_descriptor.h"

namespace wovenline {

// One TCP connection attempt and one empty UDP datagram to each address of a relay. No method blocks.
class PortProbe {
 public:
  explicit PortProbe(const RelayContact& contact);

  // kClosed if all have been refused as by a host without a socket at the address: TCP with a reset, UDP with an ICMP
  // error from that address. A router's firewall answers from its own, and a plain reject rule answers TCP with an ICMP
  // error too. An address to which this host has no route is left out, unless all are. Consumes the sockets' errors.
  ProbeResult read_result();

 private:
  struct Target {
    IpAddress ip;
    FileDescriptor tcp_socket;
    FileDescriptor udp_socket;
  };

  std::vector<Target> targets_;
};

}  // namespace wovenline
