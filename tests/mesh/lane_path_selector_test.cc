#include "relay/lane_path_selector.h"

#include <gtest/gtest.h>

#include <memory>
#include <utility>

#include "common/random.h"

namespace wovenline {
namespace {

constexpr Duration kFastRoundTrip = 160ms;

class IpFamilyTest : public testing::Test {
 protected:
  // Runs a lane that sheds 40% of its audio in the faster family, and answers its probes. Returns the number of moves.
  int run_overloaded_lane(Duration slow_round_trip, Duration duration) {
    round_trip_time_ = slow_round_trip;
    const Instant start_time{1000s};
    auto selector = std::make_unique<LanePathSelector>(start_time, round_trip_time_, true, 0);
    int move_count = 0;
    for (Instant now = start_time; now < start_time + duration; now += 100ms) {
      const bool is_slow = round_trip_time_ == slow_round_trip;
      const LanePathSelector::Sample sample{
          .round_trip_time = round_trip_time_,
          .is_busy = true,
          .sheds_media = true,
          .has_audio = true,
          .late_audio_fraction = is_slow ? slow_late_fraction_ : 0,
          .shed_audio_fraction = is_slow ? (now - start_time < slow_shed_duration_ ? slow_shed_fraction_ : 0) : 0.4};
      const Duration other_round_trip = is_slow ? kFastRoundTrip : slow_round_trip;
      if (!selector->poll_family_probe(now, sample) || !selector->record_family_reply(now, other_round_trip)) continue;
      round_trip_time_ = other_round_trip;
      const auto previous = std::exchange(selector, std::make_unique<LanePathSelector>(now, round_trip_time_, true, 0));
      selector->record_family_change(now, *previous, false);
      ++move_count;
    }
    return move_count;
  }

  Duration round_trip_time_{};
  double slow_late_fraction_ = 0;
  double slow_shed_fraction_ = 0.4;
  Duration slow_shed_duration_ = Duration::max();
};

TEST_F(IpFamilyTest, SharedBottleneckLeavesTheLaneInTheFasterFamily) {
  EXPECT_EQ(run_overloaded_lane(300ms, 15min), 3);
  EXPECT_EQ(round_trip_time_, kFastRoundTrip);
}

TEST_F(IpFamilyTest, DipOfTheSlowerFamilyDoesNotLeaveTheLaneInANarrowOne) {
  slow_shed_duration_ = 2s;
  EXPECT_EQ(run_overloaded_lane(300ms, 50s), 2);
}

TEST_F(IpFamilyTest, NeverRevertsToAFamilyThatMakesCallsLate) {
  EXPECT_EQ(run_overloaded_lane(560ms, 1h), 1);
  slow_late_fraction_ = 0.5;
  EXPECT_EQ(run_overloaded_lane(300ms, 1h), 1);
}

TEST_F(IpFamilyTest, FewLateCallsDoNotKeepTheLaneInAFamilyThatShedsMore) {
  slow_late_fraction_ = 0.1;
  slow_shed_fraction_ = 0;
  EXPECT_EQ(run_overloaded_lane(300ms, 50s), 2);
}

struct TrialResult {
  std::optional<uint8_t> port_index;
  int probe_count = 0;
};

// The lane uses port index 0 for up to a minute.
TrialResult run_trials(const std::array<double, LanePathSelector::kPortCount>& loss_fractions) {
  LanePathSelector selector(Instant{}, 40ms, true, 0);
  Random random(1);
  TrialResult result;
  for (Instant now{10s}; now < Instant{70s} && !result.port_index; now += 100ms) {
    const std::optional<uint8_t> port_index = selector.poll_port_probe(now, loss_fractions[0], 40ms);
    if (!port_index) continue;
    ++result.probe_count;
    if (!random.draw_chance(loss_fractions[*port_index]) && selector.record_port_reply(now + 40ms, *port_index))
      result.port_index = port_index;
  }
  return result;
}

TEST(SourcePortTest, SkipsBlockedAndLossyPorts) { EXPECT_EQ(run_trials({0.45, 1, 0.45, 0}).port_index, 3); }

TEST(SourcePortTest, RepairableLossStartsNoTrial) { EXPECT_EQ(run_trials({0.15, 0, 0, 0}).probe_count, 0); }

TEST(SourcePortTest, LossOfAllPortsMovesNothingAndCostsFewProbes) {
  const TrialResult result = run_trials({0.45, 0.45, 0.45, 0.45});
  EXPECT_FALSE(result.port_index);
  EXPECT_LT(result.probe_count, 60);
}

}  // namespace
}  // namespace wovenline
