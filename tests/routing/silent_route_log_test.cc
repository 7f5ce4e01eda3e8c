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

TEST(SilentRouteLogTest, ShortOldAndExplainedSilencesNameNoRelay) {
  SilentRouteLog log;
  log.record_silence(kStartTime, {1, 2}, 1s);
  log.record_silence(kStartTime, {1, 3}, 5s);
  log.record_silence(kStartTime, {1, 4}, 5s);
  log.record_hop_failure({1, 3});
  EXPECT_THAT(log.collect_suspect_groups(kStartTime + 59s), ElementsAre(Route{1, 4}));
  EXPECT_THAT(log.collect_suspect_groups(kStartTime + 61s), IsEmpty());
}

}  // namespace
}  // namespace wovenline
