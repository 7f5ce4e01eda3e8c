#include "runtime/control/supervisor/skipped_write_detector.h"

#include <gtest/gtest.h>

#include "runtime/control/etcd_transaction.h"
#include "runtime/control/supervisor/protobuf_message.h"

namespace wovenline {
namespace {

std::string encode_append(std::string_view claim, std::string_view head, std::string_view next_head) {
  EtcdTransaction transaction;
  transaction.require_value("leader", claim);
  transaction.require_value("head", head);
  transaction.add_put("head", next_head);
  return encode_protobuf({0U, 0U, 0U, 0U, 0U, transaction.get_message()});
}

std::string encode_alarm() { return encode_protobuf({0U, 0U, 0U, 0U, 0U, 0U, 0U, 0U, 0U, encode_protobuf({1U})}); }

// The database has applied entry 1, which requests follow.
std::optional<uint64_t> find_skipped_entry(uint64_t database_index, const std::vector<std::string>& requests) {
  SkippedWriteDetector detector({.index = database_index, .last_key = "head", .last_value = "1"});
  uint64_t index = 0;
  detector.add_entry(++index, encode_append("a", "0", "1"));
  for (const std::string& request : requests) detector.add_entry(++index, request);
  return detector.find_skipped_entry();
}

TEST(SkippedWriteDetectorTest, FindsASkippedLastAppend) {
  EXPECT_EQ(find_skipped_entry(1, {encode_append("a", "1", "2")}), std::nullopt);
  EXPECT_EQ(find_skipped_entry(2, {encode_append("a", "1", "2")}), 2);
}

TEST(SkippedWriteDetectorTest, AlarmBeforeTheLastWriteHidesNothing) {
  SkippedWriteDetector detector({.index = 3, .last_key = "head", .last_value = "1"});
  detector.add_entry(1, encode_alarm());
  detector.add_entry(2, encode_append("a", "0", "1"));
  detector.add_entry(3, encode_append("a", "1", "2"));
  EXPECT_EQ(detector.find_skipped_entry(), 3);
}

TEST(SkippedWriteDetectorTest, IgnoresAppendsThatEtcdRefused) {
  EXPECT_EQ(find_skipped_entry(4, {encode_alarm(), encode_append("a", "0", "1"), encode_append("a", "1", "2")}),
            std::nullopt);
  EXPECT_EQ(find_skipped_entry(3, {encode_alarm(), encode_append("a", "1", "2")}), std::nullopt);
  EXPECT_EQ(find_skipped_entry(2, {encode_append("deposed", "1", "2")}), std::nullopt);
  EXPECT_EQ(find_skipped_entry(2, {encode_append("a", "0", "other")}), std::nullopt);
}

}  // namespace
}  // namespace wovenline
