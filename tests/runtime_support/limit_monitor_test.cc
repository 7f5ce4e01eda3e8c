#include "runtime/support/limit_monitor.h"

#include <gmock/gmock.h>

#include "runtime/support/metrics.h"

namespace wovenline {
namespace {

const LimitCounter kTestLimit("test_entries", "entries are dropped");

TEST(LimitMonitorTest, OverflowIsReportedForALimitedTimeAndStaysInTheMetric) {
  LimitMonitor monitor;
  const auto is_reported = [&](Duration time) {
    return std::ranges::count(monitor.poll_limits(Instant{time}), "test_entries", &ReachedLimit::name) == 1;
  };
  EXPECT_TRUE(kTestLimit.check_capacity(1, 2));
  EXPECT_FALSE(is_reported(0s));
  EXPECT_FALSE(kTestLimit.check_capacity(2, 2));
  EXPECT_TRUE(is_reported(1s));
  EXPECT_TRUE(is_reported(LimitMonitor::kReportingTime));
  EXPECT_FALSE(is_reported(LimitMonitor::kReportingTime + 1s));
  MetricsPage page;
  page.add_process_metrics();
  EXPECT_THAT(page.render_text(), testing::HasSubstr("wovenline_limit_overflows_total{limit=\"test_entries\"} 1"));
}

}  // namespace
}  // namespace wovenline
