#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "net/guarded_send.h"
#include "net/platform/clock.h"
#include "net/poller.h"
#include "net/receive_batch.h"
#include "net/send_batch.h"

namespace wovenline {
namespace {

SocketAddress parse_address(std::string_view text) { return SocketAddress::parse_text(text).value(); }

struct Arrival {
  NetworkPath source;
  ByteVector payload;
};

std::vector<Arrival> receive_arrivals(const UdpSocket& socket, size_t count) {
  ReceiveBatch batch;
  std::vector<Arrival> arrivals;
  while (arrivals.size() < count && wait_until_readable(socket.get_fd(), 5s)) {
    for (const ReceivedDatagram& datagram : batch.receive_datagrams(socket)) {
      arrivals.push_back({datagram.source, {datagram.payload.begin(), datagram.payload.end()}});
    }
  }
  return arrivals;
}

// Sends datagrams of the given sizes, each filled with its index, and checks that they arrive intact and in order.
SendCounters transfer_datagrams(SendBatch& batch, UdpSocket& sender, const UdpSocket& receiver,
                                const std::vector<size_t>& sizes) {
  batch.select_socket(sender);
  for (size_t index = 0; index < sizes.size(); ++index) {
    batch.send_datagram({receiver.get_local_address()}, ByteVector(sizes[index], index));
  }
  batch.flush_datagrams();
  const std::vector<Arrival> arrivals = receive_arrivals(receiver, sizes.size());
  EXPECT_EQ(arrivals.size(), sizes.size());
  for (size_t index = 0; index < arrivals.size(); ++index)
    EXPECT_EQ(arrivals[index].payload, ByteVector(sizes[index], index));
  return batch.get_counters();
}

class UdpFamilyTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    try {
      sender.emplace(UdpSocketOptions{.address = parse_address(GetParam())});
    } catch (const std::system_error& error) {
      GTEST_SKIP() << "this machine has no such loopback address: " << error.what();
    }
    receiver.emplace(UdpSocketOptions{.address = parse_address(GetParam())});
  }

  std::optional<UdpSocket> sender;
  std::optional<UdpSocket> receiver;
  SendBatch batch;
};

INSTANTIATE_TEST_SUITE_P(Families, UdpFamilyTest, testing::Values("127.0.0.1:0", "[::1]:0"));

TEST_P(UdpFamilyTest, JoinsEqualDatagramsAndAShorterLastOneIntoOneMessage) {
  EXPECT_EQ(transfer_datagrams(batch, *sender, *receiver, {1200, 1200, 1200, 300, 300, 1200}).messages, 3);
}

TEST_P(UdpFamilyTest, SplitsRunsAtTheKernelLimits) {
  std::vector<size_t> sizes(100, 1400);
  sizes.insert(sizes.end(), 100, 50);
  const SendCounters counters = transfer_datagrams(batch, *sender, *receiver, sizes);
  EXPECT_EQ(counters.gso_failures, 0);
  EXPECT_LE(counters.messages, 6);
}

TEST_P(UdpFamilyTest, WorksWithoutOffloads) {
  UdpSocket plain({.address = parse_address(GetParam()), .use_gso = false, .use_gro = false});
  EXPECT_EQ(transfer_datagrams(batch, plain, *receiver, {900, 900, 0, 900}).messages, 4);
  EXPECT_EQ(transfer_datagrams(batch, *sender, plain, {900, 900, 900}).messages, 5);
}

// Behaves like a device without checksum offload.
int fail_segmented_messages(int fd, mmsghdr* headers, unsigned int count, int flags) {
  unsigned int plain_count = 0;
  while (plain_count < count && headers[plain_count].msg_hdr.msg_controllen == 0) ++plain_count;
  errno = EIO;
  return plain_count == 0 ? -1 : sendmmsg(fd, headers, plain_count, flags);
}

TEST_P(UdpFamilyTest, ResendsUnsegmentedAfterEioAndStopsUsingGso) {
  SendBatch failing_batch(fail_segmented_messages);
  SendCounters counters = transfer_datagrams(failing_batch, *sender, *receiver, {100, 800, 800, 500, 900, 900, 1000});
  EXPECT_EQ(counters.gso_failures, 2);
  counters = transfer_datagrams(failing_batch, *sender, *receiver, {800, 800});
  EXPECT_EQ(counters.gso_failures, 2);
  EXPECT_EQ(counters.dropped_datagrams, 0);
}

TEST(SendBatch, OnlyDatagramsWithADeadlineAreFragmented) {
  const SocketAddress address = parse_address("[::1]:0");
  std::optional<UdpSocket> sender;
  try {
    sender.emplace(UdpSocketOptions{.address = address});
  } catch (const std::system_error& error) {
    GTEST_SKIP() << "this machine has no IPv6 loopback address: " << error.what();
  }
  const UdpSocket receiver({.address = address});
  ASSERT_TRUE(set_socket_option(sender->get_fd(), IPPROTO_IPV6, IPV6_MTU, 1280));
  SendBatch batch;
  batch.select_socket(*sender);
  const Instant deadline = read_unslewed_clock() + 1h;
  for (const auto& [size, time] : {std::pair(1400, deadline), {1400, deadline}, {1410, kNever}, {1472, deadline}})
    batch.commit_expiring_datagram({receiver.get_local_address()}, size, time);
  batch.flush_datagrams();
  const auto has_size = [](size_t expected) { return testing::Field(&Arrival::payload, testing::SizeIs(expected)); };
  EXPECT_THAT(receive_arrivals(receiver, 3), testing::ElementsAre(has_size(1400), has_size(1400), has_size(1472)));
  EXPECT_EQ(batch.get_counters().dropped_datagrams, 1);
}

// Like a path with an MTU of 576 bytes.
int drop_large_unfragmentable_datagram(int fd, mmsghdr* headers, unsigned int /*count*/, int flags) {
  int mode = 0;
  socklen_t mode_size = sizeof mode;
  getsockopt(fd, IPPROTO_IP, IP_MTU_DISCOVER, &mode, &mode_size);
  return mode != IP_PMTUDISC_DONT && headers->msg_hdr.msg_iov->iov_len > 548 ? 1 : sendmmsg(fd, headers, 1, flags);
}

TEST(SendBatch, DatagramsWithADeadlineCrossASmallIpv4Mtu) {
  UdpSocket sender({.address = parse_address("127.0.0.1:0")});
  const UdpSocket receiver({.address = parse_address("127.0.0.1:0")});
  SendBatch batch(drop_large_unfragmentable_datagram);
  batch.select_socket(sender);
  const Instant deadline = read_unslewed_clock() + 1h;
  for (const auto& [size, time] : {std::pair(549, deadline), {600, kNever}, {1200, deadline}, {1300, deadline}})
    batch.commit_expiring_datagram({receiver.get_local_address()}, size, time);
  batch.flush_datagrams();
  const auto has_size = [](size_t expected) { return testing::Field(&Arrival::payload, testing::SizeIs(expected)); };
  EXPECT_THAT(receive_arrivals(receiver, 3), testing::ElementsAre(has_size(549), has_size(1200), has_size(1300)));
}

// Like a preemption inside the system call, after its first message.
int stall_after_first_message(int fd, mmsghdr* headers, unsigned int count, int flags) {
  const int sent_count = sendmmsg(fd, headers, 1, flags);
  std::this_thread::sleep_for(120ms);
  return sent_count + sendmmsg(fd, headers + 1, count - 1, flags);
}

TEST_P(UdpFamilyTest, DatagramsThatExpireBeforeOrDuringAFlushAreDropped) {
  SendBatch stalling_batch(stall_after_first_message);
  stalling_batch.select_socket(*sender);
  std::vector<size_t> dropped_sizes;
  stalling_batch.set_drop_handler(
      [&](const NetworkPath&, Bytes datagram) { dropped_sizes.push_back(datagram.size()); });
  const Instant now = read_unslewed_clock();
  // Rising sizes keep them out of one GSO message.
  size_t size = 0;
  for (const Instant deadline : {now - 1ms, kNever, now + 100ms, now + 1h})
    stalling_batch.commit_expiring_datagram({receiver->get_local_address()}, ++size, deadline);
  stalling_batch.flush_datagrams();
  const auto has_size = [](size_t expected) { return testing::Field(&Arrival::payload, testing::SizeIs(expected)); };
  EXPECT_THAT(receive_arrivals(*receiver, 2), testing::ElementsAre(has_size(2), has_size(4)));
  EXPECT_EQ(stalling_batch.get_counters().dropped_datagrams, 2);
  EXPECT_THAT(dropped_sizes, testing::ElementsAre(1, 3));
}

std::atomic<bool> has_stalled = false;

// Runs in user space until a signal's handler has stalled the thread, directly after the check of the deadlines.
int stall_before_guarded_send(int fd, mmsghdr* headers, unsigned int count, int flags) {
  if (!has_stalled) {
    const auto stall_thread = [](int) {
      const timespec duration{.tv_nsec = 600'000'000};
      nanosleep(&duration, nullptr);
      has_stalled = true;
    };
    const auto previous_handler = std::signal(SIGUSR1, stall_thread);
    std::atomic<bool> is_spinning = false;
    const std::jthread signaller([&, thread = pthread_self()] {
      while (!is_spinning) std::this_thread::yield();
      pthread_kill(thread, SIGUSR1);
    });
    arm_send_guard();
    for (is_spinning = true; !has_stalled;) continue;
    std::ignore = std::signal(SIGUSR1, previous_handler);
  }
  return send_guarded_messages(fd, headers, count, flags);
}

TEST_P(UdpFamilyTest, DatagramThatExpiresAfterItsLastCheckIsDropped) {
  if (!has_send_guard()) GTEST_SKIP() << "this system has no restartable sequences";
  has_stalled = false;
  SendBatch guarded_batch(SendBatch::Guard{arm_send_guard, stall_before_guarded_send});
  guarded_batch.select_socket(*sender);
  const Instant now = read_unslewed_clock();
  size_t size = 0;
  for (const Instant deadline : {kNever, now + 500ms, now + 1h})
    guarded_batch.commit_expiring_datagram({receiver->get_local_address()}, ++size, deadline);
  guarded_batch.flush_datagrams();
  const auto has_size = [](size_t expected) { return testing::Field(&Arrival::payload, testing::SizeIs(expected)); };
  EXPECT_THAT(receive_arrivals(*receiver, 2), testing::ElementsAre(has_size(1), has_size(3)));
  EXPECT_EQ(guarded_batch.get_counters().dropped_datagrams, 1);
}

TEST_P(UdpFamilyTest, GuardThatIsAlwaysInterruptedLosesNoDatagram) {
  const auto fail_with_eintr = [](int, mmsghdr*, unsigned int, int) {
    errno = EINTR;
    return -1;
  };
  SendBatch guarded_batch(SendBatch::Guard{arm_send_guard, fail_with_eintr});
  guarded_batch.select_socket(*sender);
  guarded_batch.commit_expiring_datagram({receiver->get_local_address()}, 1, read_unslewed_clock() + 1h);
  guarded_batch.flush_datagrams();
  EXPECT_THAT(receive_arrivals(*receiver, 1), testing::SizeIs(1));
}

TEST_P(UdpFamilyTest, GuardedSendReportsErrorsLikeSendmmsg) {
  mmsghdr header{};
  // A preemption between the two calls gives EINTR.
  do {
    arm_send_guard();
    ASSERT_EQ(send_guarded_messages(-1, &header, 1, 0), -1);
  } while (errno == EINTR);
  EXPECT_EQ(errno, EBADF);
}

TEST(Udp, WildcardSocketAnswersFromTheAddressDialled) {
  for (const char* wildcard : {"0.0.0.0:0", "[::]:0"}) {
    if (wildcard[0] == '[' && !has_kernel_support(AF_INET6)) continue;
    UdpSocket server({.address = parse_address(wildcard), .dual_stack = true});
    UdpSocket client({.address = parse_address("127.0.0.1:0")});
    const SocketAddress dialled{parse_address("127.0.0.2:0").ip, server.get_local_address().port};
    SendBatch batch;
    batch.select_socket(client);
    batch.send_datagram({dialled}, to_bytes("request"));
    batch.flush_datagrams();
    batch.select_socket(server);
    const NetworkPath reply_path = receive_arrivals(server, 1).at(0).source;
    batch.send_datagram(reply_path, to_bytes("first"));
    batch.send_datagram(reply_path, to_bytes("last"));
    batch.flush_datagrams();
    EXPECT_EQ(receive_arrivals(client, 2).at(1).source.remote, dialled);
  }
}

TEST(Udp, CountsReceiveBufferOverflowAsLocalDrops) {
  UdpSocket sender({.address = parse_address("127.0.0.1:0"), .use_gso = false});
  const UdpSocket receiver({.address = parse_address("127.0.0.1:0"), .buffer_size = 4096});
  EXPECT_EQ(receiver.get_receive_buffer_size(), 4096);
  SendBatch batch;
  batch.select_socket(sender);
  for (int index = 0; index < 100; ++index) batch.send_datagram({receiver.get_local_address()}, ByteVector(1000));
  batch.flush_datagrams();
  const size_t received_count = receive_arrivals(receiver, 1).size();
  EXPECT_LT(received_count, 10);
  EXPECT_GT(receiver.get_receive_drop_count(), 0);
  EXPECT_LE(receiver.get_receive_drop_count(), 100 - received_count);
}

TEST(Udp, OneRefusedDestinationDoesNotLoseTheRestOfABatch) {
  UdpSocket socket({.address = parse_address("127.0.0.1:0")});
  SendBatch batch;
  batch.select_socket(socket);
  for (const SocketAddress& address : {socket.get_local_address(), parse_address("127.0.0.1:0"),
                                       parse_address("[::1]:9"), socket.get_local_address()}) {
    batch.send_datagram({address}, to_bytes("payload"));
  }
  batch.flush_datagrams();
  EXPECT_EQ(receive_arrivals(socket, 2).size(), 2);
  EXPECT_EQ(batch.get_counters().dropped_datagrams, 2);
}

TEST(Udp, SteersDatagramsByOneByte) {
  UdpSocket first({.address = parse_address("127.0.0.1:0"), .reuse_port = true});
  const UdpSocket second({.address = first.get_local_address(), .reuse_port = true});
  ASSERT_TRUE(first.attach_steering_program(1, 2));
  UdpSocket sender({.address = parse_address("127.0.0.1:0"), .use_gso = false});
  SendBatch batch;
  batch.select_socket(sender);
  for (const ByteVector& payload : {ByteVector{0, 5}, {0, 6}, {9}, {0, 255}})
    batch.send_datagram({first.get_local_address()}, payload);
  batch.flush_datagrams();
  const auto has_payload = [](const ByteVector& payload) { return testing::Field(&Arrival::payload, payload); };
  EXPECT_THAT(receive_arrivals(first, 2), testing::ElementsAre(has_payload({0, 6}), has_payload({9})));
  EXPECT_THAT(receive_arrivals(second, 2), testing::ElementsAre(has_payload({0, 5}), has_payload({0, 255})));
}

}  // namespace
}  // namespace wovenline
