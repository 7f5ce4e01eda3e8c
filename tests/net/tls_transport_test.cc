#include "net/tls_transport.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include "net/socket_calls.h"
#include "support/wait_until.h"

namespace wovenline {
namespace {

struct Endpoint {
  explicit Endpoint(TlsEndpoint role) : transport({.endpoint = role, .max_stream_count = 3}, poller) {}

  void process_events(Instant now) {
    transport.flush_streams(now);
    for (const uint64_t token : poller.wait_for_events(0ms)) {
      transport.handle_event(now, token, [&](const NetworkPath& source, Bytes datagram) {
        last_source = source;
        datagrams.emplace_back(datagram.begin(), datagram.end());
      });
    }
  }

  Poller poller;
  TlsTransport transport;
  NetworkPath last_source;
  std::vector<ByteVector> datagrams;
};

class TlsTransportTest : public testing::Test {
 protected:
  template <typename Condition>
  bool process_until(Condition condition) {
    return wait_until([&] {
      client.process_events(now);
      server.process_events(now);
      return condition();
    });
  }

  void connect_client() {
    const size_t count = server.datagrams.size();
    ASSERT_TRUE(client.transport.queue_datagram(now, address, to_bytes("hello")));
    ASSERT_TRUE(process_until([&] { return server.datagrams.size() > count; }));
  }

  // Returns once the server has accepted or refused the connection.
  FileDescriptor open_idle_connection(uint32_t source_ip) {
    now += 1ms;
    FileDescriptor connection(socket(AF_INET, SOCK_STREAM, 0));
    bind_socket(connection.get(), {IpAddress::from_ipv4(source_ip)});
    const KernelAddress target = to_kernel_address(address, AF_INET);
    EXPECT_EQ(connect(connection.get(), &target.generic, target.get_size()), 0);
    EXPECT_TRUE(wait_until_readable(server.poller.get_fd(), 20s));
    server.process_events(now);
    return connection;
  }

  Instant now;
  Endpoint client{TlsEndpoint::kClient};
  Endpoint server{TlsEndpoint::kServer};
  SocketAddress address = server.transport.listen_on({IpAddress::from_ipv4(INADDR_LOOPBACK)});
};

TEST_F(TlsTransportTest, KeepsDatagramBoundariesInBothDirections) {
  std::vector<ByteVector> expected;
  for (size_t index = 0; index < 30; ++index) expected.emplace_back(kMaxDatagramSize - index * 50, index);
  for (const ByteVector& datagram : expected) ASSERT_TRUE(client.transport.queue_datagram(now, address, datagram));
  ASSERT_TRUE(process_until([&] { return server.datagrams.size() == expected.size(); }));
  EXPECT_EQ(server.datagrams, expected);
  EXPECT_EQ(server.last_source.transport, Transport::kTls);

  ASSERT_TRUE(server.transport.queue_datagram(now, server.last_source.remote, expected[3]));
  ASSERT_TRUE(process_until([&] { return !client.datagrams.empty(); }));
  EXPECT_EQ(client.datagrams[0], expected[3]);
  EXPECT_EQ(client.last_source.remote, address);
}

TEST_F(TlsTransportTest, DropsWholeDatagramsWhileThePeerDoesNotRead) {
  connect_client();
  size_t queued_count = 0;
  while (client.transport.queue_datagram(now, address, ByteVector(1000, 1))) {
    client.transport.flush_streams(now);
    ASSERT_LT(++queued_count, 10'000);
  }
  ASSERT_TRUE(process_until([&] { return server.datagrams.size() == 1 + queued_count; }));
  EXPECT_EQ(server.datagrams.back(), ByteVector(1000, 1));
}

TEST_F(TlsTransportTest, ClosesASilentStreamAndRedials) {
  connect_client();
  const SocketAddress first_source = server.last_source.remote;
  now += 4s;
  ASSERT_TRUE(
      process_until([&] { return client.transport.get_stream_count() + server.transport.get_stream_count() == 0; }));
  EXPECT_FALSE(server.transport.queue_datagram(now, first_source, to_bytes("reply")));
  connect_client();
  EXPECT_EQ(client.transport.get_stream_count(), 1);
}

TEST_F(TlsTransportTest, StopsPollingTheListenerWhileOutOfFileDescriptors) {
  server.process_events(now);
  ASSERT_TRUE(client.transport.queue_datagram(now, address, to_bytes("hello")));
  ASSERT_TRUE(wait_until_readable(server.poller.get_fd(), 20s));
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{0, limit.rlim_max};
  const uint64_t token = server.poller.wait_for_events(0ms).front();
  const TlsTransport::DatagramHandler ignore_datagram = [](const NetworkPath&, Bytes) {};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  server.transport.handle_event(now, token, ignore_datagram);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_THAT(server.poller.wait_for_events(0ms), testing::IsEmpty());
  now += 1s;
  EXPECT_TRUE(process_until([&] { return !server.datagrams.empty(); }));
}

TEST_F(TlsTransportTest, IdleConnectionsDoNotLockOutAClientOfTheSameAddress) {
  const std::array idle{open_idle_connection(INADDR_LOOPBACK), open_idle_connection(INADDR_LOOPBACK),
                        open_idle_connection(INADDR_LOOPBACK)};
  connect_client();
  EXPECT_TRUE(wait_until_readable(idle[0].get(), 20s));
  EXPECT_FALSE(wait_until_readable(idle[1].get(), 0ms));
}

TEST_F(TlsTransportTest, EvictsFromTheAddressWithTheMostUnauthenticatedStreams) {
  connect_client();
  std::array<FileDescriptor, 6> idle;
  for (FileDescriptor& connection : idle) connection = open_idle_connection(INADDR_LOOPBACK + 1);
  EXPECT_TRUE(wait_until_readable(idle[0].get(), 20s));
  EXPECT_TRUE(server.transport.queue_datagram(now, server.last_source.remote, to_bytes("reply")));
}

TEST_F(TlsTransportTest, NeverEvictsAnAuthenticatedStream) {
  connect_client();
  server.transport.mark_authenticated(server.last_source.remote);
  std::array<FileDescriptor, 6> idle;
  for (FileDescriptor& connection : idle) connection = open_idle_connection(INADDR_LOOPBACK);
  EXPECT_TRUE(server.transport.queue_datagram(now, server.last_source.remote, to_bytes("reply")));
}

TEST_F(TlsTransportTest, ClosesAStreamThatIsNotTlsAndServesTheNext) {
  const FileDescriptor plain = open_idle_connection(INADDR_LOOPBACK);
  ASSERT_GT(send(plain.get(), "GET / HTTP/1.1\r\n\r\n", 18, 0), 0);
  ASSERT_TRUE(process_until([&] { return wait_until_readable(plain.get(), 0ms); }));
  EXPECT_THAT(server.datagrams, testing::IsEmpty());
  connect_client();
}

}  // namespace
}  // namespace wovenline
