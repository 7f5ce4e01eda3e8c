#include "link/congestion/load_shedder.h"

#include <gtest/gtest.h>

#include "link/congestion/tolerance.h"

namespace wovenline {
namespace {

// 64 flows of 100 kbit/s in each layer. Their senders stop a priority as soon as it is shed.
class LoadShedderTest : public testing::Test {
 protected:
  void run_for(Duration duration, std::optional<double> budget_mbit_s, Priority min_limit = 0) {
    for (const Instant end = now_ + duration; now_ < end;) {
      for (Priority priority = 0; priority < shedder_.get_limit(); priority += 4) {
        shedder_.record_offered_message(priority, 1250);
        shedder_.record_sent_bytes(1275);
      }
      now_ += 100ms;
      shedder_.update_rates(now_, 0, false, {});
      shedder_.update_limit(now_, budget_mbit_s ? std::optional(DataRate::from_mbit_s(*budget_mbit_s)) : std::nullopt,
                            min_limit);
    }
  }

  Instant now_;
  LoadShedder shedder_{LinkKind::kTrunk, now_};
};

TEST_F(LoadShedderTest, ShedsFromTheTopAndRemembersWhatSendersWithhold) {
  run_for(2s, std::nullopt);
  EXPECT_EQ(shedder_.get_limit(), kNoPriorityLimit);
  run_for(100ms, 17);
  const Priority limit = shedder_.get_limit();
  EXPECT_EQ(get_priority_layer(limit), Layer::kVideo1);
  run_for(3s, 17);
  EXPECT_EQ(shedder_.get_limit(), limit);
  EXPECT_NEAR(shedder_.get_offered_rate(kNoPriorityLimit).to_mbit_s(), 25.6, 1.5);
}

TEST_F(LoadShedderTest, AdmittedRateExcludesRememberedTraffic) {
  run_for(2s, std::nullopt);
  EXPECT_NEAR(shedder_.get_admitted_rate().to_mbit_s(), 25.6, 0.1);
  run_for(1s, 17);
  shedder_.update_rates(now_ + 100ms, 0, false, {});
  EXPECT_EQ(shedder_.get_admitted_rate(), DataRate());
  EXPECT_GT(shedder_.get_offered_rate(kNoPriorityLimit).to_mbit_s(), 5);
}

TEST_F(LoadShedderTest, IgnoresSmallChangesOfBudget) {
  run_for(2s, std::nullopt);
  run_for(1s, 17);
  const Priority limit = shedder_.get_limit();
  for (double budget_mbit_s : {18.0, 17.0, 18.0}) {
    run_for(1s, budget_mbit_s);
    EXPECT_EQ(shedder_.get_limit(), limit);
  }
  run_for(1s, 21);
  EXPECT_GT(shedder_.get_limit(), limit);
}

TEST_F(LoadShedderTest, ShedsAudioFromTheHighestRankUnlessProtected) {
  run_for(2s, std::nullopt);
  run_for(1s, 2, kEstablishedAudioLimit);
  EXPECT_EQ(shedder_.get_limit(), kEstablishedAudioLimit);
  run_for(1s, 2);
  EXPECT_NEAR(shedder_.get_offered_rate(shedder_.get_limit()).to_mbit_s(), 1.8, 0.1);
}

TEST(ToleranceTest, ProbeForOneLayerOutlastsLinksThatCarryTheLayerAbove) {
  const std::array<Priority, 4> worst_priorities{kOriginalAudioLimit - 1, make_priority(Layer::kVideo0, 255),
                                                 make_priority(Layer::kVideo1, 255),
                                                 make_priority(Layer::kVideo2, 255)};
  for (size_t index = 0; index + 1 < kLayerCount; ++index) {
    const Tolerance probe = get_probe_tolerance(worst_priorities[index], true, false);
    const Tolerance hold = get_hold_tolerance(make_priority(kAllLayers[index + 1], 0), true, false);
    EXPECT_GT(probe.delay.threshold, hold.delay.threshold + 3ms);
  }
}

}  // namespace
}  // namespace wovenline
