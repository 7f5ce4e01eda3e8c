#include "control/record_clock.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr Instant kStartTime{100s};
constexpr MeshTime kTrueTime{1'800'000'000s};

TEST(RecordClockTest, FalseClockOfTheNodeIsCorrectedAndATrueOneIsKept) {
  RecordClock clock;
  EXPECT_EQ(clock.correct_time(kStartTime, kTrueTime), kTrueTime);
  clock.add_sample(kStartTime, std::vector(2, kTrueTime - 200ms), 2);
  EXPECT_EQ(clock.correct_time(kStartTime + 1s, kTrueTime + 1s), kTrueTime + 1s);
  for (const Duration error : {60s, -60s})
    EXPECT_EQ(clock.correct_time(kStartTime + 1s, kTrueTime + error), kTrueTime + 800ms);
}

TEST(RecordClockTest, DelayedReportsMoveNoTimeAndALastingStepOfTheRelaysDoes) {
  RecordClock clock;
  clock.add_sample(kStartTime, std::vector(2, kTrueTime), 2);
  clock.add_sample(kStartTime + 30s, std::vector(2, kTrueTime + 20s), 2);
  EXPECT_EQ(clock.correct_time(kStartTime + 30s, kTrueTime + 30s), kTrueTime + 30s);
  clock.add_sample(kStartTime + 70s, std::vector(2, kTrueTime + 60s), 2);
  EXPECT_EQ(clock.correct_time(kStartTime + 70s, kTrueTime + 70s), kTrueTime + 60s);
}

TEST(RecordClockTest, MinorityOfTheRelaysAndTheNodeMovesNoTime) {
  for (const Duration error : {1h, -1h}) {
    RecordClock clock;
    clock.add_sample(kStartTime, {kTrueTime + error}, 1);
    clock.add_sample(kStartTime, {kTrueTime, kTrueTime + error}, 2);
    clock.add_sample(kStartTime, std::vector(2, kTrueTime + error), 3);
    EXPECT_EQ(clock.correct_time(kStartTime, kTrueTime), kTrueTime);
  }
}

}  // namespace
}  // namespace wovenline
