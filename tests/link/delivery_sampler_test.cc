#include "link/rate/delivery_sampler.h"

#include <gtest/gtest.h>

#include "link/frames.h"

namespace wovenline {
namespace {

constexpr Duration kTimestampPeriod = kArrivalTimeUnit * (1 << 16);

// Returns the queue delay that sampler reports after 100 ms of feedback, in milliseconds.
double measure_queue_delay(DeliverySampler& sampler, Instant start_time, Duration clock_offset, Duration queue_delay) {
  for (Instant time = start_time; time < start_time + 100ms; time += 10ms) {
    sampler.record_feedback(time + 80ms + queue_delay,
                            {.delivered_datagrams = 1,
                             .delivered_bytes = 200,
                             .send_time = time,
                             .peer_arrival_time = time.time_since_epoch() + clock_offset + queue_delay,
                             .round_trip_time = 80ms + queue_delay},
                            DataRate::from_kbit_s(160));
  }
  sampler.finish_interval();
  return to_seconds(sampler.take_samples(start_time + 300ms).back().queue_delay) * 1000;
}

double measure_queue_delay_after_redial(Duration clock_offset) {
  DeliverySampler first;
  measure_queue_delay(first, Instant{100s}, 0ms, 0ms);
  // Of two simultaneous dials, one is replaced before its first acknowledgement.
  DeliverySampler unused;
  unused.inherit_base_delay(first);
  DeliverySampler sampler;
  sampler.inherit_base_delay(unused);
  return measure_queue_delay(sampler, Instant{101s}, clock_offset, 90ms);
}

TEST(DeliverySamplerTest, SessionThatOpensInAQueueMeasuresIt) {
  for (const int wrap_count : {-3, 0, 2})
    EXPECT_NEAR(measure_queue_delay_after_redial(wrap_count * kTimestampPeriod), 90, 1) << wrap_count;
}

TEST(DeliverySamplerTest, NewClockOfThePeerIsNoQueue) {
  for (const Duration clock_offset : {300ms, -300ms}) EXPECT_EQ(measure_queue_delay_after_redial(clock_offset), 0);
}

}  // namespace
}  // namespace wovenline
