// How the packet path executes the decisions of a policy, and the options of a message.
#include <gtest/gtest.h>

#include <utility>

#include "link/link.h"

namespace wovenline {
namespace {

class FixedPolicy final : public LinkPolicy {
 public:
  void record_offered_bytes(Priority /*priority*/, size_t size, bool /*is_duplicate*/) override {
    offered_bytes += size;
  }
  void record_feedback(const LinkSummary& /*summary*/, Instant /*receive_time*/,
                       const LinkFeedback& feedback) override {
    feedbacks.push_back(feedback);
  }
  void record_local_stall(Instant /*now*/, Duration /*duration*/) override {}
  void update_decision(const LinkSummary& /*summary*/, LinkDecision& output) override { output = decision; }
  RepairPlan plan_repair(const RepairRequest& /*request*/) override { return plan; }

  LinkDecision decision;
  RepairPlan plan;
  size_t offered_bytes = 0;
  std::vector<LinkFeedback> feedbacks;
};

// One end of an access link without delay.
class PolicyLinkEnd final : public DatagramSink, public MessageHandler {
 public:
  MutableBytes begin_datagram() override { return buffer_; }
  void commit_datagram(const NetworkPath& /*path*/, size_t size) override {
    outbox.emplace_back(buffer_.begin(), buffer_.begin() + size);
  }
  void handle_message(Bytes /*message*/) override { ++received_count; }

  Link link{{}, {.round_trip_time = 1ms}, std::make_unique<FixedPolicy>(), Instant(), 1};
  std::vector<ByteVector> outbox;
  size_t received_count = 0;

 private:
  std::array<uint8_t, kMaxDatagramSize> buffer_{};
};

class LinkDecisionTest : public testing::Test {
 protected:
  static constexpr Priority kVideo = make_priority(Layer::kVideo0, 0);

  bool send_media(size_t size, MessageOptions options = {.priority = 0}) {
    options.latest_departure = now_ + 300ms;
    return sender_.link.send_message(now_, {}, ByteVector(size), options);
  }

  // Polls both ends now and after each millisecond.
  void run_for(Duration duration) {
    for (const Instant end_time = now_ + duration;; now_ += 1ms) {
      for (auto [from, to] : {std::pair{&sender_, &receiver_}, std::pair{&receiver_, &sender_}}) {
        if (from->link.get_next_timeout() <= now_) from->link.poll(now_, *from);
        for (ByteVector& datagram : std::exchange(from->outbox, {})) {
          if (from == &sender_ && drop_count_ > 0) {
            --drop_count_;
          } else {
            to->link.receive_datagram(now_, {}, datagram, *to);
          }
        }
      }
      if (now_ == end_time) return;
    }
  }

  Instant now_;
  size_t drop_count_ = 0;
  PolicyLinkEnd sender_;
  PolicyLinkEnd receiver_;
  FixedPolicy& policy_ = static_cast<FixedPolicy&>(sender_.link.get_policy());
};

TEST_F(LinkDecisionTest, DuplicateIsRetransmittedButNeverCopied) {
  policy_.decision.repair.planning_slack.fill(kUnlimitedDuration);
  policy_.plan = {.copy_count = 2, .copy_spacing = 2ms};
  sender_.link.update_policy(now_);
  drop_count_ = 1;
  send_media(100, {.priority = 0, .is_duplicate = true});
  run_for(150ms);
  EXPECT_EQ(receiver_.received_count, 1);
  EXPECT_EQ(sender_.link.get_statistics().retransmitted_bytes, 100);
  EXPECT_EQ(sender_.link.get_statistics().redundant_bytes, 0);
  send_media(100);
  run_for(150ms);
  EXPECT_EQ(receiver_.received_count, 2);
  EXPECT_EQ(sender_.link.get_statistics().redundant_bytes, 200);
}

TEST_F(LinkDecisionTest, DeliveredCopyCancelsTheRetransmissionAndLaterCopies) {
  policy_.decision.repair.planning_slack.fill(kUnlimitedDuration);
  policy_.plan = {.copy_count = 3, .copy_spacing = 5ms};
  sender_.link.update_policy(now_);
  drop_count_ = 1;
  send_media(100);
  run_for(150ms);
  EXPECT_EQ(receiver_.received_count, 1);
  EXPECT_EQ(sender_.link.get_statistics().retransmitted_bytes, 0);
  EXPECT_EQ(sender_.link.get_statistics().redundant_bytes, 100);
}

TEST_F(LinkDecisionTest, AudioSharesADatagramWithVideoOnlyIfThePolicyAllowsIt) {
  const auto count_frame_datagrams = [this] {
    send_media(1000, {.priority = kVideo});
    send_media(100);
    sender_.link.poll(now_, sender_);
    const size_t datagram_count = sender_.outbox.size();
    run_for(50ms);
    return datagram_count;
  };
  EXPECT_EQ(count_frame_datagrams(), 1);
  policy_.decision.rate.separates_audio = true;
  sender_.link.update_policy(now_);
  EXPECT_EQ(count_frame_datagrams(), 2);
}

TEST_F(LinkDecisionTest, UnderLossABusyLinkSplitsOnlyVideoWithTimeForSeveralRetransmissions) {
  for (; now_ < Instant(300ms); run_for(1ms)) send_media(4000, {.priority = kVideo});
  policy_.decision.repair.splits_messages = false;
  sender_.link.update_policy(now_);
  for (const Duration slack : {0ms, 300ms}) {
    for (int index = 0; index < 2; ++index) {
      sender_.link.send_message(now_, {}, ByteVector(1000), {.priority = kVideo, .latest_departure = now_ + slack});
    }
    sender_.link.poll(now_, sender_);
    EXPECT_EQ(std::exchange(sender_.outbox, {}).front().size() > 1400, slack == 300ms);
  }
}

TEST_F(LinkDecisionTest, AudioBeyondTheBacklogBoundIsRefusedAndStillReported) {
  policy_.decision.rate = {.rate = DataRate::from_kbit_s(50), .max_audio_backlog_bytes = 250};
  sender_.link.update_policy(now_);
  for (const bool is_accepted : {true, true, true, false}) EXPECT_EQ(send_media(100), is_accepted);
  sender_.link.update_policy(now_);
  EXPECT_NEAR(policy_.offered_bytes, 430, 10);
}

TEST_F(LinkDecisionTest, InFlightBoundHoldsVideoButNotAudio) {
  policy_.decision.rate.max_unacknowledged_time = 5ms;
  sender_.link.update_policy(now_);
  send_media(100);
  run_for(10ms);
  send_media(100, {.priority = kVideo});
  send_media(100);
  run_for(10ms);
  EXPECT_EQ(receiver_.received_count, 2);
  run_for(kMaxAckDelay);
  EXPECT_EQ(receiver_.received_count, 3);
}

TEST_F(LinkDecisionTest, DeferredFeedbackIsSummedUntilALoss) {
  policy_.decision = {.update_interval = 1s, .deferred_feedback_tolerance = 5ms};
  sender_.link.update_policy(now_);
  for (int index = 0; index < 12; ++index) {
    EXPECT_TRUE(policy_.feedbacks.empty());
    drop_count_ = index == 10 ? 1 : 0;
    send_media(100);
    run_for(20ms);
  }
  ASSERT_EQ(policy_.feedbacks.size(), 1);
  EXPECT_EQ(policy_.feedbacks[0].delivered_datagrams, 11);
  EXPECT_EQ(policy_.feedbacks[0].lost_datagrams, 1);
}

TEST_F(LinkDecisionTest, FramePartsLeaveTogetherWithinTheWaitLimit) {
  for (const size_t part_count : {3, 8}) {
    const Instant start_time = now_;
    for (size_t index = 0; index < part_count; ++index) {
      EXPECT_EQ(receiver_.received_count, 0);
      send_media(1000, {.priority = kVideo, .is_frame_part = true});
      run_for(1ms);
    }
    run_for(std::min(kFramePartGap - 1ms, start_time + kMaxFrameWait - now_));
    EXPECT_EQ(std::exchange(receiver_.received_count, 0), part_count);
  }
}

TEST_F(LinkDecisionTest, VideoWaitsForAudioOnlyIfAudioIsExpectedSoon) {
  for (const auto& [audio_interval, waits] : {std::pair{60ms, false}, std::pair{20ms, true}}) {
    for (const Duration pause : {audio_interval, 5ms}) {
      send_media(100);
      run_for(pause);
    }
    receiver_.received_count = 0;
    send_media(1000, {.priority = kVideo, .deferrable = true});
    run_for(15ms);
    EXPECT_EQ(receiver_.received_count, waits ? 0 : 1);
    send_media(100);
    run_for(0ms);
    EXPECT_EQ(receiver_.received_count, 2);
    run_for(20ms);
  }
}

}  // namespace
}  // namespace wovenline
