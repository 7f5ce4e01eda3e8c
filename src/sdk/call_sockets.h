// The sockets of one call: UDP, and TLS streams while the client falls back to them.
#pragma once

#include <optional>

#include "net/receive_batch.h"
#include "net/send_batch.h"
#include "net/tls_transport.h"
#include "sdk/nat64_translator.h"

namespace wovenline {

// The batch buffers belong to the calling thread, so a process can hold thousands of calls. One thread at a time uses
// an instance, and it calls flush_datagrams before it uses another.
class CallSockets final : public DatagramSink {
 public:
  // earliest_arrival_time is a lower bound, on the boot clock, on when the kernel received datagram.
  using DatagramHandler =
      std::function<void(const NetworkPath& source, MutableBytes datagram, Instant earliest_arrival_time)>;

  // Without bind_ip it carries both IP families, or IPv4 alone on a kernel without IPv6.
  CallSockets(const std::optional<IpAddress>& bind_ip, bool has_tls, uint32_t audio_kbit_s);

  // Readable while receive_datagrams has work.
  int get_fd() const { return poller_ ? poller_->get_fd() : udp_socket_->get_fd(); }
  // Closes the file of get_fd, which removes it from any epoll instance of the application, and opens another.
  void replace_fd();
  // Keeps the file of get_fd.
  void change_udp_port();
  void abort_stalled_streams() {
    if (tls_transport_) tls_transport_->abort_stalled_streams();
  }
  bool can_reach(const IpAddress& remote) const;
  // See TlsTransport::read_min_round_trip_time.
  Duration read_tcp_round_trip_time(const SocketAddress& remote);
  uint64_t get_local_drop_count() const { return send_drop_count_ + udp_socket_->get_receive_drop_count(); }

  // Reads one batch, and returns whether more may be waiting. handle_datagram must not send.
  bool receive_datagrams(const DatagramHandler& handle_datagram);

  MutableBytes begin_datagram() override;
  void commit_datagram(const NetworkPath& path, size_t size) override;
  void flush_datagrams();

 private:
  void open_udp_socket(const IpAddress& ip);
  void open_poller();
  bool receive_from_streams(const DatagramHandler& handle_datagram);

  std::optional<UdpSocket> udp_socket_;
  std::optional<Poller> poller_;
  std::optional<TlsTransport> tls_transport_;
  Nat64Translator nat64_;
  uint64_t send_drop_count_ = 0;
  // When the sockets were last known to be empty, on the boot clock.
  Instant udp_drain_time_;
  Instant tls_drain_time_;
  // The wall clock minus the boot clock: the largest value since udp_drain_time_.
  Duration max_wall_clock_offset_;
};

}  // namespace wovenline
