#pragma once

#include <map>
#include <mutex>

#include "common/limit_counter.h"
#include "wire/load_report.h"

namespace wovenline {

// Logs the overflows of this process's LimitCounters, and knows which are recent. Thread-safe.
class LimitMonitor {
 public:
  // Long enough for an operator to answer an alert.
  static constexpr Duration kReportingTime = 10min;

  // Returns the limits that had an overflow within kReportingTime. Called about once a second.
  std::vector<ReachedLimit> poll_limits(Instant now);

 private:
  struct Observation {
    uint64_t overflow_count = 0;
    Instant overflow_time = kDistantPast;
    Instant log_time = kDistantPast;
  };

  std::mutex mutex_;
  std::map<const LimitCounter*, Observation> observations_;
};

}  // namespace wovenline
