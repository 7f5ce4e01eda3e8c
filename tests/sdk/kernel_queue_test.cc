// A caller behind a real kernel queue (tc tbf), in network namespaces of the test's own.
#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <atomic>
#include <wovenline/wovenline.hpp>

#include "net/socket_calls.h"
#include "sdk/test_mesh.h"
#include "support/wait_until.h"

namespace wovenline {
namespace {

constexpr const char* kRelayIp = "10.9.0.1";
constexpr const char* kCallerIp = "10.9.0.2";

bool try_command(const std::string& command) { return ChildProcess({{"sh", "-c", command}}).wait_for_exit(60s) == 0; }

// ChildProcess starts every program in the namespace from which it started the first, so command must name any other.
void run_command(const std::string& command) {
  if (!try_command(command)) throw std::runtime_error("failed: " + command);
}

FileDescriptor enter_new_namespace() {
  check_system_call(unshare(CLONE_NEWNET), "unshare");
  return FileDescriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
}

void limit_downlink(const std::string& rate) {
  run_command("tc qdisc replace dev downlink root tbf burst 4000 latency 200ms rate " + rate);
}

void connect_namespaces(const FileDescriptor& caller_network) {
  const std::string path = fmt::format("/proc/{}/fd/{}", getpid(), caller_network.get());
  const auto format_setup = [](const char* name, const char* ip) {
    return fmt::format("ip link set lo up && ip address add {1}/24 dev {0} && ip link set {0} gso_max_segs 1 up", name,
                       ip);
  };
  run_command("ip link add name downlink type veth peer name caller netns " + path);
  run_command(format_setup("downlink", kRelayIp));
  run_command(fmt::format("nsenter --net={} sh -c '{}'", path, format_setup("caller", kCallerIp)));
  limit_downlink("20mbit");
}

// Sends audio, 200 kbit/s of video0 and 2,300 kbit/s of video1, and returns the number of frames of each layer. The
// first byte of each payload tells the receiver whether to count it.
int send_media(Call& sender, Duration duration, bool is_counted) {
  const std::vector<uint8_t> payload(1150, is_counted ? 1 : 0);
  const std::vector<wovenline_buffer> upper_frame(5, {payload.data(), payload.size()});
  const int frame_count = static_cast<int>(duration / 20ms);
  const auto start_time = std::chrono::steady_clock::now();
  for (int index = 1; index <= frame_count; ++index) {
    sender.send_packet(WOVENLINE_LAYER_AUDIO, payload.data(), 120);
    sender.send_packet(WOVENLINE_LAYER_VIDEO0, payload.data(), 500);
    sender.send_frame(WOVENLINE_LAYER_VIDEO1, upper_frame);
    std::this_thread::sleep_until(start_time + index * 20ms);
  }
  return frame_count;
}

// Changes the namespace of the calling process. Returns whether audio and the lower video layer outlast the fall.
bool carry_call_through_capacity_fall(bool blocks_udp) {
  const FileDescriptor caller_network = enter_new_namespace();
  const FileDescriptor relay_network = enter_new_namespace();
  connect_namespaces(caller_network);
  if (blocks_udp) run_command(fmt::format("ip rule add to {} ipproto udp blackhole", kCallerIp));
  TestMesh mesh(std::vector<TestRelayOptions>(8, {{kRelayIp}, {}, "workers = 1"}));
  const std::array<Ticket, 2> tickets = mesh.make_tickets({{{0, 1, 2}, {3, 4, 5}}});
  std::array<std::atomic<int>, kLayerCount> received_counts{};
  Call sender({.ticket = encode_ticket(tickets[0])});
  check_system_call(setns(caller_network.get(), CLONE_NEWNET), "setns");
  const Call receiver({.ticket = encode_ticket(tickets[1]), .on_packet = [&](const wovenline_packet& packet) {
                         received_counts.at(packet.layer) += packet.data[0];
                       }});
  if (!wait_until([&] { return receiver.get_state().status == WOVENLINE_STATUS_CONNECTED; }))
    throw std::runtime_error("the receiver did not connect");
  send_media(sender, 2s, false);
  const uint32_t initial_failover_count = receiver.get_statistics().failover_count;

  limit_downlink("500kbit");
  send_media(sender, 1500ms, false);
  const int frame_count = send_media(sender, 6s, true);
  send_media(sender, kDeliveryDeadline, false);
  const wovenline_statistics statistics = receiver.get_statistics();
  const uint32_t failover_count = statistics.failover_count - initial_failover_count;
  fmt::print(stderr, "of {} frames, audio: {}, video0: {}; failovers: {}; uses_tls: {}\n", frame_count,
             received_counts[0].load(), received_counts[1].load(), failover_count, statistics.uses_tls);
  return received_counts[0] >= 0.98 * frame_count && received_counts[1] >= 0.7 * frame_count && failover_count == 0 &&
         static_cast<bool>(statistics.uses_tls) == blocks_udp;
}

// The parameter is whether UDP is blocked, so that the receiver uses TLS.
using KernelQueueTest = testing::TestWithParam<bool>;

TEST_P(KernelQueueTest, VideoIsShedAndAudioKeptWhenTheDownlinkFallsToHalfAMegabit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  // NOLINTNEXTLINE(cert-env33-c, concurrency-mt-unsafe): ChildProcess must not be used before the namespace changes.
  if (std::system("unshare --net true") != 0) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
  EXPECT_EXIT(_exit(carry_call_through_capacity_fall(GetParam()) ? 0 : 1), testing::ExitedWithCode(0), "");
}

INSTANTIATE_TEST_SUITE_P(Transports, KernelQueueTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Udp"; });

}  // namespace
}  // namespace wovenline
