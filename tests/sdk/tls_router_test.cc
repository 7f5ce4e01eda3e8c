#include "runtime/relay/tls_router.h"

#include <gmock/gmock.h>

#include <deque>

#include "runtime/relay/tls_shard.h"
#include "support/wait_until.h"
#include "wire/datagram_header.h"

namespace wovenline {
namespace {

ByteVector make_datagram(DatagramType type, uint8_t worker_index, uint8_t number = 0) {
  ByteVector datagram(kDatagramHeaderSize + 1, number);
  ByteWriter writer(datagram);
  write_datagram_header(writer, {type, worker_index});
  return datagram;
}

// A listener and two workers on the test's thread. The steering byte selects the worker.
class TlsRouterTest : public testing::Test {
 protected:
  struct Worker {
    TlsShard shard;
    std::vector<ByteVector> datagrams;
    NetworkPath last_source;
  };
  struct Client {
    Poller poller;
    TlsTransport transport{{}, poller};
    size_t received_count = 0;
  };

  void process_events() {
    for (Client& client : clients) {
      client.transport.flush_streams(now);
      for (const uint64_t token : client.poller.wait_for_events(0ms))
        client.transport.handle_event(now, token, [&](const NetworkPath&, Bytes) { ++client.received_count; });
    }
    listener.receive_datagrams(now, [](const NetworkPath&, Bytes) { ADD_FAILURE() << "the listener got a datagram"; });
    for (Worker& worker : workers) {
      worker.shard.receive_datagrams(now, [&](const NetworkPath& source, Bytes datagram) {
        worker.datagrams.emplace_back(datagram.begin(), datagram.end());
        worker.last_source = source;
      });
      worker.shard.flush_streams(now);
    }
  }

  bool process_until(const std::function<bool()>& condition) {
    return wait_until([&] {
      process_events();
      return condition();
    });
  }

  Client& connect_client(uint8_t worker_index) {
    Client& client = clients.emplace_back();
    Worker& worker = workers[worker_index];
    client.transport.queue_datagram(now, path, make_datagram(DatagramType::kCallerHello, worker_index));
    EXPECT_TRUE(process_until([&] { return !std::exchange(worker.datagrams, {}).empty(); }));
    worker.shard.queue_datagram(now, worker.last_source, make_datagram(DatagramType::kData, 0));
    EXPECT_TRUE(process_until([&] { return client.received_count == 1; }));
    return client;
  }

  Instant now;
  TlsRouter router{
      2, [](Bytes datagram) { return datagram[kSteeringByteOffset]; },
      [this](size_t index, MovedTlsStream stream) { workers[index].shard.post_stream(std::move(stream)); }};
  TlsShard listener{router.make_config(std::nullopt), 0.1};
  std::array<Worker, 2> workers{{{{router.make_config(0), 0.1}}, {{router.make_config(1), 0.1}}}};
  NetworkPath path{.remote = listener.get_transport().listen_on({IpAddress::from_ipv4(0x7f000001)}),
                   .transport = Transport::kTls};
  std::deque<Client> clients;
};

TEST_F(TlsRouterTest, VideoStreamFollowsItsMainStream) {
  for (const uint8_t index : {0, 1}) {
    const ByteVector video = make_datagram(DatagramType::kData, index);
    connect_client(index).transport.queue_datagram(now, {.remote = path.remote, .transport = Transport::kTlsVideo},
                                                   video);
    ASSERT_TRUE(process_until([&] { return !workers[index].datagrams.empty(); }));
    EXPECT_THAT(workers[index].datagrams, testing::ElementsAre(video));
    EXPECT_EQ(workers[index].shard.get_transport().get_stream_count(), 2);
  }
  EXPECT_EQ(listener.get_transport().get_stream_count(), 0);
}

// As after a restart of the relay: the stream starts with data of the lost session.
TEST_F(TlsRouterTest, HelloMovesAStreamOnWithoutLosingADatagram) {
  const std::vector datagrams{make_datagram(DatagramType::kData, 0, 1), make_datagram(DatagramType::kData, 0, 2),
                              make_datagram(DatagramType::kCallerHello, 1), make_datagram(DatagramType::kData, 0, 3)};
  Client& client = clients.emplace_back();
  for (const ByteVector& datagram : datagrams) client.transport.queue_datagram(now, path, datagram);
  ASSERT_TRUE(process_until([&] { return workers[1].datagrams.size() >= 2; }));
  EXPECT_THAT(workers[0].datagrams, testing::ElementsAre(datagrams[0], datagrams[1]));
  EXPECT_THAT(workers[1].datagrams, testing::ElementsAre(datagrams[2], datagrams[3]));
}

TEST_F(TlsRouterTest, FloodingStreamsCostAnotherNoDatagram) {
  for (int index = 0; index < 9; ++index) connect_client(0);
  for (int index = 0; index < 40'000; ++index)
    clients[index % 8].transport.queue_datagram(now, path, make_datagram(DatagramType::kData, 0));
  const ByteVector audio = make_datagram(DatagramType::kData, 0, 1);
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(clients.back().transport.queue_datagram(now, path, audio));
  EXPECT_TRUE(process_until([&] { return std::ranges::count(workers[0].datagrams, audio) == 100; }));
}

}  // namespace
}  // namespace wovenline
