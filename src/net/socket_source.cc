#include "net/socket_source.h"

#include <algorithm>

#include "net/platform/clock.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

// The three streams of each of three relays.
constexpr size_t kMaxDrainingSocketCount = 9;
// A relay has ended a silent stream by then.
constexpr Duration kDrainTimeout = 15s;
constexpr Duration kDrainInterval = 50ms;
// Kernels repeat a SYN at multiples of this after the first, or slightly later.
constexpr Duration kSynInterval = 1s;
// From a round trip of the slowest usable link after a SYN, until shortly before the next.
constexpr Duration kMinLostSynAge = 600ms;
constexpr Duration kMaxLostSynAge = 950ms;

bool is_last_syn_lost(Duration dial_age) {
  const Duration syn_age = dial_age % kSynInterval;
  return syn_age >= kMinLostSynAge && syn_age <= kMaxLostSynAge;
}

// Discards some input. Returns true at its end, or after an error.
bool has_input_ended(int fd) {
  std::array<char, 16 << 10> buffer;
  const auto size = recv(fd, buffer.data(), buffer.size(), 0);
  return size == 0 || (size < 0 && !has_socket_error(kErrorWouldBlock));
}

}  // namespace

void SocketSource::reserve_sockets(int family, int type, int count) {
  for (; count > 0; --count) {
    FileDescriptor socket = take_socket(family, type);
    if (socket.is_open()) spare_sockets_.push_back({family, type, socket.get(), std::move(socket)});
  }
}

FileDescriptor SocketSource::take_socket(int family, int type) {
  if (is_configuring_) {
    FileDescriptor socket = open_socket(family, type);
    if (socket.is_open()) configure_socket_(socket.get());
    return socket;
  }
  for (SpareSocket& spare : spare_sockets_) {
    if (spare.family == family && spare.type == type && spare.socket.is_open()) return std::move(spare.socket);
  }
  return {};
}

void SocketSource::release_socket(FileDescriptor socket) {
  const auto spare = std::ranges::find(spare_sockets_, socket.get(), &SpareSocket::fd);
  if (spare == spare_sockets_.end()) return;
  if (disconnect_socket(socket.get()) || spare->type == SOCK_DGRAM) {
    spare->socket = std::move(socket);
  } else {
    spare_sockets_.erase(spare);
  }
}

void SocketSource::drain_socket(FileDescriptor socket) {
  // Without spare sockets, the application configures none.
  if (spare_sockets_.empty() || shutdown(socket.get(), kShutDownOutput) != 0) return release_socket(std::move(socket));
  add_draining_socket({std::move(socket), read_boot_clock() + kDrainTimeout});
}

void SocketSource::drain_unanswered_socket(FileDescriptor socket, Instant dial_time) {
  const Instant now = read_boot_clock();
  if (spare_sockets_.empty() || is_last_syn_lost(now - dial_time)) return release_socket(std::move(socket));
  add_draining_socket({std::move(socket), now + kDrainTimeout, dial_time});
}

void SocketSource::add_draining_socket(DrainingSocket entry) {
  draining_sockets_.push_back(std::move(entry));
  if (draining_sockets_.size() <= kMaxDrainingSocketCount) return;
  // An established connection is sure to get further segments.
  const auto evicted =
      std::ranges::min_element(draining_sockets_, {}, [](const DrainingSocket& other) { return !other.dial_time; });
  release_socket(std::move(evicted->socket));
  draining_sockets_.erase(evicted);
}

bool SocketSource::poll_socket(Instant now, DrainingSocket& entry) {
  const int fd = entry.socket.get();
  if (now >= entry.deadline || has_input_ended(fd)) return false;
  if (!entry.dial_time) return true;
  if (read_tcp_state(fd).min_round_trip_time == 0us) return !is_last_syn_lost(now - *entry.dial_time);
  entry.dial_time.reset();
  return shutdown(fd, kShutDownOutput) == 0;
}

bool SocketSource::poll_draining_sockets() {
  if (draining_sockets_.empty()) return false;
  const Instant now = read_boot_clock();
  if (now < next_drain_time_) return true;
  next_drain_time_ = now + kDrainInterval;
  for (DrainingSocket& entry : draining_sockets_) {
    if (!poll_socket(now, entry)) release_socket(std::move(entry.socket));
  }
  std::erase_if(draining_sockets_, [](const DrainingSocket& entry) { return !entry.socket.is_open(); });
  return !draining_sockets_.empty();
}

bool SocketSource::bind_to_ip(int fd, const IpAddress& ip) const {
  const KernelAddress address = to_kernel_address({ip}, get_family(ip));
  return bind(fd, &address.generic, address.get_size()) == 0 ||
         (!is_configuring_ && has_socket_error(kErrorAlreadyBound));
}

}  // namespace wovenline
