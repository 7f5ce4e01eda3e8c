#include "relay/flow_rank.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

constexpr Instant kStartTime{1h};

uint8_t get_rank_at_age(CallId call_id, Duration age) {
  FlowRank rank(call_id, kStartTime);
  rank.update_rank(kStartTime + age);
  return rank.get_audio_rank();
}

TEST(FlowRankTest, CallsPrecedeAllThatHaveAThirdOfTheirAge) {
  for (const Duration age : {Duration(6s), Duration(30s), Duration(2min)}) {
    for (CallId call_id = 1; call_id < 200; ++call_id) {
      EXPECT_LT(get_rank_at_age(call_id, age), get_rank_at_age(call_id + 1, age / 3));
    }
  }
}

TEST(FlowRankTest, NewCallsHaveTheOrderThatTheyHaveOnceEstablished) {
  for (CallId call_id = 1; call_id < 200; ++call_id) {
    if (get_rank_at_age(call_id, 10s) >= get_rank_at_age(call_id + 1, 10s)) continue;
    EXPECT_LT(get_rank_at_age(call_id, 1s), get_rank_at_age(call_id + 1, 1s));
  }
}

TEST(FlowRankTest, ShedFlowKeepsItsRankWhileItsRouteAppearsUnlimitedBriefly) {
  FlowRank rank(1, kStartTime);
  rank.update_rank(kStartTime + 5s);
  const uint8_t shed_rank = rank.get_audio_rank();
  rank.record_limit(kStartTime + 20s, shed_rank);
  rank.record_limit(kStartTime + 20500ms, kNoPriorityLimit);
  rank.update_rank(kStartTime + 21s);
  EXPECT_EQ(rank.get_audio_rank(), shed_rank);
  rank.update_rank(kStartTime + 23s);
  EXPECT_EQ(rank.get_audio_rank(), get_rank_at_age(1, 23s));
}

TEST(FlowRankTest, FlowDoesNotAgePastALimitThatIsOnItsWay) {
  FlowRank rank(1, kStartTime);
  rank.update_rank(kStartTime + 4s);
  const uint8_t limit = rank.get_audio_rank();
  rank.update_rank(kStartTime + 5s);
  ASSERT_LT(rank.get_audio_rank(), limit);
  rank.record_limit(kStartTime + 5200ms, limit);
  EXPECT_EQ(rank.get_audio_rank(), limit);
}

TEST(FlowRankTest, HalfOfTheFirstShedRankMovesUpOnce) {
  int moved_count = 0;
  for (CallId call_id = 1; call_id <= 200; ++call_id) {
    FlowRank rank(call_id, kStartTime);
    rank.update_rank(kStartTime + 5s);
    const uint8_t shed_rank = rank.get_audio_rank();
    for (const Duration age : {6s, 7s}) {
      rank.record_limit(kStartTime + age, rank.get_audio_rank());
      rank.update_rank(kStartTime + age);
    }
    ASSERT_LE(rank.get_audio_rank(), shed_rank + 1);
    moved_count += rank.get_audio_rank() - shed_rank;
  }
  EXPECT_NEAR(moved_count, 100, 25);
}

TEST(FlowRankTest, NewFlowIsNotEstablishedByTheTimeThatItWasShed) {
  FlowRank rank(1, kStartTime);
  rank.record_limit(kStartTime + 10s, kEstablishedAudioLimit);
  rank.update_rank(kStartTime + 12500ms);
  EXPECT_GE(rank.get_audio_rank(), kFirstNewFlowRank);
  rank.update_rank(kStartTime + 13500ms);
  EXPECT_LT(rank.get_audio_rank(), kFirstNewFlowRank);
}

}  // namespace
}  // namespace wovenline
