#include "relay/callers/session_recorder.h"

#include <gmock/gmock.h>

namespace wovenline {
namespace {

CallerDetails make_details(uint8_t uplink_layer_count) {
  return {.rates_kbit_s = {64, 300, 500},
          .uplink_layer_count = uplink_layer_count,
          .route_layer_count = kLayerCount,
          .downlink_layer_count = kLayerCount};
}

TEST(SessionRecorderTest, FlappingLayerIsOneEntryAndALayerThatIsNotAdmittedIsNone) {
  SessionRecorder recorder(Instant{}, make_details(3));
  for (int second = 0; second <= 10; ++second)
    recorder.record_state(Instant{second * 1s}, make_details(3 - second % 2));
  const SessionSummary summary = recorder.take_summary(Instant{20s}, make_details(3), SessionEnd::kLost);
  EXPECT_THAT(summary.degradations, testing::ElementsAre(Degradation{StatusReason::kNone, SheddingSite::kUplink,
                                                                     Layer::kVideo1, 1000, 9000}));
  EXPECT_EQ(summary.duration_ms, 10'000);
  EXPECT_EQ(summary.age_ms, 10'000);
}

TEST(SessionRecorderTest, MoveThatIsHeardLateDoesNotExtendTheSession) {
  const auto measure_duration_ms = [](Duration move_time) {
    SessionRecorder recorder(Instant{}, make_details(3));
    recorder.record_state(Instant{7s}, make_details(3));
    return recorder.take_summary(Instant{move_time}, make_details(3), SessionEnd::kMoved).duration_ms;
  };
  EXPECT_EQ(measure_duration_ms(7400ms), 7400);
  EXPECT_EQ(measure_duration_ms(15s), 7000);
}

TEST(SessionRecorderTest, LongestDegradationOutlastsManyShortOnes) {
  SessionRecorder recorder(Instant{}, make_details(3));
  for (int second = 0; second < 300; ++second)
    recorder.record_state(Instant{second * 1s}, make_details(second < 5 || second % 10 == 0 ? 1 : 3));
  const SessionSummary summary = recorder.take_summary(Instant{300s}, make_details(3), SessionEnd::kClosed);
  EXPECT_EQ(summary.degradations.size(), SessionRecorder::kMaxDegradationCount);
  EXPECT_EQ(summary.degradations.front().end_ms, 4000);
  EXPECT_EQ(summary.omitted_degradation_count, 30 - SessionRecorder::kMaxDegradationCount);
}

}  // namespace
}  // namespace wovenline
