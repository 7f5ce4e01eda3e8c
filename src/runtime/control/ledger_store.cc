#include "runtime/control/ledger_store.h"

#include <fmt/format.h>

namespace wovenline {
namespace {

using nlohmann::json;

// A page may hold tens of megabytes.
constexpr Duration kReadTimeout = 10s;
constexpr std::string_view kLeaderKey = "wovenline/v1/leader";
constexpr std::string_view kHeadKey = "wovenline/v1/head";

std::string format_log_key(uint64_t sequence) { return fmt::format("wovenline/v1/log/{:016x}", sequence); }

std::string encode_with_checksum(json fields) {
  fields["checksum"] = static_cast<uint32_t>(hash_bytes(to_bytes(fields.dump())));
  return fields.dump();
}

json list_fields(const LeaderClaim& claim) {
  return {{"node", claim.node_name}, {"raft_term", claim.raft_term}, {"incarnation", claim.incarnation}};
}
json list_fields(const LogHead& head) {
  json fields{{"last", head.last_sequence}, {"first", head.first_sequence}};
  if (head.log_hash != 0) fields["log_hash"] = head.log_hash;
  return fields;
}

void read_fields(const json& fields, LeaderClaim& claim) {
  claim = {fields.at("node"), fields.at("raft_term"), fields.at("incarnation")};
}
void read_fields(const json& fields, LogHead& head) {
  head = {fields.at("last"), fields.at("first"), fields.value("log_hash", 0U)};
}

// entries is the result of reading key. etcd finds an entry through an index in memory, even if its stored key is
// damaged.
template <typename Record>
Record parse_stored_record(std::string_view key, const std::vector<EtcdEntry>& entries) try {
  Record record;
  if (entries.empty()) return record;
  if (entries.front().key != key) throw DamagedLogError(fmt::format("the key {} is damaged", key));
  read_fields(json::parse(entries.front().value), record);
  record.stored_value = entries.front().value;
  const json fields = list_fields(record);
  if (record.stored_value != encode_with_checksum(fields) && record.stored_value != fields.dump())
    throw DamagedLogError(fmt::format("{} has a wrong checksum", key));
  return record;
} catch (const json::exception&) {
  throw DamagedLogError(fmt::format("{} is malformed", key));
}

// The head is compared too, because an append of the same leader that timed out may still take effect.
EtcdTransaction make_fenced_transaction(const LeaderClaim& claim, const LogHead& head) {
  EtcdTransaction transaction;
  transaction.require_value(kLeaderKey, claim.stored_value);
  transaction.require_value(kHeadKey, head.stored_value);
  return transaction;
}

}  // namespace

LogPage LedgerStore::read_page(uint64_t first_sequence, size_t batch_count) {
  EtcdTransaction transaction;
  transaction.add_local_read(kLeaderKey);
  transaction.add_local_read(kHeadKey);
  transaction.add_local_read(format_log_key(first_sequence), format_log_key(first_sequence + batch_count));
  EtcdTransactionResult result = execute_transaction(transaction, kReadTimeout);
  LogPage page{parse_stored_record<LeaderClaim>(kLeaderKey, result.reads.at(0)),
               parse_stored_record<LogHead>(kHeadKey, result.reads.at(1))};
  for (EtcdEntry& entry : result.reads.at(2)) page.batches.push_back(std::move(entry.value));
  if (page.batches.empty() && page.head.first_sequence <= first_sequence && first_sequence <= page.head.last_sequence)
    throw DamagedLogError(fmt::format("batch {} is missing", first_sequence));
  return page;
}

LogHead LedgerStore::read_head() { return parse_stored_record<LogHead>(kHeadKey, read_entries(kHeadKey)); }

LogHead LedgerStore::read_committed_head(Duration timeout) {
  EtcdTransaction transaction;
  transaction.add_linearizable_read(kHeadKey);
  return parse_stored_record<LogHead>(kHeadKey, execute_transaction(transaction, timeout).reads.at(0));
}

std::vector<std::string> LedgerStore::read_batches(uint64_t first_sequence, size_t batch_count) {
  std::vector<std::string> batches;
  for (EtcdEntry& entry :
       read_entries(format_log_key(first_sequence), format_log_key(first_sequence + batch_count), batch_count))
    batches.push_back(std::move(entry.value));
  return batches;
}

void LedgerStore::verify_log() {
  LogHead head = read_head();
  if (parse_stored_record<LeaderClaim>(kLeaderKey, read_entries(kLeaderKey)).stored_value.empty() &&
      head.last_sequence != 0)
    throw DamagedLogError(fmt::format("{} is missing", kLeaderKey));
  while (!verify_batches(head)) head = read_head();
  if (!read_entries(format_log_key(head.last_sequence + 1), format_log_key(UINT64_MAX)).empty() &&
      read_head().last_sequence <= head.last_sequence) {
    throw DamagedLogError(fmt::format("the head ends at batch {}, but later ones are stored", head.last_sequence));
  }
}

bool LedgerStore::verify_batches(const LogHead& head) {
  size_t checkpoint_count = 0;
  for (uint64_t sequence = head.first_sequence; sequence <= head.last_sequence;) {
    const uint64_t end_sequence = std::min(sequence + kMaxRangeBatchCount, head.last_sequence + 1);
    for (const EtcdEntry& entry :
         read_entries(format_log_key(sequence), format_log_key(end_sequence), kMaxRangeBatchCount)) {
      const std::optional<ParsedBatch> batch = parse_batch(to_bytes(entry.value));
      if (!batch || batch->sequence != sequence || entry.key != format_log_key(sequence)) break;
      checkpoint_count += std::ranges::count_if(batch->operations, [](const LedgerOperation& operation) {
        return std::holds_alternative<CheckpointOperation>(operation);
      });
      ++sequence;
    }
    if (sequence == end_sequence) continue;
    if (read_head().first_sequence > sequence) return false;
    throw DamagedLogError(fmt::format("batch {} is damaged or missing, or has a newer format", sequence));
  }
  if (head.first_sequence != 1 && checkpoint_count < kShardCount) {
    throw DamagedLogError(fmt::format("the log starts at batch {}, but has checkpoints of only {} of {} shards",
                                      head.first_sequence, checkpoint_count, kShardCount));
  }
  return true;
}

void LedgerStore::claim_leadership(const LeaderClaim& claim) {
  EtcdTransaction transaction;
  transaction.add_put(kLeaderKey, encode_with_checksum(list_fields(claim)));
  execute_transaction(transaction, write_timeout_);
}

bool LedgerStore::claim_stalled_log(const LeaderClaim& previous, const LogHead& head, const LeaderClaim& claim) {
  EtcdTransaction transaction = make_fenced_transaction(previous, head);
  transaction.add_put(kLeaderKey, encode_with_checksum(list_fields(claim)));
  return execute_transaction(transaction, write_timeout_).succeeded;
}

bool LedgerStore::append_batch(const LeaderClaim& claim, LogHead& head, const LedgerBatch& batch) {
  EtcdTransaction transaction = make_fenced_transaction(claim, head);
  if (batch.bytes.empty()) {
    // etcd evaluates a transaction locally, without asking a quorum, unless it has a write or a linearizable read.
    transaction.add_linearizable_read(kHeadKey);
    return execute_transaction(transaction, write_timeout_).succeeded;
  }
  const uint64_t first_sequence = std::max(head.first_sequence, batch.first_needed_sequence);
  const Bytes batch_checksum = Bytes(batch.bytes).last(sizeof(uint64_t));
  LogHead next_head{
      batch.sequence, first_sequence,
      static_cast<uint32_t>(combine_hashes(hash_bytes(to_bytes(head.stored_value)), hash_bytes(batch_checksum)))};
  next_head.stored_value = encode_with_checksum(list_fields(next_head));
  transaction.add_put(kHeadKey, next_head.stored_value);
  transaction.add_put(format_log_key(batch.sequence), to_text(batch.bytes));
  if (first_sequence > head.first_sequence)
    transaction.add_delete(format_log_key(head.first_sequence), format_log_key(first_sequence));
  const EtcdTransactionResult result = execute_transaction(transaction, write_timeout_);
  if (result.succeeded) head = std::move(next_head);
  return result.succeeded;
}

std::vector<EtcdEntry> LedgerStore::read_entries(std::string_view key, std::string_view end_key, size_t limit) {
  return parse_range_result(
      client_.call_method(kEtcdRangePath, make_local_range_request(key, end_key, limit), kReadTimeout));
}

EtcdTransactionResult LedgerStore::execute_transaction(const EtcdTransaction& transaction, Duration timeout) {
  return parse_transaction_result(client_.call_method(kEtcdTransactionPath, transaction.get_message(), timeout));
}

}  // namespace wovenline
