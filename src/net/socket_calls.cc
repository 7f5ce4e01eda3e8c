#include "net/socket_calls.h"

namespace wovenline {

KernelAddress to_kernel_address(const SocketAddress& address, int family) {
  KernelAddress result;
  if (family == AF_INET) {
    result.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    result.ipv4.sin_addr.s_addr = htonl(address.ip.to_ipv4());
  } else {
    result.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&result.ipv6.sin6_addr, address.ip.bytes.data(), address.ip.bytes.size());
  }
  return result;
}

SocketAddress from_kernel_address(const KernelAddress& address) {
  if (address.generic.sa_family == AF_INET) {
    return {IpAddress::from_ipv4(ntohl(address.ipv4.sin_addr.s_addr)), ntohs(address.ipv4.sin_port)};
  }
  SocketAddress result{.port = ntohs(address.ipv6.sin6_port)};
  std::memcpy(result.ip.bytes.data(), &address.ipv6.sin6_addr, result.ip.bytes.size());
  return result;
}

void bind_socket(int fd, const SocketAddress& address) {
  const std::string operation = "cannot bind " + address.to_string();
  const KernelAddress kernel_address = to_kernel_address(address, get_family(address.ip));
  check_system_call(bind(fd, &kernel_address.generic, kernel_address.get_size()), operation);
}

FileDescriptor open_tcp_listener(const SocketAddress& address) {
  const std::string operation = "cannot listen on TCP " + address.to_string();
  FileDescriptor listener = open_socket(get_family(address.ip), SOCK_STREAM);
  const int fd = check_system_call(listener.get(), operation);
  set_socket_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  if (!address.ip.is_ipv4()) set_socket_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, 1);
  bind_socket(fd, address);
  check_system_call(listen(fd, SOMAXCONN), operation);
  return listener;
}

SocketAddress get_bound_address(int fd) {
  KernelAddress address{};
  socklen_t size = sizeof address;
  check_system_call(getsockname(fd, &address.generic, &size), "getsockname");
  return from_kernel_address(address);
}

}  // namespace wovenline
