// What the HTTP server and client share. Only they include this header, because Boost.Beast compiles slowly.
#pragma once

// Boost 1.74 uses std::exchange without including its header.
#include <utility>
// clang-format off
#include <boost/asio/io_context.hpp>
// clang-format on
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <mutex>
#include <thread>

#include "common/address.h"
#include "common/units.h"
#include "runtime/http/http_message.h"

namespace wovenline {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;
using TcpSocket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;

// An io_context and the thread that runs it.
class IoThread {
 public:
  IoThread();
  ~IoThread() { destroy_context(); }

  asio::io_context& get_context() { return *context_; }
  // Thread-safe. The task is discarded after destroy_context.
  template <typename Task>
  void post_task(Task task) {
    const std::scoped_lock lock(mutex_);
    if (context_) asio::post(*context_, std::move(task));
  }
  void join_thread();
  // Destroys the pending handlers and what they own.
  void destroy_context();

 private:
  std::mutex mutex_;
  std::unique_ptr<asio::io_context> context_;
  std::thread thread_;
};

// Beast would read 512 bytes at first; this takes a typical message in one system call.
inline constexpr size_t kReadBufferSize = 4096;

enum class TlsRole { kServer, kClient };

// Throws InputError, naming the file, if one cannot be loaded.
std::unique_ptr<asio::ssl::context> create_tls_context(const TlsFiles& files, TlsRole role);

asio::ip::address to_asio_address(const IpAddress& ip);

// A TCP connection, with or without TLS, that has one deadline. It is used on its context's thread only.
class HttpConnection : public std::enable_shared_from_this<HttpConnection> {
 public:
  using Clock = std::chrono::steady_clock;

  // tls_context is null for plain HTTP.
  HttpConnection(TcpSocket socket, asio::ssl::context* tls_context);
  virtual ~HttpConnection() = default;

 protected:
  // The pending timer owns the connection until close_connection. Moving the deadline later costs no system call.
  void set_deadline(Clock::time_point deadline);
  void set_timeout(Duration timeout) { set_deadline(Clock::now() + timeout); }
  // It either closes the connection or sets a new deadline.
  virtual void handle_timeout() = 0;
  void close_connection();
  // Sizes read_buffer for a body of content_length bytes, which is unknown for a chunked one.
  void prepare_body_buffer(boost::optional<uint64_t> content_length);

  template <typename Operation>
  void use_stream(Operation operation) {
    tls_stream ? operation(*tls_stream) : operation(socket);
  }

  template <typename Derived>
  std::shared_ptr<Derived> share_as() {
    return std::static_pointer_cast<Derived>(shared_from_this());
  }

  TcpSocket socket;
  std::optional<asio::ssl::stream<TcpSocket&>> tls_stream;
  boost::beast::flat_buffer read_buffer;
  bool is_closed = false;

 private:
  asio::steady_timer timer_;
  Clock::time_point deadline_;
  bool is_timer_pending_ = false;
};

}  // namespace wovenline
