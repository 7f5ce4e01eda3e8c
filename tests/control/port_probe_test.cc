#include "runtime/control/port_probe.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/units.h"
#include "net/socket_calls.h"

namespace wovenline {
namespace {

bool probe_ports(const InlineVector<SocketAddress, 2>& addresses) {
  PortProbe probe({.addresses = addresses});
  std::this_thread::sleep_for(200ms);
  return probe.read_result() == ProbeResult::kClosed;
}

TEST(PortProbeTest, AddressIsClosedOnlyWithoutATcpListenerAndAUdpSocket) {
  // A TCP socket that does not listen reserves the port, and refuses connections.
  const FileDescriptor tcp_socket = open_socket(AF_INET, SOCK_STREAM);
  bind_socket(tcp_socket.get(), {IpAddress::from_ipv4(INADDR_LOOPBACK), 0});
  const SocketAddress address = get_bound_address(tcp_socket.get());
  EXPECT_TRUE(probe_ports({address}));
  {
    const FileDescriptor udp_socket = open_socket(AF_INET, SOCK_DGRAM);
    bind_socket(udp_socket.get(), address);
    EXPECT_FALSE(probe_ports({address}));
  }
  {
    const FileDescriptor listener = open_tcp_listener({address.ip, 0});
    EXPECT_FALSE(probe_ports({address, get_bound_address(listener.get())}));
  }
  // TCP has no route to a multicast address.
  const SocketAddress unroutable_address{IpAddress::from_ipv4(0xefc00001), address.port};
  EXPECT_TRUE(probe_ports({unroutable_address, address}));
  EXPECT_FALSE(probe_ports({unroutable_address}));
  ASSERT_EQ(listen(tcp_socket.get(), 1), 0);
  EXPECT_FALSE(probe_ports({address}));
}

}  // namespace
}  // namespace wovenline
