// Conversions and small wrappers around the socket system calls.
#pragma once

#include <array>

#include "common/address.h"
#include "net/platform/socket.h"

namespace wovenline {

union KernelAddress {
  sockaddr generic;
  sockaddr_in ipv4;
  sockaddr_in6 ipv6;

  socklen_t get_size() const { return generic.sa_family == AF_INET ? sizeof ipv4 : sizeof ipv6; }
};

#ifdef __linux__
// What one msghdr points to.
struct MessageStorage {
  iovec payload;
  KernelAddress address;
  // The largest set: packet information, a segment size and a timestamp.
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(int)) +
                                           CMSG_SPACE(sizeof(timeval))> control;
};
#endif

inline int get_family(const IpAddress& ip) { return ip.is_ipv4() ? AF_INET : AF_INET6; }

// With family AF_INET6, an IPv4 address takes its mapped form.
KernelAddress to_kernel_address(const SocketAddress& address, int family);
SocketAddress from_kernel_address(const KernelAddress& address);

// False for AF_INET6 on a kernel that was built or booted without IPv6.
inline bool has_kernel_support(int family) {
  return open_socket(family, SOCK_DGRAM).is_open() || !has_socket_error(kErrorFamilyUnsupported);
}
// These two throw std::system_error, naming address.
void bind_socket(int fd, const SocketAddress& address);
FileDescriptor open_tcp_listener(const SocketAddress& address);
SocketAddress get_bound_address(int fd);

}  // namespace wovenline
