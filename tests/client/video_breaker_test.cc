#include "client/paths/video_breaker.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

class VideoBreakerTest : public testing::Test {
 protected:
  // The link has video_loss_fraction with video, and audio_loss_fraction without. Returns the time without video.
  Duration measure_suspension(Duration duration, double video_loss_fraction, double audio_loss_fraction) {
    constexpr Duration kInterval = 50ms;
    Duration suspended_time{};
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += kInterval) {
      const double loss_fraction = breaker_.is_video_suspended(now_) ? audio_loss_fraction : video_loss_fraction;
      path_.validator.record_delivery(now_, {.loss_fraction = loss_fraction, .sample_count = 50});
      if (!is_silent_) path_.receive_time = now_;
      breaker_.update_state(now_, path_, is_call_degraded_, has_other_region_);
      if (breaker_.is_video_suspended(now_)) suspended_time += kInterval;
    }
    return suspended_time;
  }

  Instant now_;
  AccessPath path_{.region = "b", .is_remote = true};
  bool is_call_degraded_ = false;
  bool is_silent_ = false;
  bool has_other_region_ = false;
  VideoBreaker breaker_;
};

TEST_F(VideoBreakerTest, LossThatVideoCausesSuspendsItWithADoublingBackoff) {
  for (const Duration backoff : {8s, 16s, 32s, 32s}) {
    ASSERT_GT(measure_suspension(50ms, 0.4, 0), 0s);
    EXPECT_EQ(measure_suspension(backoff + 1s, 0, 0), backoff - 50ms);
  }
  measure_suspension(40s, 0, 0);
  measure_suspension(50ms, 0.4, 0);
  EXPECT_EQ(measure_suspension(20s, 0, 0), 8s - 50ms);
}

TEST_F(VideoBreakerTest, RandomLossSuspendsVideoOnceForTwoSeconds) {
  EXPECT_EQ(measure_suspension(100s, 0.35, 0.35), 2s);
}

TEST_F(VideoBreakerTest, ModerateLossSuspendsVideoOnlyIfAudioIsLost) {
  EXPECT_EQ(measure_suspension(5s, 0.25, 0), 0s);
  is_call_degraded_ = true;
  EXPECT_EQ(measure_suspension(5s, 0.15, 0), 0s);
  EXPECT_EQ(measure_suspension(5s, 0.25, 0), 5s);
}

TEST_F(VideoBreakerTest, LossOfAnOutageDoesNotSuspendVideo) {
  is_silent_ = true;
  measure_suspension(1s, 0, 0);
  is_silent_ = false;
  EXPECT_EQ(measure_suspension(1s, 0.4, 0), 0s);
}

TEST_F(VideoBreakerTest, FailoverHasASecondToLeaveForAnotherRegion) {
  has_other_region_ = true;
  EXPECT_EQ(measure_suspension(3s, 0.4, 0), 2s);
}

TEST_F(VideoBreakerTest, ReturnToTheHomeRegionResumesVideo) {
  ASSERT_EQ(measure_suspension(3s, 0.4, 0), 3s);
  path_.region = "a";
  path_.is_remote = false;
  EXPECT_EQ(measure_suspension(5s, 0.4, 0.4), 0s);
}

}  // namespace
}  // namespace wovenline
