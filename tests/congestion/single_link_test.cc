// The controller inside a real Link, on the lab's network model.
#include <gtest/gtest.h>

#include "support/link_chain.h"

namespace wovenline {
namespace {

constexpr Duration kEventStart = 3s;
constexpr Duration kEventEnd = 13s;

struct LinkCase {
  std::string name;
  LinkKind kind;
  size_t call_count;
  std::string conditions;
  // The highest layer that fits, for a capacity.
  Layer top_layer = Layer::kVideo2;
};

void PrintTo(const LinkCase& link_case, std::ostream* stream) { *stream << link_case.name; }

// A link of 30 ms with three-layer calls, whose conditions apply from kEventStart to kEventEnd.
class SingleLinkTest : public testing::TestWithParam<LinkCase> {
 protected:
  SingleLinkTest() {
    chain_.add_calls(GetParam().call_count, {300, 500, 800});
    chain_.run_for(kEventStart);
    chain_.set_conditions("until_s = 10\n" + GetParam().conditions);
  }

  // Returns how often the priority limit changed.
  int run_until(Duration end) {
    int change_count = 0;
    while (chain_.get_time() < end) {
      const Priority limit = chain_.get_link().get_priority_limit();
      chain_.run_for(20ms);
      change_count += chain_.get_link().get_priority_limit() != limit ? 1 : 0;
    }
    return change_count;
  }

  double get_on_time_percent(Layer layer, Duration begin, Duration end) const {
    return chain_.count_deliveries(layer, begin, end).get_on_time_percent();
  }

  LinkChain chain_{{.hops = {{.kind = GetParam().kind}}}};
};

using UncongestedLinkTest = SingleLinkTest;

TEST_P(UncongestedLinkTest, SetsNoLimit) {
  EXPECT_EQ(run_until(kEventEnd + 1s), 0);
  EXPECT_FALSE(chain_.get_link().get_statistics().capacity);
  EXPECT_GE(get_on_time_percent(Layer::kVideo2, kEventStart, kEventEnd), 95);
}

INSTANTIATE_TEST_SUITE_P(
    Conditions, UncongestedLinkTest,
    testing::Values(LinkCase{"AccessLoss", LinkKind::kAccess, 1, "loss_percent = 15"},
                    LinkCase{"AccessHeavyLoss", LinkKind::kAccess, 1, "loss_percent = 30"},
                    LinkCase{"AccessBursts", LinkKind::kAccess, 1, "loss_percent = 5\nburst_ms = 20\njitter_ms = 20"},
                    LinkCase{"AccessJitter", LinkKind::kAccess, 1, "jitter_ms = 40"},
                    LinkCase{"AccessLongerPath", LinkKind::kAccess, 1, "delay_ms = 130"},
                    LinkCase{"TrunkHeavyLoss", LinkKind::kTrunk, 15, "loss_percent = 30"},
                    LinkCase{"TrunkBursts", LinkKind::kTrunk, 15, "loss_percent = 15\nburst_ms = 20"},
                    LinkCase{"TrunkJitter", LinkKind::kTrunk, 15, "jitter_ms = 40\nreorder_percent = 5"},
                    LinkCase{"TrunkLongerLossyPath", LinkKind::kTrunk, 15, "delay_ms = 90\nloss_percent = 15"}),
    testing::PrintToStringParamName());

using BottleneckTest = SingleLinkTest;

TEST_P(BottleneckTest, KeepsAudioShedsFromTheTopAndRecovers) {
  run_until(kEventStart + 4s);
  EXPECT_LE(run_until(kEventEnd), 6);
  run_until(kEventEnd + 5s);
  EXPECT_EQ(chain_.get_link().get_priority_limit(), kNoPriorityLimit);
  run_until(kEventEnd + 7s);

  for (Duration begin = kEventStart; begin < kEventEnd; begin += 5s) {
    EXPECT_GE(get_on_time_percent(Layer::kAudio, begin, begin + 5s), 98);
  }
  EXPECT_GE(get_on_time_percent(GetParam().top_layer, kEventStart + 4s, kEventEnd), 97);
  EXPECT_GE(get_on_time_percent(Layer::kVideo2, kEventEnd + 5s, kEventEnd + 6s), 99);
}

INSTANTIATE_TEST_SUITE_P(
    Conditions, BottleneckTest,
    testing::Values(
        LinkCase{"AccessLongQueue", LinkKind::kAccess, 1, "capacity_mbit_s = 0.7\nqueue_ms = 400", Layer::kVideo0},
        LinkCase{"AccessTenth", LinkKind::kAccess, 1, "capacity_mbit_s = 0.19\nqueue_ms = 200", Layer::kAudio},
        LinkCase{"AccessPolicerAboveMeanRate", LinkKind::kAccess, 1, "capacity_mbit_s = 4\nqueue_ms = 0"},
        LinkCase{"AccessSmallPolicer", LinkKind::kAccess, 1, "capacity_mbit_s = 0.4\nqueue_ms = 0", Layer::kAudio},
        LinkCase{"TrunkLongQueue", LinkKind::kTrunk, 20, "capacity_mbit_s = 26\nqueue_ms = 300", Layer::kVideo1},
        LinkCase{"TrunkShortQueue", LinkKind::kTrunk, 20, "capacity_mbit_s = 14\nqueue_ms = 10", Layer::kVideo0},
        LinkCase{"TrunkLossyQueue", LinkKind::kTrunk, 20, "capacity_mbit_s = 14\nloss_percent = 10", Layer::kVideo0},
        LinkCase{"TrunkTenth", LinkKind::kTrunk, 20, "capacity_mbit_s = 3.7", Layer::kAudio},
        LinkCase{"TrunkTenthPolicer", LinkKind::kTrunk, 20, "capacity_mbit_s = 3.7\nqueue_ms = 0", Layer::kAudio}),
    testing::PrintToStringParamName());

// A late host holds datagrams for varying times, and then releases them at once.
TEST(CapacityTest, IsNotLoweredByRecurringStalls) {
  LinkChain chain({});
  chain.add_calls(5, {300, 500, 800});
  chain.run_for(2s);
  for (int stall = 0; stall < 20; ++stall) {
    for (const int delay_ms : {55, 80, 110}) {
      chain.set_conditions("delay_ms = " + std::to_string(delay_ms));
      chain.run_for(30ms);
    }
    chain.set_conditions("delay_ms = 30");
    chain.run_for(300ms);
  }
  chain.run_for(1s);
  EXPECT_EQ(chain.count_deliveries(Layer::kAudio, 0s, 10s).get_on_time_percent(), 100);
  // The first stall is taken for a queue, and video returns while the others go on.
  EXPECT_GE(chain.count_deliveries(Layer::kVideo2, 6s, 10s).get_on_time_percent(), 99);
}

TEST(CapacityTest, IsFoundOnAPathThatGrewByLessThanTheDelayThreshold) {
  LinkChain chain({.hops = {{.kind = LinkKind::kAccess}}});
  chain.add_calls(1, {300, 500, 800});
  chain.run_for(1s);
  chain.set_conditions("delay_ms = 48");
  chain.set_conditions("until_s = 2\ncapacity_mbit_s = 0.2");
  chain.run_for(9s);
  EXPECT_EQ(chain.get_link().get_priority_limit(), kNoPriorityLimit);
}

TEST(CapacityTest, IsMeasuredWithoutAmplificationAndForgottenAfterRecovery) {
  LinkChain chain({});
  chain.add_flows(4, {300, 500, 800}, LinkDirection::kForward);
  chain.set_conditions("until_s = 10\ncapacity_mbit_s = 5");
  chain.run_for(10s);
  const LinkStatistics statistics = chain.get_link().get_statistics();
  EXPECT_NEAR(statistics.capacity.value_or(DataRate()).to_mbit_s(), 5, 0.5);
  EXPECT_LT(DataRate::from_bytes(statistics.sent_bytes, 10s).to_mbit_s(), 5.25);
  chain.run_for(5s);
  EXPECT_FALSE(chain.get_link().get_statistics().capacity);
}

}  // namespace
}  // namespace wovenline
