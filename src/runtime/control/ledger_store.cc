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

}  // namespace

LogPage LedgerStore::read_page(uint64_t first_sequence, size_t batch_count) try {
  EtcdTransaction transaction;
  transaction.add_local_read(kLeaderKey);
  transaction.add_local_read(kHeadKey);
  transaction.add_local_read(format_log_key(first_sequence), format_log_key(first_sequence + batch_count));
  EtcdTransactionResult result = execute_transaction(transaction, kReadTimeout);
  LogPage page;
  for (const EtcdEntry& entry : result.reads.at(0)) {
    const json value = json::parse(entry.value);
    page.leader = {value.at("node"), value.at("raft_term"), value.at("incarnation"), entry.revision};
  }
  for (const EtcdEntry& entry : result.reads.at(1)) {
    const json value = json::parse(entry.value);
    page.head = {value.at("last"), value.at("first"), entry.revision};
  }
  for (EtcdEntry& entry : result.reads.at(2)) page.batches.push_back(std::move(entry.value));
  if (page.batches.empty() && page.head.first_sequence <= first_sequence && first_sequence <= page.head.last_sequence)
    throw DamagedLogError(fmt::format("batch {} is missing", first_sequence));
  return page;
} catch (const json::exception& error) {
  throw DamagedLogError(fmt::format("the leader's claim or the head of the log is damaged: {}", error.what()));
}

void LedgerStore::claim_leadership(const LeaderClaim& previous, const LeaderClaim& claim) {
  EtcdTransaction transaction;
  transaction.require_revision(kLeaderKey, previous.revision);
  transaction.add_put(
      kLeaderKey,
      json{{"node", claim.node_name}, {"raft_term", claim.raft_term}, {"incarnation", claim.incarnation}}.dump());
  execute_transaction(transaction, write_timeout_);
}

bool LedgerStore::append_batch(const LeaderClaim& claim, LogHead& head, const LedgerBatch& batch) {
  EtcdTransaction transaction;
  transaction.require_revision(kLeaderKey, claim.revision);
  // The head is compared too, because an append of this leader that timed out may still take effect.
  transaction.require_revision(kHeadKey, head.revision);
  if (batch.bytes.empty()) {
    // etcd evaluates a transaction locally, without asking a quorum, unless it has a write or a linearizable read.
    transaction.add_linearizable_read(kHeadKey);
    return execute_transaction(transaction, write_timeout_).succeeded;
  }
  const uint64_t first_sequence = std::max(head.first_sequence, batch.first_needed_sequence);
  transaction.add_put(kHeadKey, json{{"last", batch.sequence}, {"first", first_sequence}}.dump());
  transaction.add_put(format_log_key(batch.sequence), to_text(batch.bytes));
  if (first_sequence > head.first_sequence)
    transaction.add_delete(format_log_key(head.first_sequence), format_log_key(first_sequence));
  const EtcdTransactionResult result = execute_transaction(transaction, write_timeout_);
  if (result.succeeded) head = {batch.sequence, first_sequence, result.revision};
  return result.succeeded;
}

EtcdTransactionResult LedgerStore::execute_transaction(const EtcdTransaction& transaction, Duration timeout) {
  return parse_transaction_result(client_.call_method(kEtcdTransactionPath, transaction.get_message(), timeout));
}

}  // namespace wovenline
