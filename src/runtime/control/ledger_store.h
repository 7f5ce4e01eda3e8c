// The ledger's keys in etcd.
//
//   wovenline/v1/leader     the node that may append, and the Raft term in which it claimed that right
//   wovenline/v1/head       the sequences of the last and the first stored batch
//   wovenline/v1/log/N      one batch; N is 16 hexadecimal digits
#pragma once

#include "control/ledger.h"
#include "runtime/control/etcd_transaction.h"
#include "runtime/control/grpc_client.h"
#include "runtime/control/supervisor/etcd_client.h"

namespace wovenline {

struct LeaderClaim {
  std::string node_name;
  uint64_t raft_term = 0;
  // Random per process, so that a restarted node does not take its predecessor's claim for its own.
  uint64_t incarnation = 0;
  // Of the key in etcd; 0 if there is no claim yet. Every append is fenced by it.
  uint64_t revision = 0;
};

struct LogHead {
  uint64_t last_sequence = 0;
  uint64_t first_sequence = 1;
  // Of the key in etcd; 0 if the log is empty.
  uint64_t revision = 0;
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
  explicit LedgerStore(const EtcdConfig& config)
      : client_(config.client_listen), write_timeout_(config.get_write_timeout()) {}

  // Reads one consistent state of the local member, which may be behind, with up to batch_count batches.
  LogPage read_page(uint64_t first_sequence, size_t batch_count);
  // Replaces the claim, unless it has changed since previous. A page read afterwards shows the result.
  void claim_leadership(const LeaderClaim& previous, const LeaderClaim& claim);
  // Stores the batch and updates head; for a batch without bytes, only checks linearizably. Returns false, changing
  // nothing, if the claim or the head has changed.
  bool append_batch(const LeaderClaim& claim, LogHead& head, const LedgerBatch& batch);

 private:
  EtcdTransactionResult execute_transaction(const EtcdTransaction& transaction, Duration timeout);

  // Not the JSON gateway, which takes 100 ns per byte of a batch. See journal/admission-throughput.md.
  GrpcClient client_;
  Duration write_timeout_;
};

}  // namespace wovenline
