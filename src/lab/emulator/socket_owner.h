// Finds the process behind a loopback TCP connection. Programs such as etcd dial without binding a source address, so
// the address alone does not tell which node is calling.
#pragma once

#include <sys/types.h>

#include <optional>

#include "common/address.h"

namespace wovenline {

// The inode of the IPv4 TCP socket that is bound to local and connected to remote; nullopt once it is closed.
std::optional<ino_t> find_tcp_socket_inode(const SocketAddress& local, const SocketAddress& remote);

}  // namespace wovenline
