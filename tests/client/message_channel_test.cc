#include "client/messages/message_channel.h"

#include <gmock/gmock.h>

#include "common/random.h"
#include "support/expected_failure.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

using testing::ElementsAre;

// Instance 1 sends to instance 2.
class MessageChannelTest : public testing::Test {
 protected:
  MessageChannelTest() {
    sender.select_peer(2);
    receiver->select_peer(1);
  }

  void send_packet(bool is_to_receiver, const DataPacket& packet) {
    for (int count = random.draw_chance(loss_fraction) ? 2 : 1; count > 0; --count) {
      if (!random.draw_chance(loss_fraction))
        network.emplace(now + random.draw_duration(20ms, max_delay), std::pair(is_to_receiver, encode_message(packet)));
    }
  }

  void run_for(Duration duration) {
    for (const Instant end_time = now + duration; now < end_time; now += 2ms) {
      while (!network.empty() && network.begin()->first <= now) {
        const auto [is_to_receiver, bytes] = network.extract(network.begin()).mapped();
        (is_to_receiver ? *receiver : sender).receive_packet(now, decode_message<DataPacket>(bytes).value());
      }
      while (const auto message = is_reading ? receiver->pop_message() : std::nullopt) received.push_back(*message);
      while (const auto result = sender.pop_result()) results.push_back(*result);
      if (const auto packet = sender.poll_packet(now)) send_packet(true, *packet);
      if (const auto packet = receiver->poll_packet(now)) send_packet(false, *packet);
    }
  }

  void replace_receiver(InstanceId id, std::unique_ptr<MessageChannel>& other) {
    std::swap(receiver, other);
    network.clear();
    receiver->select_peer(1);
    sender.select_peer(id);
  }

  Instant now;
  Random random{1};
  double loss_fraction = 0;
  Duration max_delay = 20ms;
  bool is_reading = true;
  MessageChannel sender{true};
  std::unique_ptr<MessageChannel> receiver = std::make_unique<MessageChannel>(true);
  std::multimap<Instant, std::pair<bool, ByteVector>> network;
  std::vector<ByteVector> received;
  std::vector<MessageResult> results;
};

TEST_F(MessageChannelTest, MessagesArriveOnceAndInOrderDespiteLossDuplicationAndReordering) {
  loss_fraction = 0.3;
  max_delay = 2s;
  std::vector<ByteVector> expected_messages;
  std::vector<MessageResult> expected_results;
  while (expected_messages.size() < 300) {
    ByteVector message(1 + random.draw_below(random.draw_chance(0.05) ? kMaxDataMessageSize : 900));
    for (uint8_t& byte : message) byte = random();
    if (const auto id = sender.queue_message(message)) {
      expected_messages.push_back(message);
      expected_results.push_back({*id, MessageOutcome::kDelivered});
    }
    run_for(1s);
    ASSERT_LE(results.size(), received.size());
  }
  run_for(600s);
  EXPECT_TRUE(received == expected_messages);
  EXPECT_EQ(results, expected_results);
}

TEST_F(MessageChannelTest, QueueAndRateAreBounded) {
  for (int index = 0; index < 4; ++index) ASSERT_TRUE(sender.queue_message(ByteVector(kMaxDataMessageSize)));
  EXPECT_FALSE(sender.queue_message(ByteVector(1)));
  run_for(kMaxDataRate.get_time_for(kMaxPendingMessageBytes));
  EXPECT_LT(received.size(), 4);
  run_for(4s);
  EXPECT_EQ(received.size(), 4);
  for (size_t index = 0; index < kMaxPendingMessageCount; ++index) ASSERT_TRUE(sender.queue_message(ByteVector(1)));
  EXPECT_FALSE(sender.queue_message(ByteVector(1)));
}

TEST_F(MessageChannelTest, LargestMessageIsFastAfterAnOutage) {
  for (const auto& [outage, idle_time] : {std::pair{3s, 0s}, {1s, 30s}}) {
    loss_fraction = 1;
    sender.queue_message(ByteVector(20));
    run_for(outage);
    loss_fraction = 0;
    run_for(idle_time + 1s);
    results.clear();
    sender.queue_message(ByteVector(kMaxDataMessageSize));
    run_for(4s);
    EXPECT_EQ(results.size(), 1) << outage.count();
  }
}

// K1182.
TEST_F(MessageChannelTest, RateRecoversAfterThePathHasLookedNarrow) {
  loss_fraction = 1;
  sender.queue_message(ByteVector(4000));
  for (int step = 0; step < 120; ++step) {
    if (step == 15) loss_fraction = 0;
    sender.set_path_narrow(now, step < 25);
    run_for(100ms);
  }
  EXPECT_EQ(results.size(), 1);
}

TEST_F(MessageChannelTest, JitterDoesNotHoldTheRateAtItsMinimum) {
  max_delay = 60ms;
  for (int index = 0; index < 20; ++index) {
    sender.queue_message(ByteVector(kMaxDataMessageSize));
    // The least rate takes 20 s.
    run_for(16s);
    ASSERT_EQ(results.size(), index + 1);
    run_for(15s);
  }
}

// K1187.
TEST_F(MessageChannelTest, SingleDelayedRoundTripsDoNotSlowTheLargestMessage) {
  max_delay = 60ms;
  for (int index = 0; index < 20; ++index) {
    sender.queue_message(ByteVector(kMaxDataMessageSize));
    run_for(5s);
    ASSERT_EQ(results.size(), index + 1);
    run_for(15s);
  }
}

TEST_F(MessageChannelTest, HeavyJitterIsExpectedToSlowTheLargestMessage) {
  max_delay = 100ms;
  sender.queue_message(ByteVector(kMaxDataMessageSize));
  run_for(5s);
  report_expected_failure(results.empty(), "K1187: 80 ms of jitter each way is taken for a queue, and slows messages");
  run_for(16s);
  EXPECT_EQ(results.size(), 1);
}

TEST_F(MessageChannelTest, DeliveryIsConfirmedOnlyAfterTheApplicationHasTheMessageEvenIfThatConfirmationIsLost) {
  is_reading = false;
  sender.queue_message(ByteVector{7});
  run_for(5s);
  EXPECT_TRUE(results.empty());
  is_reading = true;
  loss_fraction = 1;
  run_for(100ms);
  loss_fraction = 0;
  run_for(2s);
  EXPECT_THAT(results, ElementsAre(MessageResult{1, MessageOutcome::kDelivered}));
}

TEST_F(MessageChannelTest, NoMessageReachesTwoInstancesAndAnEarlierInstanceCanReturn) {
  loss_fraction = 1;
  sender.queue_message(ByteVector{1});
  sender.queue_message(ByteVector(kMaxDataMessageSize));
  sender.queue_message(ByteVector{3});
  run_for(500ms);
  loss_fraction = 0;
  auto other = std::make_unique<MessageChannel>(true);
  replace_receiver(3, other);
  run_for(2s);
  replace_receiver(2, other);
  sender.queue_message(ByteVector{4});
  run_for(2s);
  EXPECT_THAT(received, ElementsAre(ByteVector{3}, ByteVector{4}));
  EXPECT_THAT(results,
              ElementsAre(MessageResult{1, MessageOutcome::kUnknown}, MessageResult{2, MessageOutcome::kNotDelivered},
                          MessageResult{3}, MessageResult{4}));
}

TEST_F(MessageChannelTest, ApplicationThatTakesNoMessagesRefusesThem) {
  auto other = std::make_unique<MessageChannel>(false);
  replace_receiver(3, other);
  sender.queue_message(ByteVector(1000));
  run_for(2s);
  EXPECT_TRUE(received.empty());
  EXPECT_THAT(results, ElementsAre(MessageResult{1, MessageOutcome::kNotDelivered}));
}

}  // namespace
}  // namespace wovenline
