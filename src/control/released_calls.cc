#include "control/released_calls.h"

#include "common/limit_counter.h"

namespace wovenline {
namespace {

const LimitCounter kReleasedCallLimit("released_calls", "calls of a relay that returns after its expiry may be ended");

MeshTime get_purge_time(const std::unique_ptr<CallEntry>& entry) { return entry->get_record().expiry_time; }

}  // namespace

void retain_released_call(Ledger& ledger, const CallEntry& entry, MeshTime wall_time, size_t max_count) {
  const CallTable& released_calls = ledger.get_released_calls();
  if (!kReleasedCallLimit.check_capacity(released_calls.get_call_count(), max_count)) {
    const auto& entries = released_calls.get_shard_entries(CallTable::get_shard_index(entry.get_name()));
    if (entries.empty()) return ledger.delete_call(entry);
    ledger.delete_call(**std::ranges::min_element(entries, {}, get_purge_time));
  }
  CallRecord record = entry.get_record();
  record.is_released = true;
  record.expiry_time = std::chrono::ceil<std::chrono::seconds>(wall_time + kReleasedCallRetention);
  ledger.put_call(record);
}

void purge_released_calls(Ledger& ledger, size_t shard_index, MeshTime wall_time) {
  const auto& entries = ledger.get_released_calls().get_shard_entries(shard_index);
  // Backwards, because a deletion moves the last entry into the gap.
  for (size_t index = entries.size(); index-- > 0;) {
    if (get_purge_time(entries[index]) < wall_time) ledger.delete_call(*entries[index]);
  }
}

const CallEntry& restore_released_call(Ledger& ledger, const CallEntry& entry) {
  CallRecord record = entry.get_record();
  record.is_released = false;
  // The time of the release. A reply extends the grants from there.
  record.expiry_time -= kReleasedCallRetention;
  return ledger.put_call(record);
}

}  // namespace wovenline
