#include "runtime/http/http_server.h"

#include <fmt/format.h>
#include <unistd.h>

#include "common/input_error.h"
#include "common/limit_counter.h"
#include "net/clocks.h"
#include "net/socket_calls.h"
#include "runtime/http/connection_table.h"
#include "runtime/http/http_connection.h"
#include "runtime/support/logging.h"

namespace wovenline {
namespace {

// After the last response, input is discarded for this long. Closing over unread input would reset the connection,
// and the client might never see the response.
constexpr Duration kLingerTimeout = 2s;
// A body up to this size is bounded by the connection limit, so that large ones cannot crowd out ordinary requests.
constexpr size_t kMaxUnreservedBodySize = 16 << 10;

const LimitCounter kConnectionLimit("http_connections",
                                    "new connections are closed, because all others await a response");
const LimitCounter kBodyLimit("http_body_bytes", "large requests and responses get 503");

// A quarter of the file descriptors is left for the process's files and outgoing connections.
size_t compute_connection_limit(const HttpServerConfig& config) {
  return std::min<size_t>(config.max_connection_count, sysconf(_SC_OPEN_MAX) / 4 * 3);
}

struct ServerState {
  HttpServerConfig config;
  HttpHandler handler;
  std::unique_ptr<asio::ssl::context> tls_context;
  HttpConnectionTable connections{compute_connection_limit(config), config.max_unauthenticated_count};
  std::atomic<size_t> reserved_body_size = 0;
};

class ServerConnection final : public HttpConnection {
 public:
  ServerConnection(TcpSocket socket, ServerState& server, const std::shared_ptr<IoThread>& thread)
      : HttpConnection(std::move(socket), nullptr), server_(server), thread_(thread) {}
  ~ServerConnection() override {
    release_body_reservation();
    if (table_handle_) server_.connections.remove_connection(*table_handle_);
  }

  // Called on the accepting thread. thread is the connection's own.
  void register_and_start(IoThread& thread) {
    table_handle_ = server_.connections.add_connection([&thread, connection = weak_from_this()] {
      thread.post_task([connection] {
        if (const auto locked = connection.lock()) static_cast<ServerConnection&>(*locked).close_connection();
      });
    });
    if (!table_handle_) return kConnectionLimit.record_overflow();
    thread.post_task([connection = share_as<ServerConnection>()] { connection->wait_for_input(); });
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

  void wait_for_input() {
    set_socket_option(socket.native_handle(), IPPROTO_TCP, TCP_NODELAY, 1);
    // If the client has already reset the connection, the first read fails too.
    ErrorCode ignored_error;
    source_ip_ =
        IpAddress::parse_text(socket.remote_endpoint(ignored_error).address().to_string()).value_or(IpAddress());
    set_timeout(server_.config.io_timeout);
    socket.async_wait(TcpSocket::wait_read, continue_with(&ServerConnection::start_session));
  }

  void start_session() {
    record_activity();
    if (!server_.tls_context) return read_header();
    tls_stream.emplace(socket, *server_.tls_context);
    tls_stream->async_handshake(asio::ssl::stream_base::server, continue_with(&ServerConnection::read_header));
  }

  void record_activity() {
    const auto phase = is_awaiting_handler_ ? HttpConnectionPhase::kBusy : HttpConnectionPhase::kIdle;
    server_.connections.set_phase(*table_handle_, is_authenticated_ ? phase : HttpConnectionPhase::kUnauthenticated);
  }

  void read_header() {
    parser_.emplace();
    // The limit depends on the header, so check_header sets it.
    parser_->body_limit(UINT64_MAX);
    set_timeout(server_.config.io_timeout);
    read_bounded_header(*parser_, continue_with(&ServerConnection::check_header));
  }

  void check_header() {
    const auto& message = parser_->get();
    request_ = {std::string(message.method_string()), std::string(message.target())};
    request_.source_ip = source_ip_;
    for (const auto& field : message) request_.headers.emplace_back(field.name_string(), field.value());
    const HttpServerConfig& config = server_.config;
    HeaderDecision decision =
        config.check_header ? config.check_header(request_) : HeaderDecision{.is_authenticated = true};
    if (decision.refusal)
      return write_response(std::move(*decision.refusal), parser_->is_done() && parser_->keep_alive());
    is_authenticated_ = is_authenticated_ || decision.is_authenticated;
    handler_timeout_ = decision.handler_timeout.value_or(config.handler_timeout);
    if (parser_->is_done()) return dispatch_request();

    record_activity();
    max_body_size_ = decision.is_authenticated ? std::min(decision.max_body_size, config.max_body_size) : 0;
    const uint64_t body_size = parser_->content_length().value_or(max_body_size_);
    if (body_size > max_body_size_ || max_body_size_ == 0) return handle_error(http::error::body_limit);
    if (!reserve_body(body_size)) return write_response(make_overload_response(), false);
    parser_->body_limit(max_body_size_);
    confirm_expectation();
  }

  // Returns false if the body does not fit beside those of other connections.
  bool reserve_body(size_t body_size) {
    if (body_size <= kMaxUnreservedBodySize) return true;
    reserved_body_size_ = body_size;
    if ((server_.reserved_body_size += body_size) > server_.config.max_total_body_size) {
      kBodyLimit.record_overflow();
      release_body_reservation();
    }
    return reserved_body_size_ > 0;
  }

  HttpResponse make_overload_response() const {
    return make_error_response(503, "overloaded",
                               fmt::format("the bodies of unanswered requests and unread responses exceed {} bytes",
                                           server_.config.max_total_body_size));
  }

  void release_body_reservation() { server_.reserved_body_size -= std::exchange(reserved_body_size_, 0); }

  void confirm_expectation() {
    if (!boost::beast::iequals(parser_->get()[http::field::expect], "100-continue")) return read_body();
    response_ = {http::status::continue_, parser_->get().version()};
    use_stream(
        [this](auto& stream) { http::async_write(stream, response_, continue_with(&ServerConnection::read_body)); });
  }

  void read_body() {
    prepare_body_buffer(parser_->content_length().value_or(max_body_size_));
    use_stream([this](auto& stream) {
      http::async_read(stream, read_buffer, *parser_, continue_with(&ServerConnection::dispatch_request));
    });
  }

  void dispatch_request() {
    tcp_info info{};
    socklen_t size = sizeof info;
    // First, so that a pause between the two readings makes the request older.
    const Instant now = read_monotonic_clock();
    getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
    request_.receive_time = now - std::chrono::milliseconds(info.tcpi_last_data_recv);
    request_.has_client_closed = info.tcpi_state != TCP_ESTABLISHED;
    request_.body = std::move(parser_->get().body());
    is_awaiting_handler_ = true;
    record_activity();
    set_timeout(handler_timeout_);
    try {
      server_.handler(std::move(request_), create_responder());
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
    record_activity();
    request_ = {};
    parser_->get().clear();
    std::string().swap(parser_->get().body());
    release_body_reservation();
    if (!reserve_body(response.body.size())) response = make_overload_response();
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
    use_stream([this](auto& stream) {
      http::async_write(stream, response_, continue_with(&ServerConnection::finish_response));
    });
  }

  void finish_response() {
    std::string().swap(response_.body());
    release_body_reservation();
    response_.keep_alive() ? read_header() : begin_linger();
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
      const std::string message = fmt::format("the body exceeds {} bytes", max_body_size_);
      write_response(make_error_response(413, "body_too_large", message), false);
    } else if (error == http::error::header_limit) {
      const std::string message =
          fmt::format("the header exceeds {} bytes or {} fields", kMaxHttpHeaderSize, kMaxHttpFieldCount);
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
  std::optional<HttpConnectionTable::Handle> table_handle_;
  std::optional<http::request_parser<http::string_body>> parser_;
  IpAddress source_ip_;
  HttpRequest request_;
  size_t max_body_size_ = 0;
  size_t reserved_body_size_ = 0;
  http::response<http::string_body> response_;
  uint64_t request_number_ = 0;
  bool is_awaiting_handler_ = false;
  // Whether any request so far had a valid credential.
  bool is_authenticated_ = false;
  Duration handler_timeout_{};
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
  bool accepts_connections() const { return state_.connections.can_add_connection(); }

 private:
  void accept_connection() {
    const std::shared_ptr<IoThread>& thread = threads_[accepted_count_++ % threads_.size()];
    acceptor_->async_accept(thread->get_context(), [this, &thread](const ErrorCode& error, TcpSocket socket) {
      if (error) {
        retry_timer_->expires_after(kAcceptRetryInterval);
        retry_timer_->async_wait([this](const ErrorCode& /*error*/) { accept_connection(); });
        return;
      }
      std::make_shared<ServerConnection>(std::move(socket), state_, thread)->register_and_start(*thread);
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

bool HttpServer::accepts_connections() const { return implementation_->accepts_connections(); }

}  // namespace wovenline
