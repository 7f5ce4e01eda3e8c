#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>

#include "runtime/support/child_process.h"
#include "runtime/support/files.h"
#include "sdk/middlebox.h"
#include "sdk/nat64_translator.h"
#include "sdk/recording_caller.h"
#include "sdk/test_mesh.h"

namespace wovenline {
namespace {

IpAddress parse_ip(std::string_view text) { return IpAddress::parse_text(text).value(); }

// The expected addresses are the examples of RFC 6052, section 2.4.
TEST(Nat64, FindsAndAppliesPrefixesOfEveryLength) {
  for (const auto& [record, expected] : {std::pair("2001:db8:c000:aa::", "2001:db8:c000:221::"),
                                         {"2001:db8:1c0:0:ab::", "2001:db8:1c0:2:21::"},
                                         {"2001:db8:122:c000:0:aa00::", "2001:db8:122:c000:2:2100::"},
                                         {"2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"},
                                         {"2001:db8:122:344:c0:0:aa00:0", "2001:db8:122:344:c0:2:2100:0"},
                                         {"2001:db8:122:344::192.0.0.170", "2001:db8:122:344::192.0.2.33"}}) {
    EXPECT_EQ(find_nat64_prefix({parse_ip(record)}).value().embed_ipv4(parse_ip("192.0.2.33")), parse_ip(expected))
        << record;
  }
  EXPECT_FALSE(find_nat64_prefix({parse_ip("2001:db8::1"), parse_ip("::ffff:192.0.0.170")}));
}

// Moves the calling thread to a network that has only loopback with two more IPv6 addresses, and whose resolver has
// dns64_record for ipv4only.arpa. A middlebox at gateway_ip, the IPv6 form of 198.51.100.1, is the NAT64 gateway.
void expect_call_behind_nat64(const std::string& dns64_record, const std::string& gateway_ip,
                              const std::string& bind_ip, bool has_tls) {
  if (unshare(CLONE_NEWNET | CLONE_NEWNS) != 0) GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
  const TemporaryDirectory directory;
  const std::filesystem::path hosts_file = directory.get_path() / "hosts";
  write_file_atomically(hosts_file, dns64_record + " ipv4only.arpa\n");
  ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
  ASSERT_EQ(mount(hosts_file.c_str(), "/etc/hosts", nullptr, MS_BIND, nullptr), 0);
  ChildProcess setup(
      {.arguments = {"sh", "-ec", "ip link set lo up; for ip in $0 fd00::2; do ip address add $ip dev lo nodad; done",
                     gateway_ip}});
  ASSERT_EQ(setup.wait_for_exit(60s), 0);

  TestMesh mesh({TestRelayOptions{{"127.0.0.1"}, {"198.51.100.1"}}});
  const uint16_t port = mesh.get_relay(0).contact.addresses[0].port;
  Middlebox gateway(make_address(gateway_ip, port), make_address("127.0.0.1", port));
  std::array<Ticket, 2> tickets = mesh.make_tickets({{{0}, {0}}});
  tickets[1].relays[0].addresses = {make_address("127.0.0.1", port)};
  RecordingCaller peer(tickets[1]);
  RecordingCaller caller(tickets[0], {.bind_ip = bind_ip, .disable_tls = !has_tls});
  ASSERT_TRUE(caller.exchange_audio(peer));
  EXPECT_TRUE(caller.transfer_packet(peer, WOVENLINE_LAYER_VIDEO0, kMaxPayloadSize));
  if (!has_tls) return;
  gateway.max_datagram_size = 0;
  EXPECT_TRUE(caller.exchange_audio(peer));
  EXPECT_GT(gateway.forwarded_tcp_bytes, 0);
}

TEST(Nat64, CallerUsesTheNetworksPrefixOverUdpAndTls) {
  std::thread(expect_call_behind_nat64, "2001:db8:c000:aa::", "2001:db8:c633:6401::", "", true).join();
}

TEST(Nat64, BoundCallerWithoutDns64UsesTheWellKnownPrefix) {
  std::thread(expect_call_behind_nat64, "192.0.0.170", "64:ff9b::c633:6401", "fd00::2", false).join();
}

}  // namespace
}  // namespace wovenline
