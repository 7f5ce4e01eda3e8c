#include "link/rate/access/overload_limiter.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

// K911. A link that takes over a call has averaged only a part of its audio when the first loss starts a test.
TEST(OverloadLimiterTest, LimitHoldsAudioThatWasMeasuredAfterTheTestBegan) {
  OverloadLimiter limiter;
  const DeliveryHistory history;
  const QueueClassifier queue;
  AccessDemand demand{.speech_rate = DataRate::from_kbit_s(40), .carried_video_rate = DataRate::from_kbit_s(300)};
  Instant now{10s};
  const auto record_sample = [&](uint32_t lost_bytes) {
    now += 30ms;
    limiter.record_feedback({.delivered_bytes = 180, .lost_bytes = lost_bytes, .send_time = now},
                            {.now = now, .history = history, .demand = demand}, queue);
  };
  for (int index = 0; index < 20 && !limiter.is_testing(); ++index) record_sample(1000);
  ASSERT_TRUE(limiter.is_testing());

  demand.speech_rate = DataRate::from_kbit_s(85);
  for (int index = 0; index < 50 && limiter.is_testing(); ++index) record_sample(0);
  ASSERT_FALSE(limiter.is_testing());
  EXPECT_GE(limiter.get_limit(), demand.speech_rate);
}

}  // namespace
}  // namespace wovenline
