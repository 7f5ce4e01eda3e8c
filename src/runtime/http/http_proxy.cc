#include "runtime/http/http_proxy.h"

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/write.hpp>
#include <sstream>

#include "net/socket_calls.h"
#include "runtime/http/connection_table.h"
#include "runtime/http/http_connection.h"

namespace wovenline {
namespace {

constexpr size_t kMaxConnectionCount = 192;
constexpr size_t kMaxUnauthenticatedCount = 32;
// For a connection without ProxyAccess::kUnrestricted. The others have the server's timeouts.
constexpr Duration kUnauthenticatedTimeout = 30s;
constexpr size_t kCopyBufferSize = 128 << 10;
constexpr std::string_view kRefusal = "HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";

struct ProxyState {
  HttpProxyConfig config;
  HttpConnectionTable connections{kMaxConnectionCount, kMaxUnauthenticatedCount};
};

class ProxyConnection final : public HttpConnection {
 public:
  ProxyConnection(TcpSocket client_socket, ProxyState& proxy)
      : HttpConnection(std::move(client_socket), nullptr),
        proxy_(proxy),
        server_socket_(socket.get_executor()),
        // No connection is ever kBusy, so the table has room.
        table_handle_(*proxy.connections.add_connection([this] { close_sockets(); })) {}
  ~ProxyConnection() override { proxy_.connections.remove_connection(table_handle_); }

  void read_header() {
    set_socket_option(socket.native_handle(), IPPROTO_TCP, TCP_NODELAY, 1);
    set_deadline(access_deadline_);
    parser_.emplace().body_limit(UINT64_MAX);
    read_bounded_header(*parser_, [this, self = shared_from_this()](const ErrorCode& error) {
      error || is_closed ? close_sockets() : check_header();
    });
  }

 private:
  void check_header() try {
    const auto& message = parser_->get();
    HttpRequest request{std::string(message.method_string()), std::string(message.target())};
    for (const auto& field : message) request.headers.emplace_back(field.name_string(), field.value());
    const ProxyAccess access = proxy_.config.check_header(request, socket.native_handle());
    if (access == ProxyAccess::kUnrestricted) return forward_connection();
    if (access == ProxyAccess::kRefused) {
      return asio::async_write(socket, asio::buffer(kRefusal),
                               [this, self = shared_from_this()](const ErrorCode&, size_t) { close_sockets(); });
    }
    proxy_.connections.set_phase(table_handle_, HttpConnectionPhase::kUnauthenticated);
    if (access == ProxyAccess::kOwnResponse) return send_own_response(proxy_.config.build_own_body(request));
    send_request("GET " + request.target + " HTTP/1.0\r\n\r\n", access);
  } catch (const std::exception&) {
    close_sockets();
  }

  void send_own_response(const std::string& body) {
    response_buffer_ = "HTTP/1.1 200 OK\r\nContent-Length: " + std::to_string(body.size()) + "\r\n\r\n" + body;
    asio::async_write(socket, asio::buffer(response_buffer_),
                      [this, self = shared_from_this()](const ErrorCode& error, size_t) {
                        error || is_closed ? close_sockets() : read_header();
                      });
  }

  void forward_connection() {
    proxy_.connections.set_phase(table_handle_, HttpConnectionPhase::kIdle);
    set_deadline(Clock::time_point::max());
    std::ostringstream bytes;
    bytes << parser_->get().base()
          << std::string_view(static_cast<const char*>(read_buffer.data().data()), read_buffer.size());
    send_request(bytes.str(), ProxyAccess::kUnrestricted);
  }

  void send_request(std::string bytes, ProxyAccess access) {
    server_socket_.assign({}, proxy_.config.connect_to_server().release_fd());
    request_buffer_ = std::move(bytes);
    asio::async_write(server_socket_, asio::buffer(request_buffer_),
                      [this, self = shared_from_this(), access](const ErrorCode& error, size_t) {
                        if (error) return close_sockets();
                        copy_stream(server_socket_, socket, response_buffer_);
                        if (access == ProxyAccess::kUnrestricted) copy_stream(socket, server_socket_, request_buffer_);
                      });
  }

  // The end of either direction closes both.
  template <typename Source, typename Target>
  void copy_stream(Source& source, Target& target, std::string& buffer) {
    buffer.resize(kCopyBufferSize);
    source.async_read_some(asio::buffer(buffer), [&, self = shared_from_this()](const ErrorCode& error, size_t size) {
      if (error) return close_sockets();
      asio::async_write(target, asio::buffer(buffer, size), [&, self](const ErrorCode& write_error, size_t) {
        write_error ? close_sockets() : copy_stream(source, target, buffer);
      });
    });
  }

  void handle_timeout() override { close_sockets(); }

  void close_sockets() {
    ErrorCode ignored_error;
    server_socket_.close(ignored_error);
    close_connection();
  }

  ProxyState& proxy_;
  asio::local::stream_protocol::socket server_socket_;
  const HttpConnectionTable::Handle table_handle_;
  const Clock::time_point access_deadline_ = Clock::now() + kUnauthenticatedTimeout;
  std::optional<http::request_parser<http::empty_body>> parser_;
  std::string request_buffer_;
  std::string response_buffer_;
};

}  // namespace

class HttpProxy::Implementation {
 public:
  explicit Implementation(HttpProxyConfig config) : state_{std::move(config)} {
    const SocketAddress& address = state_.config.address;
    add_listener(address);
    const IpAddress other_wildcard = *IpAddress::parse_text(address.ip.is_ipv4() ? "::" : "0.0.0.0");
    if (address.ip.is_unspecified() && has_kernel_support(get_family(other_wildcard)))
      add_listener({other_wildcard, address.port});
    for (Listener& listener : listeners_) thread_.post_task([this, &listener] { accept_connection(listener); });
  }

  ~Implementation() { thread_.join_thread(); }

 private:
  struct Listener {
    asio::ip::tcp::acceptor acceptor;
    asio::steady_timer retry_timer;
  };

  void add_listener(const SocketAddress& address) {
    const auto protocol = address.ip.is_ipv4() ? asio::ip::tcp::v4() : asio::ip::tcp::v6();
    listeners_.push_back({{thread_.get_context(), protocol, open_tcp_listener(address).release_fd()},
                          asio::steady_timer(thread_.get_context())});
  }

  void accept_connection(Listener& listener) {
    listener.acceptor.async_accept(thread_.get_context(), [this, &listener](const ErrorCode& error, TcpSocket socket) {
      if (!error) {
        std::make_shared<ProxyConnection>(std::move(socket), state_)->read_header();
        return accept_connection(listener);
      }
      listener.retry_timer.expires_after(kAcceptRetryInterval);
      listener.retry_timer.async_wait([this, &listener](const ErrorCode&) { accept_connection(listener); });
    });
  }

  ProxyState state_;
  IoThread thread_;
  std::list<Listener> listeners_;
};

HttpProxy::HttpProxy(HttpProxyConfig config) : implementation_(std::make_unique<Implementation>(std::move(config))) {}

HttpProxy::~HttpProxy() = default;

}  // namespace wovenline
