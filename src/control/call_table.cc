#include "control/call_table.h"

#include <algorithm>

namespace wovenline {

const CallEntry* CallTable::find_by_name(std::string_view call_name) const {
  const auto& index = shards_[get_shard_index(call_name)].by_name;
  const auto found = index.find(NameKey(call_name));
  return found == index.end() ? nullptr : found->second;
}

const CallEntry* CallTable::find_by_id(CallId call_id) const {
  const auto& index = shards_[call_id % kShardCount].by_id;
  const auto found = index.find(call_id);
  return found == index.end() ? nullptr : found->second;
}

const CallEntry& CallTable::insert_entry(const CallRecord& record, ByteVector encoded_record) {
  Shard& shard = shards_[get_shard_index(record.call_name)];
  const auto index = static_cast<uint32_t>(shard.entries.size());
  const CallEntry& entry = *shard.entries.emplace_back(
      std::make_unique<CallEntry>(CallEntry{record.call_id, std::move(encoded_record), record.revision, index}));
  shard.byte_count += entry.encoded_record.size();
  shard.by_name.emplace(NameKey(entry.get_name()), &entry);
  shards_[entry.call_id % kShardCount].by_id.emplace(entry.call_id, &entry);
  ++call_count_;
  return entry;
}

void CallTable::erase_entry(const CallEntry& entry) {
  Shard& shard = shards_[get_shard_index(entry.get_name())];
  shard.byte_count -= entry.encoded_record.size();
  shard.by_name.erase(NameKey(entry.get_name()));
  shards_[entry.call_id % kShardCount].by_id.erase(entry.call_id);
  shard.entries.back()->index_in_shard = entry.index_in_shard;
  std::swap(shard.entries[entry.index_in_shard], shard.entries.back());
  shard.entries.pop_back();
  --call_count_;
}

std::vector<const CallEntry*> CallTable::list_entries(std::string_view after_name, size_t limit) const {
  std::vector<const CallEntry*> page;
  for (size_t index = after_name.empty() ? 0 : get_shard_index(after_name); index < kShardCount && page.size() < limit;
       ++index) {
    const size_t shard_start = page.size();
    for (const auto& entry : shards_[index].entries) {
      if (entry->get_name() > after_name) page.push_back(entry.get());
    }
    std::sort(page.begin() + shard_start, page.end(),
              [](const CallEntry* first, const CallEntry* second) { return first->get_name() < second->get_name(); });
    after_name = {};
  }
  page.resize(std::min(page.size(), limit));
  return page;
}

}  // namespace wovenline
