// The sockets of one call. Each of its networks has UDP ports, and TLS streams while the client falls back to them.
#pragma once

#include <map>
#include <optional>

#include "net/platform/udp_port.h"
#include "net/tls_transport.h"
#include "sdk/call_log.h"
#include "sdk/nat64_translator.h"

namespace wovenline {

// With the headers of IP and UDP, which stand in for those of TCP and TLS.
struct NetworkBytes {
  uint64_t sent = 0;
  uint64_t received = 0;
};

struct CallSocketsConfig {
  bool has_tls = true;
  uint32_t audio_kbit_s = 0;
  // If set, sees each new socket before it sends, with the bind_ip of its network.
  std::function<void(int fd, const std::optional<IpAddress>& bind_ip)> configure_socket;
};

// One thread at a time uses an instance, and it calls flush_datagrams before it uses another.
class CallSockets final : public DatagramSink {
 public:
  // earliest_arrival_time is a lower bound, on the boot clock, on when the kernel received datagram.
  using DatagramHandler =
      std::function<void(const NetworkPath& source, MutableBytes datagram, Instant earliest_arrival_time)>;

  // bind_ip is that of network 0.
  CallSockets(const std::optional<IpAddress>& bind_ip, CallSocketsConfig config, CallLog& log);

  // Without bind_ip it carries both IP families, or IPv4 alone on a kernel without IPv6. Throws std::system_error if it
  // cannot bind.
  void add_network(NetworkId id, const std::optional<IpAddress>& bind_ip);
  // The last network is retained for a hang-up, until another is added.
  void close_network(NetworkId id);
  std::optional<NetworkId> get_retained_network() const { return retained_id_; }
  // configure_socket is not called again, and only sockets that it has seen are used.
  void stop_configuring();
  void close_udp_port(NetworkId id, uint8_t port_index);
  bool has_network(NetworkId id) const { return networks_.contains(id) && id != retained_id_; }
  size_t get_network_count() const { return networks_.size(); }
  const NetworkBytes& get_bytes(NetworkId id) const { return networks_.at(id).bytes; }

  // Readable while receive_datagrams has work.
  int get_fd() const { return poller_.get_fd(); }
  Poller& get_poller() { return poller_; }
  // Closes the file of get_fd, which removes it from any epoll instance of the application, and opens another.
  void replace_fd();
  // See TlsTransport::raise_audio_rate.
  void raise_audio_rate(uint32_t audio_kbit_s);
  void abort_stalled_streams();
  // Returns false until the relays have closed them too, where SocketSource::drain_socket waits for that.
  bool close_streams();
  bool can_reach(NetworkId id, const IpAddress& remote) const;
  // See TlsTransport::read_min_round_trip_time.
  Duration read_tcp_round_trip_time(const SocketAddress& remote);
  uint64_t get_local_drop_count() const;

  // Reads one batch, and returns whether more may be waiting. handle_datagram must not send.
  bool receive_datagrams(const DatagramHandler& handle_datagram);

  MutableBytes begin_datagram() override;
  void commit_datagram(const NetworkPath& path, size_t size) override;
  void flush_datagrams();

 private:
  struct Network {
    Network(const std::optional<IpAddress>& bind_ip, const CallSocketsConfig& config, Poller& poller);

    IpAddress udp_ip;
    std::function<void(int fd)> configure_socket;
    SocketSource socket_source;
    // By port index. Sending opens a missing one.
    std::map<uint8_t, UdpPort> udp_ports;
    TlsTransport tls_transport;
    Nat64Translator nat64;
    NetworkBytes bytes;
  };

  void erase_network(NetworkId id);
  void reserve_sockets(Network& network) const;
  UdpPort& open_udp_port(Network& network, uint8_t port_index);
  void close_port_if_defunct(NetworkId id, uint8_t port_index, const UdpPort& port);
  // Both return whether more may be waiting.
  bool receive_from_port(NetworkId id, uint8_t port_index, const DatagramHandler& handle_datagram);
  bool receive_from_token(uint64_t token, const DatagramHandler& handle_datagram);

  CallSocketsConfig config_;
  CallLog& log_;
  Poller poller_;
  std::map<NetworkId, Network> networks_;
  std::optional<NetworkId> retained_id_;
  // Refused sends, and the receive drops of closed sockets.
  uint64_t drop_count_ = 0;
  // When the sockets were last known to be empty, on the boot clock.
  Instant drain_time_;
  // The wall clock minus the boot clock: the largest value since drain_time_.
  Duration max_wall_clock_offset_;
};

}  // namespace wovenline
