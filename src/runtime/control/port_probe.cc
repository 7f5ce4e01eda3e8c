#include "runtime/control/port_probe.h"

#include <linux/errqueue.h>

#include <algorithm>
#include <cstring>
#include <optional>

#include "net/socket_calls.h"

namespace wovenline {
namespace {

// The socket queues its ICMP errors. It is not open after a failure.
FileDescriptor connect_socket(const SocketAddress& address, int type) {
  FileDescriptor socket = open_socket(get_family(address.ip), type);
  const KernelAddress target = to_kernel_address(address, get_family(address.ip));
  const bool queues_errors = address.ip.is_ipv4() ? set_socket_option(socket.get(), IPPROTO_IP, IP_RECVERR, 1)
                                                  : set_socket_option(socket.get(), IPPROTO_IPV6, IPV6_RECVERR, 1);
  if (!queues_errors || (connect(socket.get(), &target.generic, target.get_size()) < 0 && errno != EINPROGRESS))
    return {};
  return socket;
}

bool read_is_refused(const FileDescriptor& socket) {
  int error = 0;
  socklen_t size = sizeof error;
  return getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size) == 0 && error == ECONNREFUSED;
}

std::optional<IpAddress> read_icmp_error_source(const FileDescriptor& socket) {
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(sock_extended_err) + sizeof(KernelAddress))> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  if (recvmsg(socket.get(), &message, MSG_ERRQUEUE) < 0) return std::nullopt;
  KernelAddress source{};
  std::memcpy(&source, control.data() + CMSG_LEN(sizeof(sock_extended_err)), sizeof source);
  return from_kernel_address(source).ip;
}

}  // namespace

PortProbe::PortProbe(const RelayContact& contact) {
  for (const SocketAddress& address : contact.addresses) {
    FileDescriptor tcp_socket = connect_socket(address, SOCK_STREAM);
    if (!tcp_socket.is_open()) continue;
    targets_.push_back({address.ip, std::move(tcp_socket), connect_socket(address, SOCK_DGRAM)});
    send(targets_.back().udp_socket.get(), "", 0, 0);
  }
}

ProbeResult PortProbe::read_result() {
  const auto has_tcp_reset = [](const Target& target) {
    return read_is_refused(target.tcp_socket) && !read_icmp_error_source(target.tcp_socket);
  };
  const auto has_udp_refusal = [](const Target& target) {
    return read_is_refused(target.udp_socket) && read_icmp_error_source(target.udp_socket) == target.ip;
  };
  if (targets_.empty() || !std::ranges::all_of(targets_, has_tcp_reset)) return ProbeResult::kInconclusive;
  return std::ranges::all_of(targets_, has_udp_refusal) ? ProbeResult::kClosed : ProbeResult::kTcpRefused;
}

}  // namespace wovenline
