#pragma once

#include <atomic>
#include <list>
#include <thread>

#include "net/poller.h"
#include "net/udp_socket.h"

namespace wovenline {

// A NAT and firewall between one caller and one relay. It forwards UDP and TCP from its own address to the relay's.
class Middlebox {
 public:
  Middlebox(const SocketAddress& address, const SocketAddress& relay_address);

  // Larger datagrams vanish silently, so 0 blocks UDP.
  std::atomic<size_t> max_datagram_size = SIZE_MAX;
  std::atomic<int> udp_loss_percent = 0;
  // Setting it gives the caller a new outside UDP port; the old one stops working.
  std::atomic<bool> should_rebind = false;
  // Setting it drops all further datagrams from the caller's present port, like a stale entry of a NAT at the relay.
  std::atomic<bool> has_stale_entry = false;
  // While set, the caller's segments are dropped before TCP acknowledges them. is_dropping_tcp follows it.
  std::atomic<bool> drops_tcp = false;
  std::atomic<bool> is_dropping_tcp = false;
  std::atomic<size_t> forwarded_tcp_bytes = 0;

 private:
  void run_loop(const std::stop_token& stop_token);
  void open_relay_socket();
  void forward_datagram(const UdpSocket& input);
  void set_tcp_filter(bool drops_segments);
  void accept_connection();
  void forward_stream_bytes(int fd);

  const SocketAddress relay_address_;
  Poller poller_;
  UdpSocket caller_socket_;
  std::optional<UdpSocket> relay_socket_;
  SocketAddress caller_address_;
  FileDescriptor listener_;
  std::list<std::array<FileDescriptor, 2>> connections_;
  Random random_{1};
  std::jthread thread_;
};

}  // namespace wovenline
