// The socket operations that each platform implements.
#pragma once

#include <array>

#include "common/address.h"
#include "common/units.h"
#include "net/file_descriptor.h"

namespace wovenline {

// These two give a non-blocking socket that child processes do not inherit. It is not open after an error.
FileDescriptor open_socket(int family, int type);
FileDescriptor accept_socket(int listener_fd, sockaddr* address, socklen_t address_size);
// Two non-blocking datagram sockets, connected to each other, that survive the application's suspension. Throws
// std::system_error.
std::array<FileDescriptor, 2> open_socket_pair();

// Aborts the connection of a socket, which keeps its options and can connect again. Returns false where the platform
// cannot do that.
bool disconnect_socket(int fd);

// Makes the socket use the network interface that has ip, where binding to ip is not documented to do that.
void select_interface(int fd, const IpAddress& ip);
// Sets the don't-fragment bit of a UDP socket of family.
void forbid_fragmentation(int fd, int family);

inline bool set_socket_option(int fd, int level, int name, int value) {
  return setsockopt(fd, level, name, reinterpret_cast<const char*>(&value), sizeof value) == 0;
}

// Each of these TCP settings has no effect where the platform lacks it.
void set_max_segment_size(int fd, int segment_size);
// Disables Nagle's algorithm, and bounds the unsent bytes in the kernel.
void enable_low_latency(int fd, int max_unsent_size);
void set_min_retransmission_timeout(int fd, Duration timeout);
// Makes the connection fail when a byte or a keepalive probe stays unacknowledged for timeout.
void enable_keepalive(int fd, std::chrono::seconds interval, std::chrono::seconds timeout);
// Replaces the host's default congestion control with CUBIC.
void select_cubic(int fd);

// What the kernel knows of a TCP connection. A member keeps its default where the platform does not report it.
struct TcpState {
  uint64_t acknowledged_size = 0;
  uint64_t received_size = 0;
  uint32_t segment_size = 0;
  // Unsent or unacknowledged.
  uint32_t backlog_segment_count = 0;
  uint32_t lost_segment_count = 0;
  // False if only the peer's full window prevents progress, which shows that its process has stalled.
  bool awaits_acknowledgement = false;
  // Whether the oldest unacknowledged segment may have timed out.
  bool has_retransmission_timeout = false;
  Duration round_trip_time{};
  Duration round_trip_variation{};
  // At most the path's round trip, and zero before the first sample.
  Duration min_round_trip_time{};
  Duration time_since_acknowledgement = Duration::max();
  Duration time_since_send = Duration::max();
};

TcpState read_tcp_state(int fd);

}  // namespace wovenline
