#include "net/tls_transport.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/resource.h>

#include <fstream>
#include <iterator>
#include <thread>

#include "net/socket_calls.h"
#include "support/expected_failure.h"
#include "support/wait_until.h"

namespace wovenline {
namespace {

constexpr size_t kMaxFillCount = 10'000;

NetworkPath to_video_path(const NetworkPath& path) {
  return {.remote = path.remote, .transport = Transport::kTlsVideo};
}

struct Endpoint {
  explicit Endpoint(TlsEndpoint role) : transport({.endpoint = role, .max_stream_count = 3}, poller) {}
  explicit Endpoint(const TlsTransportConfig& config) : transport(config, poller) {}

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
    ASSERT_TRUE(client.transport.queue_datagram(now, path, to_bytes("hello")));
    ASSERT_TRUE(process_until([&] { return server.datagrams.size() > count; }));
  }

  void connect_video_stream() {
    connect_client();
    server.transport.mark_authenticated(server.last_source.remote);
    ASSERT_TRUE(client.transport.queue_datagram(now, to_video_path(path), to_bytes("first")));
    // Each round trip of the main stream advances the other's handshake too.
    for (int index = 0; index < 10; ++index) {
      ASSERT_TRUE(server.transport.queue_datagram(now, server.last_source, to_bytes("reply")));
      ASSERT_TRUE(process_until([&] { return !std::exchange(client.datagrams, {}).empty(); }));
      connect_client();
    }
    ASSERT_EQ(server.transport.get_stream_count(), 2);
  }

  // Returns the number of datagrams that fit while the server does not read.
  size_t fill_stream(const NetworkPath& stream_path) {
    size_t queued_count = 0;
    for (; queued_count < kMaxFillCount && client.transport.queue_datagram(now, stream_path, filler); ++queued_count)
      client.transport.flush_streams(now);
    EXPECT_LT(queued_count, kMaxFillCount);
    return queued_count;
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
  NetworkPath path{.remote = address, .transport = Transport::kTls};
  ByteVector filler = ByteVector(1000, 1);
};

TEST(TlsStreamTest, ClientHelloHasAServerName) {
  std::array<int, 2> fds{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, fds.data()), 0);
  const FileDescriptor server_socket(fds[1]);
  Poller poller;
  TlsStream stream(FileDescriptor{fds[0]}, TlsEndpoint::kClient, poller);
  stream.flush_output();
  std::string hello(4096, 0);
  ASSERT_GT(read(server_socket.get(), hello.data(), hello.size()), 0);
  EXPECT_THAT(hello, testing::HasSubstr("relay.wovenline.internal"));
}

TEST_F(TlsTransportTest, KeepsDatagramBoundariesInBothDirections) {
  std::vector<ByteVector> expected;
  for (size_t index = 0; index < 30; ++index) expected.emplace_back(kMaxDatagramSize - index * 50, index);
  for (const ByteVector& datagram : expected) ASSERT_TRUE(client.transport.queue_datagram(now, path, datagram));
  ASSERT_TRUE(process_until([&] { return server.datagrams.size() == expected.size(); }));
  EXPECT_EQ(server.datagrams, expected);
  EXPECT_EQ(server.last_source.transport, Transport::kTls);

  ASSERT_TRUE(server.transport.queue_datagram(now, server.last_source, expected[3]));
  ASSERT_TRUE(process_until([&] { return !client.datagrams.empty(); }));
  EXPECT_EQ(client.datagrams[0], expected[3]);
  EXPECT_EQ(client.last_source.remote, address);
}

TEST_F(TlsTransportTest, DropsWholeDatagramsWhileThePeerDoesNotRead) {
  connect_client();
  const size_t queued_count = fill_stream(path);
  ASSERT_TRUE(process_until([&] { return server.datagrams.size() == 1 + queued_count; }));
  EXPECT_EQ(server.datagrams.back(), filler);
}

TEST_F(TlsTransportTest, MainDatagramOvertakesTheBacklogOfTheVideoStream) {
  connect_video_stream();
  const NetworkPath main_source = server.last_source;
  const size_t queued_count = fill_stream(to_video_path(path));
  const ByteVector audio(100, 2);
  ASSERT_TRUE(client.transport.queue_datagram(now, path, audio));
  ASSERT_TRUE(
      process_until([&] { return std::cmp_equal(std::ranges::count(server.datagrams, filler), queued_count); }));
  EXPECT_THAT(server.datagrams, testing::Contains(audio));
  EXPECT_EQ(server.datagrams.back(), filler);
  EXPECT_EQ(server.last_source, main_source);
}

TEST_F(TlsTransportTest, ClientOpensTheVideoStreamThatTheServerNeeds) {
  connect_client();
  EXPECT_EQ(client.transport.get_stream_count(), 1);
  ASSERT_TRUE(server.transport.queue_datagram(now, to_video_path(server.last_source), filler));
  EXPECT_TRUE(process_until([&] { return server.transport.get_stream_count() == 2 && !client.datagrams.empty(); }));
  EXPECT_THAT(client.datagrams, testing::ElementsAre(filler));
}

TEST_F(TlsTransportTest, AudioDoesNotWaitBehindTheFirstVideo) {
  connect_client();
  const ByteVector audio(100, 2);
  ASSERT_TRUE(server.transport.queue_datagram(now, to_video_path(server.last_source), filler));
  ASSERT_TRUE(server.transport.queue_datagram(now, server.last_source, audio));
  ASSERT_TRUE(process_until([&] { return client.datagrams.size() == 2; }));
  EXPECT_THAT(client.datagrams, testing::ElementsAre(audio, filler));
}

TEST_F(TlsTransportTest, VideoTakesTheMainStreamIfItsOwnDoesNotOpen) {
  connect_client();
  ASSERT_TRUE(client.transport.queue_datagram(now, to_video_path(path), to_bytes("expired")));
  now += 2s;
  ASSERT_TRUE(client.transport.queue_datagram(now, to_video_path(path), filler));
  client.transport.flush_streams(now);
  // The client does not continue its handshake.
  ASSERT_TRUE(wait_until([&] {
    server.process_events(now);
    return server.datagrams.back() == filler;
  }));
}

TEST_F(TlsTransportTest, LargeKeyFrameArrivesWholeBeforeAndAfterItsStreamOpens) {
  constexpr size_t kPacketCount = 300;
  connect_client();
  for (int frame_index = 0; frame_index < 2; ++frame_index) {
    server.datagrams.clear();
    for (size_t index = 0; index < kPacketCount; ++index)
      ASSERT_TRUE(client.transport.queue_datagram(now, to_video_path(path), filler));
    ASSERT_TRUE(process_until([&] { return server.datagrams.size() == kPacketCount; }));
  }
}

TEST_F(TlsTransportTest, IdleVideoStreamExchangesKeepalives) {
  Poller poller;
  TlsStream stream(open_idle_connection(INADDR_LOOPBACK), TlsEndpoint::kClient, poller);
  stream.configure_socket(Transport::kTlsVideo);
  uint32_t silence_ms = 0;
  EXPECT_TRUE(wait_until([&] {
    tcp_info info{};
    socklen_t size = sizeof info;
    getsockopt(stream.get_fd(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return info.tcpi_last_ack_recv < std::exchange(silence_ms, info.tcpi_last_ack_recv);
  }));
}

TEST_F(TlsTransportTest, DiscardsNoVideoWithoutCongestion) {
  connect_video_stream();
  ASSERT_TRUE(client.transport.queue_datagram(now, to_video_path(path), filler));
  client.transport.queue_datagram(now, to_video_path(path), {});
  EXPECT_TRUE(process_until([&] { return server.datagrams.back() == filler; }));
  EXPECT_EQ(client.transport.get_stream_count(), 2);
}

TEST_F(TlsTransportTest, ClosesAStreamWhosePrefaceIsMalformedOrUnknown) {
  connect_client();
  for (const auto& [preface, transport] : {std::pair{"short", Transport::kTls}, {"unknown!", Transport::kTlsVideo}}) {
    FileDescriptor connection = open_idle_connection(INADDR_LOOPBACK);
    ASSERT_EQ(fcntl(connection.get(), F_SETFL, O_NONBLOCK), 0);
    Poller poller;
    TlsStream stream(std::move(connection), TlsEndpoint::kClient, poller);
    stream.queue_datagram(to_bytes(preface), transport);
    stream.queue_datagram(filler, transport);
    EXPECT_TRUE(process_until([&] {
      stream.flush_output();
      return !stream.receive_datagrams([](Bytes, Transport) {});
    }));
  }
  EXPECT_EQ(server.datagrams.size(), 1);
  EXPECT_EQ(server.transport.get_stream_count(), 1);
}

TEST_F(TlsTransportTest, ClientReportsEachFailedDialAndBacksOff) {
  // A bound socket that does not listen refuses connections.
  const FileDescriptor refusing = open_socket(AF_INET, SOCK_STREAM);
  bind_socket(refusing.get(), {address.ip});
  path.remote = get_bound_address(refusing.get());
  for (const Instant end_time = now + 10s; now < end_time; now += 50ms) {
    client.transport.queue_datagram(now, path, to_bytes("hello"));
    ASSERT_TRUE(process_until([&] { return client.transport.get_stream_count() == 0; }));
  }
  EXPECT_THAT(client.datagrams, testing::Each(testing::IsEmpty()));
  EXPECT_THAT(client.datagrams.size(), testing::AllOf(testing::Ge(7), testing::Le(13)));
}

TEST_F(TlsTransportTest, RefusesHandshakesBeyondTheCpuBudgetAndServesEstablishedStreams) {
  connect_client();
  server.transport.mark_authenticated(server.last_source.remote);
  server.transport.set_cpu_load(1);
  const auto try_handshake = [&] {
    Endpoint other(TlsEndpoint::kClient);
    server.datagrams.clear();
    other.transport.queue_datagram(now, path, to_bytes("hello"));
    EXPECT_TRUE(process_until([&] {
      other.process_events(now);
      return !server.datagrams.empty() || !other.datagrams.empty();
    }));
    return !server.datagrams.empty();
  };
  // now does not advance, so the budget does not refill.
  for (int count = 0; try_handshake(); ++count) ASSERT_LT(count, 1000);
  EXPECT_EQ(server.transport.get_refused_handshake_count(), 1);
  connect_client();
  now += 2s;
  EXPECT_TRUE(try_handshake());
}

TEST_F(TlsTransportTest, ClosesASilentStreamAndRedials) {
  connect_client();
  const NetworkPath first_source = server.last_source;
  now += 4s;
  ASSERT_TRUE(
      process_until([&] { return client.transport.get_stream_count() + server.transport.get_stream_count() == 0; }));
  EXPECT_FALSE(server.transport.queue_datagram(now, first_source, to_bytes("reply")));
  connect_client();
  EXPECT_EQ(client.transport.get_stream_count(), 1);
}

TEST_F(TlsTransportTest, StopsPollingTheListenerWhileOutOfFileDescriptors) {
  server.process_events(now);
  ASSERT_TRUE(client.transport.queue_datagram(now, path, to_bytes("hello")));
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
  EXPECT_TRUE(server.transport.queue_datagram(now, server.last_source, to_bytes("reply")));
}

TEST_F(TlsTransportTest, NeverEvictsAnAuthenticatedStream) {
  connect_client();
  server.transport.mark_authenticated(server.last_source.remote);
  std::array<FileDescriptor, 6> idle;
  for (FileDescriptor& connection : idle) connection = open_idle_connection(INADDR_LOOPBACK);
  EXPECT_TRUE(server.transport.queue_datagram(now, server.last_source, to_bytes("reply")));
}

TEST_F(TlsTransportTest, FurtherStreamsDoNotCountTowardTheLimitOnCallers) {
  Endpoint relay({.endpoint = TlsEndpoint::kServer, .max_main_stream_count = 2});
  path.remote = relay.transport.listen_on({IpAddress::from_ipv4(INADDR_LOOPBACK)});
  const auto exchange_datagrams = [&](Endpoint& caller, const NetworkPath& stream_path) {
    caller.transport.queue_datagram(now, stream_path, filler);
    return wait_until([&] {
      caller.process_events(now);
      relay.process_events(now);
      if (!std::exchange(relay.datagrams, {}).empty()) relay.transport.queue_datagram(now, relay.last_source, filler);
      return !std::exchange(caller.datagrams, {}).empty();
    });
  };
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(exchange_datagrams(client, to_video_path(path)));
  relay.transport.mark_authenticated(relay.last_source.remote);
  Endpoint second_client(TlsEndpoint::kClient);
  EXPECT_TRUE(exchange_datagrams(second_client, path));
  EXPECT_EQ(relay.transport.get_evicted_stream_count(), 0);
  Endpoint third_client(TlsEndpoint::kClient);
  EXPECT_TRUE(exchange_datagrams(third_client, path));
  EXPECT_EQ(relay.transport.get_evicted_stream_count(), 1);
}

TEST_F(TlsTransportTest, ClosesAnUnauthenticatedStreamThatFloods) {
  connect_client();
  for (int index = 0; index < 5000; ++index) ASSERT_TRUE(client.transport.queue_datagram(now, path, to_bytes("a")));
  EXPECT_TRUE(process_until([&] { return server.transport.get_stream_count() == 0; }));
  EXPECT_LE(server.datagrams.size(), 1024);
}

TEST_F(TlsTransportTest, PassesAnyCountOfDatagramsOfAnAuthenticatedStream) {
  connect_client();
  server.transport.mark_authenticated(server.last_source.remote);
  for (int index = 0; index < 5000; ++index) ASSERT_TRUE(client.transport.queue_datagram(now, path, to_bytes("a")));
  EXPECT_TRUE(process_until([&] { return server.datagrams.size() == 5001; }));
}

TEST_F(TlsTransportTest, ClosesAStreamThatIsNotTlsAndServesTheNext) {
  const FileDescriptor plain = open_idle_connection(INADDR_LOOPBACK);
  ASSERT_GT(send(plain.get(), "GET / HTTP/1.1\r\n\r\n", 18, 0), 0);
  ASSERT_TRUE(process_until([&] { return wait_until_readable(plain.get(), 0ms); }));
  EXPECT_THAT(server.datagrams, testing::IsEmpty());
  connect_client();
}

// Has a loopback device of its own, so that a test can give it a kernel queue.
class TlsTransportQueueTest : public TlsTransportTest {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
    run_command("ip link set lo mtu 1500 gso_max_segs 1 up");
    path.remote = server.transport.listen_on({address.ip});
  }
  void TearDown() override { setns(original_network_.get(), CLONE_NEWNET); }

  // NOLINTNEXTLINE(cert-env33-c, concurrency-mt-unsafe): the child must inherit this thread's namespace.
  static void run_command(const char* command) { ASSERT_EQ(std::system(command), 0) << command; }

 private:
  FileDescriptor original_network_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
};

// K732. A reset for a closed socket has none of its configuration.
TEST_F(TlsTransportQueueTest, ConfiguredDialThatIsAbandonedCausesNoReset) {
  SocketSource source;
  source.reserve_sockets(AF_INET, SOCK_STREAM, 1);
  source.stop_configuring();
  // The kernel keeps the least round trip of the spare socket's previous connection.
  const FileDescriptor other_listener = open_tcp_listener({address.ip});
  const KernelAddress other_address = to_kernel_address(get_bound_address(other_listener.get()), AF_INET);
  FileDescriptor spare_socket = source.take_socket(AF_INET, SOCK_STREAM);
  std::ignore = connect(spare_socket.get(), &other_address.generic, other_address.get_size());
  ASSERT_TRUE(wait_until_readable(other_listener.get(), 20s));
  source.release_socket(std::move(spare_socket));
  Endpoint caller{{.socket_source = &source}};
  // The SYN passes at once, and its answer waits for over 100 ms.
  run_command("tc qdisc add dev lo root tbf rate 4kbit burst 80 limit 1000");
  caller.transport.queue_datagram(now, path, to_bytes("hello"));
  caller.transport.close_all_streams();
  source.poll_draining_sockets();
  // A connection is accepted only if the caller's kernel has acknowledged that answer.
  EXPECT_TRUE(wait_until_readable(server.poller.get_fd(), 5s));
  run_command("tc qdisc del dev lo root");
  EXPECT_TRUE(process_until([&] { return !source.poll_draining_sockets(); }));
}

// K732. The caller's socket may be closed when its outage ends, and would answer each segment with a reset.
TEST_F(TlsTransportTest, ServerDiscardsTheOutputOfAStreamThatHasFallenSilent) {
  const FileDescriptor connection = open_idle_connection(INADDR_LOOPBACK);
  now += 4s;
  server.process_events(now);
  ASSERT_TRUE(wait_until_readable(connection.get(), 20s));
  char byte = 0;
  ASSERT_EQ(recv(connection.get(), &byte, 1, 0), -1);
  EXPECT_EQ(errno, ECONNRESET);
}

TEST_F(TlsTransportQueueTest, ResetIsExpectedIfTheAnswerToAnAbandonedDialIsLate) {
  SocketSource source;
  source.reserve_sockets(AF_INET, SOCK_STREAM, 1);
  Endpoint caller{{.socket_source = &source}};
  run_command(
      "nft 'add table ip test; add chain ip test input { type filter hook input priority 0; }; "
      "add rule ip test input tcp flags == syn | ack drop'");
  caller.transport.queue_datagram(now, path, to_bytes("hello"));
  caller.transport.close_all_streams();
  ASSERT_TRUE(wait_until([&] { return !source.poll_draining_sockets(); }));
  run_command("nft 'flush chain ip test input; add rule ip test input tcp flags rst counter'");
  report_expected_failure(
      wait_until([] {
        // NOLINTNEXTLINE(cert-env33-c, concurrency-mt-unsafe): as in run_command.
        return std::system("nft list table ip test | grep -q 'packets [1-9]'") == 0;
      }),
      "K732: the kernel resets a repeated answer to an abandoned dial, without the socket's configuration");
}

TEST_F(TlsTransportQueueTest, DiscardsVideoBehindASuddenQueueAndKeepsItOffTheMainStream) {
  connect_video_stream();
  const NetworkPath main_source = server.last_source;
  run_command("tc qdisc add dev lo root tbf rate 200kbit burst 1600 limit 10000");
  fill_stream(to_video_path(path));
  ASSERT_TRUE(process_until([&] {
    client.transport.queue_datagram(now, to_video_path(path), {});
    return client.transport.get_stream_count() == 1;
  }));
  EXPECT_FALSE(client.transport.queue_datagram(now, to_video_path(path), filler));
  connect_client();
  EXPECT_EQ(server.last_source, main_source);

  run_command("tc qdisc del dev lo root");
  now += 2s;
  ASSERT_TRUE(server.transport.queue_datagram(now, main_source, to_bytes("reply")));
  ASSERT_TRUE(process_until([&] { return !client.datagrams.empty(); }));
  connect_client();
  now += 2s;
  const ByteVector video(1000, 3);
  EXPECT_TRUE(process_until([&] {
    client.transport.queue_datagram(now, to_video_path(path), video);
    return server.datagrams.back() == video;
  }));
  EXPECT_LT(std::ranges::count(server.datagrams, filler), 40);
}

TEST_F(TlsTransportQueueTest, VideoPassesAnMtuOf1280WithoutIcmp) {
  connect_video_stream();
  // The filter drops frames above its burst size.
  run_command("tc qdisc add dev lo root tbf rate 8mbit burst 1300 limit 100000");
  const ByteVector video(kMaxDatagramSize, 3);
  ASSERT_TRUE(server.transport.queue_datagram(now, to_video_path(server.last_source), video));
  EXPECT_TRUE(process_until([&] { return !client.datagrams.empty(); }));
}

TEST_F(TlsTransportQueueTest, VideoStreamThatFailsSoonReopensWithSmallSegments) {
  connect_video_stream();
  run_command("tc qdisc add dev lo root tbf rate 8mbit burst 600 limit 100000");
  ASSERT_TRUE(client.transport.queue_datagram(now, to_video_path(path), filler));
  ASSERT_TRUE(process_until([&] { return client.transport.get_stream_count() == 1; }));
  now += 2s;
  ASSERT_TRUE(server.transport.queue_datagram(now, server.last_source, to_bytes("reply")));
  ASSERT_TRUE(process_until([&] { return !client.datagrams.empty(); }));
  connect_client();
  now += 2s;
  ASSERT_TRUE(client.transport.queue_datagram(now, to_video_path(path), filler));
  ASSERT_TRUE(process_until([&] { return server.datagrams.back() == filler; }));
}

TEST_F(TlsTransportQueueTest, AudioOfAHighRateFallsBackToSmallSegments) {
  enum class Phase { kHandshake, kUplink, kDownlink };
  for (const Phase phase : {Phase::kHandshake, Phase::kUplink, Phase::kDownlink}) {
    Endpoint caller({.audio_kbit_s = 256});
    Endpoint relay(TlsEndpoint::kServer);
    path.remote = relay.transport.listen_on({address.ip});
    const auto exchange_until = [&](const std::function<bool()>& condition) {
      const Instant end_time = now + 2s;
      return wait_until([&] {
        now = std::min(now + 5ms, end_time);
        caller.transport.queue_datagram(now, path, to_bytes("small"));
        relay.transport.queue_datagram(now, relay.last_source, to_bytes("small"));
        caller.process_events(now);
        relay.process_events(now);
        return condition();
      });
    };
    ASSERT_TRUE(phase == Phase::kHandshake || exchange_until([&] { return !caller.datagrams.empty(); }));
    run_command("tc qdisc add dev lo root tbf rate 80mbit burst 600 limit 100000");
    Endpoint& sender = phase == Phase::kDownlink ? relay : caller;
    const Endpoint& receiver = phase == Phase::kDownlink ? caller : relay;
    EXPECT_TRUE(exchange_until([&] {
      sender.transport.queue_datagram(now, phase == Phase::kDownlink ? relay.last_source : path, filler);
      sender.transport.flush_streams(now);
      return std::ranges::count(receiver.datagrams, filler) > 0;
    })) << static_cast<int>(phase);
    run_command("tc qdisc del dev lo root");
  }
}

TEST_F(TlsTransportQueueTest, ReplacesAMainStreamThatTheNetworkDropsBeforeItsIdleTimeout) {
  connect_client();
  const NetworkPath old_source = server.last_source;
  run_command("ip rule add priority 2 lookup local && ip rule delete priority 0");
  run_command(("ip rule add priority 1 blackhole dport " + std::to_string(old_source.remote.port)).c_str());
  const Instant end_time = now + 900ms;
  ASSERT_TRUE(process_until([&] {
    now = std::min(now + 20ms, end_time);
    client.transport.queue_datagram(now, path, to_bytes("audio"));
    return server.last_source != old_source;
  }));
  EXPECT_EQ(client.transport.get_stream_count(), 1);
  ASSERT_TRUE(server.transport.queue_datagram(now, server.last_source, to_bytes("reply")));
  ASSERT_TRUE(process_until([&] { return !client.datagrams.empty(); }));
  EXPECT_THAT(client.datagrams, testing::ElementsAre(testing::ElementsAreArray(to_bytes("reply"))));
}

TEST_F(TlsTransportQueueTest, ClientDialsWithoutBackoffWhileItsSynIsUnanswered) {
  connect_client();
  run_command("ip rule add priority 2 lookup local && ip rule delete priority 0");
  run_command(("ip rule add priority 1 blackhole sport " + std::to_string(path.remote.port)).c_str());
  const auto run_for = [&](Duration duration) {
    for (const Instant end_time = now + duration; now < end_time; now += 20ms) {
      client.transport.queue_datagram(now, path, to_bytes("hello"));
      client.transport.flush_streams(now);
    }
  };
  const auto read_dial_count = [] {
    std::ifstream fields("/proc/thread-self/net/snmp");
    std::vector<std::string> words{std::istream_iterator<std::string>(fields), {}};
    const auto name = std::ranges::find(words, "ActiveOpens");
    return std::stoi(std::find(name, words.end(), "Tcp:")[name - std::ranges::find(words, "Tcp:")]);
  };
  run_for(4s);
  const int dial_count = read_dial_count();
  run_for(5s);
  EXPECT_GE(read_dial_count() - dial_count, 10);
}

TEST_F(TlsTransportTest, SegmentHoldsTwoAudioPacketsOfAHighRate) {
  constexpr int kAudioPacketSize = 640;
  Endpoint caller({.audio_kbit_s = 256});
  ASSERT_TRUE(caller.transport.queue_datagram(now, path, to_bytes("hello")));
  int segment_size = 0;
  ASSERT_TRUE(process_until([&] {
    socklen_t size = sizeof segment_size;
    for (const uint64_t token : caller.poller.wait_for_events(0ms))
      getsockopt(static_cast<int>(token), IPPROTO_TCP, TCP_MAXSEG, &segment_size, &size);
    return segment_size != 0;
  }));
  EXPECT_GT(segment_size, 2 * kAudioPacketSize);
}

TEST_F(TlsTransportTest, RaisedAudioRateReplacesAStreamWithSmallSegmentsOnce) {
  constexpr int kAudioPacketSize = 1000;
  int segment_size = 0;
  const auto exchange_datagram = [&] {
    server.transport.queue_datagram(now, server.last_source, to_bytes("reply"));
    client.transport.queue_datagram(now, path, to_bytes("audio"));
    socklen_t size = sizeof segment_size;
    for (const uint64_t token : client.poller.wait_for_events(0ms))
      getsockopt(static_cast<int>(token), IPPROTO_TCP, TCP_MAXSEG, &segment_size, &size);
  };
  connect_client();
  const NetworkPath first_source = server.last_source;
  now += 1s;
  client.transport.raise_audio_rate(now, 400);
  ASSERT_TRUE(process_until([&] {
    exchange_datagram();
    return server.last_source != first_source && segment_size > kAudioPacketSize;
  }));
  EXPECT_LE(segment_size, 1220) << "the segments must fit an MTU of 1,280";
  const NetworkPath second_source = server.last_source;
  client.transport.raise_audio_rate(now, 500);
  for (int step = 0; step < 20; ++step) {
    now += 200ms;
    connect_client();
    server.transport.queue_datagram(now, server.last_source, to_bytes("reply"));
    ASSERT_TRUE(process_until([&] { return !std::exchange(client.datagrams, {}).empty(); }));
  }
  EXPECT_EQ(server.last_source, second_source);
}

TEST_F(TlsTransportQueueTest, AudioOfAHighRateKeepsFullSegmentsAfterAnOutage) {
  Endpoint caller({.audio_kbit_s = 256});
  int segment_size = 0;
  const auto exchange_until = [&](const std::function<bool()>& condition) {
    return wait_until([&] {
      // The kernel times acknowledgements on the real clock.
      std::this_thread::sleep_for(20ms);
      now += 20ms;
      caller.transport.queue_datagram(now, path, to_bytes("audio"));
      socklen_t size = sizeof segment_size;
      for (const uint64_t token : caller.poller.wait_for_events(0ms))
        getsockopt(static_cast<int>(token), IPPROTO_TCP, TCP_MAXSEG, &segment_size, &size);
      caller.process_events(now);
      server.process_events(now);
      return condition();
    });
  };
  ASSERT_TRUE(exchange_until([&] { return !server.datagrams.empty(); }));
  const NetworkPath old_source = server.last_source;
  run_command("ip rule add priority 2 lookup local && ip rule delete priority 0");
  run_command(("ip rule add priority 1 blackhole sport " + std::to_string(path.remote.port)).c_str());
  const Instant end_time = now + 2s;
  ASSERT_TRUE(exchange_until([&] { return now == end_time; }));
  run_command(("ip rule add priority 0 blackhole dport " + std::to_string(old_source.remote.port)).c_str());
  run_command("ip rule delete priority 1");
  ASSERT_TRUE(exchange_until([&] { return server.last_source != old_source; }));
  EXPECT_GT(segment_size, 1280);
}

// The path of a caller with full segments has been down for almost the time of a stall, and it has just dialled again.
class TlsOutageTest : public TlsTransportQueueTest {
 protected:
  void start_outage() {
    caller.transport.queue_datagram(now, path, to_bytes("audio"));
    ASSERT_TRUE(process_until([&] {
      caller.process_events(now);
      return !server.datagrams.empty();
    }));
    old_source = server.last_source;
    run_command("ip rule add priority 2 lookup local && ip rule delete priority 0");
    run_command(("ip rule add priority 1 blackhole sport " + std::to_string(path.remote.port)).c_str());
    advance_time(20ms);
    // The kernel times acknowledgements on the real clock.
    std::this_thread::sleep_for(300ms);
    advance_time(295ms);
    ASSERT_EQ(caller.transport.get_stream_count(), 2);
  }

  void advance_caller_time(Duration duration) {
    now += duration;
    caller.transport.queue_datagram(now, path, filler);
    caller.process_events(now);
  }

  void advance_time(Duration duration) {
    advance_caller_time(duration);
    server.process_events(now);
  }

  Endpoint caller{{.audio_kbit_s = 256, .idle_timeout = 10s}};
  NetworkPath old_source;
};

TEST_F(TlsOutageTest, SynInFlightDoesNotPostponeTheFallbackToSmallSegments) {
  start_outage();
  advance_time(50ms);
  EXPECT_EQ(caller.transport.get_stream_count(), 0);
}

TEST_F(TlsOutageTest, FallbackAfterAnOutageDialsWithoutBackoff) {
  start_outage();
  for (int index = 0; index < 9; ++index) advance_time(210ms);
  run_command(("ip rule add priority 0 blackhole dport " + std::to_string(old_source.remote.port)).c_str());
  run_command("tc qdisc add dev lo root tbf rate 80mbit burst 600 limit 100000");
  run_command("ip rule delete priority 1");
  // The next SYN is due in 200 ms, and stalls count from 1 s after it.
  const Instant end_time = now + 1420ms;
  EXPECT_TRUE(wait_until([&] {
    advance_time(std::min<Duration>(end_time - now, 20ms));
    return std::ranges::count(server.datagrams, filler) > 0 && server.last_source != old_source;
  }));
  report_expected_failure(now > end_time - 800ms, "the first stream after the outage has segments above the MTU");
}

TEST_F(TlsOutageTest, SecondOutageDuringTheReplacementsHandshakeIsNoSmallMtu) {
  start_outage();
  advance_time(200ms);
  run_command(("ip rule add priority 0 blackhole dport " + std::to_string(old_source.remote.port)).c_str());
  run_command("ip rule delete priority 1");
  // The kernel answers the next SYN, in 200 ms. The server is not polled, so the handshake of TLS then stalls.
  for (const Instant end_time = now + 800ms; now < end_time;) {
    advance_caller_time(20ms);
    // The fallback to small segments closes both streams.
    ASSERT_EQ(caller.transport.get_stream_count(), 2);
  }
}

TEST_F(TlsTransportTest, KeepsTheStreamToAStalledServerWhoseWindowIsFull) {
  connect_client();
  fill_stream(path);
  for (int index = 0; index < 15; ++index) {
    // The kernel times acknowledgements on the real clock.
    std::this_thread::sleep_for(20ms);
    now += 20ms;
    client.process_events(now);
    ASSERT_EQ(client.transport.get_stream_count(), 1);
  }
}

}  // namespace
}  // namespace wovenline
