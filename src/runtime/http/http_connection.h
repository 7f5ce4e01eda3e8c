// What the HTTP server, proxy and client share. Only they include this header, because Boost.Beast compiles slowly.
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

// The usual limit of reverse proxies.
inline constexpr uint32_t kMaxHttpHeaderSize = 16 << 10;
// A parsed field takes about 100 bytes, however short it is.
inline constexpr int kMaxHttpFieldCount = 256;

// The pause after an accept error such as EMFILE, which would otherwise repeat at once.
inline constexpr Duration kAcceptRetryInterval = 50ms;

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

  // Reads a header into parser, and later calls handler, which must own the connection. Beast's own header_limit
  // applies only to the bytes that it has not consumed yet, so a header that arrives in pieces would have no bound.
  template <typename Parser>
  void read_bounded_header(Parser& parser, std::function<void(const ErrorCode&)> handler) {
    parser.header_limit(kMaxHttpHeaderSize);
    header_size_ = 0;
    if (read_buffer.size() == 0) return read_header_bytes(parser, std::move(handler));
    asio::post(socket.get_executor(),
               [this, &parser, handler = std::move(handler)]() mutable { parse_header(parser, std::move(handler)); });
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
  template <typename Parser>
  void read_header_bytes(Parser& parser, std::function<void(const ErrorCode&)> handler) {
    use_stream([&](auto& stream) {
      stream.async_read_some(read_buffer.prepare(kReadBufferSize), [this, &parser, handler = std::move(handler)](
                                                                       const ErrorCode& error, size_t size) mutable {
        read_buffer.commit(size);
        error ? handler(error) : parse_header(parser, std::move(handler));
      });
    });
  }

  template <typename Parser>
  void parse_header(Parser& parser, std::function<void(const ErrorCode&)> handler) {
    ErrorCode error;
    const size_t consumed_size = parser.put(read_buffer.data(), error);
    read_buffer.consume(consumed_size);
    header_size_ += consumed_size;
    const bool is_incomplete = error == http::error::need_more;
    if (header_size_ + (is_incomplete ? read_buffer.size() : 0) > kMaxHttpHeaderSize ||
        std::distance(parser.get().begin(), parser.get().end()) > kMaxHttpFieldCount) {
      return handler(http::error::header_limit);
    }
    is_incomplete ? read_header_bytes(parser, std::move(handler)) : handler(error);
  }

  size_t header_size_ = 0;
  asio::steady_timer timer_;
  Clock::time_point deadline_;
  bool is_timer_pending_ = false;
};

}  // namespace wovenline
