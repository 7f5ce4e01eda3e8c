#include "net/tls_stream.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <new>

#include "common/datagram.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

// Two large video frames. Anything queued behind more than that would miss its deadline, and dropping it here lets
// the link's congestion controller shed video.
constexpr size_t kMaxBacklogSize = 64 << 10;
// Bounds the unsent bytes in the kernel, which could otherwise queue seconds of media.
constexpr int kMaxKernelBacklogSize = 16 << 10;
// The largest TLS record's plaintext.
constexpr size_t kReadSize = 16 << 10;
constexpr size_t kLengthSize = sizeof(uint16_t);

void install_self_signed_certificate(SSL_CTX* context) {
  constexpr long kValiditySeconds = 10L * 365 * 24 * 3600;
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  if (!key || !certificate) throw std::bad_alloc();
  X509_NAME* name = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, to_bytes("wovenline").data(), -1, -1, 0);
  X509_set_issuer_name(certificate.get(), name);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), kValiditySeconds);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  SSL_CTX_use_certificate(context, certificate.get());
  SSL_CTX_use_PrivateKey(context, key.get());
}

SSL_CTX* create_context(TlsEndpoint endpoint) {
  SSL_CTX* context = SSL_CTX_new(endpoint == TlsEndpoint::kServer ? TLS_server_method() : TLS_client_method());
  if (context == nullptr) throw std::bad_alloc();
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_num_tickets(context, 0);
  if (endpoint == TlsEndpoint::kServer) install_self_signed_certificate(context);
  return context;
}

// Each context is created at its first use and lives as long as the process.
SSL_CTX* get_context(TlsEndpoint endpoint) {
  if (endpoint == TlsEndpoint::kServer) {
    static SSL_CTX* const server_context = create_context(endpoint);
    return server_context;
  }
  static SSL_CTX* const client_context = create_context(endpoint);
  return client_context;
}

}  // namespace

// OpenSSL works on memory BIOs here, because its socket BIO would raise SIGPIPE in the application.
TlsStream::TlsStream(FileDescriptor socket, TlsEndpoint endpoint)
    : socket_(std::move(socket)), session_(SSL_new(get_context(endpoint)), SSL_free) {
  if (!session_) throw std::bad_alloc();
  SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  endpoint == TlsEndpoint::kServer ? SSL_set_accept_state(session_.get()) : SSL_set_connect_state(session_.get());
  set_socket_option(get_fd(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(get_fd(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxKernelBacklogSize);
  set_socket_option(get_fd(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
}

bool TlsStream::queue_datagram(Bytes datagram) {
  if (plaintext_output_.size() + ciphertext_output_.size() > kMaxBacklogSize) return false;
  const size_t offset = plaintext_output_.size();
  plaintext_output_.resize(offset + kLengthSize + datagram.size());
  ByteWriter writer(MutableBytes(plaintext_output_).subspan(offset));
  writer.write<uint16_t>(datagram.size());
  writer.write_bytes(datagram);
  return true;
}

bool TlsStream::flush_output() {
  ERR_clear_error();
  if (const int result = SSL_do_handshake(session_.get()); result != 1) {
    if (!is_waiting_for_input(result)) return false;
  } else if (!plaintext_output_.empty()) {
    if (SSL_write(session_.get(), plaintext_output_.data(), plaintext_output_.size()) <= 0) return false;
    plaintext_output_.clear();
  }
  BIO* output = SSL_get_wbio(session_.get());
  if (const size_t size = BIO_ctrl_pending(output); size > 0) {
    ciphertext_output_.resize(ciphertext_output_.size() + size);
    BIO_read(output, &ciphertext_output_[ciphertext_output_.size() - size], size);
  }
  if (ciphertext_output_.empty()) return true;
  const ssize_t sent_size = send(get_fd(), ciphertext_output_.data(), ciphertext_output_.size(), MSG_NOSIGNAL);
  if (sent_size < 0) return errno == EAGAIN;
  ciphertext_output_.erase(ciphertext_output_.begin(), ciphertext_output_.begin() + sent_size);
  return true;
}

bool TlsStream::receive_datagrams(const std::function<void(MutableBytes)>& handle_datagram) {
  std::array<uint8_t, kReadSize> buffer;
  const ssize_t received_size = recv(get_fd(), buffer.data(), buffer.size(), 0);
  if (received_size <= 0) return received_size < 0 && errno == EAGAIN;
  BIO_write(SSL_get_rbio(session_.get()), buffer.data(), received_size);
  for (;;) {
    ERR_clear_error();
    const int size = SSL_read(session_.get(), buffer.data(), buffer.size());
    if (size <= 0) return is_waiting_for_input(size);
    plaintext_input_.insert(plaintext_input_.end(), buffer.begin(), buffer.begin() + size);
    if (!split_datagrams(handle_datagram)) return false;
  }
}

bool TlsStream::split_datagrams(const std::function<void(MutableBytes)>& handle_datagram) {
  MutableBytes input = plaintext_input_;
  while (input.size() >= kLengthSize) {
    const size_t size = ByteReader(input).read<uint16_t>();
    if (size > kMaxDatagramSize) return false;
    if (input.size() < kLengthSize + size) break;
    handle_datagram(input.subspan(kLengthSize, size));
    input = input.subspan(kLengthSize + size);
  }
  plaintext_input_.erase(plaintext_input_.begin(), plaintext_input_.end() - input.size());
  return true;
}

bool TlsStream::is_waiting_for_input(int result) const {
  return SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ;
}

}  // namespace wovenline
