#include "link/rate/trunk/delivery_sampler.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

class DeliverySamplerTest : public testing::Test {
 protected:
  // Returns the greatest queue delay of the samples. delay includes the offset of the peer's clock.
  Duration measure_queue_delay(Duration duration, Duration delay, Duration round_trip_time) {
    Duration queue_delay{};
    for (const Instant end_time = send_time_ + duration; send_time_ < end_time; send_time_ += 20ms) {
      const Instant now = send_time_ + round_trip_time;
      sampler_.record_feedback(now,
                               {.delivered_datagrams = 1,
                                .delivered_bytes = 100,
                                .send_time = send_time_,
                                .peer_arrival_time = send_time_.time_since_epoch() + delay,
                                .round_trip_time = round_trip_time},
                               {});
      sampler_.finish_interval();
      for (const DeliverySample& sample : sampler_.take_samples(now))
        queue_delay = std::max(queue_delay, sample.queue_delay);
    }
    return queue_delay;
  }

 private:
  DeliverySampler sampler_;
  Instant send_time_{1h};
};

TEST_F(DeliverySamplerTest, StandstillOfTheLocalClockIsNoQueue) {
  measure_queue_delay(2s, 50ms, 100ms);
  for (const Duration delay : {350ms, 2350ms}) {
    measure_queue_delay(60ms, delay == 350ms ? 50ms : 350ms, 10ms);
    EXPECT_EQ(measure_queue_delay(2s, delay, 100ms), 0ms);
  }
  EXPECT_GE(measure_queue_delay(1s, 2430ms, 180ms), 70ms);
}

TEST_F(DeliverySamplerTest, QueueThatAppearsWithAStandstillIsMeasured) {
  measure_queue_delay(2s, 50ms, 100ms);
  EXPECT_NEAR(to_milliseconds(measure_queue_delay(1s, 450ms, 200ms)), 100, 5);
}

}  // namespace
}  // namespace wovenline
