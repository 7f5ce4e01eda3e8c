#include "runtime/control/supervisor/skipped_write_detector.h"

#include <set>

#include "common/bytes.h"
#include "common/random.h"
#include "runtime/control/supervisor/protobuf_message.h"

namespace wovenline {
namespace {

// etcd writes its database every 100 ms, so the true index is far nearer to the end of the log.
constexpr uint64_t kMaxIndexDistance = 2000;

// The field numbers of etcd's etcdserverpb/raft_internal.proto and rpc.proto.
constexpr size_t kTransactionField = 6;
constexpr size_t kAlarmField = 10;
enum TransactionField : uint8_t { kCompare = 1, kSuccess };
enum CompareField : uint8_t { kCompareKey = 3, kCompareValue = 7 };
enum OperationField : uint8_t { kPut = 2, kDeleteRange };

uint64_t hash_key_and_value(std::string_view key, std::string_view value) {
  return combine_hashes(hash_bytes(to_bytes(key)), hash_bytes(to_bytes(value)));
}

}  // namespace

bool SkippedWriteDetector::Entry::succeeds_after(const Entry& previous) const {
  const auto is_put = [&](uint64_t hash) { return std::ranges::count(previous.put_hashes, hash) > 0; };
  return std::ranges::any_of(required_hashes, is_put) && std::ranges::all_of(required_hashes, [&](uint64_t hash) {
           return is_put(hash) || std::ranges::count(previous.required_hashes, hash) > 0;
         });
}

void SkippedWriteDetector::add_entry(uint64_t index, std::string_view request) {
  entries_.erase(entries_.lower_bound(index), entries_.end());
  if (std::max(index, database_.index) - std::min(index, database_.index) > kMaxIndexDistance) return;
  Entry& entry = entries_[index];
  const ProtobufMessage message(request);
  entry.is_alarm = !message.get_bytes(kAlarmField).empty();
  const ProtobufMessage transaction = message.get_message(kTransactionField);
  for (const std::string_view bytes : transaction.get_repeated_bytes(kCompare)) {
    const ProtobufMessage comparison(bytes);
    entry.required_hashes.push_back(
        hash_key_and_value(comparison.get_bytes(kCompareKey), comparison.get_bytes(kCompareValue)));
  }
  const std::string& last_key = database_.last_key;
  for (const std::string_view bytes : transaction.get_repeated_bytes(kSuccess)) {
    const ProtobufMessage operation(bytes);
    const ProtobufMessage range = operation.get_message(kDeleteRange);
    entry.has_last_write |=
        database_.last_value.empty() && range.get_bytes(1) <= last_key && last_key < range.get_bytes(2);
    if (operation.get_bytes(kPut).empty()) continue;
    const ProtobufMessage put = operation.get_message(kPut);
    entry.has_last_write |= put.get_bytes(1) == last_key && put.get_bytes(2) == database_.last_value;
    entry.put_hashes.push_back(hash_key_and_value(put.get_bytes(1), put.get_bytes(2)));
  }
}

std::optional<uint64_t> SkippedWriteDetector::find_skipped_entry() const {
  uint64_t last_write_index = UINT64_MAX;
  std::multiset<uint64_t> put_hashes;
  std::map<uint64_t, uint64_t> first_requiring_indexes;
  for (const auto& [index, entry] : entries_) {
    if (entry.has_last_write && index <= database_.index) last_write_index = index;
    put_hashes.insert(entry.put_hashes.begin(), entry.put_hashes.end());
    for (const uint64_t hash : entry.required_hashes) first_requiring_indexes.emplace(hash, index);
  }
  // Under a space alarm, etcd refuses a transaction although its conditions hold.
  bool has_alarm = false;
  bool follows_last_write = false;
  for (const auto& [index, entry] : entries_) {
    follows_last_write = follows_last_write || entry.has_last_write;
    has_alarm = has_alarm || (follows_last_write && entry.is_alarm);
    if (index <= last_write_index || index > database_.index) continue;
    if (!has_alarm && entry.succeeds_after(entries_.at(last_write_index))) return index;
    for (const uint64_t hash : entry.put_hashes) {
      if (put_hashes.count(hash) == 1 && first_requiring_indexes[hash] > index) return index;
    }
  }
  return std::nullopt;
}

}  // namespace wovenline
