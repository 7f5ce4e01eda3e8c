// Callers on awkward networks.
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "net/socket_calls.h"
#include "runtime/support/process_limits.h"
#include "sdk/middlebox.h"
#include "sdk/recording_caller.h"
#include "sdk/test_mesh.h"
#include "support/private_network.h"

namespace wovenline {
namespace {

void expect_working_call(TestMesh& mesh, const std::string& first_bind_ip, const std::string& second_bind_ip) {
  const std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {1}}});
  RecordingCaller first(tickets[0], {.bind_ip = first_bind_ip, .disable_tls = true});
  RecordingCaller second(tickets[1], {.bind_ip = second_bind_ip, .disable_tls = true});
  EXPECT_TRUE(first.exchange_audio(second));
  EXPECT_TRUE(first.transfer_packet(second, WOVENLINE_LAYER_VIDEO0, kMaxPayloadSize));
}

TEST(IpFamilies, Ipv6AloneCarriesACall) {
  if (!has_ipv6_loopback()) GTEST_SKIP() << "this machine has no ::1";
  TestMesh mesh({{{"::1"}}, {{"::1"}}});
  expect_working_call(mesh, "::1", "");
}

TEST(IpFamilies, AnIpv4CallerReachesAnIpv6Caller) {
  if (!has_ipv6_loopback()) GTEST_SKIP() << "this machine has no ::1";
  TestMesh mesh({{{"::1", "127.0.0.1"}}, {{"::1"}}});
  expect_working_call(mesh, "127.0.0.1", "::1");
}

TEST(IpFamilies, ADualStackCallerUsesTheFamilyThatWorks) {
  if (!has_ipv6_loopback()) GTEST_SKIP() << "this machine has no ::1";
  TestMesh mesh({{{"127.0.0.1"}, {"::1", "127.0.0.1"}}, {{"127.0.0.1", "::1"}}});
  expect_working_call(mesh, "", "");
}

TEST(TwoNetworks, CallMovesToTheMeteredNetworkWhenTheOtherIsRemoved) {
  TestMesh mesh({{{"127.0.0.1"}}, {{"127.0.0.1"}}});
  const std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {1}}});
  RecordingCaller first(tickets[0], {.bind_ip = "127.0.0.2"});
  RecordingCaller second(tickets[1]);
  const uint32_t network_id = first.call.add_network("127.0.0.3", true);
  ASSERT_TRUE(first.exchange_audio(second));
  first.call.remove_network(0);
  wovenline_network_statistics statistics{.struct_size = sizeof statistics};
  ASSERT_TRUE(wait_until([&] {
    return wovenline_get_network_statistics(first.call.get_handle(), 0, &statistics) ==
           WOVENLINE_ERROR_INVALID_ARGUMENT;
  }));
  EXPECT_THAT(wovenline_get_last_error(), testing::HasSubstr("no network with network_id 0"));
  const uint64_t received_bytes = first.call.get_network_statistics(network_id).received_bytes;
  EXPECT_TRUE(first.exchange_audio(second));
  EXPECT_GT(first.call.get_network_statistics(network_id).received_bytes, received_bytes);
  EXPECT_EQ(first.call.get_network_statistics(network_id).is_selected, 1);
}

TEST(TwoNetworks, InvalidNetworksAreRefused) {
  TestMesh mesh({{{"127.0.0.1"}}, {{"127.0.0.1"}}});
  RecordingCaller caller(mesh.make_tickets({{{0}, {1}}})[0]);
  EXPECT_THROW(caller.call.add_network("wlan0", false), CallError);
  EXPECT_THROW(caller.call.set_network_metered(256, true), CallError);
  for (int count = 1; count < WOVENLINE_MAX_NETWORK_COUNT; ++count) caller.call.add_network("127.0.0.3", true);
  EXPECT_THROW(caller.call.add_network("127.0.0.3", true), CallError);
}

// From now on this process and its children see a kernel without IPv6.
void refuse_ipv6_sockets() {
  std::array<sock_filter, 6> instructions{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 3),
                                           BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_INET6, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAFNOSUPPORT),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "PR_SET_NO_NEW_PRIVS");
  check_system_call(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), "PR_SET_SECCOMP");
}

bool carry_call_without_ipv6() {
  refuse_ipv6_sockets();
  TestMesh mesh({{{"::1", "127.0.0.1"}}, {{"127.0.0.1", "::1"}}});
  expect_working_call(mesh, "", "");
  return !has_kernel_support(AF_INET6) && !testing::Test::HasFailure();
}

TEST(IpFamilies, DualStackConfigsWorkOnAKernelWithoutIpv6) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(_exit(carry_call_without_ipv6() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST(WildcardListener, AnswersFromTheAddressDialled) {
  TestMesh mesh({{{"0.0.0.0"}, {"127.0.0.2"}}, {{"0.0.0.0"}, {"127.0.0.3"}}});
  expect_working_call(mesh, "127.0.0.1", "");
}

// The mesh has one relay, which advertises the middlebox's address, so the caller has no way around it.
class MiddleboxTest : public testing::Test {
 protected:
  Ticket make_direct_ticket() {
    Ticket ticket = tickets[1];
    ticket.relays[0].addresses = {listen_address};
    return ticket;
  }

  TestMesh mesh{{TestRelayOptions{{"127.0.0.1"}, {"127.0.0.2"}, "workers = 2"}}};
  SocketAddress advertised_address = mesh.get_relay(0).contact.addresses[0];
  SocketAddress listen_address = make_address("127.0.0.1", advertised_address.port);
  Middlebox middlebox{advertised_address, listen_address};
  std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
  RecordingCaller peer{make_direct_ticket()};
};

TEST_F(MiddleboxTest, CallSurvivesANewSourcePort) {
  RecordingCaller caller(tickets[0], {.disable_tls = true});
  ASSERT_TRUE(caller.exchange_audio(peer));
  middlebox.should_rebind = true;
  ASSERT_TRUE(wait_until([&] { return !middlebox.should_rebind; }));
  EXPECT_TRUE(peer.exchange_audio(caller));
}

TEST_F(MiddleboxTest, CallWithoutTlsPassesAStaleNatEntryFromANewPort) {
  RecordingCaller caller(tickets[0], {.disable_tls = true});
  ASSERT_TRUE(caller.exchange_audio(peer));
  middlebox.has_stale_entry = true;
  EXPECT_TRUE(caller.exchange_audio(peer));
}

TEST_F(MiddleboxTest, LargePayloadsSurviveASilentlyShrinkingMtu) {
  RecordingCaller caller(tickets[0], {.disable_tls = true});
  ASSERT_TRUE(caller.transfer_packet(peer, WOVENLINE_LAYER_VIDEO0, 1300));
  ASSERT_TRUE(peer.transfer_packet(caller, WOVENLINE_LAYER_VIDEO0, 1300));
  middlebox.max_datagram_size = 1124 - 28;
  EXPECT_TRUE(caller.exchange_audio(peer));
  EXPECT_TRUE(caller.transfer_packet(peer, WOVENLINE_LAYER_VIDEO0, 1300));
  EXPECT_TRUE(peer.transfer_packet(caller, WOVENLINE_LAYER_VIDEO0, 1300));
}

TEST_F(MiddleboxTest, ConnectsOverTlsIfUdpIsBlockedFromTheStart) {
  middlebox.max_datagram_size = 0;
  RecordingCaller caller(tickets[0]);
  EXPECT_TRUE(caller.exchange_audio(peer));
  EXPECT_TRUE(peer.transfer_packet(caller, WOVENLINE_LAYER_VIDEO0, kMaxPayloadSize));
  EXPECT_TRUE(caller.call.get_statistics().uses_tls);
}

// K244.
TEST_F(MiddleboxTest, VideoReturnsSoonAfterATlsReceiverStalls) {
  middlebox.max_datagram_size = 0;
  std::array<int, kLayerCount> packet_counts{};
  CallOptions options{.ticket = encode_ticket(tickets[0])};
  options.use_application_loop = true;
  options.on_packet = [&](const wovenline_packet& packet) { ++packet_counts[packet.layer]; };
  Call receiver(std::move(options));
  const std::string payload(600, '.');
  const auto send_for = [&](Duration duration, bool is_stalled) {
    packet_counts = {};
    for (int64_t tick = 0; tick < duration / 5ms; ++tick) {
      if (tick % 4 == 0) {
        peer.call.send_packet(WOVENLINE_LAYER_AUDIO, payload.data(), 100);
        peer.call.send_packet(WOVENLINE_LAYER_VIDEO0, payload.data(), payload.size());
      }
      std::this_thread::sleep_for(5ms);
      if (!is_stalled) receiver.process_io();
    }
  };
  send_for(4s, false);
  ASSERT_GT(packet_counts[WOVENLINE_LAYER_VIDEO0], 0);
  for (const Duration stall_duration : {6s, 2s}) {
    send_for(stall_duration, true);
    send_for(600ms, false);
  }
  send_for(2s, false);
  ASSERT_GT(packet_counts[WOVENLINE_LAYER_AUDIO], 0);
  EXPECT_GE(packet_counts[WOVENLINE_LAYER_VIDEO0], packet_counts[WOVENLINE_LAYER_AUDIO] / 2);
}

TEST_F(MiddleboxTest, IdleTcpConnectionsDoNotLockOutATlsCaller) {
  raise_open_file_limit();
  std::vector<FileDescriptor> connections(4200);
  const KernelAddress target = to_kernel_address(listen_address, AF_INET);
  for (FileDescriptor& connection : connections) {
    connection = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    check_system_call(connect(connection.get(), &target.generic, target.get_size()), "connect");
  }
  // The relay closes the oldest once it is full, long before its idle timeout of 10 s.
  EXPECT_TRUE(wait_until_readable(connections.front().get(), 8s));
  middlebox.max_datagram_size = 0;
  RecordingCaller caller(tickets[0]);
  ASSERT_TRUE(caller.exchange_audio(peer));
  EXPECT_FALSE(wait_until_readable(connections.back().get(), 0ms));
}

TEST_F(MiddleboxTest, MovesToTlsWhenUdpIsDegradedThenBlockedAndReturnsAfterwards) {
  RecordingCaller caller(tickets[0]);
  ASSERT_TRUE(caller.exchange_audio(peer));
  middlebox.udp_loss_percent = 30;
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(caller.exchange_audio(peer));
  middlebox.udp_loss_percent = 100;
  ASSERT_TRUE(caller.exchange_audio(peer));
  EXPECT_TRUE(caller.call.get_statistics().uses_tls);
  EXPECT_GT(middlebox.forwarded_tcp_bytes, 0);

  middlebox.udp_loss_percent = 0;
  EXPECT_TRUE(wait_until([&] { return caller.exchange_audio(peer) && !caller.call.get_statistics().uses_tls; }, 60s));
  EXPECT_TRUE(caller.exchange_audio(peer));
}

TEST_F(MiddleboxTest, ReportsUnreachableIfUdpIsBlockedAndTlsIsDisabled) {
  middlebox.max_datagram_size = 0;
  RecordingCaller caller(tickets[0], {.disable_tls = true});
  EXPECT_TRUE(wait_until([&] { return caller.call.get_state().status == WOVENLINE_STATUS_UNREACHABLE; }));
  EXPECT_EQ(caller.call.get_state().reason, WOVENLINE_REASON_NO_RELAY);
  EXPECT_EQ(middlebox.forwarded_tcp_bytes, 0);
}

TEST_F(MiddleboxTest, ClosingRemovesTheFdFromTheApplicationsEpollAndTellsThePeer) {
  const auto is_in_call = [](Call& call) {
    const wovenline_status status = call.get_state().status;
    return status == WOVENLINE_STATUS_CONNECTED || status == WOVENLINE_STATUS_DEGRADED;
  };
  for (const bool disable_tls : {false, true}) {
    Call caller({.ticket = encode_ticket(tickets[0]), .use_application_loop = true, .disable_tls = disable_tls});
    Poller poller;
    poller.add_fd(caller.get_fd(), 1);
    ASSERT_TRUE(wait_until([&] {
      caller.process_io();
      return is_in_call(caller) && is_in_call(peer.call);
    }));
    middlebox.udp_loss_percent = 100;
    caller.close_call();
    std::this_thread::sleep_for(100ms);
    middlebox.udp_loss_percent = 0;
    EXPECT_TRUE(poller.wait_for_events(500ms).empty());
    EXPECT_TRUE(wait_until([&] { return peer.call.get_state().reason == WOVENLINE_REASON_CALL_ENDED; }));
  }
}

TEST_F(MiddleboxTest, HangUpOverTlsSurvivesAnOutageThatEndsTheSession) {
  middlebox.max_datagram_size = 0;
  RecordingCaller caller(tickets[0]);
  ASSERT_TRUE(caller.exchange_audio(peer));
  middlebox.drops_tcp = true;
  ASSERT_TRUE(wait_until([&] { return middlebox.is_dropping_tcp.load(); }));
  caller.call.close_call();
  std::this_thread::sleep_for(15s);
  ASSERT_NE(peer.call.get_state().reason, WOVENLINE_REASON_CALL_ENDED);
  middlebox.drops_tcp = false;
  EXPECT_TRUE(wait_until([&] { return peer.call.get_state().reason == WOVENLINE_REASON_CALL_ENDED; }, 60s));
}

TEST_F(MiddleboxTest, HangUpIsWithheldWhileTheCallIsOpenAgain) {
  const auto is_call_ended = [&] { return peer.call.get_state().reason == WOVENLINE_REASON_CALL_ENDED; };
  Call caller({.ticket = encode_ticket(tickets[0]), .disable_tls = true});
  ASSERT_TRUE(wait_until([&] {
    const wovenline_status status = peer.call.get_state().status;
    return status == WOVENLINE_STATUS_CONNECTED || status == WOVENLINE_STATUS_DEGRADED;
  }));
  middlebox.max_datagram_size = 0;
  caller.close_call();
  // Without process_io it sends nothing, like an instance that is still offline.
  Call reopened({.ticket = encode_ticket(tickets[0]), .use_application_loop = true});
  std::this_thread::sleep_for(500ms);
  middlebox.max_datagram_size = SIZE_MAX;
  std::this_thread::sleep_for(1s);
  EXPECT_FALSE(is_call_ended());
  reopened.close_call();
  EXPECT_TRUE(wait_until(is_call_ended));
}

TEST_F(MiddleboxTest, TcpDoesNotRetransmitAHangUpWhileTheCallIsOpenAgain) {
  const auto is_call_ended = [&] { return peer.call.get_state().reason == WOVENLINE_REASON_CALL_ENDED; };
  middlebox.max_datagram_size = 0;
  RecordingCaller caller(tickets[0]);
  ASSERT_TRUE(caller.exchange_audio(peer));
  middlebox.drops_tcp = true;
  ASSERT_TRUE(wait_until([&] { return middlebox.is_dropping_tcp.load(); }));
  caller.call.close_call();
  Call reopened({.ticket = encode_ticket(tickets[0]), .use_application_loop = true});
  std::this_thread::sleep_for(1200ms);
  middlebox.drops_tcp = false;
  std::this_thread::sleep_for(3s);
  EXPECT_FALSE(is_call_ended());
  reopened.close_call();
  EXPECT_TRUE(wait_until(is_call_ended));
}

TEST_F(MiddleboxTest, ProcessIoDoesNotWaitForTheConfirmationOfACloseInItsCallback) {
  std::optional<Call> caller;
  Instant callback_end_time = kNever;
  const auto close_call = [&](const wovenline_packet&) {
    middlebox.udp_loss_percent = 100;
    caller->close_call();
    // Lets the thread that repeats the close start.
    std::this_thread::sleep_for(100ms);
    callback_end_time = read_boot_clock();
  };
  caller.emplace(CallOptions{
      .ticket = encode_ticket(tickets[0]), .use_application_loop = true, .disable_tls = true, .on_packet = close_call});
  ASSERT_TRUE(wait_until([&] {
    const uint8_t payload = 0;
    peer.call.send_packet(WOVENLINE_LAYER_AUDIO, &payload, 1);
    caller->process_io();
    return callback_end_time != kNever;
  }));
  EXPECT_LT(to_seconds(read_boot_clock() - callback_end_time), 1.5);
}

TEST_F(MiddleboxTest, CloseAfterTheCallIsOpenedAgainSendsNoHangUp) {
  RecordingCaller caller(tickets[0]);
  ASSERT_TRUE(caller.exchange_audio(peer));
  // Without process_io it sends nothing, like an instance whose handshake is still under way.
  Call reopened({.ticket = encode_ticket(tickets[0]), .use_application_loop = true});
  caller.call.close_call();
  const auto is_call_ended = [](const wovenline_event& event) {
    return event.state.reason == WOVENLINE_REASON_CALL_ENDED;
  };
  ASSERT_TRUE(wait_until([&] { return peer.call.get_state().status == WOVENLINE_STATUS_UNREACHABLE; }));
  EXPECT_FALSE(peer.has_event(is_call_ended));
  reopened.close_call();
  EXPECT_TRUE(wait_until([&] { return peer.has_event(is_call_ended); }));
}

TEST_F(MiddleboxTest, HangUpTakesTheLastNetworkAfterItsRemoval) {
  RecordingCaller caller(tickets[0]);
  ASSERT_TRUE(caller.exchange_audio(peer));
  caller.call.remove_network(0);
  wovenline_network_statistics statistics{.struct_size = sizeof statistics};
  ASSERT_TRUE(wait_until(
      [&] { return wovenline_get_network_statistics(caller.call.get_handle(), 0, &statistics) != WOVENLINE_OK; }));
  caller.call.close_call();
  EXPECT_TRUE(wait_until([&] { return peer.call.get_state().reason == WOVENLINE_REASON_CALL_ENDED; }));
}

// Only marked sockets reach the relay. The outage ends the TLS stream, and more dials than there are spare sockets.
void expect_hang_up_from_marked_sockets(const std::string& bind_ip) {
  run_shell_script(
      "ip rule add pref 1 to 127.0.0.2 fwmark 7 lookup local; ip rule add pref 2 to 127.0.0.2 ipproto tcp prohibit; "
      "ip rule add pref 3 lookup local; ip rule delete pref 0");
  TestMesh mesh{{TestRelayOptions{{"127.0.0.1"}, {"127.0.0.2"}}}};
  const SocketAddress advertised_address = mesh.get_relay(0).contact.addresses[0];
  const SocketAddress listen_address = make_address("127.0.0.1", advertised_address.port);
  Middlebox middlebox{advertised_address, listen_address};
  middlebox.max_datagram_size = 0;
  std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
  tickets[1].relays[0].addresses = {listen_address};
  RecordingCaller peer(tickets[1]);
  std::atomic<bool> is_closed = false;
  RecordingCaller caller(tickets[0], {.bind_ip = bind_ip, .configure_socket = [&](int fd, std::string_view) {
                                        EXPECT_FALSE(is_closed);
                                        set_socket_option(fd, SOL_SOCKET, SO_MARK, 7);
                                      }});
  ASSERT_TRUE(caller.exchange_audio(peer));
  middlebox.drops_tcp = true;
  ASSERT_TRUE(wait_until([&] { return middlebox.is_dropping_tcp.load(); }));
  caller.call.close_call();
  is_closed = true;
  std::this_thread::sleep_for(5s);
  ASSERT_NE(peer.call.get_state().reason, WOVENLINE_REASON_CALL_ENDED);
  middlebox.drops_tcp = false;
  EXPECT_TRUE(wait_until([&] { return peer.call.get_state().reason == WOVENLINE_REASON_CALL_ENDED; }));
}

TEST(ConfiguredSocketTest, HangUpOfABoundCallDialsFromConfiguredSockets) {
  run_in_private_network([] { expect_hang_up_from_marked_sockets("127.0.0.3"); });
}

TEST(ConfiguredSocketTest, HangUpOfAnUnboundCallDialsFromConfiguredSockets) {
  run_in_private_network([] { expect_hang_up_from_marked_sockets(""); });
}

}  // namespace
}  // namespace wovenline
