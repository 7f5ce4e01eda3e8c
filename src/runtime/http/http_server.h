// An asynchronous HTTP/1.1 server with keep-alive, on Boost.Beast.
#pragma once

#include <functional>
#include <memory>

#include "common/address.h"
#include "common/units.h"
#include "runtime/http/http_message.h"

namespace wovenline {

// What the server does with a request of which it has read only the header.
struct HeaderDecision {
  // If set, it is sent instead of reading the body and calling the handler.
  std::optional<HttpResponse> refusal;
  // Without a valid credential, a request may have no body, and its connection is among the first to be evicted.
  bool is_authenticated = false;
  // HttpServerConfig::max_body_size applies too.
  size_t max_body_size = SIZE_MAX;
  // Replaces HttpServerConfig::handler_timeout.
  std::optional<Duration> handler_timeout;
};

struct HttpServerConfig {
  // Port 0 selects a free port.
  SocketAddress address;
  size_t thread_count = 1;
  std::optional<TlsFiles> tls;
  // A larger body gets 413, and a header over 16 KiB or 256 fields gets 431, both from make_error_response.
  size_t max_body_size = 64 << 10;
  // At either limit, a new connection evicts an inactive one. The first is lowered to fit the limit on open files.
  size_t max_connection_count = 16384;
  // Those in a TLS handshake or without a credential so far, at up to 100 KiB each.
  size_t max_unauthenticated_count = 4096;
  // For all bodies over 16 KiB together, of unanswered requests and unread responses. Beyond it the answer is 503.
  size_t max_total_body_size = 128 << 20;
  // For the TLS handshake, for reading each whole request (idle time included) and for writing each response.
  Duration io_timeout = 60s;
  // A request that the handler has not answered by then gets 503.
  Duration handler_timeout = 30s;
  // Runs on a server thread and must neither block nor throw. By default every request counts as authenticated.
  std::function<HeaderDecision(const HttpRequest&)> check_header;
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
  // False while max_connection_count connections wait for the handler. Further ones are then closed at once.
  bool accepts_connections() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline
