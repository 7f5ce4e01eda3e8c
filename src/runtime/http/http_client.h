// An asynchronous HTTP/1.1 client with a keep-alive connection pool per origin, on Boost.Beast.
#pragma once

#include <functional>
#include <memory>

#include "common/address.h"
#include "common/units.h"
#include "runtime/http/http_message.h"

namespace wovenline {

struct HttpUrl {
  bool uses_tls = false;
  // A name or an IP address, without brackets.
  std::string host;
  uint16_t port = 0;
  // Empty or starting with a slash, and without a trailing slash.
  std::string path;

  // Accepts http[s]://HOST[:PORT][/PATH].
  static std::optional<HttpUrl> parse_text(std::string_view text);
  // True for "localhost" and loopback IP addresses.
  bool is_loopback() const;
};

// A GET with which a client authenticates a server that has no TLS.
struct ServerChallenge {
  std::string target;
  // Returns why the response's body is no proof, or an empty string.
  std::function<std::string(std::string_view body)> find_error;
};

// urls are the base URL without a trailing slash, and the URL of the connection's remote address.
using ChallengeFactory = std::function<ServerChallenge(const std::vector<std::string>& urls)>;

struct HttpClientConfig {
  // For https URLs. The server's certificate must match the URL's host.
  TlsFiles tls;
  // The source address of connections.
  std::optional<IpAddress> bind_ip;
  // Each connection carries one request at a time; further requests wait, within their timeouts.
  size_t max_connections_per_origin = 64;
  size_t max_waiting_requests_per_origin = 65536;
  size_t max_body_size = 64 << 20;
  // If set, a connection to an http URL carries no request until its server has passed the challenge.
  ChallengeFactory create_challenge;
};

struct HttpResult {
  // nullopt after a connection error or a timeout; error then names the cause.
  std::optional<HttpResponse> response;
  std::string error;
  // False only if the server cannot have seen the request.
  bool may_have_been_sent = false;
  bool has_failed_challenge = false;

  bool has_status(int status) const { return response && response->status == status; }
};

// Thread-safe. It owns one thread, and one more for each name lookup. It never retries or follows a redirect.
class HttpClient {
 public:
  using Callback = std::function<void(HttpResult)>;

  // Throws InputError for bad TLS files.
  explicit HttpClient(const HttpClientConfig& config = {});
  // Joins the thread. The callbacks of unfinished requests are destroyed without being called.
  ~HttpClient();

  // Requests base_url followed by request.target. timeout covers everything from now to the end of the response.
  // callback runs once, on the client's thread, and must not block.
  void send_request(const std::string& base_url, HttpRequest request, Duration timeout, Callback callback);
  // Blocks for the result, so it must not be called from a callback.
  HttpResult fetch_response(const std::string& base_url, HttpRequest request, Duration timeout);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wovenline
