#include "net/tls_stream.h"

#include <linux/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <new>

#include "common/datagram.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

// Audio that is queued behind more than this would miss its deadline.
constexpr size_t kMaxBacklogSize = 64 << 10;
// Bounds the unsent bytes in the kernel, which could otherwise queue seconds of media.
constexpr int kMaxKernelBacklogSize = 16 << 10;
// The largest TLS record's plaintext.
constexpr size_t kReadSize = 16 << 10;
constexpr size_t kLengthSize = sizeof(uint16_t);
constexpr int kLengthBitCount = 14;
// TCP_RTO_MIN_US, since Linux 6.15. The default of 200 ms leaves no time for a retransmission after a timeout. The
// value exceeds the usual delay of an acknowledgement.
constexpr int kMinTimeoutOption = 45;
constexpr int kMinTimeoutUs = 50'000;
// A stream fails when a byte stays unacknowledged for this long, for example because a NAT has dropped an idle one.
constexpr int kMaxUnacknowledgedTimeMs = 3000;
// Keeps the state of an idle stream in NATs and firewalls. The main stream is never idle.
constexpr int kKeepaliveIntervalS = 2;
// Fewer segments hardly delay audio, even on a thin link.
constexpr uint32_t kMinAbortedSegmentCount = 3;
// A sudden queue shows in the variation of the round trip, and a policer in a run of losses. Random loss causes
// neither.
constexpr uint32_t kMinAbortedVariationUs = 20'000;
constexpr uint32_t kMinAbortedLossCount = 5;
// Two round trips and this margin allow for one retransmission.
constexpr Duration kOutageMargin = 100ms;
// Three round trips and this margin allow for several.
constexpr Duration kStallMargin = 300ms;

tcp_info read_tcp_info(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// Without its source address, TCP cannot even send. A full window only shows that the peer's process has stalled.
bool awaits_acknowledgement(const tcp_info& info) {
  return info.tcpi_unacked > 0 || (info.tcpi_notsent_bytes > 0 && info.tcpi_snd_wnd >= info.tcpi_snd_mss);
}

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
  // A host's default may prefer P-384, which takes seven times the CPU, or a hybrid group with kilobytes of key shares.
  // The call fails, and that default stays, if the host lacks one of these.
  SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384");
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
TlsStream::TlsStream(FileDescriptor socket, TlsEndpoint endpoint, Poller& poller)
    : socket_(std::move(socket)), poller_(poller), session_(SSL_new(get_context(endpoint)), SSL_free) {
  if (!session_) throw std::bad_alloc();
  SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  endpoint == TlsEndpoint::kServer ? SSL_set_accept_state(session_.get()) : SSL_set_connect_state(session_.get());
  set_socket_option(get_fd(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(get_fd(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxKernelBacklogSize);
  set_socket_option(get_fd(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  poller_.add_fd(get_fd(), get_fd());
}

// Closing alone would leave it registered if the application has forked.
TlsStream::~TlsStream() { poller_.remove_fd(get_fd()); }

void TlsStream::configure_socket(Transport transport) {
  is_video_stream_ = transport == Transport::kTlsVideo;
  set_socket_option(get_fd(), IPPROTO_TCP, kMinTimeoutOption, kMinTimeoutUs);
  if (transport != Transport::kTls) {
    set_socket_option(get_fd(), IPPROTO_TCP, TCP_USER_TIMEOUT, kMaxUnacknowledgedTimeMs);
    set_socket_option(get_fd(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalS);
    set_socket_option(get_fd(), IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalS);
    set_socket_option(get_fd(), SOL_SOCKET, SO_KEEPALIVE, 1);
  }
  // BBR, the default of some hosts, is better for audio only under heavy random loss: it overflows a short queue, and
  // keeps too small a window for a long one. The default stays if the host does not allow CUBIC.
  constexpr std::string_view kName = "cubic";
  if (transport != Transport::kTlsVideo) setsockopt(get_fd(), IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size());
}

bool TlsStream::abort_if_backlogged() const {
  const tcp_info info = read_tcp_info(get_fd());
  const uint32_t unsent_count = (info.tcpi_notsent_bytes + kMaxDatagramSize / 2) / kMaxDatagramSize;
  if (info.tcpi_unacked - info.tcpi_sacked + unsent_count < kMinAbortedSegmentCount) return false;
  if (info.tcpi_rttvar < kMinAbortedVariationUs && info.tcpi_lost < kMinAbortedLossCount) return false;
  return enable_reset_on_close();
}

bool TlsStream::has_retransmission_timeout() const { return read_tcp_info(get_fd()).tcpi_retransmits > 0; }

bool TlsStream::enable_reset_on_close() const {
  const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
  return setsockopt(get_fd(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof reset_on_close) == 0;
}

std::optional<Duration> TlsStream::detect_outage(Instant now) {
  const tcp_info info = read_tcp_info(get_fd());
  const Duration stall = send_progress_.measure_stall(now, info.tcpi_bytes_acked, awaits_acknowledgement(info));
  const Duration round_trip_time = std::chrono::microseconds(info.tcpi_rtt);
  const Duration silence = std::min<Duration>(stall, std::chrono::milliseconds(info.tcpi_last_ack_recv));
  return silence > 2 * round_trip_time + kOutageMargin ? std::optional(round_trip_time) : std::nullopt;
}

Duration TlsStream::ProgressTimer::measure_stall(Instant now, uint64_t new_size, bool is_waiting) {
  if (std::exchange(size, new_size) != new_size) wait_start_time = kNever;
  wait_start_time = is_waiting ? std::min(wait_start_time, now) : kNever;
  return now - std::min(wait_start_time, now);
}

Duration TlsStream::read_min_round_trip_time() const {
  const uint32_t time_us = read_tcp_info(get_fd()).tcpi_min_rtt;
  return std::chrono::microseconds(time_us == UINT32_MAX ? 0 : time_us);
}

// A relay answers whatever it has received, except acknowledgements.
bool TlsStream::is_stalled_with_segments_above(Instant now, uint32_t segment_size) {
  const tcp_info info = read_tcp_info(get_fd());
  if (info.tcpi_snd_mss <= segment_size || info.tcpi_bytes_acked == 0) return false;
  const bool expects_input = !is_established() || std::chrono::milliseconds(info.tcpi_last_data_sent) < kOutageMargin;
  const Duration stall =
      std::max(send_progress_.measure_stall(now, info.tcpi_bytes_acked, awaits_acknowledgement(info)),
               receive_progress_.measure_stall(now, info.tcpi_bytes_received, expects_input));
  return stall > 3 * std::chrono::microseconds(info.tcpi_rtt) + kStallMargin;
}

bool TlsStream::has_begun_handshake() const { return SSL_in_before(session_.get()) == 0; }

bool TlsStream::is_established() const { return SSL_is_init_finished(session_.get()) != 0; }

bool TlsStream::queue_datagram(Bytes datagram, Transport transport) {
  const size_t max_size = is_video_stream_ ? kMaxTlsVideoBacklogSize : kMaxBacklogSize;
  if (plaintext_output_.size() + ciphertext_output_.size() > max_size) return false;
  const size_t offset = plaintext_output_.size();
  plaintext_output_.resize(offset + kLengthSize + datagram.size());
  ByteWriter writer(MutableBytes(plaintext_output_).subspan(offset));
  writer.write<uint16_t>(datagram.size() | static_cast<size_t>(transport) << kLengthBitCount);
  writer.write_bytes(datagram);
  return true;
}

void TlsStream::flush_output() {
  // The poller then reports the stream, and receive_datagrams its end.
  if (!write_output()) shutdown(get_fd(), SHUT_RDWR);
  const bool has_output = !ciphertext_output_.empty();
  if (std::exchange(watches_output_, has_output) != has_output)
    poller_.set_write_interest(get_fd(), get_fd(), has_output);
}

bool TlsStream::write_output() {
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

bool TlsStream::receive_datagrams(const DatagramHandler& handle_datagram) {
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

bool TlsStream::split_datagrams(const DatagramHandler& handle_datagram) {
  MutableBytes input = plaintext_input_;
  while (input.size() >= kLengthSize) {
    const auto prefix = ByteReader(input).read<uint16_t>();
    const size_t size = prefix % (1 << kLengthBitCount);
    const auto transport = static_cast<Transport>(prefix >> kLengthBitCount);
    if (size > kMaxDatagramSize || transport == Transport::kUdp) return false;
    if (input.size() < kLengthSize + size) break;
    handle_datagram(input.subspan(kLengthSize, size), transport);
    input = input.subspan(kLengthSize + size);
  }
  plaintext_input_.erase(plaintext_input_.begin(), plaintext_input_.end() - input.size());
  return true;
}

bool TlsStream::is_waiting_for_input(int result) const {
  return SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ;
}

}  // namespace wovenline
