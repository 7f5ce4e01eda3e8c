// An asynchronous HTTP/1.1 server with keep-alive, on Boost.Beast.
#pragma once

#include <functional>
#include <memory>

#include "common/address.h"
#include "common/units.h"
#include "runtime/http/http_message.h"

namespace wovenline {

struct HttpServerConfig {
  // Port 0 selects a free port.
  SocketAddress address;
  size_t thread_count = 1;
  std::optional<TlsFiles> tls;
  // A larger body gets 413, and a header over 16 KiB gets 431, both from make_error_response.
  size_t max_body_size = 64 << 10;
  // Further connections are closed at once.
  size_t max_connection_count = 16384;
  // For the TLS handshake, for reading each whole request (idle time included) and for writing each response.
  Duration io_timeout = 60s;
  // A request that the handler has not answered by then gets 503.
  Duration handler_timeout = 30s;
};

// Sends the response. It may be called from any thread, even after the server is gone; only the first call counts.
using HttpResponder = std::function<void(HttpResponse)>;
// Runs on a server thread and must not block. An InputError from it gives 400, and any other exception 500.
using HttpHandler = std::function<void(HttpRequest, HttpResponder)>;

class HttpServer {
 public:
  // Listens and starts the threads. Throws std::system_error if it cannot bind, and InputError for bad TLS files.
  HttpServer(const HttpServerConfig& config, HttpHandler handler);
  // Closes all connections and joins the threads.
  ~HttpServer();

  SocketAddress get_local_address() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline
