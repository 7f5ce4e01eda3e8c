// The emulator's address translation. Each UDP socket of a relay or caller has a public port, an address of
// the emulator: datagrams for the peer arrive there, and the peer's datagrams are delivered from there.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "lab/emulator/emulator_context.h"
#include "net/poller.h"
#include "net/udp_socket.h"

namespace wovenline {

// A UDP socket of a relay or caller. Tunnels carry it as bytes.
struct Peer {
  Endpoint endpoint;
  // The address to which it is bound on its machine.
  SocketAddress address;
  uint16_t machine = 0;
  // From RebindSchedule. Each generation of a caller has a public port of its own.
  uint32_t generation = 0;

  bool operator==(const Peer& other) const {
    // A TURN client is a caller of each region to whose relays it sends.
    return address == other.address && endpoint.region == other.endpoint.region && machine == other.machine &&
           generation == other.generation;
  }
  template <typename State>
  friend State AbslHashValue(State state, const Peer& peer) {
    return State::combine(std::move(state), peer.address.ip.to_ipv4(), peer.address.port, peer.generation);
  }
};

Peer make_relay_peer(const EmulatorContext& context, RelayIndex relay, uint16_t port);

// For Transit::flow_hash.
uint32_t hash_five_tuple(const Peer& source, const Peer& destination);

// What a token of a worker's Poller points to.
struct PollTarget {
  enum class Kind : uint8_t { kRelaySocket, kCallerSocket, kTunnel, kCallerStreamListener, kCallerStream, kStopEvent };
  Kind kind;

  uint64_t to_token() { return reinterpret_cast<uint64_t>(this); }
  static PollTarget& from_token(uint64_t token) { return *reinterpret_cast<PollTarget*>(token); }
};

// Of one relay port.
struct RelaySocket : PollTarget {
  RelaySocket(const Peer& peer, const UdpSocketOptions& options);

  Peer peer;
  UdpSocket socket;
};

// Bound to all loopback addresses, so that one system call serves many callers. Only its worker reads it, and uses
// peers.
struct CallerSocket : PollTarget {
  CallerSocket();

  // By the IPv4 address of their public ports.
  absl::flat_hash_map<uint32_t, Peer> peers;
  UdpSocket socket;
};

struct PublicPort {
  explicit PublicPort(const Peer& peer) : peer(peer) {}

  UdpSocket& get_socket(size_t worker_index) const {
    return caller_socket != nullptr ? caller_socket->socket
                                    : relay_sockets[worker_index % relay_sockets.size()]->socket;
  }

  Peer peer;
  // Unspecified while the port has no socket.
  IpAddress ip;
  CallerSocket* caller_socket = nullptr;
  // An SO_REUSEPORT group with sockets on several workers. The kernel selects one by the source address, so the
  // datagrams of each source stay in order.
  std::vector<std::unique_ptr<RelaySocket>> relay_sockets;
  // The worker that opened it and closes it; nullopt for a port that stays open.
  std::optional<size_t> owner_index;
  // Null for a relay.
  AccessLink* access_link = nullptr;
};

// Thread-safe. Workers use it once per pair of peers, not per datagram.
class PortTable {
 public:
  // Opens the configured ports of all relays. pollers has one entry per worker and outlives the table.
  PortTable(const EmulatorContext& context, std::vector<Poller>& pollers);

  // With needs_socket, opens a socket on the worker if the port has none. A peer needs one only on the machines to
  // which it sends. Throws std::system_error, as when out of file descriptors.
  std::shared_ptr<PublicPort> get_port(const Peer& peer, size_t worker_index, bool needs_socket);
  // Closes the worker's ports that nothing else refers to.
  void close_unused_ports(size_t worker_index);
  // The messages that the kernel dropped because a worker did not read them in time.
  uint64_t get_receive_drop_count() const;
  void reset_receive_drop_count() { ignored_drop_count_ += get_receive_drop_count(); }

 private:
  void open_relay_sockets(PublicPort& port, size_t first_worker, size_t socket_count);
  void assign_caller_socket(PublicPort& port, size_t worker_index);

  const EmulatorContext& context_;
  std::vector<Poller>& pollers_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<Peer, std::shared_ptr<PublicPort>> ports_;
  // By worker. They stay open.
  std::vector<std::list<CallerSocket>> caller_sockets_;
  uint64_t translation_count_ = 0;
  uint64_t closed_port_drop_count_ = 0;
  std::atomic<uint64_t> ignored_drop_count_ = 0;
};

}  // namespace wovenline
