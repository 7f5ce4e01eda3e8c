#include <gtest/gtest.h>

#include "net/clocks.h"

namespace wovenline {
namespace {

timex make_kernel_state(int status, long estimated_error_us) {
  timex state{};
  state.status = status;
  state.maxerror = 1500;
  state.esterror = estimated_error_us;
  return state;
}

TEST(ClockErrorBoundTest, DaemonThatMeasuresItsErrorProvesABound) {
  EXPECT_EQ(get_error_bound(TIME_OK, make_kernel_state(0, 40), false), 1500us);
  // chrony with a hardware clock is within a microsecond.
  EXPECT_EQ(get_error_bound(TIME_OK, make_kernel_state(STA_NANO, 0), false), 1500us);
  EXPECT_EQ(get_error_bound(TIME_INS, make_kernel_state(STA_PLL | STA_INS, 40), false), 1500us);
}

TEST(ClockErrorBoundTest, SntpClientAndUnsynchronizedKernelProveNothing) {
  EXPECT_FALSE(get_error_bound(TIME_OK, make_kernel_state(STA_PLL | STA_NANO, 0), false));
  // After a step, systemd-timesyncd leaves the same state as chrony.
  EXPECT_FALSE(get_error_bound(TIME_OK, make_kernel_state(STA_NANO, 0), true));
  EXPECT_FALSE(get_error_bound(TIME_ERROR, make_kernel_state(STA_UNSYNC, 40), false));
}

}  // namespace
}  // namespace wovenline
