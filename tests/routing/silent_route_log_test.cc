#include "routing/silent_route_log.h"

#include <gmock/gmock.h>

namespace wovenline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Instant kStartTime{1h};

TEST(SilentRouteLogTest, AnswersOnOtherRoutesClearTheirRelays) {
  SilentRouteLog log;
  log.record_silence(kStartTime, {1, 2, 3, 4}, 5s);
  EXPECT_THAT(log.collect_suspect_groups(kStartTime), IsEmpty());
  log.record_answer({1, 3, 4});
  log.record_silence(kStartTime + 2s, {1, 2, 3, 4}, 7s);
  EXPECT_THAT(log.collect_suspect_groups(kStartTime + 2s), ElementsAre(Route{2}));
  log.record_answer({1, 2});
  EXPECT_THAT(log.collect_suspect_groups(kStartTime + 2s), IsEmpty());
}

// Relay 2 is the only way to relay 3, and has just begun to forward again.
TEST(SilentRouteLogTest, LateAnswerOfOneSuspectAccusesTheOtherOnlyAfterANewProbe) {
  const auto find_route = [](RelayId relay) { return std::optional(Route{1, relay}); };
  SilentRouteLog log;
  log.record_silence(kStartTime, {1, 2, 3}, 5s);
  log.record_silence(kStartTime + 20s, {1, 2, 3}, 25s);
  log.record_answer({1, 2});
  EXPECT_THAT(log.collect_suspect_groups(kStartTime + 21s), IsEmpty());
  EXPECT_THAT(log.take_due_probes(kStartTime + 21s, find_route), ElementsAre(Route{1, 2, 3}));
  EXPECT_THAT(log.collect_suspect_groups(kStartTime + 21500ms), IsEmpty());
  EXPECT_THAT(log.collect_suspect_groups(kStartTime + 23s), ElementsAre(Route{3}));
}

TEST(SilentRouteLogTest, ShortAndExplainedSilencesNameNoRelay) {
  SilentRouteLog log;
  log.record_silence(kStartTime, {1, 2}, 1s);
  log.record_silence(kStartTime, {1, 3}, 5s);
  log.record_silence(kStartTime, {1, 4}, 5s);
  log.record_hop_failure({1, 3});
  EXPECT_THAT(log.collect_suspect_groups(kStartTime + 59s), ElementsAre(Route{1, 4}));
}

TEST(SilentRouteLogTest, ManyRoutesThroughOneRelayDoNotHideAnother) {
  SilentRouteLog log;
  for (RelayId egress = 10; egress < 50; ++egress) {
    log.record_silence(kStartTime, {1, 2, egress}, 5s);
    log.record_answer({1, egress});
  }
  log.record_silence(kStartTime, {1, 3}, 5s);
  log.record_answer({1, 10});
  EXPECT_THAT(log.collect_suspect_groups(kStartTime + 2s), testing::IsSupersetOf({Route{2}, Route{3}}));
}

TEST(SilentRouteLogTest, ProbesTheSilentRouteUntilItIsRejectedAndThenEachSuspect) {
  const auto find_route = [](RelayId relay) { return std::optional(Route{1, relay}); };
  SilentRouteLog log;
  log.record_silence(kStartTime, {1, 2, 3}, 5s);
  EXPECT_THAT(log.take_due_probes(kStartTime + 1s, find_route), IsEmpty());
  EXPECT_THAT(log.take_due_probes(kStartTime + 5s, find_route), ElementsAre(Route{1, 2, 3}));
  log.record_rejection({1, 2, 3});
  EXPECT_THAT(log.take_due_probes(kStartTime + 10s, find_route), ElementsAre(Route{1, 3}));
  log.record_answer({1, 3});
  EXPECT_THAT(log.take_due_probes(kStartTime + 15s, find_route), ElementsAre(Route{1, 2}));
  EXPECT_THAT(log.collect_suspect_groups(kStartTime + 1h), ElementsAre(Route{2}));
  log.record_rejection({1, 2});
  EXPECT_THAT(log.take_due_probes(kStartTime + 1h, [](RelayId) { return std::optional<Route>(); }), IsEmpty());
  EXPECT_THAT(log.collect_suspect_groups(kStartTime + 1h), IsEmpty());
}

}  // namespace
}  // namespace wovenline
