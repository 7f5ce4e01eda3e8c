#include "sdk/middlebox.h"

#include <linux/filter.h>
#include <netinet/tcp.h>

#include "net/socket_calls.h"
#include "sdk/test_mesh.h"

namespace wovenline {

Middlebox::Middlebox(const SocketAddress& address, const SocketAddress& relay_address)
    : relay_address_(relay_address),
      caller_socket_({.address = address, .use_gro = false}),
      listener_(open_tcp_listener(address)) {
  poller_.add_fd(caller_socket_.get_fd(), caller_socket_.get_fd());
  poller_.add_fd(listener_.get(), listener_.get());
  open_relay_socket();
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_loop(stop_token); });
}

void Middlebox::run_loop(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    if (is_dropping_tcp != drops_tcp) set_tcp_filter(drops_tcp);
    if (should_rebind) {
      open_relay_socket();
      should_rebind = false;
    }
    const std::span<const uint64_t> tokens = poller_.wait_for_events(10ms);
    if (tokens.empty()) continue;
    // One event per wait, because handling it may close the descriptors of the others.
    const int fd = static_cast<int>(tokens[random_.draw_below(tokens.size())]);
    if (fd == caller_socket_.get_fd() || fd == relay_socket_->get_fd()) {
      forward_datagram(fd == caller_socket_.get_fd() ? caller_socket_ : *relay_socket_);
    } else {
      fd == listener_.get() ? accept_connection() : forward_stream_bytes(fd);
    }
  }
}

void Middlebox::open_relay_socket() {
  relay_socket_.emplace(UdpSocketOptions{.address = make_address("127.0.0.1", find_free_port()), .use_gro = false});
  poller_.add_fd(relay_socket_->get_fd(), relay_socket_->get_fd());
}

void Middlebox::forward_datagram(const UdpSocket& input) {
  std::array<uint8_t, 2048> buffer;
  KernelAddress source{};
  socklen_t source_size = sizeof source;
  const ssize_t size = recvfrom(input.get_fd(), buffer.data(), buffer.size(), 0, &source.generic, &source_size);
  if (size <= 0 || static_cast<size_t>(size) > max_datagram_size || random_.draw_chance(udp_loss_percent / 100.0))
    return;
  const bool is_from_caller = &input == &caller_socket_;
  if (is_from_caller) {
    const SocketAddress previous_address = std::exchange(caller_address_, from_kernel_address(source));
    if (previous_address != caller_address_) has_stale_entry = false;
    if (has_stale_entry) return;
  }
  const SocketAddress& destination = is_from_caller ? relay_address_ : caller_address_;
  const KernelAddress target = to_kernel_address(destination, get_family(destination.ip));
  sendto((is_from_caller ? *relay_socket_ : caller_socket_).get_fd(), buffer.data(), size, 0, &target.generic,
         target.get_size());
}

void Middlebox::set_tcp_filter(bool drops_segments) {
  sock_filter instruction = BPF_STMT(BPF_RET | BPF_K, drops_segments ? 0 : UINT32_MAX);
  const sock_fprog program{1, &instruction};
  const auto attach_filter = [&](const FileDescriptor& socket) {
    check_system_call(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), "setsockopt");
  };
  attach_filter(listener_);
  for (const auto& ends : connections_) attach_filter(ends[0]);
  is_dropping_tcp = drops_segments;
}

void Middlebox::accept_connection() {
  auto& ends = connections_.emplace_back();
  ends[0] = FileDescriptor(check_system_call(accept(listener_.get(), nullptr, nullptr), "accept"));
  ends[1] = FileDescriptor(socket(AF_INET, SOCK_STREAM, 0));
  const KernelAddress target = to_kernel_address(relay_address_, AF_INET);
  if (connect(ends[1].get(), &target.generic, target.get_size()) != 0) return connections_.pop_back();
  for (const FileDescriptor& end : ends) {
    set_socket_option(end.get(), IPPROTO_TCP, TCP_NODELAY, 1);
    poller_.add_fd(end.get(), end.get());
  }
}

void Middlebox::forward_stream_bytes(int fd) {
  const auto ends = std::find_if(connections_.begin(), connections_.end(),
                                 [&](const auto& pair) { return pair[0].get() == fd || pair[1].get() == fd; });
  std::array<uint8_t, 16384> buffer;
  const ssize_t size = recv(fd, buffer.data(), buffer.size(), 0);
  if (size > 0 && send((*ends)[(*ends)[0].get() == fd ? 1 : 0].get(), buffer.data(), size, MSG_NOSIGNAL) == size) {
    forwarded_tcp_bytes += size;
  } else {
    connections_.erase(ends);
  }
}

}  // namespace wovenline
