#pragma once

#include <sys/types.h>

#include <optional>

#include "common/address.h"

namespace wovenline {

// The user of this host whose established TCP socket connects source to destination; nullopt if there is none.
// Throws std::system_error.
std::optional<uid_t> find_socket_owner(const SocketAddress& source, const SocketAddress& destination);

}  // namespace wovenline
