#include "client/udp_throttle_detector.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

class UdpThrottleDetectorTest : public testing::Test {
 protected:
  UdpThrottleDetectorTest() { add_tls_sample(0s, false, false); }

  // Returns whether UDP is suspended.
  bool add_tls_sample(Duration time, bool is_call_degraded, bool has_stream_loss) {
    detector_.add_sample(Instant{time},
                         {.uses_tls = true, .is_call_degraded = is_call_degraded, .has_stream_loss = has_stream_loss});
    return detector_.is_udp_suspended(Instant{time});
  }

  // The call moves to UDP, which fails 3 s later, at `time`. Returns whether UDP is suspended.
  bool return_to_tls(Duration time, bool has_udp_trickle) {
    detector_.add_sample(Instant{time - 3s}, {});
    detector_.add_sample(Instant{time},
                         {.is_suspect = true, .last_receive_time = Instant{has_udp_trickle ? time : time - 1s}});
    return add_tls_sample(time, false, false);
  }

  UdpThrottleDetector detector_;
};

TEST_F(UdpThrottleDetectorTest, ThirdQuickReturnAfterAnOutageSuspendsTrials) {
  EXPECT_FALSE(add_tls_sample(0s, false, false));
  for (int index = 1; index < 4; ++index) EXPECT_EQ(return_to_tls(index * 6s, false), index == 3);
}

TEST_F(UdpThrottleDetectorTest, SuspensionEndsWhenTlsDegradesTheCallToo) {
  ASSERT_TRUE(return_to_tls(6s, true));
  add_tls_sample(10s, true, false);
  EXPECT_TRUE(add_tls_sample(20s, false, false));
  EXPECT_FALSE(add_tls_sample(21s, true, false));
}

TEST_F(UdpThrottleDetectorTest, SuspensionEndsOnlyWhenTheLossOfTlsLasts) {
  ASSERT_TRUE(return_to_tls(6s, true));
  add_tls_sample(7s, false, true);
  add_tls_sample(7500ms, false, false);
  EXPECT_TRUE(add_tls_sample(8s, false, true));
  EXPECT_FALSE(add_tls_sample(9s, false, true));
}

TEST_F(UdpThrottleDetectorTest, JitterWithWhichTheCallWasWholeEndsNoSuspension) {
  for (const Duration time : {2s, 3s}) add_tls_sample(time, false, true);
  ASSERT_TRUE(return_to_tls(6s, true));
  for (const Duration time : {7s, 30s}) EXPECT_TRUE(add_tls_sample(time, false, true));
}

TEST_F(UdpThrottleDetectorTest, DegradedCallRetriesThrottledUdpWithBackoff) {
  ASSERT_TRUE(return_to_tls(6s, true));
  ASSERT_FALSE(add_tls_sample(15s, true, false));
  ASSERT_TRUE(return_to_tls(20s, true));
  EXPECT_TRUE(add_tls_sample(50s, true, false));
  EXPECT_FALSE(add_tls_sample(53s, true, false));
}

}  // namespace
}  // namespace wovenline
