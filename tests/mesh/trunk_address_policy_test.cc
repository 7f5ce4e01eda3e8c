#include "relay/trunk_address_policy.h"

#include <gtest/gtest.h>

#include <memory>
#include <utility>

namespace wovenline {
namespace {

constexpr Duration kFastRoundTrip = 160ms;

class TrunkAddressPolicyTest : public testing::Test {
 protected:
  // Runs a lane that sheds 40% of its audio in the faster family, and answers its probes. Returns the number of moves.
  int run_overloaded_lane(Duration slow_round_trip, Duration duration) {
    round_trip_time_ = slow_round_trip;
    const Instant start_time{1000s};
    auto policy = std::make_unique<TrunkAddressPolicy>(start_time, round_trip_time_, true);
    int move_count = 0;
    for (Instant now = start_time; now < start_time + duration; now += 100ms) {
      const bool is_slow = round_trip_time_ == slow_round_trip;
      policy->add_sample(now, {.round_trip_time = round_trip_time_,
                               .is_busy = true,
                               .sheds_media = true,
                               .has_audio = true,
                               .late_audio_fraction = is_slow ? slow_late_fraction_ : 0,
                               .shed_audio_fraction =
                                   is_slow ? (now - start_time < slow_shed_duration_ ? slow_shed_fraction_ : 0) : 0.4});
      const Duration other_round_trip = is_slow ? kFastRoundTrip : slow_round_trip;
      if (!policy->try_start_probe(now) || !policy->record_reply(now, other_round_trip)) continue;
      round_trip_time_ = other_round_trip;
      const auto previous = std::exchange(policy, std::make_unique<TrunkAddressPolicy>(now, round_trip_time_, true));
      policy->record_family_change(now, *previous, false);
      ++move_count;
    }
    return move_count;
  }

  Duration round_trip_time_{};
  double slow_late_fraction_ = 0;
  double slow_shed_fraction_ = 0.4;
  Duration slow_shed_duration_ = Duration::max();
};

TEST_F(TrunkAddressPolicyTest, SharedBottleneckLeavesTheLaneInTheFasterFamily) {
  EXPECT_EQ(run_overloaded_lane(300ms, 15min), 3);
  EXPECT_EQ(round_trip_time_, kFastRoundTrip);
}

TEST_F(TrunkAddressPolicyTest, DipOfTheSlowerFamilyDoesNotLeaveTheLaneInANarrowOne) {
  slow_shed_duration_ = 2s;
  EXPECT_EQ(run_overloaded_lane(300ms, 50s), 2);
}

TEST_F(TrunkAddressPolicyTest, NeverRevertsToAFamilyThatMakesCallsLate) {
  EXPECT_EQ(run_overloaded_lane(560ms, 1h), 1);
  slow_late_fraction_ = 0.5;
  EXPECT_EQ(run_overloaded_lane(300ms, 1h), 1);
}

TEST_F(TrunkAddressPolicyTest, FewLateCallsDoNotKeepTheLaneInAFamilyThatShedsMore) {
  slow_late_fraction_ = 0.1;
  slow_shed_fraction_ = 0;
  EXPECT_EQ(run_overloaded_lane(300ms, 50s), 2);
}

}  // namespace
}  // namespace wovenline
