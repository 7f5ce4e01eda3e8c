#include "sdk/call_sockets.h"

#include "common/thread_instance.h"
#include "net/clocks.h"

namespace wovenline {
namespace {

// Over a second of a three-layer call, which is more than can still meet its deadline.
constexpr size_t kSocketBufferSize = 512 << 10;
// A video frame without GRO, as a rule.
constexpr size_t kReceiveBatchSize = 16;

struct ThreadBuffers {
  ReceiveBatch receive_batch{kReceiveBatchSize};
  SendBatch send_batch;
  // The part of send_batch's drop count that has been charged to a call.
  uint64_t charged_drop_count = 0;
};

ThreadBuffers& get_thread_buffers() { return get_thread_instance<ThreadBuffers>(); }

// A preemption between the readings raises the result.
Duration read_wall_clock_offset() {
  const Instant boot_time = read_boot_clock();
  return read_wall_clock().time_since_epoch() - boot_time.time_since_epoch();
}

}  // namespace

CallSockets::CallSockets(const std::optional<IpAddress>& bind_ip, bool has_tls, uint32_t audio_kbit_s)
    : nat64_(bind_ip),
      udp_drain_time_(read_boot_clock()),
      tls_drain_time_(udp_drain_time_),
      max_wall_clock_offset_(read_wall_clock_offset()) {
  IpAddress ip = bind_ip.value_or(IpAddress{});
  if (!bind_ip && !has_kernel_support(AF_INET6)) ip = IpAddress::from_ipv4(INADDR_ANY);
  open_udp_socket(ip);
  if (!has_tls) return;
  open_poller();
  tls_transport_.emplace(
      TlsTransportConfig{.bind_ip = ip.is_unspecified() ? std::nullopt : bind_ip, .audio_kbit_s = audio_kbit_s},
      *poller_);
}

void CallSockets::open_udp_socket(const IpAddress& ip) {
  udp_socket_.emplace(UdpSocketOptions{.address = {ip}, .dual_stack = true, .buffer_size = kSocketBufferSize});
  set_socket_option(udp_socket_->get_fd(), SOL_SOCKET, SO_TIMESTAMP, 1);
}

void CallSockets::open_poller() {
  poller_ = Poller();
  poller_->add_fd(udp_socket_->get_fd(), udp_socket_->get_fd());
}

void CallSockets::replace_fd() {
  // Links follow the new port.
  if (!poller_) return open_udp_socket(IpAddress(udp_socket_->get_local_address().ip));
  open_poller();
  tls_transport_->register_streams();
}

// Linux releases a port that it has chosen itself when the socket is disconnected, and the next send binds another.
void CallSockets::change_udp_port() {
  const sockaddr address{.sa_family = AF_UNSPEC, .sa_data = {}};
  std::ignore = connect(udp_socket_->get_fd(), &address, sizeof address);
}

bool CallSockets::can_reach(const IpAddress& remote) const {
  const bool may_use_nat64 = remote.is_ipv4() && !udp_socket_->get_local_address().ip.is_loopback();
  return udp_socket_->can_reach(remote) || may_use_nat64;
}

bool CallSockets::receive_datagrams(const DatagramHandler& handle_datagram) {
  const bool has_more_tls = receive_from_streams(handle_datagram);
  const Instant start_time = read_boot_clock();
  ReceiveBatch& batch = get_thread_buffers().receive_batch;
  const std::span<const ReceivedDatagram> datagrams = batch.receive_datagrams(*udp_socket_);
  // The kernel stamps with the wall clock, which may have stepped before or after an arrival.
  const Duration wall_clock_offset = read_wall_clock_offset();
  max_wall_clock_offset_ = std::max(max_wall_clock_offset_, wall_clock_offset);
  for (const ReceivedDatagram& datagram : datagrams) {
    const Instant arrival_time{datagram.kernel_time.time_since_epoch() - max_wall_clock_offset_};
    // The local address is left out, so that replies follow the device to another network.
    handle_datagram({.remote = nat64_.translate_source(datagram.source.remote)}, datagram.payload,
                    std::max(arrival_time, udp_drain_time_));
  }
  if (batch.was_full()) return true;
  udp_drain_time_ = start_time;
  max_wall_clock_offset_ = wall_clock_offset;
  return has_more_tls;
}

// A stream has no arrival time for each datagram, and is known to be empty only if it has no event.
bool CallSockets::receive_from_streams(const DatagramHandler& handle_datagram) {
  const Instant start_time = read_boot_clock();
  bool has_event = false;
  if (tls_transport_ && tls_transport_->get_stream_count() > 0) {
    for (const uint64_t token : poller_->wait_for_events(Duration::zero())) {
      if (std::cmp_equal(token, udp_socket_->get_fd())) continue;
      has_event = true;
      tls_transport_->handle_event(read_boot_clock(), token, [&](NetworkPath path, MutableBytes payload) {
        path.remote = nat64_.translate_source(path.remote);
        handle_datagram(path, payload, tls_drain_time_);
      });
    }
  }
  if (!has_event) tls_drain_time_ = start_time;
  return has_event;
}

Duration CallSockets::read_tcp_round_trip_time(const SocketAddress& remote) {
  if (!tls_transport_) return {};
  return tls_transport_->read_min_round_trip_time(nat64_.translate_destination(read_boot_clock(), remote));
}

MutableBytes CallSockets::begin_datagram() { return get_thread_buffers().send_batch.begin_datagram(); }

void CallSockets::commit_datagram(const NetworkPath& path, size_t size) {
  const Instant now = read_boot_clock();
  NetworkPath translated = path;
  translated.remote = nat64_.translate_destination(now, path.remote);
  SendBatch& batch = get_thread_buffers().send_batch;
  if (path.transport == Transport::kUdp) {
    batch.select_socket(*udp_socket_);
    batch.commit_datagram(translated, size);
  } else if (!tls_transport_ || !tls_transport_->queue_datagram(now, translated, batch.begin_datagram().first(size))) {
    ++send_drop_count_;
  }
}

void CallSockets::flush_datagrams() {
  ThreadBuffers& buffers = get_thread_buffers();
  buffers.send_batch.flush_datagrams();
  const uint64_t drop_count = buffers.send_batch.get_counters().dropped_datagrams;
  send_drop_count_ += drop_count - std::exchange(buffers.charged_drop_count, drop_count);
  if (tls_transport_ && !tls_transport_->is_idle()) tls_transport_->flush_streams(read_boot_clock());
}

}  // namespace wovenline
