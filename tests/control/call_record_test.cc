#include "control/call_record.h"

#include <gtest/gtest.h>

namespace wovenline {
namespace {

TEST(CallRecordTest, AsymmetryBoundsAreAnOptionalSuffix) {
  CallRecord record{.call_name = "call", .participants = {{{"p1", "a"}, {"p2", "b"}}}, .placement = {{{1}, {2}}}};
  const ByteVector without_bound = encode_record(record);
  EXPECT_EQ(decode_record(without_bound), record);
  for (const Duration bound : {0ms, 400ms}) {
    record.participants[1].max_access_asymmetry = bound;
    ByteVector with_bound = encode_record(record);
    EXPECT_EQ(decode_record(with_bound), record);
    with_bound.pop_back();
    EXPECT_FALSE(decode_record(with_bound));
    with_bound.resize(with_bound.size() - 3);
    EXPECT_EQ(with_bound, without_bound);
  }
}

}  // namespace
}  // namespace wovenline
