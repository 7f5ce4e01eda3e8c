#include "link/congestion/queue_length_estimator.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr Duration kThreshold = 33ms;

class QueueLengthEstimatorTest : public testing::Test {
 protected:
  // Adds 1 s of feedback, all of it with overflow.
  void add_feedback(Duration queue_delay) {
    for (int index = 0; index < 100; ++index) {
      now_ += 10ms;
      LinkFeedback feedback{};
      feedback.send_time = now_;
      feedback.peer_arrival_time = now_.time_since_epoch() + 30ms + queue_delay;
      delay_.add_sample(feedback, {.feedback_count = 1, .send_duration = 10ms}, {.threshold = kThreshold});
      estimator_.record_overflow(now_, delay_);
    }
  }

  Instant now_{1s};
  DelayMonitor delay_;
  QueueLengthEstimator estimator_;
};

TEST_F(QueueLengthEstimatorTest, LowersThresholdBelowShortQueueUntilMemoryExpires) {
  add_feedback(0ms);
  add_feedback(20ms);
  EXPECT_LT(estimator_.scale_threshold(now_, kThreshold), 20ms);
  EXPECT_EQ(estimator_.scale_threshold(now_ + 31s, kThreshold), kThreshold);
}

TEST_F(QueueLengthEstimatorTest, KeepsThresholdForPolicerAndLongQueue) {
  add_feedback(0ms);
  EXPECT_EQ(estimator_.scale_threshold(now_, kThreshold), kThreshold);
  add_feedback(60ms);
  EXPECT_EQ(estimator_.scale_threshold(now_, kThreshold), kThreshold);
}

}  // namespace
}  // namespace wovenline
