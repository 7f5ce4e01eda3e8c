#include "relay/bottleneck_exchange.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr LaneKey kEastLane{.neighbour = 10};
constexpr LaneKey kOtherEastLane{.neighbour = 11};
constexpr LaneKey kWestLane{.neighbour = 20};
constexpr RelayId kLocalRelay = 2;
constexpr BottleneckSummary kCongested{.has_bottleneck = true};
constexpr BottleneckSummary kCarryingVideo{.carries_video = true};

class BottleneckExchangeTest : public testing::Test, public BottleneckOutput {
 protected:
  BottleneckExchangeTest() {
    exchange_.update_lane(now_, "east", kEastLane, kCarryingVideo);
    exchange_.update_lane(now_, "east", kOtherEastLane, {});
    exchange_.update_lane(now_, "west", kWestLane, {});
  }

  void send_to_own_region(const BottleneckMessage& message) override { sent_messages_.push_back(message); }
  void apply_summary(LaneKey lane, const BottleneckSummary& summary) override { applied_summaries_[lane] = summary; }

  // Returns the first timeout after duration.
  Instant run_for(Duration duration) {
    const Instant end_time = now_ + duration;
    Instant timeout = exchange_.poll(now_, *this);
    for (; timeout <= end_time; timeout = exchange_.poll(now_, *this)) now_ = timeout;
    now_ = end_time;
    return timeout;
  }

  Instant now_{1h};
  BottleneckExchange exchange_;
  std::vector<BottleneckMessage> sent_messages_;
  std::map<LaneKey, BottleneckSummary> applied_summaries_;
};

TEST_F(BottleneckExchangeTest, IsSilentWithoutABottleneck) {
  EXPECT_EQ(run_for(5s), kNever);
  EXPECT_TRUE(sent_messages_.empty());
  EXPECT_TRUE(applied_summaries_.empty());
}

TEST_F(BottleneckExchangeTest, BottleneckOfOneLaneReachesOnlyTheLanesToThatRegion) {
  exchange_.update_lane(now_, "east", kOtherEastLane, kCongested);
  run_for(0s);
  const BottleneckSummary expected{.has_bottleneck = true, .carries_video = true};
  EXPECT_EQ(applied_summaries_,
            (std::map<LaneKey, BottleneckSummary>{{kEastLane, expected}, {kOtherEastLane, expected}}));
  ASSERT_EQ(sent_messages_.size(), 1);
  EXPECT_EQ(sent_messages_[0].summary, expected);
}

TEST_F(BottleneckExchangeTest, AnswersAnotherRelayWithItsOwnLanesOnly) {
  exchange_.receive_message(now_, "east", kLocalRelay, {kEastLane.neighbour, kCongested});
  run_for(0s);
  EXPECT_TRUE(applied_summaries_.at(kOtherEastLane).has_bottleneck);
  ASSERT_EQ(sent_messages_.size(), 1);
  EXPECT_EQ(sent_messages_[0].summary, kCarryingVideo);
}

TEST_F(BottleneckExchangeTest, SummaryOfASilentRelayExpires) {
  exchange_.receive_message(now_, "east", kLocalRelay, {kEastLane.neighbour, kCongested});
  EXPECT_EQ(run_for(2 * kBottleneckSummaryLifetime), kNever);
  EXPECT_FALSE(applied_summaries_.at(kEastLane).has_bottleneck);
}

TEST_F(BottleneckExchangeTest, ClosedLaneNoLongerCounts) {
  exchange_.update_lane(now_, "east", kOtherEastLane, kCongested);
  run_for(0s);
  exchange_.remove_lane(kOtherEastLane);
  EXPECT_EQ(run_for(kBottleneckSummaryLifetime), kNever);
  EXPECT_EQ(applied_summaries_.at(kEastLane), kCarryingVideo);
}

}  // namespace
}  // namespace wovenline
