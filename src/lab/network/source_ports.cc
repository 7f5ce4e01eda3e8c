#include "lab/network/source_ports.h"

#include <stdexcept>

namespace wovenline {

uint8_t SourcePorts::get_port(const NetworkPath& path) {
  for (const OpenPort& open : open_ports_) {
    if (open.network_id == path.network_id && open.port_index == path.port_index) return open.port;
  }
  if (open_ports_.size() == kPortCount)
    throw std::length_error("a node opens more than " + std::to_string(kPortCount) + " UDP ports");
  do {
    last_port_ = (last_port_ + 1) % kPortCount;
  } while (find_path(last_port_, {}));
  open_ports_.push_back({path.network_id, path.port_index, last_port_});
  return last_port_;
}

void SourcePorts::close_port(uint8_t network_id, uint8_t port_index) {
  std::erase_if(open_ports_,
                [&](const OpenPort& open) { return open.network_id == network_id && open.port_index == port_index; });
}

std::optional<NetworkPath> SourcePorts::find_path(uint8_t port, const SocketAddress& remote) const {
  const auto open = std::ranges::find(open_ports_, port, &OpenPort::port);
  if (open == open_ports_.end()) return std::nullopt;
  return NetworkPath{.remote = remote, .network_id = open->network_id, .port_index = open->port_index};
}

}  // namespace wovenline
