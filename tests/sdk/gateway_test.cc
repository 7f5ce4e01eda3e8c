#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>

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
  EXPECT_THAT(read_file(get_log_file(0)), HasSubstr("waited past its deadline"));
}

TEST_F(GatewayTest, BadArgumentsExitWithStatusTwoAndNameTheCause) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases{
      {{"--send", "video3=127.0.0.1:5004"}, "the layer must be"},
      {{"--receive", "audio=5004"}, "--receive audio=5004: the address must be"},
      {{"--send", "audio=127.0.0.1:5004", "--send", "audio=127.0.0.1:5006"}, "already has an address"},
      {{"--bind", "eth0"}, "not an IPv4 or IPv6 address"}};
  for (const auto& [arguments, message] : cases) {
    EXPECT_EQ(ChildProcess(make_options(0, arguments)).wait_for_exit(20s), 2);
    EXPECT_THAT(read_file(get_log_file(0)), HasSubstr(message));
  }
}

}  // namespace
}  // namespace wovenline
