#include "runtime/control/unwritten_records.h"

#include <gtest/gtest.h>

#include "support/expected_failure.h"
#include "support/limit_overflows.h"

namespace wovenline {
namespace {

TEST(UnwrittenRecordsTest, RecordsBeyondTheLimitAreExpectedToBeLost) {
  constexpr size_t kRecordSize = 1 << 20;
  constexpr size_t kFittingCount = UnwrittenRecords::kMaxByteCount / kRecordSize;
  const LimitOverflows overflows("unwritten_call_records");
  UnwrittenRecords queue;
  for (size_t index = 0; index <= kFittingCount; ++index) queue.add_record(std::string(kRecordSize, 'x'));
  ASSERT_GE(queue.get_records().size(), kFittingCount);
  const size_t lost_count = kFittingCount + 1 - queue.get_records().size();
  report_expected_failure(lost_count > 0, "K255: a node whose writes fail for long loses records");
  EXPECT_EQ(overflows.get_count(), lost_count);
  queue.remove_oldest_records(1);
  queue.add_record("next");
  EXPECT_EQ(queue.get_records().back(), "next");
}

}  // namespace
}  // namespace wovenline
