// The policy without a link, against a model of one direction of a last mile.
#include "link/rate/access/access_policy.h"

#include <gtest/gtest.h>

#include <deque>

#include "common/random.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

constexpr DataRate kEssentialRate = DataRate::from_kbit_s(90);
// With the headers of its datagram, one every 20 ms makes kEssentialRate.
constexpr size_t kAudioMessageSize = 165;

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
      if (now_ >= pause_end_time_) deliver_feedback();
      const DataRate send_rate = update_send_rate();
      auto size = static_cast<uint32_t>(std::clamp(send_rate.get_bytes_in(10ms), 200.0, 1200.0));
      if (max_lossless_size_ > 0) size = std::min<size_t>(size, decision_.rate.max_datagram_size);
      for (credit_bytes_ += send_rate.get_bytes_in(1ms); credit_bytes_ >= size; credit_bytes_ -= size)
        send_datagram(size);
      max_queue_delay = std::max(max_queue_delay, busy_end_time_ - now_);
    }
    return max_queue_delay;
  }

  double get_capacity_kbit_s() const {
    return policy_.get_rate_controller().get_capacity().value_or(DataRate()).to_kbit_s();
  }

  DataRate video_rate_ = DataRate::from_kbit_s(1600);
  DataRate capacity_ = DataRate::from_mbit_s(20);
  Duration queue_limit_ = 300ms;
  Duration delay_ = 30ms;
  Duration jitter_ = 5ms;
  double loss_fraction_ = 0;
  // If positive, only larger datagrams are lost, and the sender obeys max_datagram_size.
  uint32_t max_lossless_size_ = 0;
  Instant now_{10s};
  Instant busy_end_time_;
  bool uses_tls_ = false;
  // The peer sends no feedback until then.
  Instant pause_end_time_;
  LinkDecision decision_;
  AccessPolicy policy_{{}, now_, 1};

 private:
  // The encoders ignore their targets, and only the pacer and late feedback hold them back.
  DataRate update_send_rate() {
    if (now_.time_since_epoch() % 20ms == 0ms) {
      policy_.record_offered_bytes(make_priority(Layer::kAudio, 0), kAudioMessageSize, false);
      policy_.record_offered_bytes(make_priority(Layer::kVideo0, 0), video_rate_.get_bytes_in(20ms), false);
    }
    policy_.set_video_demand(video_rate_ * (1 / kVideoHeaderFactor));
    const LinkSummary summary = make_summary();
    policy_.update_decision(summary, decision_);
    const RateDecision& rate = decision_.rate;
    if (rate.padding_rate > DataRate()) return rate.padding_rate;
    const bool is_feedback_late = now_ - summary.oldest_unacknowledged_time > rate.max_unacknowledged_time;
    const DataRate send_rate = kEssentialRate + (is_feedback_late ? DataRate() : video_rate_);
    return rate.rate > DataRate() ? std::min(send_rate, rate.rate) : send_rate;
  }

  LinkSummary make_summary() const {
    return {.now = now_,
            .counters = counters_,
            .loss = loss_,
            .round_trip = round_trip_,
            .bytes_in_flight = bytes_in_flight_,
            .oldest_unacknowledged_time = in_flight_.empty() ? kNever : in_flight_.front().send_time,
            .last_receive_time = receive_time_,
            .is_repairable = !uses_tls_};
  }

  void send_datagram(uint32_t size) {
    const Instant finish_time = std::max(busy_end_time_, now_) + capacity_.get_time_for(size);
    const bool is_dropped = finish_time - now_ > queue_limit_;
    if (!is_dropped) {
      busy_end_time_ = finish_time;
      last_arrival_time_ = std::max(last_arrival_time_, finish_time + delay_ + random_.draw_duration(0ms, jitter_));
    }
    in_flight_.push_back({now_, last_arrival_time_, size,
                          is_dropped || (size > max_lossless_size_ && random_.draw_chance(loss_fraction_))});
    bytes_in_flight_ += size;
  }

  // Every 20 ms, an acknowledgement arrives after a constant delay.
  void deliver_feedback() {
    receive_time_ = now_;
    if (now_.time_since_epoch() % 20ms != 0ms) return;
    std::vector<DatagramDelivery> deliveries;
    for (; !in_flight_.empty() && in_flight_.front().arrival_time + 30ms <= now_; in_flight_.pop_front()) {
      const Datagram& datagram = in_flight_.front();
      totals_.sent_bytes += datagram.size;
      if (datagram.is_lost) {
        unreported_lost_bytes_ += datagram.size;
        continue;
      }
      feedback_.lost_bytes += std::exchange(unreported_lost_bytes_, 0);
      feedback_.delivered_bytes += datagram.size;
      feedback_.send_time = datagram.send_time;
      feedback_.peer_arrival_time = datagram.arrival_time.time_since_epoch() + 1h;
      feedback_.round_trip_time = datagram.arrival_time + 30ms - datagram.send_time;
      feedback_.feedback_delay = std::max(feedback_.feedback_delay, now_ - datagram.send_time);
      totals_ = {feedback_.send_time, feedback_.peer_arrival_time, totals_.sent_bytes,
                 totals_.delivered_bytes + datagram.size, static_cast<uint16_t>(datagram.size)};
      deliveries.push_back(totals_);
    }
    if (feedback_.delivered_bytes == 0) return;
    bytes_in_flight_ -= feedback_.delivered_bytes + feedback_.lost_bytes;
    feedback_.deliveries = deliveries;
    round_trip_.add_sample(now_, feedback_.round_trip_time);
    policy_.record_feedback(make_summary(), now_, std::exchange(feedback_, {}));
  }

  Instant last_arrival_time_;
  Instant receive_time_;
  double credit_bytes_ = 0;
  size_t bytes_in_flight_ = 0;
  uint32_t unreported_lost_bytes_ = 0;
  std::deque<Datagram> in_flight_;
  LinkFeedback feedback_;
  DatagramDelivery totals_;
  LinkCounters counters_;
  LossEstimator loss_;
  RoundTripEstimator round_trip_{now_, 60ms};
  Random random_{2};
};

TEST_F(AccessRateControllerTest, FastLinkWithJitterIsNotPaced) {
  jitter_ = 25ms;
  run_for(30s);
  EXPECT_FALSE(policy_.get_rate_controller().get_capacity());
  EXPECT_EQ(decision_.rate.rate, DataRate());
}

// K244. The silence resembles a collapse of TCP, which leaves a capacity for audio alone.
TEST_F(AccessRateControllerTest, VideoFitsWithinASecondOfAPeersPauseOverTls) {
  uses_tls_ = true;
  video_rate_ = DataRate::from_kbit_s(500);
  run_for(4s);
  pause_end_time_ = now_ + 2s;
  run_for(2s);
  ASSERT_LT(get_capacity_kbit_s(), video_rate_.to_kbit_s());
  run_for(1s);
  EXPECT_GT(get_capacity_kbit_s(), (kEssentialRate + video_rate_).to_kbit_s());
}

class LargeDatagramLossTest : public AccessRateControllerTest {
 protected:
  // Of a minute, the seconds in which the capacity is below the rate of video.
  int count_limited_seconds(double loss_fraction) {
    video_rate_ = DataRate::from_kbit_s(1200);
    max_lossless_size_ = 500;
    run_for(3s);
    loss_fraction_ = loss_fraction;
    run_for(10s);
    int limited_count = 0;
    for (int index = 0; index < 60; ++index) {
      run_for(1s);
      if (policy_.get_rate_controller().get_capacity().value_or(kMaxAccessCapacity) < video_rate_) ++limited_count;
    }
    return limited_count;
  }
};

// K268. The loss test reduces the size of datagrams with the rate, which ends this loss, as it does behind a policer.
TEST_F(LargeDatagramLossTest, IsExpectedToBecomeALimit) {
  report_expected_failure(count_limited_seconds(0.25) > 0, "K268: 25% loss of large datagrams is taken for a policer");
  EXPECT_GE(policy_.get_rate_controller().get_capacity().value_or(kMaxAccessCapacity), video_rate_ * 0.4);
}

TEST_F(LargeDatagramLossTest, SevereLossIsExpectedToBecomeALimit) {
  report_expected_failure(count_limited_seconds(0.3) > 0, "K268: 30% loss of large datagrams is taken for a policer");
  EXPECT_GE(policy_.get_rate_controller().get_capacity().value_or(kMaxAccessCapacity), video_rate_ * 0.5);
}

TEST_F(AccessRateControllerTest, QueueOfOtherTrafficDoesNotKeepTheRateBelowTheAudio) {
  video_rate_ = {};
  policy_.adopt_capacity(now_, DataRate::from_kbit_s(300));
  run_for(3s);
  for (; delay_ < 350ms; delay_ += 10ms) run_for(20ms);
  run_for(3s);
  EXPECT_GE(decision_.rate.rate, kEssentialRate);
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
  EXPECT_GT(policy_.get_rate_controller().get_proven_rate(), DataRate::from_mbit_s(2));
  run_for(10s);
  EXPECT_FALSE(policy_.get_rate_controller().get_capacity());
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
  EXPECT_FALSE(policy_.get_rate_controller().get_capacity());
  EXPECT_NEAR(policy_.get_rate_controller().get_random_loss_fraction(), 0.2, 0.05);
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
  EXPECT_FALSE(policy_.get_rate_controller().get_capacity());
}

TEST_F(AccessRateControllerTest, SilenceDoesNotRaiseTheRateOfALimitedLink) {
  capacity_ = DataRate::from_kbit_s(300);
  run_for(5s);
  loss_fraction_ = 1;
  run_for(10s);
  EXPECT_GT(decision_.rate.rate, DataRate());
  EXPECT_LE(decision_.rate.rate, capacity_);
}

TEST_F(AccessRateControllerTest, LongerPathSetsNoLimit) {
  run_for(3s);
  delay_ = 110ms;
  run_for(3s);
  EXPECT_FALSE(policy_.get_rate_controller().get_capacity());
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
