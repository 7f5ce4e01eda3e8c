#include "net/socket_source.h"

#include <algorithm>

#include "net/socket_calls.h"

namespace wovenline {

void SocketSource::reserve_sockets(int family, int type, int count) {
  for (; count > 0; --count) {
    FileDescriptor socket = take_socket(family, type);
    if (socket.is_open()) spare_sockets_.push_back({family, type, socket.get(), std::move(socket)});
  }
}

FileDescriptor SocketSource::take_socket(int family, int type) {
  if (is_configuring_) {
    FileDescriptor socket = open_socket(family, type);
    if (socket.is_open()) configure_socket_(socket.get());
    return socket;
  }
  for (SpareSocket& spare : spare_sockets_) {
    if (spare.family == family && spare.type == type && spare.socket.is_open()) return std::move(spare.socket);
  }
  return {};
}

void SocketSource::release_socket(FileDescriptor socket) {
  const auto spare = std::ranges::find(spare_sockets_, socket.get(), &SpareSocket::fd);
  if (spare == spare_sockets_.end()) return;
  if (disconnect_socket(socket.get()) || spare->type == SOCK_DGRAM) {
    spare->socket = std::move(socket);
  } else {
    spare_sockets_.erase(spare);
  }
}

bool SocketSource::bind_to_ip(int fd, const IpAddress& ip) const {
  const KernelAddress address = to_kernel_address({ip}, get_family(ip));
  return bind(fd, &address.generic, address.get_size()) == 0 ||
         (!is_configuring_ && has_socket_error(kErrorAlreadyBound));
}

}  // namespace wovenline
