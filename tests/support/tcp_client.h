// A TCP client for bytes that an HTTP client would not send.
#pragma once

#include "net/poller.h"
#include "net/socket_calls.h"

namespace wovenline {

inline FileDescriptor connect_and_send(const SocketAddress& server, const std::string& text) {
  FileDescriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const KernelAddress address = to_kernel_address(server, AF_INET);
  check_system_call(connect(connection.get(), &address.generic, address.get_size()), "connect");
  check_system_call(send(connection.get(), text.data(), text.size(), MSG_NOSIGNAL), "send");
  return connection;
}

// Returns everything up to the server's close, or "timeout" if nothing arrives within 20 s.
inline std::string receive_until_close(const FileDescriptor& connection) {
  if (!wait_until_readable(connection.get(), 20s)) return "timeout";
  std::string reply(4096, '\0');
  reply.resize(check_system_call(recv(connection.get(), reply.data(), reply.size(), MSG_WAITALL), "recv"));
  return reply;
}

}  // namespace wovenline
