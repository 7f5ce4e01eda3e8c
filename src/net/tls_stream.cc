#include "net/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <new>

#include "common/datagram.h"
#include "net/platform/clock.h"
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
// Linux's default of 200 ms leaves no time for a retransmission after a timeout. The value exceeds the usual delay of
// an acknowledgement.
constexpr Duration kMinRetransmissionTimeout = 50ms;
// A stream fails when a byte stays unacknowledged for this long, for example because a NAT has dropped an idle one.
constexpr std::chrono::seconds kMaxUnacknowledgedTime = 3s;
// Keeps the state of an idle stream in NATs and firewalls. The main stream is never idle.
constexpr std::chrono::seconds kKeepaliveInterval = 2s;
// Fewer segments hardly delay audio, even on a thin link.
constexpr uint32_t kMinAbortedSegmentCount = 3;
// A sudden queue shows in the variation of the round trip, and a policer in a run of losses. Random loss causes
// neither.
constexpr Duration kMinAbortedVariation = 20ms;
constexpr uint32_t kMinAbortedLossCount = 5;
// Two round trips and this margin allow for one retransmission.
constexpr Duration kOutageMargin = 100ms;
// Three round trips and this margin allow for several.
constexpr Duration kStallMargin = 300ms;
// Some firewalls drop a ClientHello without server_name, and RFC 6066 forbids an IP address there. Relays ignore it.
constexpr const char* kServerName = "relay.wovenline.internal";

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
TlsStream::TlsStream(FileDescriptor socket, TlsEndpoint endpoint, Poller& poller, SocketSource* socket_source)
    : socket_(std::move(socket)),
      socket_source_(socket_source),
      open_time_(read_boot_clock()),
      session_(SSL_new(get_context(endpoint)), SSL_free) {
  if (!session_) throw std::bad_alloc();
  SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  endpoint == TlsEndpoint::kServer ? SSL_set_accept_state(session_.get()) : SSL_set_connect_state(session_.get());
  if (endpoint == TlsEndpoint::kClient) SSL_set_tlsext_host_name(session_.get(), kServerName);
  enable_low_latency(get_fd(), kMaxKernelBacklogSize);
  set_poller(&poller);
}

// Closing alone would leave it registered if the application has forked.
TlsStream::~TlsStream() {
  set_poller(nullptr);
  if (socket_source_ == nullptr) return;
  if (resets_on_close_) {
    socket_source_->release_socket(std::move(socket_));
  } else if (read_min_round_trip_time() == 0us) {
    socket_source_->drain_unanswered_socket(std::move(socket_), open_time_);
  } else {
    socket_source_->drain_socket(std::move(socket_));
  }
}

void TlsStream::set_poller(Poller* poller) {
  if (poller_ != nullptr) poller_->remove_fd(get_fd());
  poller_ = poller;
  watches_output_ = false;
  if (poller_ != nullptr) poller_->add_fd(get_fd(), get_fd());
}

void TlsStream::configure_socket(Transport transport) {
  is_video_stream_ = transport == Transport::kTlsVideo;
  set_min_retransmission_timeout(get_fd(), kMinRetransmissionTimeout);
  if (transport != Transport::kTls) enable_keepalive(get_fd(), kKeepaliveInterval, kMaxUnacknowledgedTime);
  // BBR, the default of some hosts, is better for audio only under heavy random loss: it overflows a short queue, and
  // keeps too small a window for a long one.
  if (transport != Transport::kTlsVideo) select_cubic(get_fd());
}

bool TlsStream::abort_if_backlogged() {
  const TcpState state = read_tcp_state(get_fd());
  if (state.backlog_segment_count < kMinAbortedSegmentCount) return false;
  if (state.round_trip_variation < kMinAbortedVariation && state.lost_segment_count < kMinAbortedLossCount)
    return false;
  return enable_reset_on_close();
}

bool TlsStream::has_retransmission_timeout() const { return read_tcp_state(get_fd()).has_retransmission_timeout; }

bool TlsStream::enable_reset_on_close() {
  resets_on_close_ = true;
  const linger reset_on_close{.l_onoff = 1, .l_linger = 0};
  return setsockopt(get_fd(), SOL_SOCKET, SO_LINGER, reinterpret_cast<const char*>(&reset_on_close),
                    sizeof reset_on_close) == 0;
}

std::optional<Duration> TlsStream::detect_outage(Instant now) {
  const TcpState state = read_tcp_state(get_fd());
  const Duration stall = send_progress_.measure_stall(now, state.acknowledged_size, state.awaits_acknowledgement);
  const Duration silence = std::min(stall, state.time_since_acknowledgement);
  return silence > 2 * state.round_trip_time + kOutageMargin ? std::optional(state.round_trip_time) : std::nullopt;
}

Duration TlsStream::ProgressTimer::measure_stall(Instant now, uint64_t new_size, bool is_waiting) {
  if (new_size > size) wait_start_time = kNever;
  size = std::max(size, new_size);
  wait_start_time = is_waiting ? std::min(wait_start_time, now) : kNever;
  return now - std::min(wait_start_time, now);
}

Duration TlsStream::read_min_round_trip_time() const { return read_tcp_state(get_fd()).min_round_trip_time; }

// A relay answers whatever it has received, except acknowledgements.
bool TlsStream::is_stalled_with_segments_above(Instant now, uint32_t segment_size) {
  const TcpState state = read_tcp_state(get_fd());
  if (state.segment_size <= segment_size || state.acknowledged_size == 0) return false;
  const bool expects_input = !is_established() || state.time_since_send < kOutageMargin;
  const Duration stall =
      std::max(send_progress_.measure_stall(now, state.acknowledged_size, state.awaits_acknowledgement),
               receive_progress_.measure_stall(now, state.received_size, expects_input));
  return stall > 3 * state.round_trip_time + kStallMargin;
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
  if (!write_output()) shutdown(get_fd(), kShutDownBothDirections);
  const bool has_output = !ciphertext_output_.empty();
  if (std::exchange(watches_output_, has_output) != has_output)
    poller_->set_write_interest(get_fd(), get_fd(), has_output);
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
  const ssize_t sent_size =
      send(get_fd(), to_text(ciphertext_output_).data(), ciphertext_output_.size(), kSendWithoutSignal);
  // While the socket connects, only Linux gives the first of these errors.
  if (sent_size < 0) return has_socket_error(kErrorWouldBlock) || has_socket_error(kErrorNotConnected);
  ciphertext_output_.erase(ciphertext_output_.begin(), ciphertext_output_.begin() + sent_size);
  return true;
}

bool TlsStream::receive_datagrams(const DatagramHandler& handle_datagram) {
  if (std::exchange(is_input_suspended_, false)) return split_datagrams(handle_datagram);
  std::array<uint8_t, kReadSize> buffer;
  const ssize_t received_size = recv(get_fd(), reinterpret_cast<char*>(buffer.data()), buffer.size(), 0);
  if (received_size <= 0) return received_size < 0 && has_socket_error(kErrorWouldBlock);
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
  while (input.size() >= kLengthSize && !is_input_suspended_) {
    const auto prefix = ByteReader(input).read<uint16_t>();
    const size_t size = prefix % (1 << kLengthBitCount);
    const auto transport = static_cast<Transport>(prefix >> kLengthBitCount);
    if (size > kMaxDatagramSize || transport == Transport::kUdp) return false;
    if (input.size() < kLengthSize + size) break;
    handle_datagram(input.subspan(kLengthSize, size), transport);
    if (!is_input_suspended_) input = input.subspan(kLengthSize + size);
  }
  plaintext_input_.erase(plaintext_input_.begin(), plaintext_input_.end() - input.size());
  return true;
}

bool TlsStream::is_waiting_for_input(int result) const {
  return SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ;
}

}  // namespace wovenline
