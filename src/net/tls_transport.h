// Carries the datagrams of paths with Transport::kTls, over one TlsStream per remote address.
#pragma once

#include <optional>
#include <unordered_map>

#include "common/datagram.h"
#include "net/poller.h"
#include "net/tls_stream.h"

namespace wovenline {

struct TlsTransportConfig {
  // A client dials an address when it has a datagram for it. A server uses the streams that it has accepted.
  TlsEndpoint endpoint = TlsEndpoint::kClient;
  // A client's source address.
  std::optional<IpAddress> bind_ip;
  // A stream is closed when either direction has carried no datagram for this long.
  Duration idle_timeout = 3s;
  // At this count, a server evicts an unauthenticated stream for each new one.
  size_t max_stream_count = 16;
};

class TlsTransport {
 public:
  using DatagramHandler = std::function<void(const NetworkPath& source, MutableBytes datagram)>;

  // Each socket is added to poller with its file descriptor as the token.
  TlsTransport(const TlsTransportConfig& config, Poller& poller) : config_(config), poller_(poller) {}

  // Throws std::system_error if it cannot bind.
  SocketAddress listen_on(const SocketAddress& address);
  // Ignores a token that is not this transport's. handle_datagram must not call this transport.
  void handle_event(Instant now, uint64_t token, const DatagramHandler& handle_datagram);
  // Returns false if the datagram is dropped.
  bool queue_datagram(Instant now, const SocketAddress& remote, Bytes datagram);
  // Exempts the stream from eviction.
  void mark_authenticated(const SocketAddress& remote);
  // Sends what is queued and closes idle streams. Unless is_idle, call it at least once a second.
  void flush_streams(Instant now);

  size_t get_stream_count() const { return peers_.size(); }
  bool is_idle() const { return peers_.empty() && paused_listener_fds_.empty(); }

 private:
  struct Peer {
    // Empty after a failure. A client keeps the entry for a moment, which limits its rate of dialling.
    std::optional<TlsStream> stream;
    Instant last_receive_time;
    Instant last_send_time;
    Instant open_time;
    bool is_authenticated = false;
    bool needs_flush = false;
    bool watches_output = false;
  };

  void accept_stream(Instant now, int listener_fd);
  // Returns false if all streams are authenticated.
  bool evict_stream();
  void dial_stream(Instant now, const SocketAddress& remote);
  void add_stream(Instant now, const SocketAddress& remote, FileDescriptor socket);
  void flush_stream(Peer& peer);
  void close_stream(Peer& peer);
  void remove_idle_peers(Instant now);

  TlsTransportConfig config_;
  Poller& poller_;
  std::vector<FileDescriptor> listeners_;
  // Not watched until the next sweep, because the process is out of file descriptors or memory.
  std::vector<int> paused_listener_fds_;
  std::unordered_map<SocketAddress, Peer> peers_;
  std::unordered_map<uint64_t, SocketAddress> remotes_by_token_;
  std::vector<Peer*> peers_to_flush_;
  Instant next_sweep_time_ = kDistantPast;
};

}  // namespace wovenline
