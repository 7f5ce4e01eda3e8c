#include "client/encoder_response.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

class EncoderResponseTest : public testing::Test {
 protected:
  // The admitted rate is 800 kbit/s.
  void run_encoder(Duration duration, double target_kbit_s, double encoder_kbit_s) {
    constexpr Duration kInterval = 20ms;
    for (const Instant end_time = now + duration; now < end_time; now += kInterval) {
      response.record_target(now, DataRate::from_kbit_s(800), DataRate::from_kbit_s(target_kbit_s));
      response.record_offered_bytes(static_cast<size_t>(DataRate::from_kbit_s(encoder_kbit_s).get_bytes_in(kInterval)));
    }
  }

  EncoderResponse response;
  Instant now;
};

TEST_F(EncoderResponseTest, IsAdaptiveOnlyAfterFollowingAReducedTarget) {
  run_encoder(10s, 800, 800);
  EXPECT_FALSE(response.is_adaptive());
  run_encoder(1s, 400, 400);
  EXPECT_TRUE(response.is_adaptive());
  run_encoder(60s, 800, 800);
  EXPECT_TRUE(response.is_adaptive());
}

TEST_F(EncoderResponseTest, IsNotAdaptiveWhileIgnoringTheTarget) {
  run_encoder(5s, 400, 800);
  EXPECT_FALSE(response.is_adaptive());
  run_encoder(30s, 400, 400);
  EXPECT_TRUE(response.is_adaptive());
  run_encoder(30s, 400, 800);
  EXPECT_FALSE(response.is_adaptive());
}

}  // namespace
}  // namespace wovenline
