// Framing, batching and scheduling.
#include "link/chain_helpers.h"

namespace wovenline {
namespace {

TEST(LinkDelivery, CarriesMessagesOfEverySize) {
  LinkChain chain(make_single_hop("delay_ms = 10"));
  for (size_t size = 8; size <= kMaxMessageSize; ++size) {
    ASSERT_TRUE(chain.send_message(kVideoPriority, size));
    if (size % 7 == 0) chain.run_for(1ms);
  }
  run_and_drain(chain, 0s);
  EXPECT_EQ(get_on_time_percent(chain, Layer::kVideo0), 100);
}

TEST(LinkDelivery, RefusesEmptyAndOversizedMessages) {
  LinkChain chain({});
  const MessageOptions options{.latest_departure = kNever};
  EXPECT_FALSE(chain.get_link().send_message(chain.get_local_time(), {}, {}, options));
  EXPECT_FALSE(chain.get_link().send_message(chain.get_local_time(), {}, ByteVector(kMaxMessageSize + 1), options));
}

TEST(LinkDelivery, CleanLinkSpendsNothingOnRepair) {
  LinkChain chain({});
  chain.add_calls(10, kThreeLayers);
  run_and_drain(chain, 3s);
  EXPECT_EQ(get_on_time_percent(chain, Layer::kVideo2), 100);
  EXPECT_EQ(get_repair_fraction(chain.get_link().get_statistics()), 0);
  EXPECT_LT(get_wire_bytes_per_payload_byte(chain), 1.13);
  EXPECT_LE(chain.count_deliveries(Layer::kAudio).get_latency_quantile(1), 31ms);
}

TEST(LinkDelivery, FrameLeavesAtOnceAsDatagramsOfEqualSize) {
  LinkChain chain(make_single_hop("delay_ms = 10", LinkKind::kAccess));
  std::vector<size_t> sizes;
  chain.set_datagram_filter([&](CapturedDatagram& datagram) {
    sizes.push_back(datagram.bytes.size());
    return true;
  });
  for (const size_t size : {1193, 240, 1193, 1193, 700, 1193, 1193, 90}) chain.send_message(kVideoPriority, size);
  chain.run_for(0s);
  ASSERT_EQ(sizes.size(), 5);
  EXPECT_EQ(std::count(sizes.begin(), sizes.end() - 1, kMaxDatagramSize), 4);
}

TEST(LinkDelivery, AcknowledgementsRideOnTheMediaOfACall) {
  LinkChain chain(make_single_hop("delay_ms = 20\njitter_ms = 5", LinkKind::kAccess));
  chain.add_calls(1, {});
  chain.run_for(10s);
  EXPECT_LE(chain.get_link().get_statistics().sent_datagrams, 502);
  EXPECT_LE(chain.get_poll_count(), 2 * 502);
}

TEST(LinkDelivery, AudioOnACleanAccessLinkHasThirtyBytesOfFraming) {
  LinkChain chain(make_single_hop("delay_ms = 20", LinkKind::kAccess));
  size_t max_size = 0;
  chain.set_datagram_filter([&](CapturedDatagram& datagram) {
    max_size = std::max(max_size, datagram.bytes.size());
    return true;
  });
  for (int index = 0; index < 500; ++index) {
    for (const LinkDirection direction : {kForward, kReverse}) chain.send_message(kAudioPriority, 142, direction);
    chain.run_for(20ms);
  }
  // Header and flags 8, acknowledgement 6, chunk header 4, tag 12.
  EXPECT_EQ(max_size, 142 + 30);
}

TEST(LinkDelivery, DeferrableMessageWaitsForOtherTrafficUpToTheLimit) {
  LinkChain chain(make_single_hop("delay_ms = 10", LinkKind::kAccess));
  chain.send_message(std::nullopt, 50, kForward, true);
  chain.run_for(5ms);
  chain.send_message(kAudioPriority, 160);
  chain.run_for(100ms);
  EXPECT_EQ(chain.get_link().get_statistics().sent_datagrams, 1);
  chain.send_message(std::nullopt, 50, kForward, true);
  chain.run_for(100ms);
  EXPECT_EQ(chain.count_deliveries(std::nullopt).latencies, (std::vector<Duration>{15ms, 10ms + kDeferralLimit}));
}

TEST(LinkDelivery, MessagePastItsLatestDepartureIsNotSent) {
  LinkChain chain({.deadline = 20ms});
  chain.send_message(kAudioPriority, 160);
  chain.run_for(100ms);
  EXPECT_EQ(chain.get_link().get_statistics().sent_datagrams, 0);
  EXPECT_EQ(chain.get_link().get_statistics().expired_messages, 1);
}

TEST(LinkDelivery, FullStoreRefusesVideoBeforeAudio) {
  LinkChain chain(make_single_hop("delay_ms = 10", LinkKind::kAccess));
  size_t accepted_count = 0;
  while (accepted_count < 10'000 && chain.send_message(kVideoPriority, 1193)) ++accepted_count;
  EXPECT_LT(accepted_count, 2000);
  EXPECT_TRUE(chain.send_message(kAudioPriority, 160));
}

TEST(LinkDelivery, DuplicatedAndCorruptedDatagramsDeliverEachMessageOnce) {
  LinkChain chain(make_single_hop("delay_ms = 20\nduplicate_percent = 20\ncorrupt_percent = 5\nreorder_percent = 5"));
  chain.add_calls(3, kThreeLayers);
  run_and_drain(chain, 4s);
  EXPECT_GT(get_on_time_percent(chain, Layer::kVideo2), 99.9);
}

class LinkWrap : public testing::TestWithParam<std::tuple<uint64_t, LinkKind>> {};

// The symbol number, key epoch, packet number and message number wrap. The short deadline brings in parity.
TEST_P(LinkWrap, LossAtASequenceWrapCausesNoStallOrDuplicate) {
  LinkChainConfig config =
      make_single_hop("delay_ms = 60\nloss_percent = 10\nreorder_percent = 2", std::get<LinkKind>(GetParam()));
  config.first_number = std::get<uint64_t>(GetParam()) - 2000;
  config.deadline = 160ms;
  LinkChain chain(config);
  chain.add_calls(6, kThreeLayers);
  run_and_drain(chain, 5s);
  EXPECT_GT(chain.get_link().get_statistics().sent_datagrams, 4000);
  EXPECT_GT(get_on_time_percent(chain, Layer::kAudio, 1s), 99.5);
  EXPECT_GT(get_on_time_percent(chain, Layer::kVideo0, 1s), 99);
}

INSTANTIATE_TEST_SUITE_P(Counters, LinkWrap,
                         testing::Combine(testing::Values(1ULL << 16, 1ULL << 23, 1ULL << 31, 1ULL << 32),
                                          testing::Values(LinkKind::kTrunk, LinkKind::kAccess)));

TEST(LinkDelivery, ResumesOnTimeAfterThreeIdleHours) {
  LinkChain chain(make_single_hop("delay_ms = 20\nloss_percent = 1", LinkKind::kAccess));
  chain.add_calls(1, kThreeLayers);
  run_and_drain(chain, 1s);
  const uint64_t poll_count = chain.get_poll_count();
  chain.run_for(3h);
  // Each side sends a probe and an acknowledgement about every 0.9 s.
  EXPECT_LT(chain.get_poll_count() - poll_count, 5 * 3 * 3600);

  const Duration resume_time = chain.get_time();
  chain.add_calls(1, kThreeLayers);
  run_and_drain(chain, 2s);
  EXPECT_EQ(get_on_time_percent(chain, Layer::kAudio, resume_time), 100);
  EXPECT_EQ(get_on_time_percent(chain, Layer::kVideo2, resume_time), 100);
  EXPECT_NEAR(to_milliseconds(chain.get_link().get_statistics().round_trip_time), 40, 1);
}

TEST(LinkDelivery, MinimumRoundTripTimeFollowsALongerPath) {
  LinkChain chain({});
  chain.add_calls(1, {});
  chain.run_for(2s);
  EXPECT_NEAR(to_milliseconds(chain.get_link().get_statistics().min_round_trip_time), 60, 1);
  chain.set_conditions("delay_ms = 100");
  chain.run_for(1300ms);
  EXPECT_NEAR(to_milliseconds(chain.get_link().get_statistics().min_round_trip_time), 200, 1);
}

}  // namespace
}  // namespace wovenline
