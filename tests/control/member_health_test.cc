#include "runtime/control/supervisor/member_health.h"

#include <gmock/gmock.h>

#include "support/expected_failure.h"

namespace wovenline {
namespace {

// The seconds at which a member restarts in a minute without a leader.
std::vector<int> list_restart_times_s(const std::function<bool(int time_s)>& reaches_quorum) {
  StaleConnectionMonitor monitor;
  std::vector<int> times_s;
  for (int time_s = 0; time_s < 60; ++time_s) {
    if (monitor.add_sample(Instant{time_s * 1s}, reaches_quorum(time_s), 1s)) times_s.push_back(time_s);
  }
  return times_s;
}

TEST(StaleConnectionMonitorTest, MemberThatReachesAQuorumRestartsWithBackoff) {
  EXPECT_THAT(list_restart_times_s([](int) { return true; }), testing::ElementsAre(7, 22, 51));
}

// A leader's crash stops admission for under 2 s. Only a restart ends the half-open connections of etcd 3.5.
TEST(StaleConnectionMonitorTest, HalfOpenConnectionsAreExpectedToOutlastAFailover) {
  const int time_s = list_restart_times_s([](int) { return true; }).at(0);
  ASSERT_LE(time_s, 7);
  report_expected_failure(time_s > 2, "K263: a member keeps half-open connections for 7 s without a leader");
}

TEST(StaleConnectionMonitorTest, TimeInAPartitionDoesNotCount) {
  EXPECT_THAT(list_restart_times_s([](int time_s) { return time_s < 5 || time_s >= 50; }), testing::ElementsAre(57));
}

}  // namespace
}  // namespace wovenline
