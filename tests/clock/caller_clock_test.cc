#include "clock/caller_clock.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace wovenline {
namespace {

// A caller with a drifting clock that samples a relay whose bounds are exact. Times are true times.
struct DriftingCaller {
  Instant get_local_time(Duration time) const { return Instant{offset + time + time * drift_ppm / 1'000'000}; }
  void take_sample(Duration time, Duration uplink_delay, Duration downlink_delay) {
    const MeshTime relay_time{time + uplink_delay};
    clock.add_sample(get_local_time(time), {relay_time, relay_time},
                     get_local_time(time + uplink_delay + downlink_delay));
  }
  // Checks that the bounds contain time.
  Duration get_checked_width(Duration time) const {
    const TimeBounds bounds = clock.get_bounds(get_local_time(time)).value();
    EXPECT_LE(bounds.earliest, MeshTime{time});
    EXPECT_GE(bounds.latest, MeshTime{time});
    return bounds.latest - bounds.earliest;
  }

  int64_t drift_ppm = 0;
  Duration offset = 1h;
  CallerClock clock;
};

TEST(CallerClockTest, HasNoBoundsBeforeValidSample) {
  CallerClock clock;
  clock.add_sample(Instant{2s}, {MeshTime{1s}, MeshTime{1s}}, Instant{1s});
  clock.add_sample(Instant{1s}, {MeshTime{2s}, MeshTime{1s}}, Instant{2s});
  clock.add_sample(Instant{1s}, {MeshTime::min(), MeshTime::max()}, Instant{2s});
  EXPECT_FALSE(clock.get_bounds(Instant{2s}));
}

TEST(CallerClockTest, StaysTightAndCorrectUnderAsymmetryJitterAndDrift) {
  for (int64_t drift_ppm : {-200, -100, 0, 100, 200}) {
    DriftingCaller caller{drift_ppm};
    Random random(drift_ppm);
    for (Duration time = 0s; time < 300s; time += 500ms) {
      caller.take_sample(time, random.draw_duration(45ms, 60ms), random.draw_duration(0ms, 15ms));
      caller.get_checked_width(time - 2s);
      EXPECT_LT(caller.get_checked_width(time + 400ms), time > 10s ? 58ms : 76ms);
    }
  }
}

TEST(CallerClockTest, StaysCorrectThroughThreeIdleHours) {
  DriftingCaller caller{100};
  caller.take_sample(0s, 10ms, 10ms);
  caller.get_checked_width(3h);
  caller.take_sample(3h, 10ms, 10ms);
  EXPECT_LT(caller.get_checked_width(3h + 20ms), 21ms);
}

TEST(CallerClockTest, IgnoresStandingQueue) {
  DriftingCaller caller;
  caller.take_sample(0s, 10ms, 10ms);
  for (Duration time = 1s; time < 15s; time += 1s) caller.take_sample(time, 400ms, 10ms);
  EXPECT_LT(caller.get_checked_width(15s), 25ms);
}

TEST(CallerClockTest, CoversBothScalesBrieflyAfterContradictingSample) {
  DriftingCaller caller;
  caller.take_sample(0s, 10ms, 10ms);
  caller.offset -= 500ms;
  caller.take_sample(1s, 10ms, 10ms);
  EXPECT_GT(caller.get_checked_width(2s), 500ms);
  EXPECT_LT(caller.get_checked_width(3s), 22ms);
}

TEST(CallerClockTest, CoversBothScalesBrieflyAfterAnAcceptedStep) {
  DriftingCaller caller{.clock = CallerClock(StepCoverage::kUntilAccepted)};
  caller.take_sample(0s, 10ms, 10ms);
  caller.offset -= 500ms;
  caller.take_sample(1s, 10ms, 10ms);
  caller.clock.accept_step();
  EXPECT_GT(caller.get_checked_width(2s), 500ms);
  EXPECT_LT(caller.get_checked_width(3s), 22ms);
}

TEST(CallerClockTest, CoversTheTimeBeforeAnUnannouncedStepUntilTheSamplesReturnToIt) {
  DriftingCaller caller{.drift_ppm = 100, .clock = CallerClock(StepCoverage::kUntilAccepted)};
  caller.take_sample(0s, 10ms, 10ms);
  for (Duration time = 1s; time < 10min; time += 1s) {
    const MeshTime false_time{time + (time < 5min ? -200ms : 300ms)};
    caller.clock.add_sample(caller.get_local_time(time - 10ms), {false_time, false_time},
                            caller.get_local_time(time + 10ms));
    caller.get_checked_width(time + 500ms);
  }
  caller.take_sample(10min, 10ms, 10ms);
  EXPECT_LT(caller.get_checked_width(10min + 2s), 22ms);
}

}  // namespace
}  // namespace wovenline
