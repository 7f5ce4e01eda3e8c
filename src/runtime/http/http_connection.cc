#include "runtime/http/http_connection.h"

#include <fmt/format.h>

#include "common/input_error.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

// Beast's limit for one read.
constexpr uint64_t kMaxReadSize = 64 << 10;

}  // namespace

IoThread::IoThread() : context_(std::make_unique<asio::io_context>(1)) {
  thread_ = std::thread([&context = *context_] {
    pthread_setname_np(pthread_self(), "http");
    const auto work = asio::make_work_guard(context);
    context.run();
  });
}

void IoThread::join_thread() {
  if (!thread_.joinable()) return;
  context_->stop();
  thread_.join();
}

void IoThread::destroy_context() {
  join_thread();
  std::unique_lock lock(mutex_);
  const std::unique_ptr<asio::io_context> context = std::move(context_);
  lock.unlock();
}

std::unique_ptr<asio::ssl::context> create_tls_context(const TlsFiles& files, TlsRole role) {
  auto context = std::make_unique<asio::ssl::context>(asio::ssl::context::tls);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  ErrorCode error;
  const auto check_loaded = [&](std::string_view description, const std::filesystem::path& path) {
    if (error)
      throw InputError(fmt::format("cannot use {} as a TLS {}: {}", path.string(), description, error.message()));
  };
  if (role == TlsRole::kServer || !files.certificate_file.empty()) {
    context->use_certificate_chain(asio::buffer(read_file(files.certificate_file)), error);
    check_loaded("certificate", files.certificate_file);
    context->use_private_key(asio::buffer(read_file(files.key_file)), asio::ssl::context::pem, error);
    check_loaded("private key", files.key_file);
    // OpenSSL has compared the key only with a certificate of its own type.
    if (SSL_CTX_check_private_key(context->native_handle()) != 1)
      throw InputError(fmt::format("cannot use the certificate {} with the key {}, which is of another type",
                                   files.certificate_file.string(), files.key_file.string()));
  }
  if (!files.ca_file.empty()) {
    context->add_certificate_authority(asio::buffer(read_file(files.ca_file)), error);
    check_loaded("certificate authority", files.ca_file);
  } else if (role == TlsRole::kClient) {
    context->set_default_verify_paths();
  }
  if (role == TlsRole::kClient || !files.ca_file.empty()) {
    context->set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  }
  // OpenSSL fails the resumption of a verified client's session without a session ID context.
  constexpr std::array<uint8_t, 1> kSessionContext{1};
  SSL_CTX_set_session_id_context(context->native_handle(), kSessionContext.data(), kSessionContext.size());
  return context;
}

asio::ip::address to_asio_address(const IpAddress& ip) {
  if (ip.is_ipv4()) return asio::ip::address_v4(ip.to_ipv4());
  return asio::ip::address_v6(ip.bytes);
}

HttpConnection::HttpConnection(TcpSocket socket, asio::ssl::context* tls_context)
    : socket(std::move(socket)), timer_(this->socket.get_executor()) {
  if (tls_context != nullptr) tls_stream.emplace(this->socket, *tls_context);
  // Beast has no limit of its own for a chunk's extensions or for a trailer.
  read_buffer.max_size(kMaxReadSize);
  read_buffer.reserve(kReadBufferSize);
}

void HttpConnection::set_deadline(Clock::time_point deadline) {
  deadline_ = deadline;
  if (is_closed || (is_timer_pending_ && timer_.expiry() <= deadline)) return;
  is_timer_pending_ = true;
  timer_.expires_at(deadline);
  timer_.async_wait([this, self = shared_from_this()](const ErrorCode& error) {
    if (error || is_closed) return;
    is_timer_pending_ = false;
    Clock::now() < deadline_ ? set_deadline(deadline_) : handle_timeout();
  });
}

// Beast reads no more than the buffer's capacity, and each read waits behind every other handler of the thread.
void HttpConnection::prepare_body_buffer(boost::optional<uint64_t> content_length) {
  read_buffer.reserve(std::min(content_length.value_or(kMaxReadSize), kMaxReadSize));
}

void HttpConnection::close_connection() {
  is_closed = true;
  ErrorCode ignored_error;
  socket.close(ignored_error);
  timer_.cancel();
}

}  // namespace wovenline
