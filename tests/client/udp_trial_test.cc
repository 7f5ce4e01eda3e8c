#include "client/udp_trial.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

TEST(UdpTrialTest, ThirdQuickReturnAfterAnOutageSuspendsTrials) {
  UdpTrial trial;
  for (int index = 0; index < 4; ++index) {
    const Instant time{index * 6s};
    trial.record_new_link(time, true, false);
    EXPECT_EQ(trial.is_suspended(time), index == 3);
    trial.record_new_link(time + 3s, false, true);
  }
}

TEST(UdpTrialTest, SuspensionEndsWhenTlsDegradesTheCallToo) {
  UdpTrial trial;
  trial.record_new_link(Instant{0s}, true, false);
  trial.record_new_link(Instant{3s}, false, true);
  trial.record_new_link(Instant{6s}, true, true);
  trial.run_maintenance(Instant{10s}, true, false);
  trial.run_maintenance(Instant{20s}, false, false);
  EXPECT_TRUE(trial.is_suspended(Instant{20s}));
  trial.run_maintenance(Instant{21s}, true, false);
  EXPECT_FALSE(trial.is_suspended(Instant{21s}));
}

TEST(UdpTrialTest, SuspensionEndsOnlyWhenTheLossOfTlsLasts) {
  UdpTrial trial;
  for (const bool uses_tls : {true, false, true}) trial.record_new_link(Instant{}, uses_tls, true);
  ASSERT_TRUE(trial.is_suspended(Instant{1s}));
  trial.run_maintenance(Instant{1s}, false, true);
  trial.run_maintenance(Instant{1500ms}, false, false);
  trial.run_maintenance(Instant{2s}, false, true);
  EXPECT_TRUE(trial.is_suspended(Instant{2s}));
  trial.run_maintenance(Instant{3s}, false, true);
  EXPECT_FALSE(trial.is_suspended(Instant{3s}));
}

}  // namespace
}  // namespace wovenline
