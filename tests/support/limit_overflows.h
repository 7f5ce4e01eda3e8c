#pragma once

#include <stdexcept>
#include <string>

#include "common/limit_counter.h"

namespace wovenline {

// Counts the overflows of one LimitCounter since this object's construction.
class LimitOverflows {
 public:
  explicit LimitOverflows(std::string_view name) : counter_(find_counter(name)) {}

  uint64_t get_count() const { return counter_.get_overflow_count() - initial_count_; }

 private:
  static const LimitCounter& find_counter(std::string_view name) {
    for (const LimitCounter* counter : LimitCounter::list_counters()) {
      if (counter->get_name() == name) return *counter;
    }
    throw std::invalid_argument("no LimitCounter has the name " + std::string(name));
  }

  const LimitCounter& counter_;
  const uint64_t initial_count_ = counter_.get_overflow_count();
};

}  // namespace wovenline
