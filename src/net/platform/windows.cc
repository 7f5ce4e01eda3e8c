// Windows 10, version 1709, and later.
#ifdef _WIN32

#include <cxxabi.h>

#include "common/scope_exit.h"
#include "net/platform/clock.h"
#include "net/platform/thread.h"
#include "net/socket_calls.h"

// These two need winsock2.h before them.
#include <mmsystem.h>
#include <mstcpip.h>

extern "C" void* __dso_handle;

namespace wovenline {
namespace {

// MinGW's emulated TLS frees a thread's variables before their destructors run, unless the first destructor is
// registered before the first access to any variable. See journal/platform-layer.md.
[[gnu::constructor(101)]] void order_thread_destructors() {
  __cxxabiv1::__cxa_thread_atexit([](void*) {}, nullptr, &__dso_handle);
}

// TCP_INFO_v0 and SIO_TCP_INFO, which the headers of MinGW-w64 10 lack.
struct WindowsTcpInfo {
  ULONG state, segment_size;
  ULONG64 connection_time_ms;
  BOOLEAN has_timestamps;
  ULONG round_trip_us, min_round_trip_us, in_flight_size, congestion_window, send_window, receive_window,
      receive_buffer_size;
  ULONG64 sent_size, received_size;
  ULONG reordered_size, retransmitted_size, fast_retransmission_count, duplicate_acknowledgement_count, timeout_count;
  UCHAR syn_retransmission_count;
};
static_assert(sizeof(WindowsTcpInfo) == 88);
constexpr DWORD kTcpInfoControlCode = _WSAIORW(IOC_VENDOR, 39);

FileDescriptor adopt_socket(SOCKET handle) {
  if (handle == INVALID_SOCKET) return {};
  u_long is_non_blocking = 1;
  ioctlsocket(handle, FIONBIO, &is_non_blocking);
  return FileDescriptor(static_cast<int>(handle));
}

Duration to_duration(const FILETIME& time) {
  return Duration{(int64_t{time.dwHighDateTime} << 32 | time.dwLowDateTime) / 10};
}

}  // namespace

// The performance counter runs during standby and hibernation, and is never slewed.
Instant read_boot_clock() {
  LARGE_INTEGER frequency;
  LARGE_INTEGER tick_count;
  QueryPerformanceFrequency(&frequency);
  QueryPerformanceCounter(&tick_count);
  const std::lldiv_t seconds = std::lldiv(tick_count.QuadPart, frequency.QuadPart);
  return Instant{std::chrono::seconds(seconds.quot) + Duration{1s} * seconds.rem / frequency.QuadPart};
}

Instant read_unslewed_clock() { return read_boot_clock(); }

std::optional<Duration> read_suspended_time() { return std::nullopt; }

Duration read_thread_cpu_time() {
  FILETIME creation_time, exit_time, kernel_time{}, user_time{};
  GetThreadTimes(GetCurrentThread(), &creation_time, &exit_time, &kernel_time, &user_time);
  return to_duration(kernel_time) + to_duration(user_time);
}

// Windows delivers no signals to existing threads, and has no fork.
void run_with_blocked_signals(const std::function<void()>& action) { action(); }

void add_fork_handler(void (* /*handler*/)()) {}

int get_process_id() { return static_cast<int>(GetCurrentProcessId()); }

void run_as_media_thread(const char* name, const std::function<void()>& loop) {
  // The default is 15.6 ms.
  constexpr UINT kTimerResolutionMs = 1;
  pthread_setname_np(pthread_self(), name);
  timeBeginPeriod(kTimerResolutionMs);
  const ScopeExit restore_resolution([] { timeEndPeriod(kTimerResolutionMs); });
  loop();
}

FileDescriptor open_socket(int family, int type) {
  // There is no WSACleanup, because a call may outlive main.
  [[maybe_unused]] static const int startup_error = [] {
    WSADATA winsock_data;
    return WSAStartup(MAKEWORD(2, 2), &winsock_data);
  }();
  return adopt_socket(WSASocketW(family, type, 0, nullptr, 0, WSA_FLAG_OVERLAPPED | WSA_FLAG_NO_HANDLE_INHERIT));
}

FileDescriptor accept_socket(int listener_fd, sockaddr* address, socklen_t address_size) {
  return adopt_socket(accept(listener_fd, address, &address_size));
}

std::array<FileDescriptor, 2> open_socket_pair() {
  std::array<FileDescriptor, 2> sockets;
  for (FileDescriptor& socket : sockets) {
    socket = open_socket(AF_INET, SOCK_DGRAM);
    bind_socket(check_system_call(socket.get(), "cannot open a loopback socket"),
                {IpAddress::from_ipv4(INADDR_LOOPBACK)});
  }
  for (size_t index = 0; index < sockets.size(); ++index) {
    const KernelAddress peer = to_kernel_address(get_bound_address(sockets[1 - index].get()), AF_INET);
    check_system_call(connect(sockets[index].get(), &peer.generic, peer.get_size()),
                      "cannot connect a loopback socket");
  }
  return sockets;
}

bool disconnect_socket(int /*fd*/) { return false; }

// In the strong host model, the source address selects the interface.
void select_interface(int /*fd*/, const IpAddress& /*ip*/) {}

void forbid_fragmentation(int fd, int family) {
  set_socket_option(fd, IPPROTO_IP, IP_DONTFRAGMENT, 1);
  if (family == AF_INET6) set_socket_option(fd, IPPROTO_IPV6, IPV6_DONTFRAG, 1);
}

void set_max_segment_size(int /*fd*/, int /*segment_size*/) {}

// The send buffer also holds unacknowledged bytes, so bounding it would bound the rate.
void enable_low_latency(int fd, int /*max_unsent_size*/) { set_socket_option(fd, IPPROTO_TCP, TCP_NODELAY, 1); }

void set_min_retransmission_timeout(int /*fd*/, Duration /*timeout*/) {}

void enable_keepalive(int fd, std::chrono::seconds interval, std::chrono::seconds timeout) {
  // TCP_MAXRT.
  constexpr int kMaxRetransmissionTimeOption = 5;
  set_socket_option(fd, IPPROTO_TCP, kMaxRetransmissionTimeOption, timeout.count());
  const auto interval_ms = static_cast<ULONG>(interval / 1ms);
  tcp_keepalive settings{.onoff = 1, .keepalivetime = interval_ms, .keepaliveinterval = interval_ms};
  DWORD output_size = 0;
  WSAIoctl(fd, SIO_KEEPALIVE_VALS, &settings, sizeof settings, nullptr, 0, &output_size, nullptr, nullptr);
}

// It is the default.
void select_cubic(int /*fd*/) {}

TcpState read_tcp_state(int fd) {
  DWORD version = 0;
  DWORD output_size = 0;
  WindowsTcpInfo info{};
  WSAIoctl(fd, kTcpInfoControlCode, &version, sizeof version, &info, sizeof info, &output_size, nullptr, nullptr);
  // Before the first sample, the minimum is undefined.
  if (info.segment_size == 0 || info.min_round_trip_us > info.round_trip_us) return {};
  const uint64_t unacknowledged_size = uint64_t{info.retransmitted_size} + info.in_flight_size;
  return {.acknowledged_size = info.sent_size - std::min(info.sent_size, unacknowledged_size),
          .received_size = info.received_size,
          .segment_size = info.segment_size,
          .backlog_segment_count = info.in_flight_size / info.segment_size,
          .awaits_acknowledgement = info.in_flight_size > 0,
          .has_retransmission_timeout = info.in_flight_size > 0,
          .round_trip_time = Duration{info.round_trip_us},
          .round_trip_variation = Duration{info.round_trip_us - info.min_round_trip_us},
          .min_round_trip_time = Duration{info.min_round_trip_us}};
}

}  // namespace wovenline

#endif
