#include "runtime/http/http_client.h"

#include <fmt/format.h>

#include <deque>
#include <future>
#include <map>
#include <sstream>

#include "common/limit_counter.h"
#include "net/poller.h"
#include "runtime/http/host_connector.h"
#include "runtime/http/http_connection.h"

namespace wovenline {
namespace {

using Clock = HttpConnection::Clock;

// Half the server's default, so that a request does not race with the server's closing of an idle connection.
constexpr Duration kIdleTimeout = 30s;

const LimitCounter kQueueLimit("outgoing_requests", "requests to another node fail, such as forwarded load reports");

struct PendingRequest {
  HttpRequest request;
  Clock::time_point deadline;
  // Empty once it has been called.
  HttpClient::Callback callback;
  // Set while the request waits for a connection.
  std::unique_ptr<asio::steady_timer> wait_timer;

  void finish_request(HttpResult result) {
    if (callback) std::exchange(callback, nullptr)(std::move(result));
  }
};

class ClientConnection;

// The connections to one base URL.
struct ConnectionPool {
  asio::io_context& context;
  const HttpClientConfig& config;
  std::string base_url;
  HttpUrl url;
  asio::ssl::context* tls_context = nullptr;
  HostConnector connector;
  size_t connection_count = 0;
  std::vector<std::shared_ptr<ClientConnection>> idle_connections;
  std::deque<std::shared_ptr<PendingRequest>> waiting_requests;

  void add_request(const std::shared_ptr<PendingRequest>& pending);
  void dispatch_requests();
};

class ClientConnection final : public HttpConnection {
 public:
  explicit ClientConnection(ConnectionPool& pool)
      : HttpConnection(TcpSocket(pool.context), pool.tls_context), pool_(pool) {
    ++pool_.connection_count;
  }

  void start_request(std::shared_ptr<PendingRequest> pending) {
    pending_ = std::move(pending);
    may_have_been_sent_ = false;
    set_deadline(pending_->deadline);
    // A connection is never readable while idle, unless the server has closed it.
    if (socket.is_open() && wait_until_readable(socket.native_handle(), Duration::zero())) {
      pool_.waiting_requests.push_front(std::move(pending_));
      return remove_connection();
    }
    socket.is_open() ? write_request() : connect_socket();
  }

 private:
  using Step = void (ClientConnection::*)();

  struct Continuation {
    std::shared_ptr<ClientConnection> connection;
    Step next_step;

    void operator()(const ErrorCode& error, size_t /*size*/ = 0) const {
      if (connection->is_closed) return;
      error ? connection->fail_request(connection->describe_error(error)) : ((*connection).*next_step)();
    }
  };

  Continuation continue_with(Step next_step) { return {share_as<ClientConnection>(), next_step}; }

  std::string describe_error(const ErrorCode& error) {
    const long result = tls_stream ? SSL_get_verify_result(tls_stream->native_handle()) : X509_V_OK;
    return result == X509_V_OK ? error.message() : error.message() + ": " + X509_verify_cert_error_string(result);
  }

  void connect_socket() {
    pool_.connector.connect_socket(pending_->deadline, [this, next = continue_with(&ClientConnection::start_tls)](
                                                           const ErrorCode& error, TcpSocket connected_socket) {
      socket = std::move(connected_socket);
      // After an orderly close, the kernel would still deliver a request that has timed out, minutes later.
      ErrorCode ignored_error;
      socket.set_option(asio::socket_base::linger(true, 0), ignored_error);
      next(error);
    });
  }

  std::vector<std::string> list_server_urls() const {
    // If the server has already reset the connection, the first write fails too.
    ErrorCode ignored_error;
    std::ostringstream address_url;
    address_url << "http://" << socket.remote_endpoint(ignored_error);
    return {pool_.base_url.substr(0, pool_.base_url.find_last_not_of('/') + 1), address_url.str()};
  }

  void start_tls() {
    if (!tls_stream && pool_.config.create_challenge) challenge_ = pool_.config.create_challenge(list_server_urls());
    if (!tls_stream) return write_request();
    SSL* session = tls_stream->native_handle();
    const char* host = pool_.url.host.c_str();
    if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host) != 1) {
      SSL_set_tlsext_host_name(session, host);
      if (SSL_set1_host(session, host) != 1) return fail_request("the host name is not valid for TLS");
    }
    tls_stream->async_handshake(asio::ssl::stream_base::client, continue_with(&ClientConnection::write_request));
  }

  void write_request() {
    HttpRequest request = challenge_ ? HttpRequest{.target = challenge_->target} : std::move(pending_->request);
    const bool is_ipv6 = pool_.url.host.find(':') != std::string::npos;
    message_ = {};
    message_.method_string(request.method);
    message_.target(pool_.url.path + request.target);
    message_.set(http::field::host,
                 fmt::format(fmt::runtime(is_ipv6 ? "[{}]:{}" : "{}:{}"), pool_.url.host, pool_.url.port));
    for (const auto& [name, value] : request.headers) message_.set(name, value);
    message_.body() = std::move(request.body);
    message_.prepare_payload();
    may_have_been_sent_ = !challenge_;
    use_stream(
        [this](auto& stream) { http::async_write(stream, message_, continue_with(&ClientConnection::read_header)); });
  }

  // Beast 1.74 misses an excessive Content-Length unless the header is read on its own.
  void read_header() {
    parser_.emplace();
    parser_->body_limit(pool_.config.max_body_size);
    parser_->skip(message_.method() == http::verb::head);
    read_bounded_header(*parser_, continue_with(&ClientConnection::read_body));
  }

  void read_body() {
    if (parser_->is_done()) return deliver_response();
    prepare_body_buffer(parser_->content_length());
    use_stream([this](auto& stream) {
      http::async_read(stream, read_buffer, *parser_, continue_with(&ClientConnection::deliver_response));
    });
  }

  void verify_server() {
    std::string error = std::exchange(challenge_, std::nullopt)->find_error(parser_->get().body());
    error.empty() ? write_request() : fail_request(std::move(error), true);
  }

  void deliver_response() {
    if (challenge_) return verify_server();
    auto& message = parser_->get();
    HttpResponse response{static_cast<int>(message.result_int()), std::string(message[http::field::content_type]),
                          std::move(message.body())};
    for (const auto& field : message) response.headers.emplace_back(field.name_string(), field.value());
    std::exchange(pending_, nullptr)->finish_request({std::move(response), "", true});
    if (parser_->keep_alive()) {
      set_timeout(kIdleTimeout);
      pool_.idle_connections.push_back(share_as<ClientConnection>());
    } else {
      remove_connection();
    }
    pool_.dispatch_requests();
  }

  void fail_request(std::string error, bool has_failed_challenge = false) {
    remove_connection();
    if (pending_) pending_->finish_request({std::nullopt, std::move(error), may_have_been_sent_, has_failed_challenge});
    pool_.dispatch_requests();
  }

  void handle_timeout() override { fail_request("timeout"); }

  void remove_connection() {
    close_connection();
    --pool_.connection_count;
    std::erase(pool_.idle_connections, shared_from_this());
  }

  ConnectionPool& pool_;
  std::shared_ptr<PendingRequest> pending_;
  // Set until the server has answered it.
  std::optional<ServerChallenge> challenge_;
  bool may_have_been_sent_ = false;
  http::request<http::string_body> message_;
  std::optional<http::response_parser<http::string_body>> parser_;
};

void ConnectionPool::add_request(const std::shared_ptr<PendingRequest>& pending) {
  if (waiting_requests.size() > config.max_waiting_requests_per_origin) {
    kQueueLimit.record_overflow();
    return pending->finish_request({.error = "too many requests are waiting for a connection"});
  }
  waiting_requests.push_back(pending);
  dispatch_requests();
  if (waiting_requests.empty()) return;
  pending->wait_timer = std::make_unique<asio::steady_timer>(context, pending->deadline);
  pending->wait_timer->async_wait([weak_pending = std::weak_ptr(pending)](const ErrorCode& error) {
    const std::shared_ptr<PendingRequest> locked = weak_pending.lock();
    if (!error && locked && locked->wait_timer) locked->finish_request({.error = "timeout"});
  });
}

void ConnectionPool::dispatch_requests() {
  while (!waiting_requests.empty()) {
    if (!waiting_requests.front()->callback) {
      waiting_requests.pop_front();
      continue;
    }
    if (idle_connections.empty()) {
      if (connection_count >= config.max_connections_per_origin) return;
      idle_connections.push_back(std::make_shared<ClientConnection>(*this));
    }
    const std::shared_ptr<ClientConnection> connection = std::move(idle_connections.back());
    idle_connections.pop_back();
    std::shared_ptr<PendingRequest> pending = std::move(waiting_requests.front());
    waiting_requests.pop_front();
    pending->wait_timer.reset();
    connection->start_request(std::move(pending));
  }
}

}  // namespace

class HttpClient::Implementation {
 public:
  explicit Implementation(const HttpClientConfig& config) : config_(config) {
    // Bad files are reported now. The system's store takes megabytes, so it is loaded only for an https request.
    if (!config.tls.ca_file.empty() || !config.tls.certificate_file.empty()) get_tls_context();
  }

  ~Implementation() {
    pools_.clear();
    thread_->destroy_context();
  }

  void join_thread() { thread_->join_thread(); }

  void post_request(const std::string& base_url, std::shared_ptr<PendingRequest> pending) {
    thread_->post_task([this, base_url, pending = std::move(pending)] {
      auto pool = pools_.find(base_url);
      if (pool == pools_.end()) {
        const std::optional<HttpUrl> url = HttpUrl::parse_text(base_url);
        if (!url) return pending->finish_request({.error = fmt::format("'{}' is not an HTTP URL", base_url)});
        asio::ssl::context* tls_context = url->uses_tls ? get_tls_context() : nullptr;
        pool = pools_
                   .emplace(base_url, ConnectionPool{thread_->get_context(),
                                                     config_,
                                                     base_url,
                                                     *url,
                                                     tls_context,
                                                     {thread_, url->host, url->port, config_.bind_ip}})
                   .first;
      }
      pool->second.add_request(pending);
    });
  }

 private:
  asio::ssl::context* get_tls_context() {
    if (!tls_context_) tls_context_ = create_tls_context(config_.tls, TlsRole::kClient);
    return tls_context_.get();
  }

  HttpClientConfig config_;
  std::unique_ptr<asio::ssl::context> tls_context_;
  std::shared_ptr<IoThread> thread_ = std::make_shared<IoThread>();
  std::map<std::string, ConnectionPool> pools_;
};

HttpClient::HttpClient(const HttpClientConfig& config) : implementation_(std::make_unique<Implementation>(config)) {}

// The thread is joined while implementation_ is still valid, because a callback may call send_request.
HttpClient::~HttpClient() { implementation_->join_thread(); }

void HttpClient::send_request(const std::string& base_url, HttpRequest request, Duration timeout, Callback callback) {
  implementation_->post_request(base_url, std::make_shared<PendingRequest>(PendingRequest{
                                              std::move(request), Clock::now() + timeout, std::move(callback)}));
}

HttpResult HttpClient::fetch_response(const std::string& base_url, HttpRequest request, Duration timeout) {
  auto promise = std::make_shared<std::promise<HttpResult>>();
  std::future<HttpResult> result = promise->get_future();
  send_request(base_url, std::move(request), timeout,
               [promise = std::move(promise)](HttpResult value) { promise->set_value(std::move(value)); });
  return result.get();
}

}  // namespace wovenline
