#include "relay/packet_rate_budget.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

// Audio takes 1,000 datagrams a second, and each video layer as many.
class PacketRateBudgetTest : public testing::Test {
 protected:
  // Returns the number of seconds in which the host dropped packets.
  int run_for(Duration duration, double host_rate, bool are_callers_lossy = false, bool are_trunks_lossy = false) {
    int excess_count = 0;
    for (const Instant end_time = now + duration; now < end_time; now += kHostLossInterval) {
      const double rate = 1000.0 * budget.get_limit() / kRanksPerLayer;
      const bool has_excess = rate > host_rate;
      excess_count += has_excess ? 1 : 0;
      budget.record_sample(now, {std::min(rate, host_rate),
                                 {10, has_excess || are_callers_lossy ? 10U : 1U},
                                 {2, has_excess || are_trunks_lossy ? 2U : 0U}});
    }
    return excess_count;
  }

  static constexpr double kUnlimitedRate = 1e9;
  PacketRateBudget budget;
  Instant now;
};

TEST_F(PacketRateBudgetTest, StaysBelowAHostsLimitAndFollowsItsEnd) {
  EXPECT_LE(run_for(30s, 2800), 3);
  EXPECT_EQ(run_for(30s, 2800), 0);
  EXPECT_GE(budget.get_limit(), make_priority(Layer::kVideo0, 200));
  EXPECT_LE(run_for(10min, 2800), 8);
  run_for(2min, kUnlimitedRate);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
}

TEST_F(PacketRateBudgetTest, IgnoresLossOfOneKindOfLinkAndOneLossySecond) {
  run_for(3s, kUnlimitedRate, true, false);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
  run_for(3s, kUnlimitedRate, false, true);
  run_for(1s, kUnlimitedRate, true, true);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
}

TEST_F(PacketRateBudgetTest, RestoresVideoIfTheLossDoesNotDependOnTheRate) {
  run_for(2s, kUnlimitedRate, true, true);
  EXPECT_EQ(budget.get_limit(), kAllAudioLimit);
  run_for(2s, kUnlimitedRate, true, true);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
  run_for(50s, kUnlimitedRate, true, true);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
}

TEST_F(PacketRateBudgetTest, RestoresVideoAfterLossThatEndedByItself) {
  run_for(2s, kUnlimitedRate, true, true);
  run_for(6s, kUnlimitedRate);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
}

TEST_F(PacketRateBudgetTest, KeepsVideoOffWhileAudioAloneExceedsTheLimit) {
  run_for(2min, 900);
  EXPECT_EQ(budget.get_limit(), kAllAudioLimit);
}

}  // namespace
}  // namespace wovenline
