// The controller alone, against a model of one direction of a last mile.
#include "link/rate/access_rate_controller.h"

#include <gtest/gtest.h>

#include <deque>

namespace wovenline {
namespace {

constexpr DataRate kEssentialRate = DataRate::from_kbit_s(90);

// A tail-drop queue, then random loss, delay and jitter. The sender offers audio and video as far as the rate allows.
class AccessRateControllerTest : public testing::Test {
 protected:
  struct Datagram {
    Instant send_time;
    Instant arrival_time;
    uint32_t size;
    bool is_lost;
  };

  // Returns the longest queue delay in that time.
  Duration run_for(Duration duration) {
    Duration max_queue_delay{};
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      deliver_feedback();
      rate_ = controller_.update_rate(now_,
                                      {.essential_rate = kEssentialRate,
                                       .peak_essential_rate = kEssentialRate,
                                       .video_rate = video_rate_,
                                       .carried_video_rate = video_rate_},
                                      bytes_in_flight_);
      DataRate send_rate = rate_.is_probing ? rate_.pacing_rate : kEssentialRate + video_rate_;
      if (rate_.pacing_rate > DataRate()) send_rate = std::min(send_rate, rate_.pacing_rate);
      const auto size = static_cast<uint32_t>(std::clamp(send_rate.get_bytes_in(10ms), 200.0, 1200.0));
      for (credit_bytes_ += send_rate.get_bytes_in(1ms); credit_bytes_ >= size; credit_bytes_ -= size)
        send_datagram(size);
      max_queue_delay = std::max(max_queue_delay, busy_end_time_ - now_);
    }
    return max_queue_delay;
  }

  double get_capacity_kbit_s() const { return controller_.get_capacity().value_or(DataRate()).to_kbit_s(); }

  DataRate video_rate_ = DataRate::from_kbit_s(1600);
  DataRate capacity_ = DataRate::from_mbit_s(20);
  Duration queue_limit_ = 300ms;
  Duration delay_ = 30ms;
  Duration jitter_ = 5ms;
  double loss_fraction_ = 0;
  Instant now_{10s};
  Instant busy_end_time_;
  AccessRate rate_;
  AccessRateController controller_{1};

 private:
  void send_datagram(uint32_t size) {
    const Instant finish_time = std::max(busy_end_time_, now_) + capacity_.get_time_for(size);
    const bool is_dropped = finish_time - now_ > queue_limit_;
    if (!is_dropped) {
      busy_end_time_ = finish_time;
      last_arrival_time_ = std::max(last_arrival_time_, finish_time + delay_ + random_.draw_duration(0ms, jitter_));
    }
    in_flight_.push_back({now_, last_arrival_time_, size, is_dropped || random_.draw_chance(loss_fraction_)});
    bytes_in_flight_ += size;
  }

  // Every 20 ms, an acknowledgement arrives after a constant delay.
  void deliver_feedback() {
    if (now_.time_since_epoch() % 20ms != 0ms) return;
    for (; !in_flight_.empty() && in_flight_.front().arrival_time + 30ms <= now_; in_flight_.pop_front()) {
      const Datagram& datagram = in_flight_.front();
      if (datagram.is_lost) {
        unreported_lost_bytes_ += datagram.size;
        continue;
      }
      feedback_.lost_bytes += std::exchange(unreported_lost_bytes_, 0);
      feedback_.delivered_bytes += datagram.size;
      feedback_.send_time = datagram.send_time;
      feedback_.peer_arrival_time = datagram.arrival_time.time_since_epoch() + 1h;
      feedback_.round_trip_time = datagram.arrival_time + 30ms - datagram.send_time;
    }
    if (feedback_.delivered_bytes == 0) return;
    bytes_in_flight_ -= feedback_.delivered_bytes + feedback_.lost_bytes;
    controller_.record_feedback(now_, std::exchange(feedback_, {}), 60ms);
  }

  Instant last_arrival_time_;
  double credit_bytes_ = 0;
  size_t bytes_in_flight_ = 0;
  uint32_t unreported_lost_bytes_ = 0;
  std::deque<Datagram> in_flight_;
  LinkFeedback feedback_;
  Random random_{2};
};

TEST_F(AccessRateControllerTest, FastLinkWithJitterIsNotPaced) {
  jitter_ = 25ms;
  run_for(30s);
  EXPECT_FALSE(controller_.get_capacity());
  EXPECT_EQ(rate_.pacing_rate, DataRate());
}

TEST_F(AccessRateControllerTest, QueueOfOtherTrafficDoesNotKeepTheRateBelowTheAudio) {
  video_rate_ = {};
  controller_.adopt_capacity(now_, DataRate::from_kbit_s(300));
  run_for(3s);
  for (; delay_ < 350ms; delay_ += 10ms) run_for(20ms);
  run_for(3s);
  EXPECT_GE(rate_.pacing_rate, kEssentialRate);
}

TEST(CrossTrafficDetectorTest, FallOfTheCapacityThatExplainsTheQueueWithdrawsTheCertainty) {
  for (const auto& [capacity_mbit_s, stays_certain] : {std::pair(1.5, false), {2.5, true}}) {
    CrossTrafficDetector detector;
    Instant now{10s};
    // 1.4 Mbit/s.
    const AccessSpan span({.send_time = now}, {.send_time = now + 20ms, .arrival_time = 20ms, .delivered_bytes = 3500});
    for (int index = 0; index < 25; ++index) detector.add_sample(now += 20ms, span, 50ms, DataRate::from_mbit_s(4));
    detector.record_capacity_fall(now, DataRate::from_mbit_s(capacity_mbit_s));
    EXPECT_EQ(detector.is_certain(now), stays_certain) << capacity_mbit_s;
  }
}

// Advances sample by 20 ms each time.
void add_samples(SharedLinkLimiter& limiter, AccessSample& sample, int sample_count, int delivered_size, int lost_size,
                 Duration queue_delay) {
  for (int index = 0; index < sample_count; ++index) {
    sample = {sample.send_time + 20ms, sample.arrival_time + 20ms, sample.delivered_bytes + delivered_size,
              sample.lost_bytes + lost_size, sample.index + 1};
    limiter.add_sample(sample.send_time, sample, queue_delay, 0ms);
  }
}

TEST(SharedLinkLimiterTest, LimitStaysLowBehindALongQueueUntilItProvesIneffective) {
  SharedLinkLimiter limiter;
  AccessSample sample{.send_time = Instant(10s)};
  // 200 kbit/s arrive.
  add_samples(limiter, sample, 50, 500, 500, 200ms);
  add_samples(limiter, sample, 500, 500, 0, 200ms);
  EXPECT_LT(limiter.get_limit().value_or(DataRate::from_mbit_s(1)), DataRate::from_kbit_s(600));
  // 15% of loss that no reduction changes.
  add_samples(limiter, sample, 250, 500, 88, 200ms);
  EXPECT_FALSE(limiter.get_limit());
}

TEST(SharedLinkLimiterTest, EndOfALossBurstRestoresTheRateThatArrivedAtItsOnset) {
  SharedLinkLimiter limiter;
  AccessSample sample{.send_time = Instant(10s)};
  // 60% of 1,000 kbit/s are lost, then 60% of 200 kbit/s, and then nothing.
  for (const auto& [sample_count, delivered_size, lost_size] :
       {std::tuple(25, 1000, 1500), {75, 200, 300}, {30, 500, 0}})
    add_samples(limiter, sample, sample_count, delivered_size, lost_size, 0ms);
  EXPECT_GE(limiter.get_limit(), DataRate::from_kbit_s(400));
}

TEST_F(AccessRateControllerTest, FallIsMeasuredItsQueueDrainedAndProbesStayHarmless) {
  run_for(3s);
  capacity_ = DataRate::from_kbit_s(400);
  run_for(1500ms);
  EXPECT_NEAR(get_capacity_kbit_s(), 400, 40);
  EXPECT_LE(run_for(30s), 70ms);
  EXPECT_NEAR(get_capacity_kbit_s(), 400, 40);
}

TEST_F(AccessRateControllerTest, FallToJustBelowTheSendRateIsNotTakenForOtherTraffic) {
  run_for(3s);
  capacity_ = DataRate::from_kbit_s(1600);
  EXPECT_LE(run_for(3s), 70ms);
  EXPECT_NEAR(get_capacity_kbit_s(), 1600, 100);
}

TEST_F(AccessRateControllerTest, ReturnOfTheCapacityIsFoundWithinFiveSecondsAndTheLimitLifted) {
  capacity_ = DataRate::from_kbit_s(200);
  run_for(15s);
  capacity_ = DataRate::from_mbit_s(20);
  run_for(5s);
  EXPECT_GT(controller_.get_proven_rate(), DataRate::from_mbit_s(2));
  run_for(10s);
  EXPECT_FALSE(controller_.get_capacity());
}

TEST_F(AccessRateControllerTest, QueueShorterThanTheJitterIsFoundByItsLoss) {
  jitter_ = 25ms;
  run_for(3s);
  capacity_ = DataRate::from_mbit_s(1);
  queue_limit_ = 20ms;
  run_for(10s);
  EXPECT_NEAR(get_capacity_kbit_s(), 1000, 200);
}

TEST_F(AccessRateControllerTest, LossThatDoesNotFallWithTheRateIsRandom) {
  run_for(3s);
  loss_fraction_ = 0.2;
  run_for(10s);
  EXPECT_FALSE(controller_.get_capacity());
  EXPECT_NEAR(controller_.get_random_loss_fraction(), 0.2, 0.05);
}

TEST_F(AccessRateControllerTest, RandomLossDoesNotLowerTheCapacityOfALimitedLink) {
  capacity_ = DataRate::from_kbit_s(600);
  loss_fraction_ = 0.1;
  run_for(20s);
  EXPECT_NEAR(get_capacity_kbit_s(), 600, 90);
}

TEST_F(AccessRateControllerTest, QueueThatIsFullBeforeTheFirstSampleIsDrained) {
  capacity_ = DataRate::from_kbit_s(200);
  loss_fraction_ = 0.1;
  busy_end_time_ = now_ + queue_limit_;
  run_for(4s);
  EXPECT_LE(run_for(10s), 100ms);
}

TEST_F(AccessRateControllerTest, OutageSetsNoLimit) {
  run_for(3s);
  loss_fraction_ = 1;
  run_for(800ms);
  loss_fraction_ = 0;
  run_for(300ms);
  EXPECT_FALSE(controller_.get_capacity());
}

TEST_F(AccessRateControllerTest, SilenceDoesNotRaiseTheRateOfALimitedLink) {
  capacity_ = DataRate::from_kbit_s(300);
  run_for(5s);
  loss_fraction_ = 1;
  run_for(10s);
  EXPECT_GT(rate_.pacing_rate, DataRate());
  EXPECT_LE(rate_.pacing_rate, capacity_);
}

TEST_F(AccessRateControllerTest, LongerPathSetsNoLimit) {
  run_for(3s);
  delay_ = 110ms;
  run_for(3s);
  EXPECT_FALSE(controller_.get_capacity());
}

TEST_F(AccessRateControllerTest, CapacityBelowTheAudioRateBoundsAudioToo) {
  video_rate_ = {};
  run_for(3s);
  capacity_ = DataRate::from_kbit_s(60);
  run_for(5s);
  EXPECT_NEAR(get_capacity_kbit_s(), 60, 9);
  EXPECT_LE(run_for(10s), 150ms);
}

}  // namespace
}  // namespace wovenline
