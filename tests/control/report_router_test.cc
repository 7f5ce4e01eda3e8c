#include "control/report_router.h"

#include <gmock/gmock.h>

namespace wovenline {
namespace {

using testing::ElementsAre;

constexpr Instant kStartTime = Instant() + 1h;

TEST(ReportRouterTest, SubscribesToEachMissingRelayAtOnePeerAndReplacesASilentPeer) {
  ReportRouter router;
  router.record_direct_report(kStartTime, 1);
  router.record_direct_relays(kStartTime, "a", {1, 2, 3});
  router.record_direct_relays(kStartTime, "b", {1, 2, 3, 4});
  EXPECT_THAT(router.select_subscription(kStartTime, "a"), ElementsAre(2));
  EXPECT_THAT(router.select_subscription(kStartTime, "b"), ElementsAre(3, 4));
  router.record_direct_relays(kStartTime + 1250ms, "a", {1, 2, 3});
  EXPECT_THAT(router.select_subscription(kStartTime + 1250ms, "a"), ElementsAre(1, 2, 3));
  EXPECT_THAT(router.select_subscription(kStartTime + 1250ms, "b"), ElementsAre());
}

TEST(ReportRouterTest, ForwardsOnlySubscribedRelaysUntilTheSubscriptionExpires) {
  ReportRouter router;
  router.record_subscription(kStartTime, "a", {2});
  EXPECT_THAT(router.record_direct_report(kStartTime, 1), ElementsAre());
  EXPECT_THAT(router.record_direct_report(kStartTime, 2), ElementsAre("a"));
  EXPECT_THAT(router.record_direct_report(kStartTime + 2s, 2), ElementsAre());
}

TEST(ReportRouterTest, DropsACopyButNotTheEqualReportOfAnIdleRelay) {
  ReportRouter router;
  EXPECT_TRUE(router.record_digest(kStartTime, 1, 70));
  EXPECT_TRUE(router.record_digest(kStartTime + 500ms, 1, 71));
  EXPECT_FALSE(router.record_digest(kStartTime + 600ms, 1, 70));
  EXPECT_TRUE(router.record_digest(kStartTime + 8s, 1, 70));
}

}  // namespace
}  // namespace wovenline
