#include "net/tls_transport.h"

#include <map>

#include "net/socket_calls.h"

namespace wovenline {
namespace {

// How often idle and failed streams are removed, and so how often a client redials an address that refuses it.
constexpr Duration kSweepInterval = 250ms;

// One IPv6 host can use all addresses of a /64.
IpAddress get_source_prefix(IpAddress ip) {
  if (!ip.is_ipv4()) std::fill(ip.bytes.begin() + 8, ip.bytes.end(), 0);
  return ip;
}

}  // namespace

SocketAddress TlsTransport::listen_on(const SocketAddress& address) {
  const int fd = listeners_.emplace_back(open_tcp_listener(address)).get();
  poller_.add_fd(fd, fd);
  return get_bound_address(fd);
}

void TlsTransport::handle_event(Instant now, uint64_t token, const DatagramHandler& handle_datagram) {
  for (const FileDescriptor& listener : listeners_) {
    if (token == static_cast<uint64_t>(listener.get())) return accept_stream(now, listener.get());
  }
  const auto remote = remotes_by_token_.find(token);
  if (remote == remotes_by_token_.end()) return;
  const NetworkPath source{.remote = remote->second, .transport = Transport::kTls};
  Peer& peer = peers_.at(source.remote);
  const bool is_open = peer.stream->receive_datagrams([&](MutableBytes datagram) {
    peer.last_receive_time = now;
    handle_datagram(source, datagram);
  });
  is_open ? flush_stream(peer) : close_stream(peer);
}

bool TlsTransport::queue_datagram(Instant now, const SocketAddress& remote, Bytes datagram) {
  if (config_.endpoint == TlsEndpoint::kClient && !peers_.contains(remote)) dial_stream(now, remote);
  const auto entry = peers_.find(remote);
  if (entry == peers_.end() || !entry->second.stream) return false;
  Peer& peer = entry->second;
  peer.last_send_time = now;
  if (!std::exchange(peer.needs_flush, true)) peers_to_flush_.push_back(&peer);
  return peer.stream->queue_datagram(datagram);
}

void TlsTransport::mark_authenticated(const SocketAddress& remote) {
  if (const auto entry = peers_.find(remote); entry != peers_.end()) entry->second.is_authenticated = true;
}

void TlsTransport::flush_streams(Instant now) {
  for (Peer* peer : peers_to_flush_) {
    peer->needs_flush = false;
    if (peer->stream) flush_stream(*peer);
  }
  peers_to_flush_.clear();
  if (now < next_sweep_time_) return;
  next_sweep_time_ = now + kSweepInterval;
  remove_idle_peers(now);
  for (const int fd : std::exchange(paused_listener_fds_, {})) poller_.add_fd(fd, fd);
}

void TlsTransport::accept_stream(Instant now, int listener_fd) {
  KernelAddress address{};
  socklen_t address_size = sizeof address;
  FileDescriptor socket(accept4(listener_fd, &address.generic, &address_size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.is_open()) {
    if (remotes_by_token_.size() < config_.max_stream_count || evict_stream()) {
      add_stream(now, from_kernel_address(address), std::move(socket));
    }
  } else if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
    // The connection stays in the backlog, so a level-triggered poller would report it again at once.
    poller_.remove_fd(listener_fd);
    paused_listener_fds_.push_back(listener_fd);
  }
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
    if (!peer.stream || peer.is_authenticated) continue;
    Source& source = sources[get_source_prefix(remote.ip)];
    if (source.stream_count++ == 0 || peer.open_time < source.oldest->open_time) source.oldest = &peer;
    if (largest.oldest == nullptr || std::pair(source.stream_count, largest.oldest->open_time) >
                                         std::pair(largest.stream_count, source.oldest->open_time)) {
      largest = source;
    }
  }
  if (largest.oldest != nullptr) close_stream(*largest.oldest);
  return largest.oldest != nullptr;
}

void TlsTransport::dial_stream(Instant now, const SocketAddress& remote) {
  if (peers_.size() >= config_.max_stream_count) return;
  peers_[remote] = {};
  const int family = get_family(remote.ip);
  FileDescriptor socket = open_socket(family, SOCK_STREAM);
  if (config_.bind_ip) {
    const KernelAddress local_address = to_kernel_address({*config_.bind_ip}, family);
    if (bind(socket.get(), &local_address.generic, local_address.get_size()) != 0) return;
  }
  const KernelAddress address = to_kernel_address(remote, family);
  if (connect(socket.get(), &address.generic, address.get_size()) == 0 || errno == EINPROGRESS) {
    add_stream(now, remote, std::move(socket));
  }
}

void TlsTransport::add_stream(Instant now, const SocketAddress& remote, FileDescriptor socket) {
  const int fd = socket.get();
  Peer& peer = peers_[remote];
  if (peer.stream) close_stream(peer);
  peer.stream.emplace(std::move(socket), config_.endpoint);
  peer.last_receive_time = peer.last_send_time = peer.open_time = now;
  peer.is_authenticated = false;
  remotes_by_token_[fd] = remote;
  poller_.add_fd(fd, fd);
}

void TlsTransport::flush_stream(Peer& peer) {
  if (!peer.stream->flush_output()) return close_stream(peer);
  if (peer.watches_output != peer.stream->has_pending_output()) {
    peer.watches_output = !peer.watches_output;
    poller_.set_write_interest(peer.stream->get_fd(), peer.stream->get_fd(), peer.watches_output);
  }
}

void TlsTransport::close_stream(Peer& peer) {
  // Closing alone would leave it registered if the application has forked.
  poller_.remove_fd(peer.stream->get_fd());
  remotes_by_token_.erase(peer.stream->get_fd());
  peer.stream.reset();
  peer.watches_output = false;
}

void TlsTransport::remove_idle_peers(Instant now) {
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    Peer& peer = entry->second;
    if (peer.stream && now - std::min(peer.last_receive_time, peer.last_send_time) > config_.idle_timeout) {
      close_stream(peer);
    }
    entry = peer.stream ? std::next(entry) : peers_.erase(entry);
  }
}

}  // namespace wovenline
