// Connects TCP clients to an HTTP server on a Unix socket, depending on the header of each connection's first request.
#pragma once

#include <functional>
#include <memory>

#include "common/address.h"
#include "net/file_descriptor.h"
#include "runtime/http/http_message.h"

namespace wovenline {

enum class ProxyAccess : uint8_t {
  // The client gets status 401.
  kRefused,
  // The proxy responds with the result of build_own_body, and then checks the client's next request.
  kOwnResponse,
  // The server gets a GET of the request's target, and no other byte of the client.
  kSingleGet,
  // All bytes pass, in both directions.
  kUnrestricted,
};

// The functions run on the proxy's thread. If one throws, the connection is closed.
struct HttpProxyConfig {
  // A wildcard listens on both IP families.
  SocketAddress address;
  std::function<ProxyAccess(const HttpRequest&, int client_fd)> check_header;
  std::function<std::string(const HttpRequest&)> build_own_body;
  std::function<FileDescriptor()> connect_to_server;
};

class HttpProxy {
 public:
  // Throws std::system_error if it cannot listen on config.address.
  explicit HttpProxy(HttpProxyConfig config);
  // Closes all connections.
  ~HttpProxy();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline
