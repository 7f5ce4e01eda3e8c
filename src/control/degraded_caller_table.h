// The participants whose newest status in the event stream is `degraded`. A relay that gets a new opening of one does
// not know that, and reports no status while it is healthy.
#pragma once

#include <map>

#include "common/limit_counter.h"
#include "wire/load_report.h"

namespace wovenline {

inline const LimitCounter kDegradedCallerLimit("degraded_participants",
                                               "a participant that opens its call again may get no healthy event");

class DegradedCallerTable {
 public:
  void record_change(Instant time, const CallerStatusChange& change) {
    const CallerKey key{change.call_id, change.participant};
    if (const auto entry = times_.find(key); entry != times_.end()) {
      if (time < entry->second) return;
      times_.erase(entry);
    }
    if (change.reason != StatusReason::kNone && kDegradedCallerLimit.check_capacity(times_.size(), kMaxCallerCount))
      times_.emplace(key, time);
  }

  bool was_degraded_before(Instant time, CallId call_id, ParticipantIndex participant) const {
    const auto entry = times_.find({call_id, participant});
    return entry != times_.end() && entry->second < time;
  }

  void erase_call(CallId call_id) {
    for (const ParticipantIndex participant : {0, 1}) times_.erase({call_id, participant});
  }

 private:
  using CallerKey = std::pair<CallId, ParticipantIndex>;

  // Every participant at the peak.
  static constexpr size_t kMaxCallerCount = 3'000'000;

  // A hash map would hold the service's lock for tens of milliseconds when it grows.
  std::map<CallerKey, Instant> times_;
};

}  // namespace wovenline
