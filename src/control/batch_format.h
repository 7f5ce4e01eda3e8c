// The stored form of a ledger batch: version, sequence, operations, checksum.
#pragma once

#include <variant>

#include "control/call_record.h"
#include "control/fleet_history.h"
#include "control/fleet_state.h"
#include "wire/traffic_policy.h"

namespace wovenline {

// Every operation overwrites rather than modifies, so any suffix of the log that writes each live record at least once
// rebuilds the whole ledger.
enum class OperationType : uint8_t {
  // An encoded CallRecord.
  kPutCall,
  // A CallId.
  kDeleteCall,
  // A RelayContact.
  kPutRelay,
  // A RelayId.
  kDeleteRelay,
  // A shard index. The operations since the previous checkpoint have written every record of that shard and, for shard
  // 0, every relay, the FleetState, the FleetHistory and the TrafficPolicy.
  kCheckpoint,
  // A FleetState. A log without one has the default.
  kPutFleetState,
  // A TrafficPolicy. A log without one has no rules. Or a part of a FleetHistory, in a field that 0.3.0 skips, because
  // that release refuses a batch with an unknown operation. The policy follows the last part.
  kPutPolicy,
};

struct PutCallOperation {
  CallRecord record;
  Bytes encoded_record;
};
struct DeleteCallOperation {
  CallId call_id = 0;
};
struct DeleteRelayOperation {
  RelayId relay = kNoRelay;
};
struct CheckpointOperation {
  uint16_t shard_index = 0;
};
using LedgerOperation = std::variant<PutCallOperation, DeleteCallOperation, RelayContact, DeleteRelayOperation,
                                     CheckpointOperation, FleetState, TrafficPolicy, FleetHistory>;

struct ParsedBatch {
  uint64_t sequence = 0;
  std::vector<LedgerOperation> operations;
};

// The result refers to bytes. Returns nullopt for an unknown version or for damaged or malformed bytes.
std::optional<ParsedBatch> parse_batch(Bytes bytes);

class BatchBuilder {
 public:
  void add_put_call(Bytes encoded_record) { add_operation(OperationType::kPutCall, encoded_record); }
  void add_delete_call(CallId call_id) { add_integer_operation(OperationType::kDeleteCall, call_id); }
  void add_put_relay(const RelayContact& contact);
  void add_put_fleet_state(const FleetState& state);
  void add_put_policy(const TrafficPolicy& policy);
  // Writes the unchanged policy too.
  void add_put_fleet_history(const FleetHistory& history, const TrafficPolicy& policy);
  void add_delete_relay(RelayId relay) { add_integer_operation(OperationType::kDeleteRelay, relay); }
  void add_checkpoint(uint16_t shard_index) { add_integer_operation(OperationType::kCheckpoint, shard_index); }

  // The bytes of the operations so far.
  size_t get_size() const { return operations_.size(); }
  // Leaves the builder empty.
  ByteVector finish_batch(uint64_t sequence);
  void clear_operations() { operations_.clear(); }

 private:
  void add_operation(OperationType type, Bytes content);
  template <std::integral Integer>
  void add_integer_operation(OperationType type, Integer value) {
    add_operation(type, std::bit_cast<std::array<uint8_t, sizeof value>>(value));
  }

  ByteVector operations_;
};

}  // namespace wovenline
