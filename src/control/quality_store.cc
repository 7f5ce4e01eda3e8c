#include "control/quality_store.h"

#include "control/participant_quality.h"

namespace wovenline {

CallQualityEntry make_quality_entry(const CallRecord& record) {
  return {record.call_id, record.call_name, {record.participants[0].id, record.participants[1].id}};
}

// A map that grows to 250,000 entries would hold the service's lock for up to 100 ms.
QualityStore::QualityStore(size_t max_entries) : max_entries_(max_entries) {
  by_id_.reserve(max_entries);
  by_name_.reserve(max_entries);
}

void QualityStore::add_call(const CallRecord& record) {
  if (max_entries_ == 0) return;
  if (const auto known = by_id_.find(record.call_id); known != by_id_.end()) {
    by_name_.try_emplace(known->second->call_name, known->second);
    return;
  }
  if (entries_.size() == max_entries_) {
    const CallQualityEntry& oldest = entries_.front();
    if (find_entry(oldest.call_name) == &oldest) by_name_.erase(oldest.call_name);
    by_id_.erase(oldest.call_id);
    entries_.pop_front();
  }
  CallQualityEntry& entry = entries_.emplace_back(make_quality_entry(record));
  by_id_.emplace(entry.call_id, &entry);
  // The key points into its entry, so it is replaced together with the value.
  by_name_.erase(entry.call_name);
  by_name_.emplace(entry.call_name, &entry);
}

void QualityStore::add_record(CallId call_id, ParticipantIndex participant, const ReceptionCounts& total) {
  if (auto found = by_id_.find(call_id); found != by_id_.end()) {
    std::optional<ReceptionCounts>& record = found->second->records[participant];
    if (!record || count_on_time_packets(*record) <= count_on_time_packets(total)) record = total;
  }
}

const CallQualityEntry* QualityStore::find_entry(std::string_view call_name) const {
  const auto found = by_name_.find(call_name);
  return found == by_name_.end() ? nullptr : found->second;
}

}  // namespace wovenline
