#include "runtime/control/port_probe.h"

#include <linux/errqueue.h>

#include <cstring>
#include <optional>

#include "net/socket_calls.h"

namespace wovenline {
namespace {

// The socket queues its ICMP errors. It is not open after a failure, so the port then does not count as closed.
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

PortProbe::PortProbe(const SocketAddress& address)
    : ip_(address.ip), tcp_socket_(connect_socket(address, SOCK_STREAM)) {
  if (tcp_socket_.is_open()) udp_socket_ = connect_socket(address, SOCK_DGRAM);
  if (udp_socket_.is_open()) send(udp_socket_.get(), "", 0, 0);
}

bool PortProbe::read_is_closed() {
  return read_is_refused(udp_socket_) && read_icmp_error_source(udp_socket_) == ip_ && read_is_refused(tcp_socket_) &&
         !read_icmp_error_source(tcp_socket_);
}

}  // namespace wovenline
