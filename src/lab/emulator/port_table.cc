#include "lab/emulator/port_table.h"

#include <net/if.h>

#include "net/socket_calls.h"

namespace wovenline {
namespace {

// Enough sockets per worker to even out the load when one relay is much busier than the rest.
constexpr size_t kRelaySocketsPerWorker = 64;
// A buffer of 4 MiB then holds 200 ms of three video layers for each.
constexpr size_t kCallersPerSocket = 64;

uint64_t count_receive_drops(const PublicPort& port) {
  uint64_t drop_count = 0;
  for (const auto& socket : port.relay_sockets) drop_count += socket->socket.get_receive_drop_count();
  return drop_count;
}

}  // namespace

Peer make_relay_peer(const EmulatorContext& context, RelayIndex relay, uint16_t port) {
  return {.endpoint = Endpoint::for_relay(context.scenario, relay),
          .address = {context.config.addresses.get_listen_ip(relay), port},
          .machine = static_cast<uint16_t>(context.config.machines.get_node_machine(relay))};
}

uint32_t hash_five_tuple(const Peer& source, const Peer& destination) {
  const auto is_listening_port = [](const Peer& peer) {
    return peer.endpoint.is_relay() && peer.address.port == kLabRelayPort;
  };
  const auto get_socket_id = [](const Peer& peer) {
    return combine_hashes(uint64_t{peer.address.ip.to_ipv4()} << 16 | peer.address.port, peer.generation);
  };
  if (is_listening_port(source) && is_listening_port(destination)) return 0;
  return hash_five_tuple(get_socket_id(source), get_socket_id(destination));
}

RelaySocket::RelaySocket(const Peer& peer, const UdpSocketOptions& options)
    : PollTarget{Kind::kRelaySocket}, peer(peer), socket(options) {
  set_socket_option(socket.get_fd(), SOL_SOCKET, SO_TIMESTAMP, 1);
}

// Without GSO, because an access network hands a relay one datagram at a time.
CallerSocket::CallerSocket()
    : PollTarget{Kind::kCallerSocket}, socket({.address = {IpAddress::from_ipv4(INADDR_ANY)}, .use_gso = false}) {
  set_socket_option(socket.get_fd(), SOL_SOCKET, SO_TIMESTAMP, 1);
  // Before Linux 5.7 this needs a privilege. A datagram from another interface then arrives, and matches no peer.
  set_socket_option(socket.get_fd(), SOL_SOCKET, SO_BINDTOIFINDEX, static_cast<int>(if_nametoindex("lo")));
}

PortTable::PortTable(const EmulatorContext& context, std::vector<Poller>& pollers)
    : context_(context), pollers_(pollers), caller_sockets_(pollers.size()) {
  const Scenario& scenario = context.scenario;
  const size_t port_count = std::max<size_t>(scenario.relays.size() * context.config.relay_udp_ports.size(), 1);
  const size_t socket_count =
      std::clamp<size_t>(kRelaySocketsPerWorker * pollers.size() / port_count, 1, pollers.size());
  size_t next_worker = 0;
  for (RelayIndex relay = 0; relay < scenario.relays.size(); ++relay) {
    for (const uint16_t port : context.config.relay_udp_ports) {
      const Peer peer = make_relay_peer(context, relay, port);
      open_relay_sockets(*(ports_[peer] = std::make_shared<PublicPort>(peer)), next_worker, socket_count);
      next_worker += socket_count;
    }
  }
}

void PortTable::open_relay_sockets(PublicPort& port, size_t first_worker, size_t socket_count) {
  const IpAddress ip = context_.config.addresses.get_advertised_ip(port.peer.endpoint.index);
  const UdpSocketOptions options{.address = {ip, port.peer.address.port}, .reuse_port = socket_count > 1};
  for (size_t index = 0; index < socket_count; ++index) {
    RelaySocket& socket = *port.relay_sockets.emplace_back(std::make_unique<RelaySocket>(port.peer, options));
    pollers_[(first_worker + index) % pollers_.size()].add_fd(socket.socket.get_fd(), socket.to_token());
  }
  port.ip = ip;
}

void PortTable::assign_caller_socket(PublicPort& port, size_t worker_index) {
  std::list<CallerSocket>& sockets = caller_sockets_[worker_index];
  auto socket = std::find_if(sockets.begin(), sockets.end(),
                             [](const CallerSocket& other) { return other.peers.size() < kCallersPerSocket; });
  if (socket == sockets.end()) {
    socket = sockets.emplace(sockets.begin());
    pollers_[worker_index].add_fd(socket->socket.get_fd(), socket->to_token());
  }
  do {
    port.ip = context_.config.addresses.get_translated_ip(translation_count_++);
  } while (!socket->peers.try_emplace(port.ip.to_ipv4(), port.peer).second);
  port.caller_socket = &*socket;
}

std::shared_ptr<PublicPort> PortTable::get_port(const Peer& peer, size_t worker_index, bool needs_socket) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<PublicPort>& port = ports_[peer];
  if (!port) {
    port = std::make_shared<PublicPort>(peer);
    port->owner_index = worker_index;
    if (peer.endpoint.is_caller()) port->access_link = &context_.get_access_link(peer.address.ip, peer.endpoint);
  }
  if (needs_socket && port->ip.is_unspecified()) {
    port->owner_index = worker_index;
    peer.endpoint.is_caller() ? assign_caller_socket(*port, worker_index) : open_relay_sockets(*port, worker_index, 1);
  }
  return port;
}

void PortTable::close_unused_ports(size_t worker_index) {
  std::vector<std::shared_ptr<PublicPort>> unused_ports;
  const std::lock_guard lock(mutex_);
  absl::erase_if(ports_, [&](const auto& entry) {
    if (entry.second.use_count() > 1 || entry.second->owner_index != worker_index) return false;
    closed_port_drop_count_ += count_receive_drops(*entry.second);
    if (CallerSocket* socket = entry.second->caller_socket) socket->peers.erase(entry.second->ip.to_ipv4());
    unused_ports.push_back(entry.second);
    return true;
  });
}

uint64_t PortTable::get_receive_drop_count() const {
  const std::lock_guard lock(mutex_);
  uint64_t drop_count = closed_port_drop_count_;
  for (const auto& entry : ports_) drop_count += count_receive_drops(*entry.second);
  for (const std::list<CallerSocket>& sockets : caller_sockets_) {
    for (const CallerSocket& socket : sockets) drop_count += socket.socket.get_receive_drop_count();
  }
  return drop_count - ignored_drop_count_;
}

}  // namespace wovenline
