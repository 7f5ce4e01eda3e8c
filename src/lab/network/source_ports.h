// The UDP ports of a node without real sockets.
#pragma once

#include <optional>
#include <vector>

#include "common/datagram.h"

namespace wovenline {

// Maps NetworkPath::network_id and NetworkPath::port_index to port numbers below kPortCount. Port 0 is open at first.
class SourcePorts {
 public:
  static constexpr uint8_t kPortCount = 64;

  // Opens an unused port at the first use. Throws std::length_error if all are open.
  uint8_t get_port(const NetworkPath& path);
  void close_port(uint8_t network_id, uint8_t port_index);
  // The path of a datagram that arrives from remote at port, or nullopt if that is closed.
  std::optional<NetworkPath> find_path(uint8_t port, const SocketAddress& remote) const;

 private:
  struct OpenPort {
    uint8_t network_id = 0;
    uint8_t port_index = 0;
    uint8_t port = 0;
  };

  std::vector<OpenPort> open_ports_{OpenPort{}};
  uint8_t last_port_ = 0;
};

}  // namespace wovenline
