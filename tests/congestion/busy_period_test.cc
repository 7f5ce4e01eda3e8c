#include "link/congestion/busy_period.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

class BusyPeriodTest : public testing::Test {
 protected:
  BusyPeriodTest() {
    for (int index = 0; index < 10; ++index) add_feedback(10ms, 10ms);
  }

  // One datagram of 1,000 bytes arrived, after lost_count others.
  void add_feedback(Duration send_duration, Duration arrival_duration, int lost_count = 0) {
    feedback_.send_time += send_duration;
    feedback_.peer_arrival_time += arrival_duration;
    const DeliverySpan span{.feedback_count = 1,
                            .delivered_count = 1,
                            .lost_count = static_cast<double>(lost_count),
                            .delivered_bytes = 1000,
                            .lost_bytes = 1000.0 * lost_count,
                            .send_duration = send_duration,
                            .arrival_duration = arrival_duration};
    delay_.add_sample(feedback_, span, {.threshold = 22ms}, DataRate::from_mbit_s(2));
    period_.add_sample(span, delay_);
  }

  LinkFeedback feedback_;
  DelayMonitor delay_;
  BusyPeriod period_;
};

TEST_F(BusyPeriodTest, MeasuresTheRateOfAGrowingQueue) {
  for (int index = 0; index < 8; ++index) add_feedback(4ms, 20ms);
  ASSERT_NE(period_.get_span(), nullptr);
  EXPECT_NEAR(period_.get_span()->get_throughput(0).to_mbit_s(), 0.4, 0.01);
}

TEST_F(BusyPeriodTest, MeasuresTheRateOfAnOverflowingQueue) {
  add_feedback(1ms, 41ms);
  for (int index = 0; index < 5; ++index) add_feedback(20ms, 20ms, 4);
  ASSERT_NE(period_.get_span(), nullptr);
  EXPECT_NEAR(period_.get_span()->get_throughput(0).to_mbit_s(), 0.4, 0.01);
}

TEST_F(BusyPeriodTest, IgnoresALongerAndLossierPath) {
  add_feedback(10ms, 130ms);
  for (int index = 0; index < 100; ++index) {
    add_feedback(10ms, 10ms, index % 3 == 0 ? 1 : 0);
    ASSERT_EQ(period_.get_span(), nullptr);
  }
}

}  // namespace
}  // namespace wovenline
