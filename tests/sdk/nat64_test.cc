#include <gmock/gmock.h>
#include <sys/resource.h>

#include <fstream>

#include "sdk/middlebox.h"
#include "sdk/nat64_translator.h"
#include "sdk/recording_caller.h"
#include "sdk/test_mesh.h"
#include "support/private_network.h"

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

// Gives loopback two more IPv6 addresses, and the resolver dns64_record for ipv4only.arpa. A middlebox at gateway_ip,
// the IPv6 form of 198.51.100.1, is the NAT64 gateway.
void expect_call_behind_nat64(const std::string& dns64_record, const std::string& gateway_ip,
                              const std::string& bind_ip, bool has_tls) {
  const TemporaryDirectory directory;
  replace_system_file(directory, "hosts", dns64_record + " ipv4only.arpa\n");
  run_shell_script("for ip in " + gateway_ip + " fd00::2; do ip address add $ip dev lo nodad; done");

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
  run_in_private_network([] { expect_call_behind_nat64("2001:db8:c000:aa::", "2001:db8:c633:6401::", "", true); });
}

TEST(Nat64, BoundCallerWithoutDns64UsesTheWellKnownPrefix) {
  run_in_private_network([] { expect_call_behind_nat64("192.0.0.170", "64:ff9b::c633:6401", "fd00::2", false); });
}

// A device without routes or a reachable name server. The translator's time advances only as the test says.
struct Device {
  Device() {
    replace_system_file(directory, "nsswitch.conf", "hosts: files dns\n");
    replace_system_file(directory, "resolv.conf", "nameserver 127.0.0.1\n");
    replace_system_file(directory, "hosts", "");
  }

  void join_nat64_network(const std::string& dns64_record = "2001:db8:c000:aa::") const {
    std::ofstream(directory.get_path() / "hosts") << dns64_record << " ipv4only.arpa\n";
    run_shell_script("ip address replace fd00::2 dev lo nodad; ip -6 route replace default dev lo");
  }

  std::string translate_relay_ip(Duration time) {
    // Lets the previous lookup end, as a rule.
    std::this_thread::sleep_for(20ms);
    return translator.translate_destination(Instant{} + time, make_address("198.51.100.1", 7500)).ip.to_string();
  }

  bool wait_for_destination(Duration time, const std::string& expected = "2001:db8:c633:6401::") {
    translate_relay_ip(time);
    return wait_until([&] { return translate_relay_ip(time + 250ms) == expected; });
  }

  TemporaryDirectory directory;
  SocketSource socket_source;
  Nat64Translator translator{std::nullopt, socket_source};
};

TEST(Nat64, LooksUpThePrefixAsSoonAsANetworkComesUp) {
  run_in_private_network([] {
    Device device;
    for (Duration time = 0s; time < 5s; time += 250ms) EXPECT_EQ(device.translate_relay_ip(time), "198.51.100.1");
    device.join_nat64_network();
    EXPECT_TRUE(device.wait_for_destination(5s));
  });
}

TEST(Nat64, ReturnsToTheWellKnownPrefixOnANetworkWithoutDns64) {
  run_in_private_network([] {
    Device device;
    std::ofstream(device.directory.get_path() / "nsswitch.conf") << "hosts: files\n";
    device.join_nat64_network();
    ASSERT_TRUE(device.wait_for_destination(0s));
    device.join_nat64_network("192.0.0.170");
    // On the same network, that answer comes from a backup resolver.
    for (Duration time = 1s; time < 9s; time += 1s) EXPECT_EQ(device.translate_relay_ip(time), "2001:db8:c633:6401::");
    run_shell_script("ip address delete fd00::2 dev lo; ip address add fd00::3 dev lo nodad");
    EXPECT_TRUE(device.wait_for_destination(9s, "64:ff9b::c633:6401"));
  });
}

TEST(Nat64, KeepsItsDestinationWithoutAFreeFileDescriptor) {
  run_in_private_network([] {
    Device device;
    device.join_nat64_network();
    ASSERT_TRUE(device.wait_for_destination(0s));
    rlimit limit{};
    ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
    const rlimit exhausted_limit{0, limit.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
    for (Duration time = 1s; time < 6s; time += 1s) {
      EXPECT_EQ(device.translate_relay_ip(time), "2001:db8:c633:6401::");
    }
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  });
}

TEST(Nat64, SocketThatIsBoundToIpv4IsNeverTranslated) {
  run_in_private_network([] {
    Device device;
    device.translator = Nat64Translator(parse_ip("192.0.2.7"), device.socket_source);
    device.join_nat64_network();
    EXPECT_EQ(device.translate_relay_ip(0s), "198.51.100.1");
  });
}

TEST(Nat64, FailureToStartAThreadOnlyDelaysTheLookup) {
  run_in_private_network([] {
    Device device;
    device.join_nat64_network();
    // No stack of this size can be mapped.
    constexpr size_t kExcessiveStackSize = size_t{1} << 60;
    pthread_attr_t attributes;
    size_t stack_size = 0;
    ASSERT_EQ(pthread_getattr_default_np(&attributes), 0);
    pthread_attr_getstacksize(&attributes, &stack_size);
    pthread_attr_setstacksize(&attributes, kExcessiveStackSize);
    ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
    EXPECT_NO_THROW(device.translate_relay_ip(0s));
    pthread_attr_setstacksize(&attributes, stack_size);
    ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
    EXPECT_TRUE(device.wait_for_destination(2s));
  });
}

}  // namespace
}  // namespace wovenline
