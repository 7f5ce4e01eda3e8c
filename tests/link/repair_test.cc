// Retransmission, copies, parity and their budget.
#include "link/chain_helpers.h"

namespace wovenline {
namespace {

// Two access links and the uncertainty of the callers' clocks take the rest of the 400 ms.
constexpr Duration kMeshDeadline = 320ms;

LinkChainConfig make_four_hops(const std::string& conditions) {
  return {.hops = std::vector<HopConfig>(4, {"delay_ms = 30\n" + conditions}), .deadline = kMeshDeadline};
}

// One hop whose round trip exceeds the slack.
LinkChainConfig make_long_hop(const std::string& conditions) {
  return {.hops = {{"delay_ms = 120\n" + conditions}}, .deadline = 220ms};
}

TEST(LinkRepair, BusyChainDeliversThroughFifteenPercentLossPerHop) {
  LinkChain chain(make_four_hops("loss_percent = 15"));
  chain.add_calls(8, kThreeLayers);
  run_and_drain(chain, 4s);
  EXPECT_GT(get_on_time_percent(chain, Layer::kAudio, 1s), 99.9);
  EXPECT_GT(get_on_time_percent(chain, Layer::kVideo2, 1s), 99.5);
  EXPECT_LT(get_wire_bytes_per_payload_byte(chain, 1), 1.55);
}

TEST(LinkRepair, SingleCallDeliversThroughFifteenPercentLossPerHop) {
  LinkChain chain(make_four_hops("loss_percent = 15"));
  chain.add_calls(1, kThreeLayers);
  run_and_drain(chain, 15s);
  EXPECT_GT(get_on_time_percent(chain, Layer::kAudio, 1s), 99.8);
  EXPECT_GT(get_on_time_percent(chain, Layer::kVideo2, 1s), 99);
  EXPECT_LT(get_wire_bytes_per_payload_byte(chain, 1), 1.8);
}

TEST(LinkRepair, SpacedCopiesOutlastBursts) {
  LinkChain chain(make_long_hop("loss_percent = 15\nburst_ms = 10"));
  chain.add_calls(5, {});
  run_and_drain(chain, 30s);
  EXPECT_GT(get_on_time_percent(chain, Layer::kAudio, 2s), 99.5);
}

TEST(LinkRepair, AudioLeavesAsSoonAsALongOutageEnds) {
  LinkChain chain(make_single_hop("delay_ms = 50\nloss_percent = 10\nburst_ms = 10"));
  chain.add_calls(3, kThreeLayers);
  chain.run_for(3s);
  chain.set_conditions("loss_percent = 100\none_way = true");
  chain.run_for(280ms);
  chain.set_conditions("loss_percent = 0");
  run_and_drain(chain, 1s);
  // A report of the loss would come 380 ms after the outage began, which is 30 ms too late for the first packets.
  EXPECT_EQ(chain.count_deliveries(Layer::kAudio, 3s, 3280ms).get_on_time_percent(), 100);
}

TEST(LinkRepair, VideoLostInAnOutageIsRetransmittedBeforeItsEndIsReported) {
  LinkChain chain(make_single_hop("delay_ms = 50\nloss_percent = 10\nburst_ms = 10"));
  chain.add_calls(5, kThreeLayers);
  chain.run_for(3s);
  chain.set_conditions("loss_percent = 0");
  chain.run_for(300ms);
  chain.set_conditions("loss_percent = 100\none_way = true");
  chain.run_for(45ms);
  chain.set_conditions("loss_percent = 0");
  run_and_drain(chain, 1s);
  // The one-way delay and a round trip take 150 ms. Waiting for the end of the outage would add up to 45 ms.
  const Duration latency = chain.count_deliveries(Layer::kVideo2, 3300ms, 3345ms).get_latency_quantile(1);
  EXPECT_GT(latency, 150ms);
  EXPECT_LT(latency, 165ms);
}

TEST(LinkRepair, OutagesAreReportedWithoutReverseMedia) {
  LinkChain chain(make_four_hops("loss_percent = 15\nburst_ms = 10"));
  chain.add_flows(8, kThreeLayers, kForward);
  run_and_drain(chain, 40s);
  // Reports that only ride on other traffic deliver 99.1%.
  EXPECT_GT(get_on_time_percent(chain, Layer::kVideo2, 3s), 99.25);
}

TEST(LinkRepair, RepeatAfterATimeoutDoesNotDelayTheRetransmission) {
  // The slack holds two rounds. Waiting for the outcome of a repeat would leave none for the second hop.
  LinkChain chain(
      {.hops = std::vector<HopConfig>(2, {"delay_ms = 50\nloss_percent = 15\nburst_ms = 10"}), .deadline = 310ms});
  chain.add_calls(2, {});
  run_and_drain(chain, 100s);
  EXPECT_GT(get_on_time_percent(chain, Layer::kAudio, 2s), 99.96);
}

TEST(LinkRepair, OutagesOnAThinLinkAreNotTakenForAPolicer) {
  LinkChain chain(make_single_hop("delay_ms = 25\nloss_percent = 15\nburst_ms = 10", LinkKind::kAccess));
  chain.add_calls(1, kThreeLayers);
  run_and_drain(chain, 200s);
  EXPECT_GT(get_on_time_percent(chain, Layer::kVideo2), 98);
}

class LinkParity : public testing::TestWithParam<ParityMode> {};

TEST_P(LinkParity, RepairsAHopWithNoTimeForARetransmission) {
  LinkChainConfig config = make_long_hop("loss_percent = 10");
  config.tuning.parity_mode = GetParam();
  LinkChain chain(config);
  chain.add_calls(8, kThreeLayers);
  // Long enough that one failed block, which loses a dozen datagrams, does not decide the result.
  run_and_drain(chain, 20s);
  EXPECT_EQ(chain.get_link().get_statistics().retransmitted_bytes, 0);
  EXPECT_GT(get_on_time_percent(chain, Layer::kVideo2, 2s), 99.7);
  // One copy of everything would cost 2.2 and deliver 99%.
  EXPECT_LT(get_wire_bytes_per_payload_byte(chain), 1.9);
}

INSTANTIATE_TEST_SUITE_P(Modes, LinkParity, testing::Values(ParityMode::kBlock, ParityMode::kSlidingWindow));

TEST(LinkRepair, InterleavedParityRepairsBurstsOnAHopWithNoTimeForARetransmission) {
  for (const size_t call_count : {1, 10}) {
    LinkChain chain({.hops = {{"delay_ms = 120\nloss_percent = 10\nburst_ms = 8"}}, .deadline = 300ms});
    chain.add_flows(call_count, kThreeLayers, kForward);
    run_and_drain(chain, 15s);
    // With copies instead, the budget leaves most of video2 unprotected.
    EXPECT_GT(get_on_time_percent(chain, Layer::kVideo2, 4s), 98) << call_count << " calls";
  }
}

TEST(LinkRepair, AudioWithNoTimeForARetransmissionSurvivesAJumpInLoss) {
  LinkChain chain(make_long_hop(""));
  chain.add_calls(20, {300});
  chain.run_for(2s);
  chain.set_conditions("loss_percent = 15");
  run_and_drain(chain, 1s);
  // The sender learns of the loss 240 ms later.
  EXPECT_GT(chain.count_deliveries(Layer::kAudio, 2s, 2240ms).get_on_time_percent(), 94);
  EXPECT_GT(get_on_time_percent(chain, Layer::kAudio, 2400ms), 99.5);
}

TEST(LinkRepair, AudioWithNoTimeForARetransmissionSurvivesFortyPercentLoss) {
  LinkChain chain(make_long_hop("loss_percent = 40"));
  chain.add_calls(1, kThreeLayers);
  run_and_drain(chain, 40s);
  // Five transmissions would miss 1%.
  EXPECT_GT(get_on_time_percent(chain, Layer::kAudio, 5s), 99.4);
}

TEST(LinkRepair, NarrowLinkSpendsItsCopiesOnTheLastRound) {
  LinkChain chain({.hops = {{"delay_ms = 50\ncapacity_mbit_s = 1\nloss_percent = 30"}}, .deadline = 310ms});
  chain.add_calls(4, {});
  run_and_drain(chain, 40s);
  // Three transmissions without copies miss 2.7%.
  EXPECT_GT(get_on_time_percent(chain, Layer::kAudio, 5s), 98.5);
}

TEST(LinkRepair, AudioCopiesOnAThinLinkShareDatagrams) {
  LinkChain chain(make_long_hop("loss_percent = 15\nburst_ms = 20"));
  chain.add_calls(1, {});
  run_and_drain(chain, 30s);
  const LinkStatistics statistics = chain.get_link().get_statistics();
  const double message_count = 30 * 50;
  const double copy_count = static_cast<double>(statistics.redundant_bytes) / (120 + LinkChain::kMediaHeaderSize);
  EXPECT_GT(copy_count, 2 * message_count);
  // The datagrams include acknowledgements and probes.
  EXPECT_LT(static_cast<double>(statistics.sent_datagrams), message_count + copy_count);
}

TEST(LinkRepair, RedundancyEndsAfterTheLoss) {
  LinkChain chain(make_four_hops("loss_percent = 15"));
  chain.add_calls(2, kThreeLayers);
  chain.run_for(2s);
  chain.set_conditions("loss_percent = 0");
  chain.run_for(5s);
  const uint64_t redundant_bytes = chain.get_link().get_statistics().redundant_bytes;
  EXPECT_GT(redundant_bytes, 0);
  chain.run_for(1s);
  EXPECT_EQ(chain.get_link().get_statistics().redundant_bytes, redundant_bytes);
}

TEST(LinkRepair, ReorderingIsNotTakenForLoss) {
  for (const size_t call_count : {1, 10}) {
    LinkChain chain(make_single_hop("delay_ms = 30\njitter_ms = 1\nreorder_percent = 20"));
    chain.add_calls(call_count, kThreeLayers);
    run_and_drain(chain, 5s);
    EXPECT_LT(get_repair_fraction(chain.get_link().get_statistics()), 0.02) << call_count << " calls";
    EXPECT_EQ(get_on_time_percent(chain, Layer::kVideo2), 100);
  }
}

TEST(LinkRepair, LastMessageBeforeASilenceIsRepaired) {
  LinkChain chain({});
  int dropped_count = 0;
  chain.set_datagram_filter([&](CapturedDatagram&) { return dropped_count++ > 0; });
  chain.send_message(kAudioPriority, 160);
  run_and_drain(chain, 0s);
  EXPECT_LT(chain.count_deliveries(Layer::kAudio).get_latency_quantile(1), 160ms);
}

TEST(LinkRepair, LostAcknowledgementsCauseNoRetransmission) {
  LinkChain chain({});
  chain.set_conditions("loss_percent = 30\none_way = true");
  chain.add_flows(10, kThreeLayers, kReverse);
  chain.add_flows(1, {}, kForward);
  run_and_drain(chain, 3s);
  EXPECT_EQ(chain.get_link(0, kReverse).get_statistics().retransmitted_bytes, 0);
  EXPECT_EQ(chain.get_link(0, kReverse).get_statistics().lost_datagrams, 0);
}

TEST(LinkRepair, BudgetBoundsRepairUnderExtremeLoss) {
  LinkChain chain(make_single_hop("delay_ms = 5\nloss_percent = 70"));
  chain.add_flows(4, kThreeLayers, kForward);
  chain.run_for(5s);
  // The flows offer 7 Mbit/s. Unbounded retransmission would send 3.3 times that.
  EXPECT_LT(DataRate::from_bytes(chain.get_link().get_statistics().sent_bytes, 5s).to_mbit_s(), 17);
}

TEST(LinkRepair, SevenMegabitsIntoFiveProvokeNoRepairStorm) {
  LinkChain chain(make_single_hop("delay_ms = 30\ncapacity_mbit_s = 5"));
  chain.add_flows(4, kThreeLayers, kForward);
  run_and_drain(chain, 10s);
  EXPECT_LT(DataRate::from_bytes(chain.get_link().get_statistics().sent_bytes, 10s).to_mbit_s(), 6);
  EXPECT_GT(get_on_time_percent(chain, Layer::kAudio), 98);
}

TEST(LinkRepair, TrunkSendsTheBacklogOfAnOutageOnceAtABoundedRate) {
  constexpr Duration kInterval = 100ms;
  LinkChain chain(make_single_hop("delay_ms = 20"));
  const auto measure_sent_bytes = [&] {
    const uint64_t start_bytes = chain.get_link().get_statistics().sent_bytes;
    chain.run_for(kInterval);
    return chain.get_link().get_statistics().sent_bytes - start_bytes;
  };
  chain.add_flows(30, {}, kForward);
  chain.run_for(2s);
  const uint64_t baseline_bytes = measure_sent_bytes();
  const Duration cut_time = chain.get_time();
  chain.set_conditions("loss_percent = 100");
  chain.run_for(250ms);
  ASSERT_TRUE(chain.get_link().is_suspect());
  chain.set_conditions("loss_percent = 0");
  for (int index = 0; index < 8; ++index) EXPECT_LT(measure_sent_bytes(), 2 * baseline_bytes) << "interval " << index;
  run_and_drain(chain, 500ms);
  EXPECT_EQ(get_on_time_percent(chain, Layer::kAudio, cut_time), 100);
}

TEST(LinkRepair, TlsPathRepairsOnlyControlMessages) {
  LinkChainConfig config = make_single_hop("delay_ms = 10\nloss_percent = 10", LinkKind::kAccess);
  config.transport = Transport::kTls;
  LinkChain chain(config);
  chain.add_calls(1, kThreeLayers);
  chain.run_for(2s);
  EXPECT_EQ(get_repair_fraction(chain.get_link().get_statistics()), 0);
  for (int index = 0; index < 100; ++index) {
    chain.send_message(std::nullopt, 100);
    chain.run_for(10ms);
  }
  run_and_drain(chain, 500ms);
  EXPECT_EQ(chain.count_deliveries(std::nullopt).get_on_time_percent(), 100);
}

}  // namespace
}  // namespace wovenline
