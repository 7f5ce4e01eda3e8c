#include "link/congestion/audio_limiter.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr DataRate kFlowRate = DataRate::from_kbit_s(70);
constexpr double kWireFactor = 1.1;

// A fluid model of a policer that random loss follows. The trunks retransmit what they lose, and report it 100 ms late.
class AudioLimiterTest : public testing::Test {
 protected:
  void add_flows(uint8_t first_rank, uint8_t rank_count, int flows_per_rank = 1) {
    for (uint8_t rank = first_rank; rank < first_rank + rank_count; ++rank) {
      offered_.offered_rates.push_back({rank, static_cast<uint32_t>(kFlowRate.to_bytes_per_second() * flows_per_rank)});
    }
  }

  void run_for(Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += kAudioReportInterval) {
      pending_reports_.push_back(transmit_audio());
      if (pending_reports_.size() <= 2) continue;
      limiter_.update_allowance(now_, pending_reports_.front());
      pending_reports_.pop_front();
      lowest_limit_ = std::min(lowest_limit_, get_limit());
    }
  }

  AudioReport transmit_audio() {
    const AudioAllowance& allowance = limiter_.get_allowance();
    AudioReport report = offered_;
    report.audio_kbit_s = offered_.get_offered_rate(allowance.limit).to_kbit_s();
    report.sent_kbit_s = report.audio_kbit_s * kWireFactor + (allowance.is_limited() ? 0 : video_kbit_s_);
    if (!pending_reports_.empty())
      report.sent_kbit_s += std::min(pending_reports_.front().lost_kbit_s, report.audio_kbit_s);
    if (allowance.is_limited() && (allowance.is_probing || report.sent_kbit_s > allowance.send_kbit_s)) {
      report.sent_kbit_s = allowance.send_kbit_s;
    }
    report.delivered_kbit_s = std::min(report.sent_kbit_s, capacity_kbit_s_) * (1 - random_loss_fraction_);
    report.lost_kbit_s = report.sent_kbit_s - report.delivered_kbit_s;
    report.datagrams_per_second = report.sent_kbit_s / 4;
    return report;
  }

  Priority get_limit() const { return limiter_.get_allowance().limit; }
  double get_utilization() const {
    return offered_.get_offered_rate(get_limit()).to_kbit_s() * kWireFactor / capacity_kbit_s_ /
           (1 - random_loss_fraction_);
  }

  Instant now_{1h};
  AudioReport offered_{.trunk_count = 2, .round_trip_time = 60ms};
  uint32_t capacity_kbit_s_ = 1'000'000;
  uint32_t video_kbit_s_ = 0;
  double random_loss_fraction_ = 0;
  std::deque<AudioReport> pending_reports_;
  Priority lowest_limit_ = kNoPriorityLimit;
  AudioLimiter limiter_;
};

TEST_F(AudioLimiterTest, KeepsTheOldestFlowsThatFitAndRestoresTheRest) {
  add_flows(10, 100);
  capacity_kbit_s_ = 5000;
  run_for(500ms);
  EXPECT_LT(get_utilization(), 1);
  run_for(10s);
  EXPECT_NEAR(get_utilization(), 0.92, 0.07);
  EXPECT_GT(lowest_limit_, 10 + 50);
  capacity_kbit_s_ = 20'000;
  run_for(3s);
  EXPECT_EQ(get_limit(), kNoPriorityLimit);
}

TEST_F(AudioLimiterTest, FollowsASecondFallOfTheCapacity) {
  add_flows(10, 100);
  capacity_kbit_s_ = 5000;
  run_for(5s);
  capacity_kbit_s_ = 2500;
  run_for(2s);
  EXPECT_LT(get_utilization(), 1);
  run_for(5s);
  EXPECT_NEAR(get_utilization(), 0.9, 0.1);
}

TEST_F(AudioLimiterTest, BurstOfNewFlowsShedsNoEstablishedFlow) {
  add_flows(70, 50);
  capacity_kbit_s_ = 12'000;
  run_for(1s);
  add_flows(kFirstNewcomerRank, 96, 4);
  offered_.burst_kbit_s = kFlowRate.to_kbit_s() * 96 * 4;
  run_for(300ms);
  EXPECT_LT(get_utilization(), 1);
  run_for(5s);
  EXPECT_GE(lowest_limit_, kEstablishedAudioLimit);
  EXPECT_NEAR(get_utilization(), 0.92, 0.07);
}

TEST_F(AudioLimiterTest, VideoThatOverloadsTheLinkShedsNoAudio) {
  add_flows(10, 100);
  video_kbit_s_ = 40'000;
  capacity_kbit_s_ = 9000;
  run_for(5s);
  EXPECT_GE(lowest_limit_, kOriginalAudioLimit);
}

TEST_F(AudioLimiterTest, RandomLossThatRepairCoversShedsNothing) {
  add_flows(10, 100);
  for (const double loss_fraction : {0.15, 0.3, 0.0, 0.45}) {
    random_loss_fraction_ = loss_fraction;
    run_for(3s);
  }
  EXPECT_EQ(lowest_limit_, kNoPriorityLimit);
}

TEST_F(AudioLimiterTest, RandomLossBehindTheBottleneckIsNotTakenForOverload) {
  add_flows(10, 100);
  capacity_kbit_s_ = 5000;
  random_loss_fraction_ = 0.15;
  run_for(8s);
  EXPECT_NEAR(get_utilization(), 0.9, 0.1);
}

TEST_F(AudioLimiterTest, AudioReturnsWhenSheddingLeavesTheLossUnchanged) {
  add_flows(10, 100);
  // A trunk has taken the loss for a bottleneck.
  offered_.capacity_kbit_s = 3000;
  random_loss_fraction_ = 0.6;
  run_for(5s);
  EXPECT_LT(lowest_limit_, kNoPriorityLimit);
  EXPECT_EQ(get_limit(), kNoPriorityLimit);
}

TEST_F(AudioLimiterTest, NextFlowsReturnAtOnceWhenTheCarriedOnesEnd) {
  add_flows(10, 100);
  capacity_kbit_s_ = 3000;
  run_for(3s);
  const Priority limit = get_limit();
  std::erase_if(offered_.offered_rates, [limit](const RankRate& entry) { return entry.rank < limit; });
  run_for(200ms);
  EXPECT_GT(get_limit(), limit);
  run_for(3s);
  EXPECT_GT(get_utilization(), 0.8);
}

TEST_F(AudioLimiterTest, LongerPathShedsNoFurtherAudio) {
  add_flows(10, 100);
  capacity_kbit_s_ = 5000;
  run_for(5s);
  lowest_limit_ = get_limit();
  const Priority limit = get_limit();
  offered_.queue_delay = 150ms;
  run_for(5s);
  EXPECT_EQ(lowest_limit_, limit);
}

TEST_F(AudioLimiterTest, QueueThatOverflowsAlthoughTheAudioFitsIsPacedWithoutShedding) {
  add_flows(10, 100);
  AudioReport report = offered_;
  report.audio_kbit_s = 7000;
  report.sent_kbit_s = 12'000;
  report.delivered_kbit_s = 9000;
  report.lost_kbit_s = 3000;
  report.datagrams_per_second = 5000;
  report.queue_delay = 90ms;
  for (int index = 0; index < 10; ++index) limiter_.update_allowance(now_ += kAudioReportInterval, report);
  EXPECT_EQ(get_limit(), kOriginalAudioLimit);
  EXPECT_LT(limiter_.get_allowance().send_kbit_s, report.delivered_kbit_s);
}

TEST_F(AudioLimiterTest, NeverShedsTheOldestRank) {
  add_flows(10, 3);
  offered_.capacity_kbit_s = capacity_kbit_s_ = 20;
  run_for(20s);
  EXPECT_EQ(lowest_limit_, 11);
}

}  // namespace
}  // namespace wovenline
