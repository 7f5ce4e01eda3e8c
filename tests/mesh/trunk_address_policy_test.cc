#include "relay/trunk_address_policy.h"

#include <gtest/gtest.h>

#include <memory>
#include <utility>

namespace wovenline {
namespace {

constexpr Duration kFastRoundTrip = 160ms;

class TrunkAddressPolicyTest : public testing::Test {
 protected:
  // Runs a lane that sheds audio in both families, and answers its probes. Returns the number of moves.
  int run_overloaded_lane(Duration slow_round_trip, Duration duration) {
    round_trip_time_ = slow_round_trip;
    const Instant start_time{1000s};
    auto policy = std::make_unique<TrunkAddressPolicy>(start_time, round_trip_time_, true);
    int move_count = 0;
    for (Instant now = start_time; now < start_time + duration; now += 100ms) {
      const bool is_slow = round_trip_time_ == slow_round_trip;
      policy->add_sample(now, {.round_trip_time = round_trip_time_,
                               .is_busy = true,
                               .has_late_audio = is_slow && is_slow_family_late_,
                               .sheds_media = true,
                               .loses_audio = true});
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
  bool is_slow_family_late_ = false;
};

TEST_F(TrunkAddressPolicyTest, SharedBottleneckLeavesTheLaneInTheFasterFamily) {
  EXPECT_EQ(run_overloaded_lane(300ms, 15min), 3);
  EXPECT_EQ(round_trip_time_, kFastRoundTrip);
}

TEST_F(TrunkAddressPolicyTest, NeverRevertsToAFamilyThatMakesCallsLate) {
  EXPECT_EQ(run_overloaded_lane(560ms, 1h), 1);
  is_slow_family_late_ = true;
  EXPECT_EQ(run_overloaded_lane(300ms, 1h), 1);
}

}  // namespace
}  // namespace wovenline
