// The participants whose newest status in the event stream is `degraded`. A relay that gets a new opening of one does
// not know that, and reports no status while it is healthy.
#pragma once

#include <map>

#include "common/limit_counter.h"
#include "control/call_observations.h"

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

  std::vector<ObservedDegradation> list_degradations(Instant now, CallIdRange range) const {
    std::vector<ObservedDegradation> degradations;
    for (auto entry = times_.lower_bound({range.first_id, 0});
         entry != times_.end() && entry->first.first <= range.last_id; ++entry)
      degradations.push_back({entry->first.first, entry->first.second, now - entry->second});
    return degradations;
  }

  // The participant may have recovered since, which costs one redundant event at its next opening.
  void add_degradation(Instant now, const ObservedDegradation& degradation) {
    record_change(now - degradation.age, {degradation.call_id, degradation.participant, StatusReason::kPeerSilent});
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
