// Connections and blocking HTTP requests to a Unix socket.
#pragma once

#include "net/file_descriptor.h"
#include "runtime/http/http_client.h"

namespace wovenline {

// Returns a non-blocking socket. path may be longer than a sockaddr_un. Throws std::system_error.
FileDescriptor connect_unix_socket(const std::filesystem::path& path);

// Uses a connection of its own, and sends none of request.headers.
HttpResult fetch_unix_socket_response(const std::filesystem::path& path, HttpRequest request, Duration timeout);

}  // namespace wovenline
