// macOS and iOS.
#ifdef __APPLE__
// For IPV6_DONTFRAG.
#define __APPLE_USE_RFC_3542

#include <fcntl.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/tcp.h>
#include <pthread.h>

#include "common/scope_exit.h"
#include "net/platform/clock.h"
#include "net/platform/posix_clock.h"
#include "net/platform/thread.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

FileDescriptor adopt_socket(int fd) {
  if (fd < 0) return {};
  fcntl(fd, F_SETFL, O_NONBLOCK);
  fcntl(fd, F_SETFD, FD_CLOEXEC);
  set_socket_option(fd, SOL_SOCKET, SO_NOSIGPIPE, 1);
  return FileDescriptor(fd);
}

}  // namespace

// This is mach_continuous_time, which runs during sleep and is never slewed.
Instant read_boot_clock() { return Instant{read_clock(CLOCK_MONOTONIC_RAW)}; }

Instant read_unslewed_clock() { return read_boot_clock(); }

std::optional<Duration> read_suspended_time() { return std::nullopt; }

// The kernel coalesces the timers of the lower classes.
void run_as_media_thread(const char* name, const std::function<void()>& loop) {
  pthread_setname_np(name);
  pthread_set_qos_class_self_np(QOS_CLASS_USER_INTERACTIVE, 0);
  loop();
}

FileDescriptor open_socket(int family, int type) { return adopt_socket(socket(family, type, 0)); }

FileDescriptor accept_socket(int listener_fd, sockaddr* address, socklen_t address_size) {
  return adopt_socket(accept(listener_fd, address, &address_size));
}

bool disconnect_socket(int /*fd*/) { return false; }

void select_interface(int fd, const IpAddress& ip) {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return;
  const ScopeExit free_interfaces([&] { freeifaddrs(interfaces); });
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != get_family(ip)) continue;
    KernelAddress address{};
    std::memcpy(&address, entry->ifa_addr, std::min<size_t>(entry->ifa_addr->sa_len, sizeof address));
    if (from_kernel_address(address).ip != ip) continue;
    set_socket_option(fd, ip.is_ipv4() ? IPPROTO_IP : IPPROTO_IPV6, ip.is_ipv4() ? IP_BOUND_IF : IPV6_BOUND_IF,
                      if_nametoindex(entry->ifa_name));
  }
}

void forbid_fragmentation(int fd, int family) {
  set_socket_option(fd, IPPROTO_IP, IP_DONTFRAG, 1);
  if (family == AF_INET6) set_socket_option(fd, IPPROTO_IPV6, IPV6_DONTFRAG, 1);
}

// XNU refuses to raise the size above its initial default, so only a small one takes effect.
void set_max_segment_size(int fd, int segment_size) { set_socket_option(fd, IPPROTO_TCP, TCP_MAXSEG, segment_size); }

void enable_low_latency(int fd, int max_unsent_size) {
  set_socket_option(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, max_unsent_size);
}

void set_min_retransmission_timeout(int /*fd*/, Duration /*timeout*/) {}

void enable_keepalive(int fd, std::chrono::seconds interval, std::chrono::seconds timeout) {
  set_socket_option(fd, IPPROTO_TCP, TCP_RXT_CONNDROPTIME, timeout.count());
  set_socket_option(fd, IPPROTO_TCP, TCP_KEEPALIVE, interval.count());
  set_socket_option(fd, IPPROTO_TCP, TCP_KEEPINTVL, interval.count());
  set_socket_option(fd, SOL_SOCKET, SO_KEEPALIVE, 1);
}

// It is the default.
void select_cubic(int /*fd*/) {}

TcpState read_tcp_state(int fd) {
  // TCPS_ESTABLISHED, whose header iOS lacks.
  constexpr int kEstablishedState = 4;
  tcp_connection_info info{};
  socklen_t size = sizeof info;
  getsockopt(fd, IPPROTO_TCP, TCP_CONNECTION_INFO, &info, &size);
  if (info.tcpi_state < kEstablishedState || info.tcpi_maxseg == 0) return {};
  // The send buffer also holds unsent bytes, so this is a lower bound.
  const uint64_t unacknowledged_size = info.tcpi_txretransmitbytes + info.tcpi_snd_sbbytes;
  return {.acknowledged_size = info.tcpi_txbytes - std::min(info.tcpi_txbytes, unacknowledged_size),
          .received_size = info.tcpi_rxbytes,
          .segment_size = info.tcpi_maxseg,
          .backlog_segment_count = info.tcpi_snd_sbbytes / info.tcpi_maxseg,
          .awaits_acknowledgement = info.tcpi_snd_sbbytes > 0 && info.tcpi_snd_wnd >= info.tcpi_maxseg,
          .has_retransmission_timeout = info.tcpi_snd_sbbytes > 0,
          .round_trip_time = std::chrono::milliseconds(info.tcpi_srtt),
          .round_trip_variation = std::chrono::milliseconds(info.tcpi_rttvar),
          // XNU reports no minimum.
          .min_round_trip_time = 1us};
}

}  // namespace wovenline

#endif
