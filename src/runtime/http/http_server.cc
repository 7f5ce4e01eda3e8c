#include "runtime/http/http_server.h"

#include <fmt/format.h>

#include "common/input_error.h"
#include "net/socket_calls.h"
#include "runtime/http/http_connection.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

// The usual limit of reverse proxies.
constexpr uint32_t kMaxHeaderSize = 16 << 10;
// After the last response, input is discarded for this long. Closing over unread input would reset the connection,
// and the client might never see the response.
constexpr Duration kLingerTimeout = 2s;
// The pause after an accept error such as EMFILE, which would otherwise repeat at once.
constexpr Duration kAcceptRetryInterval = 50ms;

struct ServerState {
  HttpServerConfig config;
  HttpHandler handler;
  std::unique_ptr<asio::ssl::context> tls_context;
  std::atomic<size_t> connection_count = 0;
};

class ServerConnection final : public HttpConnection {
 public:
  ServerConnection(TcpSocket socket, ServerState& server, const std::shared_ptr<IoThread>& thread)
      : HttpConnection(std::move(socket), server.tls_context.get()), server_(server), thread_(thread) {
    ++server_.connection_count;
  }
  ~ServerConnection() override { --server_.connection_count; }

  void start_connection() {
    set_socket_option(socket.native_handle(), IPPROTO_TCP, TCP_NODELAY, 1);
    if (!tls_stream) return read_header();
    set_timeout(server_.config.io_timeout);
    tls_stream->async_handshake(asio::ssl::stream_base::server, continue_with(&ServerConnection::read_header));
  }

 private:
  using Step = void (ServerConnection::*)();

  // The completion handler of every operation.
  struct Continuation {
    std::shared_ptr<ServerConnection> connection;
    Step next_step;

    void operator()(const ErrorCode& error, size_t /*size*/ = 0) const {
      error ? connection->handle_error(error) : ((*connection).*next_step)();
    }
  };

  Continuation continue_with(Step next_step) { return {share_as<ServerConnection>(), next_step}; }

  void read_header() {
    parser_.emplace();
    parser_->header_limit(kMaxHeaderSize);
    parser_->body_limit(server_.config.max_body_size);
    set_timeout(server_.config.io_timeout);
    use_stream([this](auto& stream) {
      http::async_read_header(stream, read_buffer, *parser_, continue_with(&ServerConnection::confirm_expectation));
    });
  }

  void confirm_expectation() {
    if (!boost::beast::iequals(parser_->get()[http::field::expect], "100-continue")) return read_body();
    response_ = {http::status::continue_, parser_->get().version()};
    use_stream(
        [this](auto& stream) { http::async_write(stream, response_, continue_with(&ServerConnection::read_body)); });
  }

  void read_body() {
    if (parser_->is_done()) return dispatch_request();
    prepare_body_buffer(parser_->content_length());
    use_stream([this](auto& stream) {
      http::async_read(stream, read_buffer, *parser_, continue_with(&ServerConnection::dispatch_request));
    });
  }

  void dispatch_request() {
    auto& message = parser_->get();
    HttpRequest request{
        std::string(message.method_string()), std::string(message.target()), {}, std::move(message.body())};
    for (const auto& field : message) request.headers.emplace_back(field.name_string(), field.value());
    is_awaiting_handler_ = true;
    set_timeout(server_.config.handler_timeout);
    try {
      server_.handler(std::move(request), create_responder());
    } catch (const InputError& error) {
      answer_request(request_number_, make_error_response(400, "bad_request", error.what()));
    } catch (const std::exception& error) {
      log_error("HTTP handler failed", {{"error", error.what()}});
      answer_request(request_number_, make_error_response(500, "internal_error", "see the server's log"));
    }
  }

  HttpResponder create_responder() {
    return [thread = thread_.lock(), connection = weak_from_this(), number = request_number_](HttpResponse response) {
      thread->post_task([connection, number, response = std::move(response)]() mutable {
        if (const auto locked = connection.lock()) {
          static_cast<ServerConnection&>(*locked).answer_request(number, std::move(response));
        }
      });
    };
  }

  void answer_request(uint64_t request_number, HttpResponse response) {
    if (request_number != request_number_ || is_closed) return;
    ++request_number_;
    is_awaiting_handler_ = false;
    write_response(std::move(response), parser_->keep_alive());
  }

  void write_response(HttpResponse response, bool keep_alive) {
    response_ = {};
    response_.result(response.status);
    response_.version(parser_->get().version());
    for (const auto& [name, value] : response.headers) response_.insert(name, value);
    if (response.status != 204 && response.status != 304) {
      response_.set(http::field::content_type, response.content_type);
      response_.content_length(response.body.size());
      if (parser_->get().method() != http::verb::head) response_.body() = std::move(response.body);
    }
    response_.keep_alive(keep_alive);
    set_timeout(server_.config.io_timeout);
    const Step next_step = keep_alive ? &ServerConnection::read_header : &ServerConnection::begin_linger;
    use_stream([&](auto& stream) { http::async_write(stream, response_, continue_with(next_step)); });
  }

  void begin_linger() {
    ErrorCode ignored_error;
    socket.shutdown(TcpSocket::shutdown_send, ignored_error);
    set_timeout(kLingerTimeout);
    discard_input();
  }

  void discard_input() {
    read_buffer.clear();
    socket.async_read_some(read_buffer.prepare(kReadBufferSize), continue_with(&ServerConnection::discard_input));
  }

  void handle_error(const ErrorCode& error) {
    const bool is_parse_error = error.category() == http::make_error_code(http::error::bad_method).category() &&
                                error != http::error::end_of_stream && error != http::error::partial_message;
    if (!is_parse_error) return close_connection();
    if (error == http::error::body_limit) {
      const std::string message = fmt::format("the body exceeds {} bytes", server_.config.max_body_size);
      write_response(make_error_response(413, "body_too_large", message), false);
    } else if (error == http::error::header_limit) {
      const std::string message = fmt::format("the header exceeds {} bytes", kMaxHeaderSize);
      write_response(make_error_response(431, "header_too_large", message), false);
    } else {
      write_response(make_error_response(400, "bad_request", "malformed HTTP: " + error.message()), false);
    }
  }

  void handle_timeout() override {
    if (!is_awaiting_handler_) return close_connection();
    answer_request(request_number_, make_error_response(503, "timeout", "the request timed out without a decision"));
  }

  ServerState& server_;
  std::weak_ptr<IoThread> thread_;
  std::optional<http::request_parser<http::string_body>> parser_;
  http::response<http::string_body> response_;
  uint64_t request_number_ = 0;
  bool is_awaiting_handler_ = false;
};

}  // namespace

class HttpServer::Implementation {
 public:
  Implementation(const HttpServerConfig& config, HttpHandler handler) : state_{config, std::move(handler)} {
    if (config.tls) state_.tls_context = create_tls_context(*config.tls, TlsRole::kServer);
    FileDescriptor listener = open_tcp_listener(config.address);
    local_address_ = get_bound_address(listener.get());
    for (size_t index = 0; index < std::max<size_t>(config.thread_count, 1); ++index) {
      threads_.push_back(std::make_shared<IoThread>());
    }
    const auto protocol = config.address.ip.is_ipv4() ? asio::ip::tcp::v4() : asio::ip::tcp::v6();
    acceptor_.emplace(threads_[0]->get_context(), protocol, listener.release_fd());
    retry_timer_.emplace(threads_[0]->get_context());
    threads_[0]->post_task([this] { accept_connection(); });
  }

  ~Implementation() {
    for (const auto& thread : threads_) thread->join_thread();
    acceptor_.reset();
    retry_timer_.reset();
    // The first context goes first: its pending accept may hold a socket of another.
    for (const auto& thread : threads_) thread->destroy_context();
  }

  SocketAddress get_local_address() const { return local_address_; }

 private:
  void accept_connection() {
    const std::shared_ptr<IoThread>& thread = threads_[accepted_count_++ % threads_.size()];
    acceptor_->async_accept(thread->get_context(), [this, &thread](const ErrorCode& error, TcpSocket socket) {
      if (error) {
        retry_timer_->expires_after(kAcceptRetryInterval);
        retry_timer_->async_wait([this](const ErrorCode& /*error*/) { accept_connection(); });
        return;
      }
      if (state_.connection_count < state_.config.max_connection_count) {
        auto connection = std::make_shared<ServerConnection>(std::move(socket), state_, thread);
        thread->post_task([connection] { connection->start_connection(); });
      }
      accept_connection();
    });
  }

  ServerState state_;
  SocketAddress local_address_;
  std::vector<std::shared_ptr<IoThread>> threads_;
  std::optional<asio::ip::tcp::acceptor> acceptor_;
  std::optional<asio::steady_timer> retry_timer_;
  size_t accepted_count_ = 0;
};

HttpServer::HttpServer(const HttpServerConfig& config, HttpHandler handler)
    : implementation_(std::make_unique<Implementation>(config, std::move(handler))) {}

HttpServer::~HttpServer() = default;

SocketAddress HttpServer::get_local_address() const { return implementation_->get_local_address(); }

}  // namespace wovenline
