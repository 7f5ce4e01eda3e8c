// Suspicion, address changes and the path MTU.
#include "link/chain_helpers.h"
#include "link/path_mtu.h"

namespace wovenline {
namespace {

// Returns how long it took, or timeout.
Duration run_until_suspicion_is(LinkChain& chain, bool expected, Duration timeout) {
  Duration elapsed{};
  for (; elapsed < timeout && chain.get_link().is_suspect() != expected; elapsed += 1ms) chain.run_for(1ms);
  return elapsed;
}

TEST(LinkSuspicion, OneWayCutIsSuspectedDespiteIncomingTraffic) {
  for (const size_t call_count : {1, 10}) {
    LinkChain chain({});
    chain.add_calls(call_count, kThreeLayers);
    EXPECT_EQ(run_until_suspicion_is(chain, true, 1s), 1s);
    chain.set_conditions("loss_percent = 100\none_way = true");
    // One round trip, 80 ms, and the wait for the next datagram.
    EXPECT_LE(run_until_suspicion_is(chain, true, 1s), 165ms);
    chain.run_for(1s);
    EXPECT_LE(chain.get_local_time() - chain.get_link().get_last_receive_time(), 25ms);
    chain.set_conditions("loss_percent = 0");
    EXPECT_LE(run_until_suspicion_is(chain, false, 1s), 100ms);
    // The outage says nothing about the loss that follows it.
    EXPECT_LT(chain.get_link().get_statistics().loss_fraction, 0.01);
  }
}

TEST(LinkSuspicion, IdleLinkNoticesACutAndItsEnd) {
  LinkChain chain({});
  chain.run_for(3s);
  chain.set_conditions("loss_percent = 100");
  EXPECT_LE(run_until_suspicion_is(chain, true, 5s), 1250ms);
  chain.run_for(5s);
  chain.set_conditions("loss_percent = 0");
  EXPECT_LE(run_until_suspicion_is(chain, false, 5s), 270ms);
}

class DiscardingSink : public DatagramSink {
 public:
  MutableBytes begin_datagram() override { return buffer_; }
  void commit_datagram(const NetworkPath& /*path*/, size_t /*size*/) override {}

 private:
  std::array<uint8_t, kMaxDatagramSize> buffer_{};
};

TEST(LinkSuspicion, OwnStallOnlyPostponesSuspicion) {
  LinkChain chain({});
  chain.add_calls(1, kThreeLayers);
  chain.run_for(1s);
  Link& link = chain.get_link();
  DiscardingSink sink;
  const Instant resume_time = chain.get_local_time() + 200ms;
  link.poll(resume_time, sink);
  EXPECT_FALSE(link.is_suspect());
  for (Duration elapsed = 1ms; elapsed < 165ms; elapsed += 1ms) link.poll(resume_time + elapsed, sink);
  EXPECT_TRUE(link.is_suspect());
}

TEST(LinkSuspicion, RandomLossRaisesNoSuspicion) {
  LinkChain busy_chain(make_single_hop("delay_ms = 30\nloss_percent = 15"));
  busy_chain.add_calls(1, kThreeLayers);
  EXPECT_EQ(run_until_suspicion_is(busy_chain, true, 20s), 20s);
  LinkChain idle_chain(make_single_hop("delay_ms = 100\nloss_percent = 2"));
  EXPECT_EQ(run_until_suspicion_is(idle_chain, true, 200s), 200s);
}

TEST(LinkSuspicion, RequestedProbeIsAcknowledgedAtOnce) {
  LinkChain chain(make_single_hop("delay_ms = 30", LinkKind::kAccess));
  EXPECT_EQ(chain.get_link().get_last_acknowledged_send_time(), kDistantPast);
  const Instant probe_time = chain.get_local_time();
  chain.get_link().request_probe(probe_time);
  chain.run_for(60ms);
  EXPECT_EQ(chain.get_link().get_last_acknowledged_send_time(), probe_time);
}

TEST(LinkSuspicion, UnacknowledgedMediaIsVisitedOnceWhileInTime) {
  LinkChain chain({});
  chain.send_message(kAudioPriority, 100);
  chain.run_for(100ms);
  chain.set_conditions("loss_percent = 100");
  chain.send_message(kAudioPriority, 101);
  chain.run_for(300ms);
  chain.send_message(std::nullopt, 102);
  chain.send_message(kVideoPriority, 3000);
  chain.run_for(100ms);
  std::vector<size_t> sizes;
  for (int pass = 0; pass < 2; ++pass) {
    chain.get_link().hand_over_unacknowledged(chain.get_local_time(),
                                              [&](Bytes message, const MessageOptions& options) {
                                                sizes.push_back(message.size());
                                                EXPECT_EQ(options.priority, kVideoPriority);
                                              });
  }
  EXPECT_EQ(sizes, std::vector<size_t>{3000});
}

TEST(LinkAddress, RebindLosesNoAudio) {
  LinkChain chain(make_single_hop("delay_ms = 20", LinkKind::kAccess));
  chain.add_calls(1, kThreeLayers);
  chain.run_for(1s);
  const uint16_t old_port = chain.get_link(0, kReverse).get_path().remote.port;
  chain.rebind_sender();
  run_and_drain(chain, 1s);
  EXPECT_NE(chain.get_link(0, kReverse).get_path().remote.port, old_port);
  EXPECT_EQ(get_on_time_percent(chain, Layer::kAudio), 100);
}

TEST(LinkAddress, ReplayedDelayedAndDamagedDatagramsCannotRedirect) {
  LinkChain chain(make_single_hop("delay_ms = 20", LinkKind::kAccess));
  std::vector<ByteVector> captured;
  chain.set_datagram_filter([&](CapturedDatagram& datagram) {
    if (datagram.direction == kReverse) return true;
    captured.push_back(datagram.bytes);
    return captured.size() != 20;
  });
  chain.add_calls(1, {});
  chain.run_for(1s);
  const NetworkPath path = chain.get_link(0, kReverse).get_path();
  const NetworkPath other_path{.remote = *SocketAddress::parse_text("198.51.100.7:9")};

  EXPECT_EQ(chain.inject_datagram(0, kForward, other_path, captured[10]), ReceiveResult::kDuplicate);
  EXPECT_EQ(chain.inject_datagram(0, kForward, other_path, captured[19]), ReceiveResult::kAccepted);
  ByteVector damaged = captured.back();
  ++damaged[kDatagramHeaderSize];
  EXPECT_EQ(chain.inject_datagram(0, kForward, other_path, damaged), ReceiveResult::kUnauthentic);
  EXPECT_EQ(chain.inject_datagram(0, kReverse, other_path, captured.back()), ReceiveResult::kUnauthentic);
  chain.run_for(60s);
  EXPECT_EQ(chain.inject_datagram(0, kForward, other_path, captured[10]), ReceiveResult::kDuplicate);
  EXPECT_EQ(chain.get_link(0, kReverse).get_path(), path);
  EXPECT_EQ(chain.get_violation_count(), 0);
}

class LinkMtu : public testing::TestWithParam<std::tuple<int, size_t>> {};

TEST_P(LinkMtu, SilentShrinkIsDetectedAndLaterUndone) {
  const auto [mtu, call_count] = GetParam();
  LinkChain chain(make_single_hop("delay_ms = 20", call_count > 1 ? LinkKind::kTrunk : LinkKind::kAccess));
  chain.add_calls(call_count, kThreeLayers);
  chain.run_for(1s);
  chain.set_conditions("mtu = " + std::to_string(mtu));
  chain.run_for(2s);
  const size_t packet_size = chain.get_link().get_statistics().max_datagram_size + 28;
  EXPECT_LE(packet_size, mtu);
  EXPECT_GE(packet_size, 0.8 * mtu);

  chain.set_conditions("mtu = 1500");
  run_and_drain(chain, 4s);
  EXPECT_EQ(chain.get_link().get_statistics().max_datagram_size, kMaxDatagramSize);
  EXPECT_EQ(get_on_time_percent(chain, Layer::kAudio), 100);
  EXPECT_EQ(get_on_time_percent(chain, Layer::kVideo2, 1500ms), 100);
}

INSTANTIATE_TEST_SUITE_P(Sizes, LinkMtu, testing::Combine(testing::Values(576, 1124, 1492), testing::Values(1, 8)));

TEST(LinkMtu, SmallMtuIsFoundDespiteLoss) {
  LinkChain chain(make_single_hop("delay_ms = 20\nmtu = 1124\nloss_percent = 10", LinkKind::kAccess));
  chain.add_calls(1, kThreeLayers);
  run_and_drain(chain, 5s);
  EXPECT_GT(get_on_time_percent(chain, Layer::kAudio), 99);
  EXPECT_GT(get_on_time_percent(chain, Layer::kVideo2, 1s), 99);
}

TEST(LinkMtu, LossOfSmallPacketsTooLeavesTheMtuUnchanged) {
  for (const bool loses_small_packets : {false, true}) {
    PathMtu mtu;
    for (int index = 0; index < 10; ++index) {
      mtu.record_missing_packet(1500);
      if (loses_small_packets) mtu.record_missing_packet(200);
      mtu.record_delivered_packet(Instant(), 200, /*loss_fraction=*/0);
    }
    EXPECT_EQ(mtu.get_packet_size(), loses_small_packets ? PathMtu::kMaxPacketSize : PathMtu::kMinPacketSize);
    mtu.record_delivered_packet(Instant(), 1500, /*loss_fraction=*/0);
    EXPECT_EQ(mtu.get_packet_size(), PathMtu::kMaxPacketSize);
  }
}

TEST(LinkMtu, LoneLargeMessagesGetThroughASmallMtu) {
  LinkChainConfig config = make_single_hop("delay_ms = 10\nmtu = 600");
  config.deadline = 2s;
  LinkChain chain(config);
  chain.send_message(std::nullopt, 1300);
  run_and_drain(chain, 1s);
  EXPECT_EQ(chain.count_deliveries(std::nullopt).on_time, 1);
}

TEST(LinkMtu, Ipv6DatagramsFitTheEthernetMtu) {
  LinkChain chain({.uses_ipv6 = true});
  chain.add_calls(1, kThreeLayers);
  run_and_drain(chain, 1s);
  EXPECT_EQ(chain.get_link().get_statistics().max_datagram_size, 1452);
  EXPECT_EQ(chain.get_link().get_statistics().lost_datagrams, 0);
}

}  // namespace
}  // namespace wovenline
