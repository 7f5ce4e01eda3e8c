#include "runtime/control/forward_deadline.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

TEST(ForwardDeadlineTest, DeadlinePassesAtTheReceiverNoLaterThanAtTheSender) {
  // The receiver's clock is 900 s ahead, and its response takes 100 ms.
  RemoteClock clock;
  clock.record_response(Instant{100s + 100ms}, ProcessTime::parse_text(ProcessTime{7, Instant{1000s}}.to_string()));
  const ProcessTime deadline = ProcessTime::parse_text(clock.convert_time(Instant{206s}).to_string());
  EXPECT_FALSE((ProcessTime{7, Instant{1105s}}.is_past(deadline)));
  EXPECT_TRUE((ProcessTime{7, Instant{1106s}}.is_past(deadline)));
}

TEST(ForwardDeadlineTest, DeadlineThatIsUnknownOrOfAnotherProcessHasPassed) {
  const ProcessTime now{7, Instant{1s}};
  EXPECT_TRUE(now.is_past(RemoteClock().convert_time(Instant{100s})));
  EXPECT_TRUE(now.is_past({9, Instant{100s}}));
  EXPECT_TRUE(now.is_past(ProcessTime::parse_text("7 later")));
}

}  // namespace
}  // namespace wovenline
