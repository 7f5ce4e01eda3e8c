// Linux and Android.
#include <linux/tcp.h>
#include <pthread.h>

#include <atomic>

#include "common/datagram.h"
#include "net/platform/clock.h"
#include "net/platform/posix_clock.h"
#include "net/platform/socket.h"
#include "net/platform/thread.h"

namespace wovenline {

Instant read_boot_clock() { return Instant{read_clock(CLOCK_BOOTTIME)}; }

std::optional<Duration> read_suspended_time() {
  // A preemption between the two readings lowers their difference, so the largest one is the most accurate.
  static std::atomic<Duration> max_suspended_time{Duration::min()};
  const Duration boot_time = read_clock(CLOCK_BOOTTIME);
  const Duration suspended_time = boot_time - read_clock(CLOCK_MONOTONIC);
  Duration known_time = max_suspended_time.load(std::memory_order_relaxed);
  while (known_time < suspended_time && !max_suspended_time.compare_exchange_weak(known_time, suspended_time)) {
  }
  return std::max(known_time, suspended_time);
}

Instant read_unslewed_clock() {
  const Duration suspended_time = read_suspended_time().value_or(0us);
  return Instant{read_clock(CLOCK_MONOTONIC_RAW) + suspended_time};
}

void run_as_media_thread(const char* name, const std::function<void()>& loop) {
  pthread_setname_np(pthread_self(), name);
  loop();
}

FileDescriptor open_socket(int family, int type) {
  return FileDescriptor(socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

FileDescriptor accept_socket(int listener_fd, sockaddr* address, socklen_t address_size) {
  return FileDescriptor(accept4(listener_fd, address, &address_size, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

bool disconnect_socket(int fd) {
  const sockaddr address{.sa_family = AF_UNSPEC};
  return connect(fd, &address, sizeof address) == 0;
}

// Linux routes by the host's rules. Android needs Network.bindSocket, in the application's configure_socket.
void select_interface(int /*fd*/, const IpAddress& /*ip*/) {}

// The probe mode also ignores the kernel's path MTU.
void forbid_fragmentation(int fd, int family) {
  set_socket_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (family == AF_INET) return;
  set_socket_option(fd, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  set_socket_option(fd, IPPROTO_IPV6, IPV6_DONTFRAG, 1);
}

void set_max_segment_size(int fd, int segment_size) { set_socket_option(fd, IPPROTO_TCP, TCP_MAXSEG, segment_size); }

void enable_low_latency(int fd, int max_unsent_size) {
  set_socket_option(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, max_unsent_size);
  set_socket_option(fd, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
}

void set_min_retransmission_timeout(int fd, Duration timeout) {
  // TCP_RTO_MIN_US, since Linux 6.15.
  constexpr int kMinTimeoutOption = 45;
  set_socket_option(fd, IPPROTO_TCP, kMinTimeoutOption, timeout.count());
}

void enable_keepalive(int fd, std::chrono::seconds interval, std::chrono::seconds timeout) {
  set_socket_option(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout / 1ms);
  set_socket_option(fd, IPPROTO_TCP, TCP_KEEPIDLE, interval.count());
  set_socket_option(fd, IPPROTO_TCP, TCP_KEEPINTVL, interval.count());
  set_socket_option(fd, SOL_SOCKET, SO_KEEPALIVE, 1);
}

// The default stays if the host does not allow CUBIC.
void select_cubic(int fd) {
  constexpr std::string_view kName = "cubic";
  setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size());
}

TcpState read_tcp_state(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size);
  const uint32_t unsent_count = (info.tcpi_notsent_bytes + kMaxDatagramSize / 2) / kMaxDatagramSize;
  // disconnect_socket resets the smoothed round trip, but not the least one.
  const bool has_round_trip_time = info.tcpi_rtt != 0 && info.tcpi_min_rtt != UINT32_MAX;
  return {.acknowledged_size = info.tcpi_bytes_acked,
          .received_size = info.tcpi_bytes_received,
          .segment_size = info.tcpi_snd_mss,
          .backlog_segment_count = info.tcpi_unacked - info.tcpi_sacked + unsent_count,
          .lost_segment_count = info.tcpi_lost,
          // Without its source address, TCP cannot even send.
          .awaits_acknowledgement =
              info.tcpi_unacked > 0 || (info.tcpi_notsent_bytes > 0 && info.tcpi_snd_wnd >= info.tcpi_snd_mss),
          .has_retransmission_timeout = info.tcpi_retransmits > 0,
          .round_trip_time = Duration{info.tcpi_rtt},
          .round_trip_variation = Duration{info.tcpi_rttvar},
          .min_round_trip_time = Duration{has_round_trip_time ? info.tcpi_min_rtt : 0},
          .time_since_acknowledgement = std::chrono::milliseconds(info.tcpi_last_ack_recv),
          .time_since_send = std::chrono::milliseconds(info.tcpi_last_data_sent)};
}

}  // namespace wovenline
