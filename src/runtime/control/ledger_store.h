// The ledger's keys in etcd.
//
//   wovenline/v1/leader     the node that may append, and the Raft term in which it claimed that right
//   wovenline/v1/head       the sequences of the last and the first stored batch, and a hash of the log
//   wovenline/v1/log/N      one batch; N is 16 hexadecimal digits
//
// Every value has a checksum, except a claim or a head that an earlier release wrote. Conditions compare values,
// because etcd's revisions cannot be verified and may differ between members.
#pragma once

#include "control/ledger.h"
#include "runtime/control/etcd_transaction.h"
#include "runtime/control/supervisor/etcd_client.h"
#include "runtime/control/supervisor/grpc_client.h"

namespace wovenline {

struct LeaderClaim {
  std::string node_name;
  uint64_t raft_term = 0;
  // Random per process, so that a restarted node does not take its predecessor's claim for its own.
  uint64_t incarnation = 0;
  // Empty if there is no claim yet. Every append is fenced by it.
  std::string stored_value;
};

struct LogHead {
  uint64_t last_sequence = 0;
  uint64_t first_sequence = 1;
  // Of the previous head and the last batch, so that different logs never have equal heads. 0 from an earlier release.
  uint32_t log_hash = 0;
  // Empty if the log is.
  std::string stored_value;
};

struct LogPage {
  LeaderClaim leader;
  LogHead head;
  std::vector<std::string> batches;
};

// What the local member has stored is not a log that a leader of this version writes.
class DamagedLogError : public ClusterError {
 public:
  using ClusterError::ClusterError;
};

// One thread at a time may use an instance. Every method throws ClusterError.
class LedgerStore {
 public:
  // Of the largest batches, these stay below the limit of a gRPC response.
  static constexpr size_t kMaxRangeBatchCount = 32;

  explicit LedgerStore(const EtcdConfig& config)
      : client_(config.client_socket), write_timeout_(config.get_write_timeout()) {}

  // Reads one consistent state of the local member, which may be behind, with up to batch_count batches.
  LogPage read_page(uint64_t first_sequence, size_t batch_count);
  // Reads the state of a quorum.
  LogHead read_committed_head(Duration timeout);
  // These three read the local member too, and work on a learner.
  LogHead read_head();
  // Those of the range that are still stored.
  std::vector<std::string> read_batches(uint64_t first_sequence, size_t batch_count);
  // Reads every record. Throws DamagedLogError unless they rebuild the whole ledger.
  void verify_log();
  // Replaces the claim. A page read afterwards shows the result.
  void claim_leadership(const LeaderClaim& claim);
  // The same, but returns false, changing nothing, if the claim is no longer previous or the log has grown past head.
  bool claim_stalled_log(const LeaderClaim& previous, const LogHead& head, const LeaderClaim& claim);
  // Stores the batch and updates head; for a batch without bytes, only checks linearizably. Returns false, changing
  // nothing, if the claim or the head has changed.
  bool append_batch(const LeaderClaim& claim, LogHead& head, const LedgerBatch& batch);

 private:
  std::vector<EtcdEntry> read_entries(std::string_view key, std::string_view end_key = {}, size_t limit = 1);
  // Returns false if the log was truncated past the next batch to verify.
  bool verify_batches(const LogHead& head);
  EtcdTransactionResult execute_transaction(const EtcdTransaction& transaction, Duration timeout);

  // Not the JSON gateway, which takes 100 ns per byte of a batch. See journal/admission-throughput.md.
  GrpcClient client_;
  Duration write_timeout_;
};

}  // namespace wovenline
