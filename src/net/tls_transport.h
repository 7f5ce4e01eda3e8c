// Carries datagrams over TLS. Each remote address has a main TlsStream for Transport::kTls. A client adds a stream for
// another Transport once either end has a datagram for it. Meanwhile video waits, and copies take the main stream.
//
// A client's first datagram in each stream is a preface, marked with the stream's Transport: 8 random bytes that are
// the same in all streams of one path.
#pragma once

#include <array>
#include <optional>
#include <unordered_map>

#include "common/datagram.h"
#include "common/limit_counter.h"
#include "common/recovery_budget.h"
#include "net/poller.h"
#include "net/tls_stream.h"

namespace wovenline {

extern const LimitCounter kTlsStreamLimit;

// A server's stream after its preface, on its way to the transport of another thread.
struct MovedTlsStream {
  std::unique_ptr<TlsStream> stream;
  NetworkPath path;
  uint64_t peer_id = 0;
  // The remaining fields are set for a main stream only. This is a copy of the datagram that it delivers next.
  ByteVector next_datagram;
  size_t unauthenticated_datagram_count = 0;
  // Released when the stream closes.
  std::shared_ptr<void> registration;
};

struct TlsTransportConfig {
  // A client dials an address when it has a datagram for it. A server uses the streams that it has accepted.
  TlsEndpoint endpoint = TlsEndpoint::kClient;
  // A client's source address.
  std::optional<IpAddress> bind_ip;
  // Gives a client's sockets, unless it is null. It outlives the transport.
  SocketSource* socket_source = nullptr;
  // The rate of a client's audio, by which it sizes its segments.
  uint32_t audio_kbit_s = 0;
  // A stream is closed when either direction has carried no datagram for this long.
  Duration idle_timeout = 3s;
  // At either count, a server evicts an unauthenticated stream for each new one.
  size_t max_stream_count = 16;
  size_t max_main_stream_count = SIZE_MAX;
  // For a server on several threads. keeps_stream sees each datagram of an unauthenticated main stream first. If it
  // returns false, move_stream gets the stream. So it does a further stream that has no main stream here.
  std::function<bool(Bytes datagram)> keeps_stream;
  std::function<void(MovedTlsStream stream)> move_stream;
  // If set, a server passes it each connection that starts like a STUN message, and so not like TLS.
  std::function<void(FileDescriptor socket)> adopt_stun_socket;
};

class TlsTransport {
 public:
  using DatagramHandler = std::function<void(const NetworkPath& source, MutableBytes datagram)>;

  // Each socket is added to poller with its file descriptor as the token.
  TlsTransport(const TlsTransportConfig& config, Poller& poller) : config_(config), poller_(poller) {}

  // Throws std::system_error if it cannot bind.
  SocketAddress listen_on(const SocketAddress& address);
  void add_listener(FileDescriptor socket);
  // Takes over a stream from another transport's move_stream, and passes the datagrams that it holds to
  // handle_datagram.
  void adopt_stream(Instant now, MovedTlsStream moved, const DatagramHandler& handle_datagram);
  // Ignores a token that is not this transport's. handle_datagram must not change this transport. On a client it gets
  // an empty datagram when a main stream fails or ends.
  void handle_event(Instant now, uint64_t token, const DatagramHandler& handle_datagram);
  // Returns false if the datagram is dropped.
  bool queue_datagram(Instant now, const NetworkPath& path, Bytes datagram);
  // Exempts the stream from eviction.
  void mark_authenticated(const SocketAddress& remote);
  // Adds the open streams to the poller, after its replace_instance.
  void register_streams() {
    for (const auto& [token, path] : paths_by_token_) poller_.add_fd(static_cast<int>(token), token);
  }
  // Sends what is queued and closes idle streams. Unless is_idle, call it at least once a second. Returns the number of
  // streams that had output.
  size_t flush_streams(Instant now);
  // Raises TlsTransportConfig::audio_kbit_s. If that needs larger segments, it replaces the main streams.
  void raise_audio_rate(Instant now, uint32_t audio_kbit_s);
  // Closes the streams that have a retransmission timeout, and discards what the kernel holds for them.
  void abort_stalled_streams();
  void close_all_streams();
  // Bounds the CPU time of handshakes to what load, from 0 to 1, leaves. Streams beyond that are closed at once.
  void set_cpu_load(double load) { handshake_budget_.set_capacity(1, load); }

  // The kernel's figure for the main stream to remote, or zero if there is none.
  Duration read_min_round_trip_time(const SocketAddress& remote) const;
  size_t get_stream_count() const { return paths_by_token_.size(); }
  uint64_t get_refused_handshake_count() const { return refused_handshake_count_; }
  uint64_t get_evicted_stream_count() const { return evicted_stream_count_; }
  bool is_listening() const { return !listeners_.empty(); }
  bool is_idle() const { return peers_.empty() && paused_listener_fds_.empty(); }

 private:
  struct Stream {
    // Null while closed.
    std::unique_ptr<TlsStream> tls;
    Instant open_time = kDistantPast;
    // When it was last closed after its handshake.
    Instant reset_time = kDistantPast;
    // The video that waits for the handshake, and the end of that wait, or kNever before it.
    std::vector<ByteVector> pending_datagrams;
    Instant wait_end_time = kNever;
  };
  // On a server, each stream is the main stream of a peer of its own until its preface arrives.
  struct Peer {
    // From Transport::kTls on.
    std::array<Stream, 3> streams;
    // A client's next main stream, in its handshake. It exists while the main stream has an outage, and until
    // resize_deadline if its segments are too small.
    std::unique_ptr<TlsStream> replacement;
    Instant resize_deadline = kDistantPast;
    // From the preface.
    std::optional<uint64_t> id;
    Instant last_receive_time;
    Instant last_send_time;
    // A client's backoff. It doubles with each dial of the main stream, until a datagram arrives.
    Duration dial_interval{};
    Instant next_dial_time = kDistantPast;
    // Replaces next_dial_time while the SYN of the last dial is unanswered.
    Instant redial_time = kDistantPast;
    size_t unauthenticated_datagram_count = 0;
    std::shared_ptr<void> registration;
    bool is_authenticated = false;
    bool needs_flush = false;

    Stream& get_stream(Transport transport = Transport::kTls) { return streams[static_cast<size_t>(transport) - 1]; }
  };

  void receive_datagrams(Instant now, NetworkPath& path, const DatagramHandler& handle_datagram);
  void accept_stream(Instant now, int listener_fd);
  void release_stream(MovedTlsStream moved);
  // Both return false if all streams are authenticated.
  bool make_room(Transport transport);
  bool evict_stream();
  void request_main_stream(Instant now, const SocketAddress& remote);
  // Returns false if there is no entropy.
  static bool draw_peer_id(Peer& peer);
  static void schedule_next_dial(Peer& peer, Instant start_time);
  // The result is closed after an error.
  FileDescriptor connect_socket(const NetworkPath& path);
  int choose_segment_size(const NetworkPath& path);
  void send_preface(const NetworkPath& path);
  bool uses_large_audio_segments() const;
  void check_main_streams(Instant now);
  void advance_replacement(Instant now, const NetworkPath& path);
  void close_replacement(Peer& peer);
  void dial_stream(Instant now, const NetworkPath& path);
  void request_stream(Instant now, const NetworkPath& path);
  void open_stream(const NetworkPath& path, FileDescriptor socket);
  void insert_stream(const NetworkPath& path, std::unique_ptr<TlsStream> stream);
  Peer& add_peer(Instant now, const SocketAddress& remote);
  // Moves the stream of path to the peer and Transport of its preface. Returns false if there is no such peer.
  bool assign_stream(NetworkPath& path, uint64_t id, Transport transport);
  // Closing the main stream closes all.
  void close_stream(Peer& peer, Transport transport = Transport::kTls);
  // Closes all streams of peer, and discards what the kernel holds of them.
  void abort_streams(Peer& peer);
  void forget_main_stream(Peer& peer);
  void remove_idle_peers(Instant now);

  TlsTransportConfig config_;
  Poller& poller_;
  std::vector<FileDescriptor> listeners_;
  // Not watched until the next sweep, because the process is out of file descriptors or memory.
  std::vector<int> paused_listener_fds_;
  std::unordered_map<SocketAddress, Peer> peers_;
  std::unordered_map<uint64_t, NetworkPath> paths_by_token_;
  std::unordered_map<uint64_t, SocketAddress> remotes_by_id_;
  std::vector<Peer*> peers_to_flush_;
  Instant next_sweep_time_ = kDistantPast;
  Instant next_outage_check_time_ = kDistantPast;
  // Cleared for good when a path seems to drop them.
  Instant outage_time_ = kDistantPast;
  bool allows_large_audio_segments_ = true;
  // raise_audio_rate has changed the size of the segments.
  bool is_resized_ = false;
  RecoveryBudget handshake_budget_;
  uint64_t refused_handshake_count_ = 0;
  uint64_t evicted_stream_count_ = 0;
  size_t main_stream_count_ = 0;
};

}  // namespace wovenline
