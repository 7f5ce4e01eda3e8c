#include "relay/packet_rate_budget.h"

#include <gtest/gtest.h>

#include <utility>

namespace wovenline {
namespace {

// Audio takes 1,000 datagrams a second, and each video layer layer_rate.
class PacketRateBudgetTest : public testing::Test {
 protected:
  // Returns the number of seconds in which the host dropped packets.
  int64_t run_for(Duration duration, double host_rate, bool are_callers_lossy = false, bool are_trunks_lossy = false) {
    Duration excess_duration{};
    for (const Instant end_time = now + duration; now < end_time; now += kHostLossInterval) {
      const double rate = 1000 + layer_rate * (budget.get_limit() - kAllAudioLimit) / kRanksPerLayer;
      const bool has_excess = rate > host_rate;
      excess_duration += has_excess ? kHostLossInterval : 0s;
      const auto count_lost_datagrams = [&](bool has_random_loss) {
        return static_cast<uint64_t>(1000 * std::max(1 - host_rate / rate, has_random_loss ? random_loss_fraction : 0));
      };
      budget.record_sample(
          now, {std::min(rate, host_rate),
                {10, has_excess || are_callers_lossy ? 10U : 1U, 1000, count_lost_datagrams(are_callers_lossy)},
                {2, has_excess || are_trunks_lossy ? 2U : 0U, 1000, count_lost_datagrams(are_trunks_lossy)}});
    }
    return std::chrono::ceil<std::chrono::seconds>(excess_duration).count();
  }

  static constexpr double kUnlimitedRate = 1e9;
  PacketRateBudget budget;
  Instant now;
  double layer_rate = 1000;
  double random_loss_fraction = 0.25;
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

TEST_F(PacketRateBudgetTest, FindsALimitThatSomeCallersDoNotShow) {
  run_for(1s, kUnlimitedRate);
  for (int index = 0; index < 2; ++index, now += kHostLossInterval)
    budget.record_sample(now, {.datagram_rate = 2800, .callers = {8, 5, 1000, 100}, .trunks = {1, 1, 1000, 500}});
  EXPECT_EQ(budget.get_limit(), kAllAudioLimit);
}

TEST_F(PacketRateBudgetTest, FindsALimitWithOneCaller) {
  run_for(1s, kUnlimitedRate);
  for (int index = 0; index < 2; ++index, now += kHostLossInterval)
    budget.record_sample(now, {.datagram_rate = 1300, .callers = {1, 1, 100, 50}, .trunks = {1, 1, 100, 30}});
  EXPECT_EQ(budget.get_limit(), kAllAudioLimit);
}

TEST_F(PacketRateBudgetTest, IgnoresTheLossesOfOneOutage) {
  const HostSample lossy_sample{4000, {8, 8, 500, 300}, {1, 1, 500, 300}};
  run_for(1s, kUnlimitedRate);
  for (const HostSample& sample : {HostSample{}, lossy_sample, lossy_sample})
    budget.record_sample(std::exchange(now, now + kHostLossInterval), sample);
  for (int index = 0; index < 10; ++index) {
    run_for(kHostLossInterval, kUnlimitedRate);
    ASSERT_EQ(budget.get_limit(), kNoPriorityLimit) << index;
  }
}

TEST_F(PacketRateBudgetTest, KeepsVideoUnderLossThatRepairIsDesignedFor) {
  random_loss_fraction = 0.15;
  for (int index = 0; index < 100; ++index) {
    run_for(kHostLossInterval, kUnlimitedRate, true, true);
    ASSERT_EQ(budget.get_limit(), kNoPriorityLimit) << index;
  }
}

TEST_F(PacketRateBudgetTest, TwoBurstsOfSevereLossConfirmNoLimit) {
  random_loss_fraction = 0.5;
  for (int index = 0; index < 2; ++index) {
    run_for(5s, kUnlimitedRate);
    run_for(600ms, kUnlimitedRate, true, true);
    EXPECT_EQ(budget.get_limit(), kAllAudioLimit);
    run_for(7s, kUnlimitedRate);
    EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
  }
}

TEST_F(PacketRateBudgetTest, RestoresVideoIfTheLossDoesNotDependOnTheRate) {
  run_for(2s, kUnlimitedRate, true, true);
  EXPECT_EQ(budget.get_limit(), kAllAudioLimit);
  run_for(2s, kUnlimitedRate, true, true);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
  run_for(50s, kUnlimitedRate, true, true);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
}

TEST_F(PacketRateBudgetTest, LastingRandomLossStopsVideoOfALowRateOnlyOnce) {
  layer_rate = 50;
  run_for(4s, kUnlimitedRate, true, true);
  for (int second = 0; second < 300; ++second) {
    ASSERT_EQ(budget.get_limit(), kNoPriorityLimit) << second;
    run_for(1s, kUnlimitedRate, true, true);
  }
}

TEST_F(PacketRateBudgetTest, FindsALimitThatBeginsDuringRandomLoss) {
  run_for(10s, kUnlimitedRate, true, true);
  run_for(2s, 2000, true, true);
  EXPECT_EQ(budget.get_limit(), kAllAudioLimit);
}

TEST_F(PacketRateBudgetTest, RestoresVideoIfRandomLossFellByChanceWhenItStopped) {
  layer_rate = 50;
  random_loss_fraction = 0.3;
  run_for(2s, kUnlimitedRate, true, true);
  random_loss_fraction = 0.1;
  run_for(65s, kUnlimitedRate, true, true);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
}

TEST_F(PacketRateBudgetTest, RestoresVideoAfterLossThatEndedByItself) {
  run_for(2s, kUnlimitedRate, true, true);
  run_for(6s, kUnlimitedRate);
  EXPECT_EQ(budget.get_limit(), kNoPriorityLimit);
}

TEST_F(PacketRateBudgetTest, KeepsVideoOffWhileTheRepairOfAudioHoldsTheHostAtItsLimit) {
  run_for(1s, kUnlimitedRate);
  for (int index = 0; index < 100; ++index, now += kHostLossInterval) {
    budget.record_sample(now, {2000, {8, 8, 300, 150}, {3, 3, 100, 40}});
    ASSERT_EQ(budget.get_limit(), index == 0 ? kNoPriorityLimit : kAllAudioLimit) << index;
  }
}

TEST_F(PacketRateBudgetTest, KeepsVideoOffWhileAudioAloneExceedsTheLimit) {
  run_for(2min, 900);
  EXPECT_EQ(budget.get_limit(), kAllAudioLimit);
}

}  // namespace
}  // namespace wovenline
