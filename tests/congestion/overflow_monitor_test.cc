#include "link/congestion/overflow_monitor.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr Duration kThreshold = 33ms;

class OverflowMonitorTest : public testing::Test {
 protected:
  // Adds 1 s of feedback in which every 10 ms four datagrams of 500 bytes arrive and lost_count of lost_size are lost.
  void add_feedback(Duration queue_delay, double lost_count, double lost_size) {
    for (int index = 0; index < 100; ++index) {
      now_ += 10ms;
      const DeliverySpan span{.feedback_count = 1,
                              .delivered_count = 4,
                              .lost_count = lost_count,
                              .delivered_bytes = 2000,
                              .lost_bytes = lost_count * lost_size,
                              .send_duration = 10ms,
                              .arrival_duration = 10ms};
      LinkFeedback feedback{};
      feedback.send_time = now_;
      feedback.peer_arrival_time = now_.time_since_epoch() + 30ms + queue_delay;
      delay_.add_sample(feedback, span, {.threshold = kThreshold});
      monitor_.add_sample(span);
      monitor_.update_queue_length(now_, delay_, /*random_loss_fraction=*/0);
    }
  }

  Instant now_{1s};
  DelayMonitor delay_;
  OverflowMonitor monitor_;
};

TEST_F(OverflowMonitorTest, ReportsSizeBiasOnlyIfLostDatagramsAreLarger) {
  add_feedback(0ms, 1, 500);
  EXPECT_FALSE(monitor_.has_size_bias());
  add_feedback(0ms, 1, 1200);
  EXPECT_TRUE(monitor_.has_size_bias());
  add_feedback(0ms, 0, 0);
  EXPECT_FALSE(monitor_.has_size_bias());
}

TEST_F(OverflowMonitorTest, LowersThresholdBelowShortQueueUntilMemoryExpires) {
  add_feedback(0ms, 0, 0);
  add_feedback(20ms, 1, 1200);
  EXPECT_LT(monitor_.scale_threshold(now_, kThreshold), 20ms);
  EXPECT_EQ(monitor_.scale_threshold(now_ + 31s, kThreshold), kThreshold);
}

TEST_F(OverflowMonitorTest, KeepsThresholdForLossWithoutDelayAndDelayWithoutLoss) {
  add_feedback(0ms, 1, 1200);
  add_feedback(0ms, 0, 0);
  add_feedback(20ms, 0, 0);
  EXPECT_EQ(monitor_.scale_threshold(now_, kThreshold), kThreshold);
}

}  // namespace
}  // namespace wovenline
