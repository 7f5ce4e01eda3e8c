// The replicated state: calls and the relay directory, kept as a log of batches.
//
// The leader changes the state first and stores the change afterwards, so each change can be reverted until its batch
// is confirmed. There is no separate snapshot: batches also carry checkpoints of one shard after another, and the log
// is truncated below the oldest checkpoint. See journal/ledger-format.md.
#pragma once

#include <deque>

#include "control/batch_format.h"
#include "control/call_reply.h"
#include "control/call_table.h"
#include "control/reservations.h"

namespace wovenline {

struct LedgerBatch {
  // Counts from 1 without gaps.
  uint64_t sequence = 0;
  // Empty if the batch holds only reads: then the driver stores nothing and only verifies that it is still the leader.
  ByteVector bytes;
  // Once this batch is stored, those below this sequence may be deleted.
  uint64_t first_needed_sequence = 0;
};

class Ledger {
 public:
  // Sees each call that a leader or a stored batch removes from get_calls.
  using DeletionObserver = std::function<void(const CallRecord&, Instant min_admission_time)>;
  explicit Ledger(DeletionObserver observe_deletion = {});

  const CallTable& get_calls() const { return calls_; }
  // Those with CallRecord::is_released. No name or ID is in both tables.
  const CallTable& get_released_calls() const { return released_calls_; }
  // These two search both tables.
  const CallEntry* find_by_name(std::string_view call_name) const;
  const CallEntry* find_by_id(CallId call_id) const;
  const Reservations& get_reservations() const { return reservations_; }
  // Never null, and replaced rather than modified.
  const std::shared_ptr<const RelayDirectory>& get_directory() const { return relays_.directory; }
  const FleetState& get_fleet_state() const { return *relays_.fleet_state; }
  const FleetHistory& get_fleet_history() const { return *relays_.fleet_history; }
  const TrafficPolicy& get_policy() const { return *relays_.policy; }
  const TrafficPolicy& get_confirmed_policy() const { return *confirmed_relays_.policy; }
  uint64_t get_policy_version() const { return relays_.policy_version; }
  uint64_t get_applied_sequence() const { return applied_sequence_; }
  // The stored record of a call that an unconfirmed change has replaced or deleted. It searches all those changes.
  std::optional<CallRecord> find_replaced_record(CallId call_id) const;

  // Requires that no change is unconfirmed. See AdmissionService::apply_batch.
  [[nodiscard]] bool apply_batch(Bytes bytes);
  [[nodiscard]] bool apply_parsed_batch(const ParsedBatch& batch);

  // Sets CallEntry::min_admission_time for the calls that are added from now on.
  void set_min_admission_time(Instant time) { min_admission_time_ = time; }

  // Replaces any call of the same name.
  const CallEntry& put_call(const CallRecord& record);
  void delete_call(const CallEntry& entry);
  void put_relay(const RelayContact& contact);
  // Also deletes its rule of the policy, which must not apply to a later relay of that name.
  void delete_relay(RelayId relay);
  // The same, but the rule stays.
  void unlist_relay(RelayId relay);
  void delete_relay_rule(const std::string& relay_name);
  void put_fleet_history(FleetHistory history);
  void put_fleet_state(FleetState state);
  void put_policy(const TrafficPolicy& policy);

  // The bytes of the changes that are in no batch yet.
  size_t get_open_size() const { return builder_.get_size(); }
  // Takes those changes, which may be none. The previous batch is confirmed or reverted.
  LedgerBatch take_batch();
  void confirm_batch();
  void revert_unconfirmed_changes();

 private:
  // The state of one call name before a change; previous_record is empty if there was no such call.
  struct UndoEntry {
    std::string call_name;
    ByteVector previous_record;
    CallId previous_id = 0;
    Instant min_admission_time = kUnknownAdmissionTime;
  };
  struct RelayTables {
    std::shared_ptr<const RelayDirectory> directory = std::make_shared<RelayDirectory>();
    std::shared_ptr<const FleetState> fleet_state = std::make_shared<FleetState>();
    std::shared_ptr<const FleetHistory> fleet_history = std::make_shared<FleetHistory>();
    std::shared_ptr<const TrafficPolicy> policy = std::make_shared<TrafficPolicy>();
    uint64_t policy_version = 0;
  };

  struct TakenBatch {
    size_t undo_count = 0;
    size_t checkpoint_count = 0;
    RelayTables relays;
  };

  void add_undo_entry(std::string_view call_name, const CallEntry* previous);
  void observe_release(const CallRecord& record) const;
  const CallEntry& store_call(const CallRecord& record, ByteVector encoded_record);
  CallRecord erase_call(const CallEntry& entry);
  void store_relay(const RelayContact& contact);
  void erase_relay(RelayId relay);
  void apply_operation(const LedgerOperation& operation);
  size_t get_checkpoint_cost(size_t shard_index) const;
  void record_checkpoint(size_t shard_index);
  // Returns the number of shards written.
  size_t add_checkpoints();
  void add_relay_tables();
  // Returns false if calls of the shard remain for the next batch.
  bool add_shard_part();

  DeletionObserver observe_deletion_;
  CallTable calls_;
  CallTable released_calls_;
  Reservations reservations_;
  RelayTables relays_;
  RelayTables confirmed_relays_ = relays_;
  uint64_t applied_sequence_ = 0;
  Instant min_admission_time_ = kDistantPast;

  BatchBuilder builder_;
  std::deque<UndoEntry> undo_log_;
  TakenBatch taken_batch_;

  // For each shard, a batch no later than the first part of its last checkpoint; 1 if it has had none.
  std::vector<uint64_t> checkpoint_sequences_;
  size_t next_checkpoint_shard_ = 0;
  // The batch that completed the last checkpoint. The next checkpoint begins in it or later.
  uint64_t last_checkpoint_sequence_ = 1;
  // The calls that an unfinished checkpoint has yet to write, the next one last.
  std::vector<CallId> unwritten_call_ids_;
  // The obsolete bytes that checkpoints have not yet matched. Followers count them too, for their own terms.
  size_t checkpoint_credit_ = 0;
};

}  // namespace wovenline
