// Tells a stopped relay from a partitioned one: only the host of the first answers that the relay's ports are closed.
#pragma once

#include "common/address.h"
#include "net/file_descriptor.h"

namespace wovenline {

// One TCP connection attempt and one empty UDP datagram. No method blocks.
class PortProbe {
 public:
  explicit PortProbe(const SocketAddress& address);

  // Whether both have been refused as by a host without a socket at the address: TCP with a reset, UDP with an ICMP
  // error from that address. A router's firewall answers from its own, and a plain reject rule answers TCP with an ICMP
  // error too. Consumes the sockets' errors.
  bool read_is_closed();

 private:
  IpAddress ip_;
  FileDescriptor tcp_socket_;
  FileDescriptor udp_socket_;
};

}  // namespace wovenline
