#include "runtime/http/host_connector.h"

#include <list>

#include "net/socket_calls.h"

namespace wovenline {
namespace {

// How long a lookup may run before the previous answer is used, and a connection attempt before the next address is
// tried too. RFC 8305 recommends this value for the latter.
constexpr Duration kFallbackDelay = 250ms;

}  // namespace

// Connects to the endpoints in turn without giving up the earlier ones. The deadline timer owns it.
class HostConnector::Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  Attempt(asio::io_context& context, std::optional<IpAddress> bind_ip, Handler handler)
      : context_(context), bind_ip_(bind_ip), handler_(std::move(handler)) {}

  void set_deadline(HttpConnection::Clock::time_point deadline) {
    deadline_timer_.expires_at(deadline);
    deadline_timer_.async_wait([self = shared_from_this()](const ErrorCode& /*error*/) { self->cancel_operations(); });
  }

  // Replaces the endpoints, unless one has been tried.
  void schedule_endpoints(const Endpoints& endpoints, Duration delay) {
    if (!handler_ || !sockets_.empty()) return;
    endpoints_ = endpoints;
    schedule_next_endpoint(delay);
  }

  void fail_lookup(const ErrorCode& error) {
    if (handler_ && sockets_.empty()) finish_attempt(error, TcpSocket(context_));
  }

 private:
  void schedule_next_endpoint(Duration delay) {
    delay_timer_.expires_after(delay);
    delay_timer_.async_wait([self = shared_from_this()](const ErrorCode& error) {
      if (!error) self->connect_next_endpoint();
    });
  }

  void connect_next_endpoint() {
    if (!handler_ || sockets_.size() == endpoints_.size()) return;
    const asio::ip::tcp::endpoint& endpoint = endpoints_[sockets_.size()];
    TcpSocket& socket = sockets_.emplace_back(context_);
    ErrorCode error;
    socket.open(endpoint.protocol(), error);
    if (!error && bind_ip_) {
      set_socket_option(socket.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
      socket.bind({to_asio_address(*bind_ip_), 0}, error);
    }
    if (error) return handle_result(error, socket);
    set_socket_option(socket.native_handle(), IPPROTO_TCP, TCP_NODELAY, 1);
    socket.async_connect(endpoint, [self = shared_from_this(), &socket](const ErrorCode& result) {
      self->handle_result(result, socket);
    });
    schedule_next_endpoint(kFallbackDelay);
  }

  void handle_result(const ErrorCode& error, TcpSocket& socket) {
    if (!handler_) return;
    if (error && ++failure_count_ < endpoints_.size()) return schedule_next_endpoint(Duration::zero());
    finish_attempt(error, std::move(socket));
  }

  void finish_attempt(const ErrorCode& error, TcpSocket socket) {
    const Handler handler = std::move(handler_);
    cancel_operations();
    handler(error, std::move(socket));
  }

  void cancel_operations() {
    handler_ = nullptr;
    deadline_timer_.cancel();
    delay_timer_.cancel();
    ErrorCode ignored_error;
    for (TcpSocket& socket : sockets_) socket.close(ignored_error);
  }

  asio::io_context& context_;
  std::optional<IpAddress> bind_ip_;
  // Empty once the attempt has ended.
  Handler handler_;
  asio::steady_timer deadline_timer_{context_};
  asio::steady_timer delay_timer_{context_};
  Endpoints endpoints_;
  // One for each endpoint that has been tried.
  std::list<TcpSocket> sockets_;
  size_t failure_count_ = 0;
};

void HostConnector::connect_socket(HttpConnection::Clock::time_point deadline, Handler handler) {
  const auto attempt = std::make_shared<Attempt>(thread_->get_context(), bind_ip_, std::move(handler));
  attempt->set_deadline(deadline);
  if (const std::optional<IpAddress> ip = IpAddress::parse_text(host_))
    return attempt->schedule_endpoints({{to_asio_address(*ip), port_}}, Duration::zero());
  if (!endpoints_.empty()) attempt->schedule_endpoints(endpoints_, kFallbackDelay);
  std::erase_if(waiting_attempts_, [](const std::weak_ptr<Attempt>& other) { return other.expired(); });
  waiting_attempts_.push_back(attempt);
  if (!std::exchange(is_lookup_running_, true)) start_lookup();
}

// Asio's async_resolve would run the lookups of all hosts in turn on one thread, and wait for them at shutdown.
void HostConnector::start_lookup() {
  const auto post_result = [this, thread = thread_](const ErrorCode& error, const Endpoints& endpoints) {
    thread->post_task([this, error, endpoints] { finish_lookup(error, endpoints); });
  };
  try {
    std::thread([post_result, host = host_, port = std::to_string(port_)] {
      asio::io_context context;
      ErrorCode error;
      const auto results = asio::ip::tcp::resolver(context).resolve(host, port, error);
      post_result(error, Endpoints(results.begin(), results.end()));
    }).detach();
  } catch (const std::system_error& error) {
    post_result(ErrorCode(error.code().value(), boost::system::system_category()), {});
  }
}

void HostConnector::finish_lookup(const ErrorCode& error, Endpoints endpoints) {
  is_lookup_running_ = false;
  if (!error || error == asio::error::host_not_found) endpoints_ = std::move(endpoints);
  for (const std::weak_ptr<Attempt>& waiting : std::exchange(waiting_attempts_, {})) {
    if (const std::shared_ptr<Attempt> attempt = waiting.lock())
      endpoints_.empty() ? attempt->fail_lookup(error) : attempt->schedule_endpoints(endpoints_, Duration::zero());
  }
}

}  // namespace wovenline
