// The end-of-call quality records of the most recent calls. They are kept in memory only, on every node.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "control/call_record.h"
#include "wire/load_report.h"

namespace wovenline {

struct CallQualityEntry {
  CallId call_id = 0;
  std::string call_name;
  std::array<std::string, 2> participant_ids;
  // nullopt until that participant has closed the call.
  std::array<std::optional<ReceptionCounts>, 2> records;
};

// An entry without records.
CallQualityEntry make_quality_entry(const CallRecord& record);

class QualityStore {
 public:
  // Past max_entries, the oldest call is dropped.
  explicit QualityStore(size_t max_entries);

  // Remembers the call's names, which its quality records lack. A call that is already known keeps its records.
  void add_call(const CallRecord& record);
  // Replaces an older total. That of an unknown call is ignored.
  void add_record(CallId call_id, ParticipantIndex participant, const ReceptionCounts& total);
  // For a node that has missed a part of the log, in which any name may have been used again.
  void forget_names() { by_name_.erase(by_name_.begin(), by_name_.end()); }
  // The call of that name that was added last.
  const CallQualityEntry* find_entry(std::string_view call_name) const;

 private:
  size_t max_entries_;
  std::deque<CallQualityEntry> entries_;
  absl::flat_hash_map<CallId, CallQualityEntry*> by_id_;
  absl::flat_hash_map<std::string_view, const CallQualityEntry*> by_name_;
};

}  // namespace wovenline
