#include "runtime/relay/worker_sockets.h"

#include "net/socket_calls.h"
#include "runtime/support/logging.h"
#include "wire/datagram_header.h"

namespace wovenline {

void select_ip_families(RelayProcessConfig& config) {
  if (config.listen_addresses.size() > 1 && !has_kernel_support(AF_INET6)) {
    log_warning("the kernel has no IPv6, so the relay uses IPv4 only");
    std::erase_if(config.listen_addresses, [](const SocketAddress& address) { return !address.ip.is_ipv4(); });
    auto& advertised = config.relay.self.addresses;
    if (advertised.size() > 1) advertised = {advertised[0].ip.is_ipv4() ? advertised[0] : advertised[1]};
  }
  config.relay.has_ipv4 = config.relay.has_ipv6 = false;
  for (const SocketAddress& address : config.listen_addresses) {
    (address.ip.is_ipv4() ? config.relay.has_ipv4 : config.relay.has_ipv6) = true;
  }
  // A warning, because a NAT may translate between the families.
  for (const SocketAddress& address : config.relay.self.addresses) {
    if (address.ip.is_ipv4() ? config.relay.has_ipv4 : config.relay.has_ipv6) continue;
    log_warning("no listen address has the IP family of an advertised address", {{"address", address.to_string()}});
  }
}

std::vector<UdpSockets> open_worker_sockets(const RelayProcessConfig& config) {
  std::vector<UdpSockets> worker_sockets(config.relay.worker_count);
  for (const SocketAddress& address : config.listen_addresses) {
    UdpSocketOptions options = config.socket_options;
    options.address = address;
    // SO_REUSEPORT would silently share the port with another relay; an exclusive bind fails if there is one.
    const size_t granted_size = UdpSocket(options).get_receive_buffer_size();
    if (granted_size < UdpSocketOptions{}.buffer_size ||
        (granted_size < options.buffer_size && options.buffer_size != kDefaultRelayBufferSize)) {
      log_warning(
          "the receive buffer is small, so bursts may be dropped; raise net.core.rmem_max and socket_buffer_bytes",
          {{"granted_bytes", granted_size}, {"requested_bytes", options.buffer_size}});
    }
    options.reuse_port = worker_sockets.size() > 1;
    for (UdpSockets& sockets : worker_sockets) sockets.push_back(std::make_unique<UdpSocket>(options));
    if (options.reuse_port &&
        !worker_sockets[0].back()->attach_steering_program(kSteeringByteOffset, worker_sockets.size(), kWireVersion)) {
      log_warning("the kernel refused the steering program, so datagrams are copied between workers");
    }
    log_info("listening", {{"address", address.to_string()}, {"workers", worker_sockets.size()}});
  }
  return worker_sockets;
}

}  // namespace wovenline
