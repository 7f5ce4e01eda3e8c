#include "net/tls_transport.h"

#include <openssl/rand.h>
#include <unistd.h>

#include <map>

#include "common/limit_counter.h"
#include "common/random.h"
#include "net/platform/clock.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

// How often idle and failed streams are removed.
constexpr Duration kSweepInterval = 250ms;
constexpr Duration kOutageCheckInterval = 15ms;
// A client redials an address that refuses it after half to all of an interval between these.
constexpr Duration kMinDialInterval = 250ms;
constexpr Duration kMaxDialInterval = 2s;
// An unanswered SYN costs the server nothing, and the kernel repeats it only after a second or more.
constexpr Duration kUnansweredDialInterval = 400ms;
// Bounds the handshakes on a network that allows no second connection, or at a relay that has no room for it.
constexpr Duration kFurtherDialInterval = 3s;
// After this long, the link has adapted to the congestion for which a stream was reset.
constexpr Duration kResetHoldTime = 550ms;
// For jitter.
constexpr Duration kSynAnswerMargin = 50ms;
// By then every stream has resumed or has been replaced.
constexpr Duration kOutageRecoveryTime = 1s;
// TCP joins the segments of audio that it retransmits, and a full queue drops large ones again and again.
constexpr int kMaxAudioSegmentSize = 536;
// Loss bounds TCP's rate in segments, so audio gets full ones if a packet would not fit a small one.
constexpr uint32_t kSmallSegmentAudioKbitS = 160;
constexpr int kFullSegmentSize = 1460;
// A stream with small segments stays if none with larger ones is established within this time, as at a small MTU.
constexpr Duration kResizeTimeout = 5s;
// Fits an MTU of 1,280 over IPv6, since a network that blocks UDP may block the ICMP of path MTU discovery too.
constexpr int kMaxVideoSegmentSize = 1220;
// A video stream that fails this soon after its dial may have met a smaller MTU, so the next one fits 576 bytes.
constexpr Duration kMinVideoStreamLifetime = 6s;
constexpr int kMinSegmentSize = 536;
// Three round trips of a slow path. A network may allow no second connection, so video then takes the main stream.
constexpr Duration kVideoStreamTimeout = 1500ms;
constexpr size_t kMaxPendingDatagramCount = kMaxTlsVideoBacklogSize / kMaxDatagramSize;
// A caller is authenticated one round trip after its first data, and its backlog holds about a tenth of this.
constexpr size_t kMaxUnauthenticatedDatagramCount = 1024;

// One IPv6 host can use all addresses of a /64.
IpAddress get_source_prefix(IpAddress ip) {
  if (!ip.is_ipv4()) std::fill(ip.bytes.begin() + 8, ip.bytes.end(), 0);
  return ip;
}

bool is_unanswered(const TlsStream& stream) {
  return !stream.is_established() && stream.read_min_round_trip_time() == 0us;
}

}  // namespace

const LimitCounter kTlsStreamLimit("tls_streams", "further callers cannot attach over TLS");

SocketAddress TlsTransport::listen_on(const SocketAddress& address) {
  add_listener(open_tcp_listener(address));
  return get_bound_address(listeners_.back().get());
}

void TlsTransport::add_listener(FileDescriptor socket) {
  const int fd = listeners_.emplace_back(std::move(socket)).get();
  poller_.add_fd(fd, fd);
}

void TlsTransport::adopt_stream(Instant now, MovedTlsStream moved, const DatagramHandler& handle_datagram) {
  if (!make_room(moved.path.transport)) return;
  Peer& peer = add_peer(now, moved.path.remote);
  peer.unauthenticated_datagram_count = moved.unauthenticated_datagram_count;
  peer.registration = std::move(moved.registration);
  const int fd = moved.stream->get_fd();
  moved.stream->set_poller(&poller_);
  insert_stream({.remote = moved.path.remote, .transport = Transport::kTls}, std::move(moved.stream));
  NetworkPath& path = paths_by_token_.at(fd);
  if (!assign_stream(path, moved.peer_id, moved.path.transport)) return close_stream(peer);
  receive_datagrams(now, path, handle_datagram);
}

void TlsTransport::release_stream(MovedTlsStream moved) {
  Peer& peer = peers_.at(moved.path.remote);
  moved.unauthenticated_datagram_count = peer.unauthenticated_datagram_count;
  moved.registration = std::move(peer.registration);
  for (const Transport transport : {Transport::kTlsCopies, Transport::kTlsVideo}) close_stream(peer, transport);
  moved.stream = std::move(peer.get_stream().tls);
  moved.stream->set_poller(nullptr);
  paths_by_token_.erase(moved.stream->get_fd());
  forget_main_stream(peer);
  config_.move_stream(std::move(moved));
}

void TlsTransport::handle_event(Instant now, uint64_t token, const DatagramHandler& handle_datagram) {
  for (const FileDescriptor& listener : listeners_) {
    if (token == static_cast<uint64_t>(listener.get())) return accept_stream(now, listener.get());
  }
  const auto entry = paths_by_token_.find(token);
  if (entry == paths_by_token_.end()) return;
  NetworkPath& path = entry->second;
  Peer& peer = peers_.at(path.remote);
  if (peer.replacement && std::cmp_equal(token, peer.replacement->get_fd())) return advance_replacement(now, path);
  const TlsStream& stream = *peer.get_stream(path.transport).tls;
  if (stream.is_established()) return receive_datagrams(now, path, handle_datagram);
  if (config_.adopt_stun_socket && !stream.has_begun_handshake()) {
    if (char first_byte = 0; recv(stream.get_fd(), &first_byte, 1, MSG_PEEK) == 1 && first_byte == 0) {
      if (FileDescriptor socket(dup(stream.get_fd())); socket.is_open()) config_.adopt_stun_socket(std::move(socket));
      return close_stream(peer);
    }
  }
  if (!stream.has_begun_handshake() && !handshake_budget_.has_budget(now, CpuWork::kHandshake)) {
    ++refused_handshake_count_;
    return close_stream(peer);
  }
  const Duration start_cpu_time = read_thread_cpu_time();
  receive_datagrams(now, path, handle_datagram);
  handshake_budget_.charge_time(read_thread_cpu_time() - start_cpu_time);
}

void TlsTransport::receive_datagrams(Instant now, NetworkPath& path, const DatagramHandler& handle_datagram) {
  TlsStream& stream = *peers_.at(path.remote).get_stream(path.transport).tls;
  bool is_valid = true;
  std::optional<MovedTlsStream> moved;
  const bool is_open = stream.receive_datagrams([&](MutableBytes datagram, Transport transport) {
    if (!is_valid) return;
    if (moved) return stream.suspend_input();
    Peer& peer = peers_.at(path.remote);
    if (!peer.id) {
      stream.configure_socket(transport);
      is_valid = datagram.size() == sizeof(uint64_t);
      const auto id = ByteReader(datagram).read<uint64_t>();
      if (!is_valid || assign_stream(path, id, transport)) return;
      is_valid = config_.move_stream && transport != Transport::kTls;
      moved = {.path = {.remote = path.remote, .transport = transport}, .peer_id = id};
      return;
    }
    if (config_.endpoint == TlsEndpoint::kServer && !peer.is_authenticated &&
        ++peer.unauthenticated_datagram_count > kMaxUnauthenticatedDatagramCount) {
      ++evicted_stream_count_;
      is_valid = false;
      return;
    }
    if (config_.keeps_stream && !peer.is_authenticated && path.transport == Transport::kTls && !datagram.empty() &&
        !config_.keeps_stream(datagram)) {
      moved = {.path = path, .peer_id = *peer.id, .next_datagram = {datagram.begin(), datagram.end()}};
      return stream.suspend_input();
    }
    peer.last_receive_time = now;
    peer.dial_interval = {};
    // The server has no such stream, so the client replaces any that it still holds.
    if (path.transport == Transport::kTls && transport != Transport::kTls)
      request_stream(now, {.remote = path.remote, .transport = transport});
    if (!datagram.empty()) handle_datagram({.remote = path.remote, .transport = Transport::kTls}, datagram);
  });
  if (is_open && is_valid) {
    if (moved) return release_stream(std::move(*moved));
    if (Stream& entry = peers_.at(path.remote).get_stream(path.transport); stream.is_established()) {
      entry.wait_end_time = kNever;
      for (const ByteVector& datagram : std::exchange(entry.pending_datagrams, {}))
        stream.queue_datagram(datagram, path.transport);
    }
    return stream.flush_output();
  }
  if (config_.endpoint == TlsEndpoint::kClient && path.transport == Transport::kTls) handle_datagram(path, {});
  close_stream(peers_.at(path.remote), path.transport);
}

bool TlsTransport::assign_stream(NetworkPath& path, uint64_t id, Transport transport) {
  Peer& accepted = peers_.at(path.remote);
  if (transport == Transport::kTls) {
    if (remotes_by_id_.emplace(id, path.remote).second) accepted.id = id;
    return accepted.id.has_value();
  }
  const auto entry = remotes_by_id_.find(id);
  if (entry == remotes_by_id_.end()) return false;
  path = {.remote = entry->second, .transport = transport};
  Peer& owner = peers_.at(path.remote);
  close_stream(owner, transport);
  owner.get_stream(transport).tls = std::move(accepted.get_stream().tls);
  --main_stream_count_;
  return true;
}

bool TlsTransport::queue_datagram(Instant now, const NetworkPath& path, Bytes datagram) {
  if (config_.endpoint == TlsEndpoint::kClient) request_main_stream(now, path.remote);
  const auto entry = peers_.find(path.remote);
  if (entry == peers_.end() || !entry->second.get_stream().tls) return false;
  Peer& peer = entry->second;
  const std::unique_ptr<TlsStream>& stream = peer.get_stream(path.transport).tls;
  if (datagram.empty()) {
    if (stream && stream->abort_if_backlogged()) close_stream(peer, path.transport);
    return true;
  }
  peer.last_send_time = now;
  if (!std::exchange(peer.needs_flush, true)) peers_to_flush_.push_back(&peer);
  if (!stream) request_stream(now, path);
  if (stream && stream->is_established()) return stream->queue_datagram(datagram, path.transport);
  // The main stream cannot discard what it has taken, so after a reset it carries only the request for another.
  Stream& closed_stream = peer.get_stream(path.transport);
  TlsStream& main_stream = *peer.get_stream().tls;
  const bool is_dropped = now - closed_stream.reset_time < kResetHoldTime;
  closed_stream.wait_end_time = std::min(closed_stream.wait_end_time, is_dropped ? now : now + kVideoStreamTimeout);
  // The link has not measured its capacity yet, so its first video could delay audio for seconds.
  if (path.transport == Transport::kTlsVideo && now < closed_stream.wait_end_time) {
    if (closed_stream.pending_datagrams.size() >= kMaxPendingDatagramCount) return false;
    closed_stream.pending_datagrams.emplace_back(datagram.begin(), datagram.end());
    main_stream.queue_datagram({}, path.transport);
    return true;
  }
  closed_stream.pending_datagrams.clear();
  return main_stream.queue_datagram(is_dropped ? Bytes() : datagram, path.transport) && !is_dropped;
}

void TlsTransport::mark_authenticated(const SocketAddress& remote) {
  if (const auto entry = peers_.find(remote); entry != peers_.end()) entry->second.is_authenticated = true;
}

Duration TlsTransport::read_min_round_trip_time(const SocketAddress& remote) const {
  const auto entry = peers_.find(remote);
  if (entry == peers_.end() || !entry->second.streams.front().tls) return {};
  return entry->second.streams.front().tls->read_min_round_trip_time();
}

size_t TlsTransport::flush_streams(Instant now) {
  size_t write_count = 0;
  for (Peer* peer : peers_to_flush_) {
    peer->needs_flush = false;
    for (const Stream& stream : peer->streams) {
      if (!stream.tls) continue;
      write_count += stream.tls->has_queued_datagrams() ? 1 : 0;
      stream.tls->flush_output();
    }
  }
  peers_to_flush_.clear();
  if (config_.endpoint == TlsEndpoint::kClient && now >= next_outage_check_time_) check_main_streams(now);
  if (now < next_sweep_time_) return write_count;
  next_sweep_time_ = now + kSweepInterval;
  remove_idle_peers(now);
  for (const int fd : std::exchange(paused_listener_fds_, {})) poller_.add_fd(fd, fd);
  return write_count;
}

void TlsTransport::accept_stream(Instant now, int listener_fd) {
  KernelAddress address{};
  FileDescriptor socket = accept_socket(listener_fd, &address.generic, sizeof address);
  if (socket.is_open()) {
    if (!make_room(Transport::kTls)) return;
    const SocketAddress remote = from_kernel_address(address);
    add_peer(now, remote);
    open_stream({.remote = remote, .transport = Transport::kTls}, std::move(socket));
  } else if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
    if (evict_stream()) return;
    // The connection stays in the backlog, so a level-triggered poller would report it again at once.
    poller_.remove_fd(listener_fd);
    paused_listener_fds_.push_back(listener_fd);
  }
}

bool TlsTransport::make_room(Transport transport) {
  const bool has_room = paths_by_token_.size() < config_.max_stream_count &&
                        (transport != Transport::kTls || main_stream_count_ < config_.max_main_stream_count);
  if (has_room || evict_stream()) return true;
  kTlsStreamLimit.record_overflow();
  return false;
}

// The source with the most unauthenticated streams loses its oldest. A caller authenticates within a few round trips,
// so even one that shares that source is never the oldest.
bool TlsTransport::evict_stream() {
  struct Source {
    size_t stream_count = 0;
    Peer* oldest = nullptr;
  };
  std::map<IpAddress, Source> sources;
  Source largest;
  for (auto& [remote, peer] : peers_) {
    if (!peer.get_stream().tls || peer.is_authenticated) continue;
    Source& source = sources[get_source_prefix(remote.ip)];
    if (source.stream_count++ == 0 || peer.get_stream().open_time < source.oldest->get_stream().open_time)
      source.oldest = &peer;
    if (largest.oldest == nullptr || std::pair(source.stream_count, largest.oldest->get_stream().open_time) >
                                         std::pair(largest.stream_count, source.oldest->get_stream().open_time)) {
      largest = source;
    }
  }
  if (largest.oldest == nullptr) return false;
  close_stream(*largest.oldest);
  ++evicted_stream_count_;
  return true;
}

void TlsTransport::request_main_stream(Instant now, const SocketAddress& remote) {
  const auto entry = peers_.find(remote);
  if (entry != peers_.end() && (entry->second.get_stream().tls || now < entry->second.next_dial_time)) return;
  if (entry == peers_.end() && peers_.size() >= config_.max_stream_count) return;
  Peer& peer = add_peer(now, remote);
  if (!draw_peer_id(peer)) return;
  schedule_next_dial(peer, now);
  peer.redial_time = now + kUnansweredDialInterval;
  dial_stream(now, {.remote = remote, .transport = Transport::kTls});
}

bool TlsTransport::draw_peer_id(Peer& peer) {
  uint64_t id = 0;
  if (RAND_bytes(reinterpret_cast<uint8_t*>(&id), sizeof id) != 1) return false;
  peer.id = id;
  return true;
}

void TlsTransport::schedule_next_dial(Peer& peer, Instant start_time) {
  peer.dial_interval = std::clamp(2 * peer.dial_interval, kMinDialInterval, kMaxDialInterval);
  peer.next_dial_time =
      start_time + Random(peer.id.value_or(0)).draw_duration(peer.dial_interval / 2, peer.dial_interval);
}

// A change of address, or a firewall that has lost its state, ends a connection silently. An outage looks the same, so
// the old stream stays until a new one is established.
void TlsTransport::check_main_streams(Instant now) {
  next_outage_check_time_ = now + kOutageCheckInterval;
  for (auto& [remote, peer] : peers_) {
    TlsStream* stream = peer.get_stream().tls.get();
    if (stream == nullptr) continue;
    const bool is_stalled = config_.audio_kbit_s > kSmallSegmentAudioKbitS &&
                            stream->is_stalled_with_segments_above(now, kMaxAudioSegmentSize);
    // A small MTU would let the SYN of the replacement pass. redial_time allows for its round trip.
    const bool is_answer_overdue = now > peer.redial_time - kUnansweredDialInterval + kSynAnswerMargin;
    if (is_stalled && peer.replacement && is_unanswered(*peer.replacement) && is_answer_overdue) outage_time_ = now;
    if (is_stalled && now - outage_time_ > kOutageRecoveryTime) {
      allows_large_audio_segments_ = false;
      peer.next_dial_time = now;
      close_stream(peer);
      continue;
    }
    const std::optional<Duration> round_trip_time =
        stream->is_established() ? stream->detect_outage(now) : std::nullopt;
    const bool has_outage = round_trip_time ? now - peer.last_receive_time > *round_trip_time : is_unanswered(*stream);
    const TlsStream& newest_stream = peer.replacement ? *peer.replacement : *stream;
    const bool needs_replacement = has_outage || now < peer.resize_deadline;
    if (needs_replacement && now < (is_unanswered(newest_stream) ? peer.redial_time : peer.next_dial_time)) continue;
    close_replacement(peer);
    if (!needs_replacement) continue;
    const NetworkPath path{.remote = remote, .transport = Transport::kTls};
    FileDescriptor socket = connect_socket(path);
    if (!socket.is_open()) continue;
    // The handshakes of TCP and TLS take two round trips, and the new network may be slower.
    schedule_next_dial(peer, now + 2 * round_trip_time.value_or(kMinDialInterval) + kMinDialInterval);
    peer.redial_time = now + kUnansweredDialInterval + round_trip_time.value_or(0ms);
    paths_by_token_[socket.get()] = path;
    peer.replacement = std::make_unique<TlsStream>(std::move(socket), config_.endpoint, poller_, config_.socket_source);
    peer.replacement->flush_output();
  }
}

void TlsTransport::advance_replacement(Instant now, const NetworkPath& path) {
  Peer& peer = peers_.at(path.remote);
  if (!peer.replacement->receive_datagrams([](MutableBytes, Transport) {})) return close_replacement(peer);
  peer.replacement->flush_output();
  if (!peer.replacement->is_established()) return;
  std::unique_ptr<TlsStream> stream = std::move(peer.replacement);
  add_peer(now, path.remote).get_stream().tls = std::move(stream);
  ++main_stream_count_;
  draw_peer_id(peer) ? send_preface(path) : close_stream(peer);
}

void TlsTransport::close_replacement(Peer& peer) {
  if (const std::unique_ptr<TlsStream> stream = std::move(peer.replacement)) paths_by_token_.erase(stream->get_fd());
}

void TlsTransport::request_stream(Instant now, const NetworkPath& path) {
  const Instant open_time = peers_.at(path.remote).get_stream(path.transport).open_time;
  if (config_.endpoint == TlsEndpoint::kClient && now - open_time >= kFurtherDialInterval) dial_stream(now, path);
}

void TlsTransport::dial_stream(Instant now, const NetworkPath& path) {
  Peer& peer = peers_.at(path.remote);
  close_stream(peer, path.transport);
  FileDescriptor socket = connect_socket(path);
  peer.get_stream(path.transport).open_time = now;
  if (!socket.is_open()) return;
  open_stream(path, std::move(socket));
  send_preface(path);
}

void TlsTransport::raise_audio_rate(Instant now, uint32_t audio_kbit_s) {
  const bool had_large_segments = uses_large_audio_segments();
  config_.audio_kbit_s = std::max(config_.audio_kbit_s, audio_kbit_s);
  if (uses_large_audio_segments() == had_large_segments) return;
  is_resized_ = true;
  for (auto& [remote, peer] : peers_) peer.resize_deadline = now + kResizeTimeout;
}

bool TlsTransport::uses_large_audio_segments() const {
  return allows_large_audio_segments_ && config_.audio_kbit_s > kSmallSegmentAudioKbitS;
}

int TlsTransport::choose_segment_size(const NetworkPath& path) {
  if (path.transport != Transport::kTlsVideo) {
    if (!uses_large_audio_segments()) return kMaxAudioSegmentSize;
    // A running call must not stall on an MTU that its small segments have passed.
    return is_resized_ ? kMaxVideoSegmentSize : kFullSegmentSize;
  }
  const Stream& previous = peers_.at(path.remote).get_stream(path.transport);
  const bool has_failed_soon =
      previous.reset_time != kDistantPast && previous.reset_time - previous.open_time < kMinVideoStreamLifetime;
  return has_failed_soon ? kMinSegmentSize : kMaxVideoSegmentSize;
}

FileDescriptor TlsTransport::connect_socket(const NetworkPath& path) {
  const int family = get_family(path.remote.ip);
  SocketSource default_source;
  SocketSource& source = config_.socket_source != nullptr ? *config_.socket_source : default_source;
  FileDescriptor socket = source.take_socket(family, SOCK_STREAM);
  if (!socket.is_open()) return {};
  const KernelAddress address = to_kernel_address(path.remote, family);
  set_max_segment_size(socket.get(), choose_segment_size(path));
  if ((!config_.bind_ip || source.bind_to_ip(socket.get(), *config_.bind_ip)) &&
      (connect(socket.get(), &address.generic, address.get_size()) == 0 || has_socket_error(kErrorConnectPending)))
    return socket;
  source.release_socket(std::move(socket));
  return {};
}

void TlsTransport::send_preface(const NetworkPath& path) {
  Peer& peer = peers_.at(path.remote);
  TlsStream& stream = *peer.get_stream(path.transport).tls;
  stream.configure_socket(path.transport);
  std::array<uint8_t, sizeof(uint64_t)> preface{};
  ByteWriter(preface).write<uint64_t>(peer.id.value_or(0));
  stream.queue_datagram(preface, path.transport);
  stream.flush_output();
}

TlsTransport::Peer& TlsTransport::add_peer(Instant now, const SocketAddress& remote) {
  Peer& peer = peers_[remote];
  close_stream(peer);
  peer.streams = {};
  peer.resize_deadline = kDistantPast;
  peer.last_receive_time = peer.last_send_time = peer.get_stream().open_time = now;
  peer.is_authenticated = false;
  peer.unauthenticated_datagram_count = 0;
  return peer;
}

void TlsTransport::open_stream(const NetworkPath& path, FileDescriptor socket) {
  insert_stream(path, std::make_unique<TlsStream>(std::move(socket), config_.endpoint, poller_, config_.socket_source));
}

void TlsTransport::insert_stream(const NetworkPath& path, std::unique_ptr<TlsStream> stream) {
  paths_by_token_[stream->get_fd()] = path;
  peers_.at(path.remote).get_stream(path.transport).tls = std::move(stream);
  if (path.transport == Transport::kTls) ++main_stream_count_;
}

void TlsTransport::close_stream(Peer& peer, Transport transport) {
  if (!peer.get_stream(transport).tls) return;
  for (Stream& stream : peer.streams) {
    if (!stream.tls || (transport != Transport::kTls && &stream != &peer.get_stream(transport))) continue;
    paths_by_token_.erase(stream.tls->get_fd());
    if (stream.tls->is_established()) stream.reset_time = peer.last_send_time;
    stream.tls.reset();
  }
  if (transport == Transport::kTls) forget_main_stream(peer);
}

void TlsTransport::forget_main_stream(Peer& peer) {
  close_replacement(peer);
  peer.registration.reset();
  --main_stream_count_;
  if (peer.id) remotes_by_id_.erase(*std::exchange(peer.id, std::nullopt));
}

void TlsTransport::abort_stalled_streams() {
  const auto is_stalled = [](const Stream& stream) { return stream.tls && stream.tls->has_retransmission_timeout(); };
  for (auto& [remote, peer] : peers_) {
    if (std::ranges::any_of(peer.streams, is_stalled)) abort_streams(peer);
  }
}

void TlsTransport::abort_streams(Peer& peer) {
  for (const Stream& stream : peer.streams) {
    if (stream.tls) stream.tls->enable_reset_on_close();
  }
  close_stream(peer);
}

void TlsTransport::close_all_streams() {
  for (auto& [remote, peer] : peers_) close_stream(peer);
}

void TlsTransport::remove_idle_peers(Instant now) {
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    Peer& peer = entry->second;
    if (now - std::min(peer.last_receive_time, peer.last_send_time) > config_.idle_timeout) {
      // The backoff is for a server that refuses or is stalled, not for a network that is out.
      const TlsStream* newest_stream = (peer.replacement ? peer.replacement : peer.get_stream().tls).get();
      if (newest_stream != nullptr && is_unanswered(*newest_stream)) peer.next_dial_time = kDistantPast;
      // The kernel would retransmit for minutes, also once the caller has closed its socket. See SocketSource.
      const bool is_caller_silent =
          config_.endpoint == TlsEndpoint::kServer && now - peer.last_receive_time > config_.idle_timeout;
      is_caller_silent ? abort_streams(peer) : close_stream(peer);
    }
    entry =
        peer.get_stream().tls || now < peer.next_dial_time + kMaxDialInterval ? std::next(entry) : peers_.erase(entry);
  }
}

}  // namespace wovenline
