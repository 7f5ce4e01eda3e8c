#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <wovenline/wovenline.hpp>

#include "net/poller.h"
#include "net/receive_batch.h"
#include "runtime/support/files.h"
#include "sdk/test_mesh.h"
#include "support/wait_until.h"

namespace wovenline {
namespace {

using testing::HasSubstr;

class GatewayTest : public testing::Test {
 protected:
  ChildProcessOptions make_options(size_t participant, std::vector<std::string> arguments) {
    const std::string name = std::to_string(participant);
    const auto ticket_file =
        mesh.get_directory().write_file(name, "\xef\xbb\xbf" + encode_ticket(tickets[participant]) + "\r\n");
    arguments.insert(arguments.begin(), {WOVENLINE_BINARY, "gateway", "--ticket-file", ticket_file});
    return {arguments, get_log_file(participant)};
  }

  std::filesystem::path get_log_file(size_t participant) {
    return mesh.get_directory().get_path() / (std::to_string(participant) + ".log");
  }

  TestMesh mesh{{TestRelayOptions{}}};
  std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
};

TEST_F(GatewayTest, CarriesDatagramsByteForByteAndPrintsTheQualityRecord) {
  const SocketAddress input = make_address("127.0.0.1", find_free_port());
  const UdpSocket tool({.address = make_address("127.0.0.1", 0)});
  ChildProcess sender(make_options(0, {"--bind", "127.0.0.1", "--send", "video1=" + input.to_string()}));
  ChildProcess receiver(make_options(1, {"--receive", "video1=" + tool.get_local_address().to_string()}));
  const KernelAddress target = to_kernel_address(input, AF_INET);
  ReceiveBatch batch;
  SeededEntropy entropy(1);
  for (const size_t size : {1, 1472, 1500}) {
    ByteVector payload(kMaxPayloadSize + 1);
    entropy.fill_bytes(payload);
    ASSERT_TRUE(wait_until([&] {
      sendto(tool.get_fd(), payload.data(), payload.size(), 0, &target.generic, target.get_size());
      sendto(tool.get_fd(), payload.data(), size, 0, &target.generic, target.get_size());
      wait_until_readable(tool.get_fd(), 20ms);
      const auto datagrams = batch.receive_datagrams(tool);
      return !datagrams.empty() && to_text(datagrams.back().payload) == to_text(payload).substr(0, size);
    })) << size;
  }
  EXPECT_EQ(sender.stop_process(20s), 0);
  EXPECT_EQ(receiver.stop_process(20s), 0);
  EXPECT_THAT(read_file(get_log_file(0)), HasSubstr(R"(size="1501")"));
  EXPECT_THAT(read_file(get_log_file(1)), testing::ContainsRegex(R"("video1":\{[^}]*"delivered":[1-9])"));
}

TEST_F(GatewayTest, DropsDatagramsThatExpiredWhileItWasPaused) {
  const SocketAddress input = make_address("127.0.0.1", find_free_port());
  const UdpSocket tool({.address = make_address("127.0.0.1", 0)});
  ChildProcess sender(make_options(0, {"--send", "audio=" + input.to_string()}));
  ChildProcess receiver(make_options(1, {"--receive", "audio=" + tool.get_local_address().to_string()}));
  const KernelAddress target = to_kernel_address(input, AF_INET);
  const auto send_text = [&](std::string_view text) {
    sendto(tool.get_fd(), text.data(), text.size(), 0, &target.generic, target.get_size());
  };
  ReceiveBatch batch;
  std::set<std::string> received_texts;
  const auto transfer_text = [&](const std::string& text) {
    return wait_until([&] {
      send_text(text);
      wait_until_readable(tool.get_fd(), 20ms);
      for (const ReceivedDatagram& datagram : batch.receive_datagrams(tool))
        received_texts.emplace(to_text(datagram.payload));
      return received_texts.contains(text);
    });
  };
  ASSERT_TRUE(transfer_text("before"));
  sender.send_signal(SIGSTOP);
  ASSERT_EQ(waitpid(sender.get_pid(), nullptr, WUNTRACED), sender.get_pid());
  send_text("expired");
  std::this_thread::sleep_for(kDeliveryDeadline + 50ms);
  sender.send_signal(SIGCONT);
  ASSERT_TRUE(transfer_text("after"));
  EXPECT_THAT(received_texts, testing::ElementsAre("after", "before"));
  // Another thread writes the log.
  EXPECT_TRUE(
      wait_until([&] { return read_file(get_log_file(0)).find("waited past its deadline") != std::string::npos; }));
}

TEST_F(GatewayTest, WaitInTheInputSocketCountsAgainstTheDeadlineAndInThePeersStatistics) {
  const SocketAddress input = make_address("127.0.0.1", find_free_port());
  const UdpSocket tool({.address = make_address("127.0.0.1", 0)});
  ChildProcess sender(make_options(0, {"--send", "audio=" + input.to_string()}));
  const KernelAddress target = to_kernel_address(input, AF_INET);
  enum Kind : uint8_t { kImmediate, kDelayed, kExpired };
  const auto send_datagram = [&](Kind kind) { sendto(tool.get_fd(), &kind, 1, 0, &target.generic, target.get_size()); };
  std::array<std::atomic<int64_t>, 3> send_times_us{};
  const Call receiver({.ticket = encode_ticket(tickets[1]), .on_packet = [&](const wovenline_packet& packet) {
                         send_times_us.at(packet.data[0]) = packet.send_time_us;
                       }});
  // Returns the time after the last datagram.
  const auto send_during_pause = [&](Kind kind, int datagram_count, Duration pause_duration) {
    sender.send_signal(SIGSTOP);
    waitpid(sender.get_pid(), nullptr, WUNTRACED);
    for (int index = 0; index < datagram_count; ++index) send_datagram(kind);
    const Instant end_time = read_boot_clock();
    std::this_thread::sleep_for(pause_duration);
    sender.send_signal(SIGCONT);
    return end_time;
  };
  ASSERT_TRUE(wait_until([&] {
    send_datagram(kImmediate);
    return wait_until([&] { return send_times_us[kImmediate] != 0; }, 20ms);
  }));
  Instant latest_send_time;
  ASSERT_TRUE(wait_until([&] {
    latest_send_time = send_during_pause(kDelayed, 1, 100ms);
    return wait_until([&] { return send_times_us[kDelayed] != 0; }, kDeliveryDeadline);
  }));
  EXPECT_LE(send_times_us[kDelayed], latest_send_time.time_since_epoch().count());

  // The peer does not count the first sequence number that it sees.
  const uint64_t expected_count = receiver.get_statistics().delivered_packets[WOVENLINE_LAYER_AUDIO] + 100;
  send_during_pause(kExpired, 200, kDeliveryDeadline + 50ms);
  EXPECT_TRUE(
      wait_until([&] { return receiver.get_statistics().expected_packets[WOVENLINE_LAYER_AUDIO] >= expected_count; }));
}

TEST_F(GatewayTest, BadArgumentsExitWithStatusTwoAndNameTheCause) {
  const std::string address = make_address("127.0.0.1", find_free_port()).to_string();
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases{
      {{"--send", "video3=127.0.0.1:5004"}, "the layer must be"},
      {{"--receive", "audio=5004"}, "--receive audio=5004: the address must be"},
      {{"--send", "audio=127.0.0.1:5004", "--send", "audio=127.0.0.1:5006"}, "already has an address"},
      {{"--bind", "192.0.2.1"}, "192.0.2.1"},
      {{"--send", "audio=192.0.2.1:5004"}, "192.0.2.1:5004"},
      {{"--send", "audio=" + address, "--send", "video0=" + address}, "in use"},
      {{"--bind", "eth0"}, "not an IPv4 or IPv6 address"}};
  for (const auto& [arguments, message] : cases) {
    EXPECT_EQ(ChildProcess(make_options(0, arguments)).wait_for_exit(20s), 2);
    EXPECT_THAT(read_file(get_log_file(0)), HasSubstr(message));
  }
}

}  // namespace
}  // namespace wovenline
