#include "link/congestion/audio_overload_detector.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr BottleneckSummary kOverload{.has_bottleneck = true,
                                      .is_congested = true,
                                      .established_audio_kbit_s = 8000,
                                      .sent_kbit_s = 14'000,
                                      .delivered_kbit_s = 6000};

class AudioOverloadDetectorTest : public testing::Test {
 protected:
  // Stops at the first decision to shed.
  std::optional<AudioShares> observe_summary(const BottleneckSummary& summary, Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time;) {
      now_ += 100ms;
      if (const std::optional<AudioShares> shares = detector_.update_state(now_, summary)) return shares;
    }
    return std::nullopt;
  }

  Instant now_{1h};
  AudioOverloadDetector detector_;
};

TEST_F(AudioOverloadDetectorTest, KeepsWhatFitsTheDeliveredRate) {
  const AudioShares shares = observe_summary(kOverload, 600ms).value_or(AudioShares{});
  EXPECT_GT(shares.established_share * kOverload.established_audio_kbit_s, kOverload.delivered_kbit_s / 2);
  EXPECT_LT(shares.established_share * kOverload.established_audio_kbit_s, kOverload.delivered_kbit_s);
  EXPECT_EQ(shares.new_share, 0);
}

TEST_F(AudioOverloadDetectorTest, ShedsOnlyNewAudioIfEstablishedAudioFits) {
  BottleneckSummary summary = kOverload;
  summary.established_audio_kbit_s = 2000;
  summary.new_audio_kbit_s = 6000;
  const AudioShares shares = observe_summary(summary, 400ms).value_or(AudioShares{});
  EXPECT_EQ(shares.established_share, 1);
  EXPECT_GT(shares.new_share, 0);
  EXPECT_LT(shares.new_share, 2.0 / 3);
}

TEST_F(AudioOverloadDetectorTest, ShedsNothingWhileATrunkCarriesVideo) {
  BottleneckSummary summary = kOverload;
  summary.carries_video = true;
  EXPECT_FALSE(observe_summary(summary, 5s));
}

TEST_F(AudioOverloadDetectorTest, ShedsNothingForLossWithoutEvidenceOfCongestion) {
  BottleneckSummary summary = kOverload;
  summary.is_congested = false;
  EXPECT_FALSE(observe_summary(summary, 5s));
}

TEST_F(AudioOverloadDetectorTest, ShedsNothingIfAllAudioArrivesDespiteLoss) {
  BottleneckSummary summary = kOverload;
  summary.delivered_kbit_s = 9500;
  EXPECT_FALSE(observe_summary(summary, 5s));
}

TEST_F(AudioOverloadDetectorTest, StopsWhenSheddingLeavesTheLossUnchanged) {
  ASSERT_TRUE(observe_summary(kOverload, 600ms));
  BottleneckSummary halved = kOverload;
  halved.established_audio_kbit_s /= 2;
  halved.sent_kbit_s /= 2;
  halved.delivered_kbit_s /= 2;
  EXPECT_FALSE(observe_summary(halved, 2s));
  EXPECT_TRUE(detector_.is_shedding_useless(now_));
}

}  // namespace
}  // namespace wovenline
