#include "sdk/call_sockets.h"

#include "net/platform/clock.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

// A stream and its replacement, to a primary and a standby.
constexpr int kSpareTcpSocketCount = 4;

// A preemption between the readings raises the result.
Duration read_wall_clock_offset() {
  const Instant boot_time = read_boot_clock();
  return read_wall_clock().time_since_epoch() - boot_time.time_since_epoch();
}

IpAddress choose_wildcard_ip() { return has_kernel_support(AF_INET6) ? IpAddress{} : IpAddress::from_ipv4(INADDR_ANY); }

}  // namespace

CallSockets::Network::Network(const std::optional<IpAddress>& bind_ip, const CallSocketsConfig& config, Poller& poller)
    : udp_ip(bind_ip ? *bind_ip : choose_wildcard_ip()),
      configure_socket([bind_ip, &config](int fd) {
        if (bind_ip) select_interface(fd, *bind_ip);
        if (config.configure_socket) config.configure_socket(fd, bind_ip);
      }),
      socket_source(configure_socket),
      tls_transport({.bind_ip = udp_ip.is_unspecified() ? std::nullopt : bind_ip,
                     .socket_source = &socket_source,
                     .audio_kbit_s = config.audio_kbit_s},
                    poller),
      nat64(bind_ip, socket_source) {}

CallSockets::CallSockets(const std::optional<IpAddress>& bind_ip, CallSocketsConfig config, CallLog& log)
    : config_(std::move(config)),
      log_(log),
      drain_time_(read_boot_clock()),
      max_wall_clock_offset_(read_wall_clock_offset()) {
  add_network(0, bind_ip);
}

void CallSockets::add_network(NetworkId id, const std::optional<IpAddress>& bind_ip) {
  try {
    Network& network = networks_.try_emplace(id, bind_ip, config_, poller_).first->second;
    open_udp_port(network, 0);
    if (config_.configure_socket) reserve_sockets(network);
  } catch (const std::exception&) {
    networks_.erase(id);
    throw;
  }
  if (const std::optional<NetworkId> retained_id = std::exchange(retained_id_, std::nullopt))
    erase_network(*retained_id);
  log_.add_record(WOVENLINE_LOG_INFO, "network opened: network_id=" + std::to_string(id));
}

// At the close, the application may no longer be able to configure a socket for the network.
void CallSockets::reserve_sockets(Network& network) const {
  const IpAddress& ip = network.udp_ip;
  for (const int family : {AF_INET, AF_INET6}) {
    if (family != get_family(ip) && !ip.is_unspecified()) continue;
    if (config_.has_tls) network.socket_source.reserve_sockets(family, SOCK_STREAM, kSpareTcpSocketCount);
    // For the route lookups of Nat64Translator.
    if (!ip.is_ipv4()) network.socket_source.reserve_sockets(family, SOCK_DGRAM, 1);
  }
}

void CallSockets::stop_configuring() {
  if (!config_.configure_socket) return;
  for (auto& [id, network] : networks_) network.socket_source.stop_configuring();
}

void CallSockets::close_network(NetworkId id) {
  if (networks_.size() == 1) {
    retained_id_ = id;
  } else {
    erase_network(id);
  }
  log_.add_record(WOVENLINE_LOG_INFO, "network closed: network_id=" + std::to_string(id));
}

void CallSockets::erase_network(NetworkId id) {
  for (const auto& ports = networks_.at(id).udp_ports; !ports.empty();) close_udp_port(id, ports.begin()->first);
  networks_.erase(id);
}

UdpPort& CallSockets::open_udp_port(Network& network, uint8_t port_index) {
  const auto [entry, is_new] = network.udp_ports.try_emplace(port_index, network.udp_ip);
  UdpPort& port = entry->second;
  if (!is_new) return port;
  network.configure_socket(port.get_fd());
  poller_.add_fd(port.get_fd(), port.get_fd());
  return port;
}

void CallSockets::close_udp_port(NetworkId id, uint8_t port_index) {
  flush_datagrams();
  const auto entry = networks_.at(id).udp_ports.extract(port_index);
  if (entry.empty()) return;
  drop_count_ += entry.mapped().get_receive_drop_count();
  poller_.remove_fd(entry.mapped().get_fd());
}

// The next datagram opens a new port, which the relay takes for a NAT rebinding.
void CallSockets::close_port_if_defunct(NetworkId id, uint8_t port_index, const UdpPort& port) {
  if (!port.is_defunct()) return;
  close_udp_port(id, port_index);
  log_.add_record(WOVENLINE_LOG_WARNING,
                  "replacing a UDP socket that the system disabled: network_id=" + std::to_string(id));
}

void CallSockets::replace_fd() {
  poller_.replace_instance();
  for (auto& [id, network] : networks_) {
    for (const auto& [port_index, port] : network.udp_ports) poller_.add_fd(port.get_fd(), port.get_fd());
    network.tls_transport.register_streams();
  }
}

void CallSockets::abort_stalled_streams() {
  for (auto& [id, network] : networks_) network.tls_transport.abort_stalled_streams();
}

bool CallSockets::close_streams() {
  bool is_draining = false;
  for (auto& [id, network] : networks_) {
    network.tls_transport.close_all_streams();
    is_draining |= network.socket_source.poll_draining_sockets();
  }
  return !is_draining;
}

bool CallSockets::can_reach(NetworkId id, const IpAddress& remote) const {
  const IpAddress& ip = networks_.at(id).udp_ip;
  // An IPv6 socket reaches IPv4 through the dual stack or NAT64.
  return remote.is_ipv4() == ip.is_ipv4() || (remote.is_ipv4() && !ip.is_loopback());
}

uint64_t CallSockets::get_local_drop_count() const {
  uint64_t drop_count = drop_count_;
  for (const auto& [id, network] : networks_) {
    for (const auto& [port_index, port] : network.udp_ports) drop_count += port.get_receive_drop_count();
  }
  return drop_count;
}

bool CallSockets::receive_datagrams(const DatagramHandler& handle_datagram) {
  const Instant start_time = read_boot_clock();
  const Duration wall_clock_offset = read_wall_clock_offset();
  bool has_more = false;
  // The usual single socket saves the poller's system call.
  if (const auto first = networks_.begin(); networks_.size() == 1 && first->second.udp_ports.size() == 1 &&
                                            first->second.tls_transport.get_stream_count() == 0) {
    has_more = receive_from_port(first->first, first->second.udp_ports.begin()->first, handle_datagram);
  } else {
    for (const uint64_t token : poller_.list_ready_tokens())
      has_more = receive_from_token(token, handle_datagram) || has_more;
  }
  if (has_more) return true;
  drain_time_ = start_time;
  max_wall_clock_offset_ = wall_clock_offset;
  return false;
}

// A stream has no arrival time for each datagram, and is known to be empty only if it has no event.
bool CallSockets::receive_from_token(uint64_t token, const DatagramHandler& handle_datagram) {
  for (auto& entry : networks_) {
    const NetworkId id = entry.first;
    Network& network = entry.second;
    for (auto& [port_index, port] : network.udp_ports) {
      if (std::cmp_equal(token, port.get_fd())) return receive_from_port(id, port_index, handle_datagram);
    }
    network.tls_transport.handle_event(read_boot_clock(), token, [&](NetworkPath path, MutableBytes payload) {
      network.bytes.received += payload.size() + path.remote.ip.get_header_size();
      path.remote = network.nat64.translate_source(path.remote);
      path.network_id = id;
      handle_datagram(path, payload, drain_time_);
    });
  }
  return true;
}

bool CallSockets::receive_from_port(NetworkId id, uint8_t port_index, const DatagramHandler& handle_datagram) {
  Network& network = networks_.at(id);
  UdpPort& port = network.udp_ports.at(port_index);
  const UdpPort::Batch batch = port.receive_datagrams();
  // The kernel stamps with the wall clock, which may have stepped before or after an arrival.
  max_wall_clock_offset_ = std::max(max_wall_clock_offset_, read_wall_clock_offset());
  for (const ReceivedDatagram& datagram : batch.datagrams) {
    network.bytes.received += datagram.payload.size() + datagram.source.remote.ip.get_header_size();
    const Instant arrival_time{datagram.kernel_time.time_since_epoch() - max_wall_clock_offset_};
    // The local address is left out, so that replies follow the device to another network.
    handle_datagram({.remote = network.nat64.translate_source(datagram.source.remote), .network_id = id},
                    datagram.payload, std::max(arrival_time, drain_time_));
  }
  close_port_if_defunct(id, port_index, port);
  return batch.may_have_more;
}

Duration CallSockets::read_tcp_round_trip_time(const SocketAddress& remote) {
  Duration shortest{};
  for (auto& [id, network] : networks_) {
    const Duration round_trip_time =
        network.tls_transport.read_min_round_trip_time(network.nat64.translate_destination(read_boot_clock(), remote));
    if (round_trip_time > 0s && (shortest == 0s || round_trip_time < shortest)) shortest = round_trip_time;
  }
  return shortest;
}

MutableBytes CallSockets::begin_datagram() { return UdpPort::begin_datagram(); }

void CallSockets::commit_datagram(const NetworkPath& path, size_t size) {
  const Instant now = read_boot_clock();
  Network& network = networks_.at(path.network_id);
  const NetworkPath translated{network.nat64.translate_destination(now, path.remote), path.local, path.transport};
  network.bytes.sent += size + translated.remote.ip.get_header_size();
  if (path.transport != Transport::kUdp) {
    drop_count_ += !config_.has_tls ||
                   !network.tls_transport.queue_datagram(now, translated, UdpPort::begin_datagram().first(size));
    return;
  }
  uint8_t port_index = path.port_index;
  if (!network.socket_source.is_configuring() && !network.udp_ports.contains(port_index)) {
    // A new port would be unconfigured.
    if (network.udp_ports.empty()) return;
    port_index = network.udp_ports.begin()->first;
  }
  try {
    UdpPort& port = open_udp_port(network, port_index);
    port.commit_datagram(translated, size);
    close_port_if_defunct(path.network_id, port_index, port);
  } catch (const std::system_error& error) {
    // The network has lost its address, or the process is out of descriptors. The other paths go on.
    ++drop_count_;
    log_.add_record(WOVENLINE_LOG_ERROR, "cannot open a UDP socket: network_id=" + std::to_string(path.network_id) +
                                             ": " + error.code().message());
  }
}

void CallSockets::raise_audio_rate(uint32_t audio_kbit_s) {
  if (audio_kbit_s <= config_.audio_kbit_s) return;
  config_.audio_kbit_s = audio_kbit_s;
  for (auto& [id, network] : networks_) network.tls_transport.raise_audio_rate(read_boot_clock(), audio_kbit_s);
}

void CallSockets::flush_datagrams() {
  drop_count_ += UdpPort::flush_datagrams();
  for (auto& [id, network] : networks_) {
    if (!network.tls_transport.is_idle()) network.tls_transport.flush_streams(read_boot_clock());
    network.socket_source.poll_draining_sockets();
  }
}

}  // namespace wovenline
