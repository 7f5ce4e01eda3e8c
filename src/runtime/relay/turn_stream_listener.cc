#include "runtime/relay/turn_stream_listener.h"

#include <fmt/format.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <list>
#include <thread>

#include "common/input_error.h"
#include "common/token_bucket.h"
#include "net/clocks.h"
#include "net/socket_calls.h"
#include "runtime/http/http_connection.h"
#include "runtime/operator/certificates.h"
#include "turn/stream_output_queue.h"
#include "wire/turn_framing.h"

namespace wovenline {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

// A stream without an allocation is closed after this long. At this count, each new one replaces the oldest.
constexpr Duration kUnallocatedTimeout = 10s;
constexpr size_t kMaxUnallocatedCount = 2048;
// It is closed after this many messages too. An allocation takes two.
constexpr size_t kMaxUnallocatedMessageCount = 16;
// A stream is closed above the highest rate that a policer admits, with each message counted as at least this size.
constexpr double kMaxStreamBytesPerSecond = 8.5e6;
constexpr size_t kMinChargedSize = 500;
// A late sweep also reveals a stall of the thread. The second is for the time without streams.
constexpr Duration kSweepInterval = 10ms;
constexpr Duration kIdleSweepInterval = 1s;
// About a fifth of the thread with an RSA key, and the rest stays for media.
constexpr double kMaxHandshakesPerSecond = 200;
// Media is dropped behind a backlog of this size, or a write that has taken this long.
constexpr size_t kMaxBacklogSize = 64 << 10;
constexpr Duration kMaxWriteDuration = 200ms;
// Half a second of audio.
constexpr int kMaxKernelBacklogSize = 4 << 10;
constexpr uint16_t kAllocateSuccessType = 0x0103;
constexpr uint16_t kDataIndicationType = 0x0017;
const LimitCounter kStreamLimit("turn_streams", "TURN clients cannot connect over TCP or TLS");

// The SDK's streams may take three quarters of the file descriptors.
size_t compute_stream_limit() { return std::min<size_t>(65'536, sysconf(_SC_OPEN_MAX) / 5); }

SocketAddress to_socket_address(const tcp::endpoint& endpoint) {
  KernelAddress address{};
  std::memcpy(&address, endpoint.data(), endpoint.size());
  return from_kernel_address(address);
}

struct TurnStream {
  explicit TurnStream(tcp::socket connected) : socket(std::move(connected)) {}

  void visit_layer(const auto& operation) { tls ? operation(*tls) : operation(socket); }

  tcp::socket socket;
  std::optional<asio::ssl::stream<tcp::socket&>> tls;
  NetworkPath path;
  std::array<uint8_t, 2 * kMaxTurnMessageSize> input{};
  size_t input_size = 0;
  // What a write is sending, and what follows it.
  ByteVector writing;
  StreamOutputQueue waiting;
  Instant write_start_time = kNever;
  // The input in the socket may be this old.
  Instant backlog_time = kNever;
  TokenBucket input_bucket;
  size_t unallocated_message_count = 0;
  // Set while it has no allocation.
  std::optional<std::list<std::pair<Instant, TurnStream*>>::iterator> unallocated_entry;
};

using StreamPointer = std::shared_ptr<TurnStream>;

}  // namespace

TurnCertificate load_turn_certificate(const TlsFiles& files) {
  return {create_tls_context({files.certificate_file, files.key_file}, TlsRole::kServer),
          read_expiry_time_s(files.certificate_file, {})};
}

class TurnStreamListener::Implementation {
 public:
  Implementation(TurnServer& server, const std::vector<SocketAddress>& tls_addresses) : server_(server) {
    for (const SocketAddress& address : tls_addresses)
      acceptors_.emplace_back(io_, address.ip.is_ipv4() ? tcp::v4() : tcp::v6(),
                              open_tcp_listener(address).release_fd());
    for (tcp::acceptor& acceptor : acceptors_) paused_acceptors_.push_back(&acceptor);
    asio::post(io_, [this] { sweep_streams(); });
    server.read_clock = read_unslewed_clock;
    server.send_stream_messages = [this](HandoffBatch& messages) {
      outgoing_.post_batch(messages);
      if (!is_output_posted_.exchange(true)) asio::post(io_, [this] { send_messages(); });
    };
  }

  void run_loop(const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "turn-streams");
    const std::stop_callback stop_loop(stop_token, [this] { io_.stop(); });
    io_.run();
  }

  void adopt_socket(FileDescriptor file) {
    const tcp protocol = get_bound_address(file.get()).ip.is_ipv4() ? tcp::v4() : tcp::v6();
    asio::post(io_, [this, socket = tcp::socket(io_, protocol, file.release_fd())]() mutable {
      if (const StreamPointer stream = add_stream(std::move(socket), false)) read_input(stream);
    });
  }

  void set_certificate(const TurnCertificate& certificate) {
    asio::post(io_, [this, context = certificate.context] { tls_context_ = context; });
  }

 private:
  void accept_tls(tcp::acceptor& acceptor) {
    acceptor.async_accept([this, &acceptor](const error_code& accept_error, tcp::socket socket) {
      // Without file descriptors, the next attempt would fail at once too.
      if (accept_error) return paused_acceptors_.push_back(&acceptor);
      accept_tls(acceptor);
      if (!handshake_bucket_.take_tokens(read_monotonic_clock(), 1, kMaxHandshakesPerSecond))
        return kStreamLimit.record_overflow();
      const StreamPointer stream = add_stream(std::move(socket), true);
      if (!stream) return;
      stream->tls.emplace(stream->socket, *tls_context_)
          .async_handshake(asio::ssl::stream_base::server, [this, stream](const error_code& error) {
            error ? close_stream(*stream) : read_input(stream);
          });
    });
  }

  // Null if the stream is refused.
  StreamPointer add_stream(tcp::socket socket, bool uses_tls) {
    error_code error;
    const IpAddress local_ip = to_socket_address(socket.local_endpoint(error)).ip;
    // port_index tells the two listening ports apart.
    const NetworkPath path{to_socket_address(socket.remote_endpoint(error)), local_ip, Transport::kTls, 0, uses_tls};
    if (error || streams_.contains(path)) return nullptr;
    if (unallocated_.size() >= kMaxUnallocatedCount || (streams_.size() >= max_stream_count_ && !unallocated_.empty()))
      close_stream(*unallocated_.front().second);
    if (!kStreamLimit.check_capacity(streams_.size(), max_stream_count_)) return nullptr;
    set_socket_option(socket.native_handle(), IPPROTO_TCP, TCP_NODELAY, 1);
    set_socket_option(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxKernelBacklogSize);
    // This ends the idle interval.
    if (streams_.empty()) sweep_timer_.cancel();
    auto stream = streams_[path] = std::make_shared<TurnStream>(std::move(socket));
    stream->path = path;
    set_allocated(*stream, false);
    return stream;
  }

  void set_allocated(TurnStream& stream, bool is_allocated) {
    if (const auto entry = std::exchange(stream.unallocated_entry, std::nullopt)) unallocated_.erase(*entry);
    if (!is_allocated)
      stream.unallocated_entry = unallocated_.emplace(unallocated_.end(), read_monotonic_clock(), &stream);
  }

  // A pending operation keeps the stream until it has been cancelled.
  void close_stream(TurnStream& stream) {
    if (!stream.socket.is_open()) return;
    error_code ignored_error;
    stream.socket.close(ignored_error);
    set_allocated(stream, true);
    queue_input(stream.path, kTurnEndMarker);
    streams_.erase(NetworkPath(stream.path));
  }

  void sweep_streams() {
    while (!unallocated_.empty() && read_monotonic_clock() - unallocated_.front().first > kUnallocatedTimeout)
      close_stream(*unallocated_.front().second);
    for (tcp::acceptor* acceptor : std::exchange(paused_acceptors_, {})) accept_tls(*acceptor);
    const Instant now = read_unslewed_clock();
    if (!detect_stall(now)) stall_start_time_ = kNever;
    const Duration interval = streams_.empty() ? kIdleSweepInterval : kSweepInterval;
    sweep_due_time_ = now + interval;
    sweep_timer_.expires_after(interval);
    sweep_timer_.async_wait([this](const error_code&) { sweep_streams(); });
  }

  void read_input(const StreamPointer& stream) {
    stream->visit_layer([&](auto& layer) {
      layer.async_read_some(
          asio::buffer(stream->input) + stream->input_size, [this, stream](const error_code& error, size_t size) {
            stream->input_size += size;
            !error && stream->socket.is_open() && split_messages(*stream) ? read_input(stream) : close_stream(*stream);
          });
    });
  }

  // Returns false if the stream does not hold TURN, or holds too much.
  bool split_messages(TurnStream& stream) {
    const Instant now = read_unslewed_clock();
    const Instant arrival_time = bound_arrival_time(stream, now);
    Bytes input = Bytes(stream.input).first(stream.input_size);
    while (input.size() >= kChannelHeaderSize) {
      const size_t size = get_padded_turn_size(input);
      if (size > kMaxTurnMessageSize || (input[0] > 3 && !is_channel_data(input))) {
        // A worker counts it as malformed.
        queue_input(stream.path, input.first(kChannelHeaderSize));
        return false;
      }
      if (size > input.size()) break;
      stream.unallocated_message_count = stream.unallocated_entry ? stream.unallocated_message_count + 1 : 0;
      if (stream.unallocated_message_count > kMaxUnallocatedMessageCount ||
          !stream.input_bucket.take_tokens(now, std::max(size, kMinChargedSize), kMaxStreamBytesPerSecond))
        return false;
      queue_input(stream.path, input.first(size), arrival_time);
      input = input.subspan(size);
    }
    std::memmove(stream.input.data(), input.data(), stream.input_size = input.size());
    return true;
  }

  // The batch leaves after the other handlers that are ready.
  void queue_input(const NetworkPath& path, Bytes message, Instant arrival_time = kNever) {
    if (incoming_.is_empty()) asio::post(io_, [this] { server_.receive_stream_messages(incoming_); });
    incoming_.append_record(&path, encode_time_prefix(arrival_time), message);
  }

  // What a stream has received during a stall of this thread counts from the start of that stall.
  Instant bound_arrival_time(TurnStream& stream, Instant now) {
    detect_stall(now);
    const Instant arrival_time = std::min({now, stall_start_time_, stream.backlog_time});
    error_code ignored_error;
    stream.backlog_time = arrival_time < now && stream.socket.available(ignored_error) > 0 ? arrival_time : kNever;
    return arrival_time;
  }

  // Returns whether the sweep is overdue.
  bool detect_stall(Instant now) {
    if (now - sweep_due_time_ < kSweepInterval) return false;
    stall_start_time_ = std::min(stall_start_time_, sweep_due_time_ - kSweepInterval);
    return true;
  }

  void send_messages() {
    is_output_posted_ = false;
    outgoing_.take_batch(sending_);
    const Instant now = read_unslewed_clock();
    std::vector<StreamPointer> idle_streams;
    drain_turn_messages(sending_, [&](const NetworkPath& path, Bytes message) {
      ByteReader reader(message.subspan(sizeof kTimePrefixTag));
      const Instant deadline{Duration{reader.read<int64_t>()}};
      message = reader.read_remaining();
      const auto entry = streams_.find(path);
      const uint16_t type = is_stun(message) ? read_big_endian_16(message, 0) : 0;
      if (entry == streams_.end()) {
        // The end of the stream has overtaken its Allocate request, which another worker passed on.
        if (type == kAllocateSuccessType) queue_input(path, kTurnEndMarker);
        return;
      }
      TurnStream& stream = *entry->second;
      if (std::ranges::equal(message, kTurnEndMarker)) return set_allocated(stream, false);
      if (type == kAllocateSuccessType) set_allocated(stream, true);
      // A client does not repeat a request over TCP, so responses have room beyond that of media.
      const bool is_media = is_channel_data(message) || type == kDataIndicationType;
      if (stream.writing.size() + stream.waiting.get_byte_count() > kMaxBacklogSize * (is_media ? 1 : 2) ||
          (is_media && now - stream.write_start_time > kMaxWriteDuration)) {
        ++server_.uncounted_stream_drops;
        if (deadline != kNever) server_.record_dropped_message(path, message);
        return;
      }
      if (stream.writing.empty() && stream.waiting.is_empty()) idle_streams.push_back(entry->second);
      stream.waiting.push_message(message, deadline);
    });
    for (const StreamPointer& stream : idle_streams) write_output(stream);
  }

  void write_output(const StreamPointer& stream) {
    const Instant now = read_unslewed_clock();
    server_.uncounted_stream_drops += stream->waiting.take_messages(
        now, stream->writing, [&](Bytes message) { server_.record_dropped_message(stream->path, message); });
    stream->write_start_time = stream->writing.empty() ? kNever : now;
    if (stream->writing.empty()) return;
    stream->visit_layer([&](auto& layer) {
      asio::async_write(layer, asio::buffer(stream->writing), [this, stream](const error_code& error, size_t) {
        error ? close_stream(*stream) : write_output(stream);
      });
    });
  }

  TurnServer& server_;
  const size_t max_stream_count_ = compute_stream_limit();
  asio::io_context io_{1};
  asio::steady_timer sweep_timer_{io_};
  Instant sweep_due_time_ = kNever;
  // Set from a stall until the next punctual sweep, before which each socket has been read.
  Instant stall_start_time_ = kNever;
  std::shared_ptr<asio::ssl::context> tls_context_;
  std::list<tcp::acceptor> acceptors_;
  std::vector<tcp::acceptor*> paused_acceptors_;
  TokenBucket handshake_bucket_;
  FiveTupleMap<StreamPointer> streams_;
  // The oldest first.
  std::list<std::pair<Instant, TurnStream*>> unallocated_;
  HandoffBatch incoming_;
  HandoffQueue outgoing_;
  HandoffBatch sending_;
  std::atomic<bool> is_output_posted_ = false;
};

TurnStreamListener::TurnStreamListener(TurnServer& server, const std::vector<SocketAddress>& tls_addresses)
    : implementation_(std::make_unique<Implementation>(server, tls_addresses)) {}

TurnStreamListener::~TurnStreamListener() = default;

void TurnStreamListener::start_thread() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) { implementation_->run_loop(stop_token); });
}

void TurnStreamListener::adopt_socket(FileDescriptor socket) { implementation_->adopt_socket(std::move(socket)); }

void TurnStreamListener::set_certificate(const TurnCertificate& certificate) {
  implementation_->set_certificate(certificate);
}

}  // namespace wovenline
