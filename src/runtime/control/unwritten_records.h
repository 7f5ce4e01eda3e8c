// The call records that wait in memory for their disk, oldest first.
#pragma once

#include <deque>
#include <string>

#include "common/limit_counter.h"

namespace wovenline {

inline const LimitCounter kUnwrittenRecordLimit("unwritten_call_records", "call records were lost");

class UnwrittenRecords {
 public:
  // About 130,000 records: 16 s at 8,000 a second, and 20 minutes at 100.
  static constexpr size_t kMaxByteCount = 256 << 20;

  // Drops the record if the queue is full.
  void add_record(std::string record) {
    if (kUnwrittenRecordLimit.check_capacity(byte_count_, kMaxByteCount))
      byte_count_ += records_.emplace_back(std::move(record)).size();
  }
  const std::deque<std::string>& get_records() const { return records_; }
  void remove_oldest_records(size_t count) {
    for (; count > 0; --count, records_.pop_front()) byte_count_ -= records_.front().size();
  }

 private:
  std::deque<std::string> records_;
  size_t byte_count_ = 0;
};

}  // namespace wovenline
