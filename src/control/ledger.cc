#include "control/ledger.h"

#include <utility>

namespace wovenline {
namespace {

// Checkpoints write one byte for each byte of the log that a change makes obsolete, so the log stays near twice the
// size of the ledger. Each batch earns, and each shard costs, this much more: the log of an empty ledger is then
// truncated too, at 4,096 batches, and a small ledger's log is long enough for a follower that pauses.
constexpr size_t kCheckpointBaseCost = 256;
// A batch takes no further shard past this size, so that a burst of releases postpones its checkpoints.
constexpr size_t kCheckpointBytesPerBatch = 32 << 10;
// Past this much postponed work, a batch takes up to kUrgentCheckpointBytesPerBatch, which bounds the log.
constexpr size_t kMaxPostponedBytes = 256 << 20;
constexpr size_t kUrgentCheckpointBytesPerBatch = 1 << 20;
// A larger shard is written over several batches, which then stay below the store's limit on a request. Only call names
// that were chosen for their hash fill a shard this far.
constexpr size_t kMaxShardBytesPerBatch = 4 << 20;

}  // namespace

Ledger::Ledger(DeletionObserver observe_deletion)
    : observe_deletion_(std::move(observe_deletion)), checkpoint_sequences_(kShardCount, 1) {}

bool Ledger::apply_batch(Bytes bytes) {
  const std::optional<ParsedBatch> batch = parse_batch(bytes);
  return batch && apply_parsed_batch(*batch);
}

bool Ledger::apply_parsed_batch(const ParsedBatch& batch) {
  if (applied_sequence_ != 0 && batch.sequence != applied_sequence_ + 1) return false;
  applied_sequence_ = batch.sequence;
  checkpoint_credit_ += kCheckpointBaseCost;
  const std::vector<LedgerOperation>& operations = batch.operations;
  for (size_t index = 0; index < operations.size(); ++index) {
    const LedgerOperation& later = operations[std::min(index + kCallPrefetchDistance, operations.size() - 1)];
    if (const auto* put = std::get_if<PutCallOperation>(&later)) {
      calls_.prefetch_id(put->record.call_id);
      calls_.prefetch_name(put->record.call_name);
    }
    apply_operation(operations[index]);
  }
  confirmed_relays_ = relays_;
  return true;
}

const CallEntry& Ledger::put_call(const CallRecord& record) {
  add_undo_entry(record.call_name, find_by_name(record.call_name));
  checkpoint_credit_ += undo_log_.back().previous_record.size();
  observe_release(record);
  const CallEntry& entry = store_call(record, encode_record(record));
  builder_.add_put_call(entry.encoded_record);
  return entry;
}

void Ledger::delete_call(const CallEntry& entry) {
  add_undo_entry(entry.get_name(), &entry);
  builder_.add_delete_call(entry.call_id);
  apply_operation(DeleteCallOperation{entry.call_id});
}

void Ledger::put_relay(const RelayContact& contact) {
  builder_.add_put_relay(contact);
  store_relay(contact);
}

void Ledger::delete_relay(RelayId relay) {
  const RelayDirectory& directory = *relays_.directory;
  const auto entry = directory.find(relay);
  // A relay that has returned at another address has a second entry until the first expires.
  const auto has_same_name = [&](const auto& other) { return other.second.name == entry->second.name; };
  if (entry != directory.end() && std::ranges::count_if(directory, has_same_name) == 1)
    delete_relay_rule(entry->second.name);
  unlist_relay(relay);
}

void Ledger::unlist_relay(RelayId relay) {
  builder_.add_delete_relay(relay);
  erase_relay(relay);
}

void Ledger::delete_relay_rule(const std::string& relay_name) {
  TrafficPolicy policy = get_policy();
  const PolicyTarget target{PolicyScope::kRelay, relay_name};
  std::erase_if(policy.rules, [&](const PolicyRule& rule) { return rule.target == target; });
  put_policy(policy);
}

void Ledger::put_fleet_history(FleetHistory history) {
  if (history == get_fleet_history()) return;
  builder_.add_put_fleet_history(history, get_policy());
  relays_.fleet_history = std::make_shared<FleetHistory>(std::move(history));
}

void Ledger::put_fleet_state(FleetState state) {
  if (state == get_fleet_state()) return;
  builder_.add_put_fleet_state(state);
  relays_.fleet_state = std::make_shared<FleetState>(std::move(state));
}

void Ledger::put_policy(const TrafficPolicy& policy) {
  if (policy == get_policy()) return;
  builder_.add_put_policy(policy);
  apply_operation(policy);
}

LedgerBatch Ledger::take_batch() {
  checkpoint_credit_ += kCheckpointBaseCost;
  taken_batch_ = {.undo_count = undo_log_.size(), .checkpoint_count = add_checkpoints(), .relays = relays_};
  const size_t oldest_shard = (next_checkpoint_shard_ + taken_batch_.checkpoint_count) % kShardCount;
  return {.sequence = applied_sequence_ + 1,
          .bytes = builder_.finish_batch(applied_sequence_ + 1),
          .first_needed_sequence = checkpoint_sequences_[oldest_shard]};
}

void Ledger::confirm_batch() {
  ++applied_sequence_;
  undo_log_.erase(undo_log_.begin(), undo_log_.begin() + taken_batch_.undo_count);
  for (size_t count = 0; count < taken_batch_.checkpoint_count; ++count) record_checkpoint(next_checkpoint_shard_);
  confirmed_relays_ = taken_batch_.relays;
}

void Ledger::revert_unconfirmed_changes() {
  for (; !undo_log_.empty(); undo_log_.pop_back()) {
    UndoEntry& undo = undo_log_.back();
    if (const std::optional<CallRecord> previous = decode_record(undo.previous_record)) {
      // The common bound of the loaded calls may have risen while this one was absent.
      const bool has_lost_bound =
          undo.min_admission_time == kDistantPast && calls_.find_by_id(undo.previous_id) == nullptr;
      store_call(*previous, std::move(undo.previous_record)).min_admission_time =
          has_lost_bound ? kUnknownAdmissionTime : undo.min_admission_time;
    } else {
      erase_call(*find_by_name(undo.call_name));
    }
  }
  relays_ = confirmed_relays_;
  builder_.clear_operations();
  unwritten_call_ids_.clear();
}

const CallEntry* Ledger::find_by_name(std::string_view call_name) const {
  const CallEntry* entry = calls_.find_by_name(call_name);
  return entry != nullptr || released_calls_.get_call_count() == 0 ? entry : released_calls_.find_by_name(call_name);
}

const CallEntry* Ledger::find_by_id(CallId call_id) const {
  const CallEntry* entry = calls_.find_by_id(call_id);
  return entry != nullptr || released_calls_.get_call_count() == 0 ? entry : released_calls_.find_by_id(call_id);
}

std::optional<CallRecord> Ledger::find_replaced_record(CallId call_id) const {
  const auto undo = std::ranges::find(undo_log_, call_id, &UndoEntry::previous_id);
  return undo != undo_log_.end() ? decode_record(undo->previous_record) : std::nullopt;
}

void Ledger::add_undo_entry(std::string_view call_name, const CallEntry* previous) {
  if (previous == nullptr) return undo_log_.push_back({std::string(call_name)});
  undo_log_.push_back(
      {std::string(call_name), previous->encoded_record, previous->call_id, previous->min_admission_time});
}

void Ledger::observe_release(const CallRecord& record) const {
  if (!record.is_released || !observe_deletion_) return;
  if (const CallEntry* entry = calls_.find_by_id(record.call_id)) observe_deletion_(record, entry->min_admission_time);
}

const CallEntry& Ledger::store_call(const CallRecord& record, ByteVector encoded_record) {
  CallActivity activity;
  Instant min_admission_time = min_admission_time_;
  if (const CallEntry* previous = find_by_id(record.call_id)) {
    activity = previous->activity;
    min_admission_time = previous->min_admission_time;
    erase_call(*previous);
  }
  if (const CallEntry* previous = find_by_name(record.call_name)) erase_call(*previous);
  if (!record.is_released) reservations_.add_call(record);
  const CallEntry& entry =
      (record.is_released ? released_calls_ : calls_).insert_entry(record, std::move(encoded_record));
  entry.activity = activity;
  entry.min_admission_time = record.is_released ? kUnknownAdmissionTime : min_admission_time;
  return entry;
}

CallRecord Ledger::erase_call(const CallEntry& entry) {
  CallRecord record = entry.get_record();
  if (!record.is_released) reservations_.remove_call(record);
  (record.is_released ? released_calls_ : calls_).erase_entry(entry);
  return record;
}

void Ledger::store_relay(const RelayContact& contact) {
  if (auto found = relays_.directory->find(contact.id); found != relays_.directory->end() && found->second == contact)
    return;
  auto directory = std::make_shared<RelayDirectory>(*relays_.directory);
  (*directory)[contact.id] = contact;
  relays_.directory = std::move(directory);
}

void Ledger::erase_relay(RelayId relay) {
  auto directory = std::make_shared<RelayDirectory>(*relays_.directory);
  directory->erase(relay);
  relays_.directory = std::move(directory);
}

void Ledger::apply_operation(const LedgerOperation& operation) {
  if (const auto* put = std::get_if<PutCallOperation>(&operation)) {
    // A checkpoint mostly repeats records that are already here.
    const CallEntry* entry = find_by_id(put->record.call_id);
    if (entry != nullptr && to_text(entry->encoded_record) == to_text(put->encoded_record)) return;
    if (entry != nullptr) checkpoint_credit_ += entry->encoded_record.size();
    observe_release(put->record);
    store_call(put->record, {put->encoded_record.begin(), put->encoded_record.end()});
  } else if (const auto* deletion = std::get_if<DeleteCallOperation>(&operation)) {
    const CallEntry* entry = find_by_id(deletion->call_id);
    if (entry == nullptr) return;
    checkpoint_credit_ += entry->encoded_record.size();
    const Instant min_admission_time = entry->min_admission_time;
    const CallRecord record = erase_call(*entry);
    if (observe_deletion_ && !record.is_released) observe_deletion_(record, min_admission_time);
  } else if (const auto* contact = std::get_if<RelayContact>(&operation)) {
    store_relay(*contact);
  } else if (const auto* removal = std::get_if<DeleteRelayOperation>(&operation)) {
    erase_relay(removal->relay);
  } else if (const auto* fleet_state = std::get_if<FleetState>(&operation)) {
    relays_.fleet_state = std::make_shared<FleetState>(*fleet_state);
  } else if (const auto* history = std::get_if<FleetHistory>(&operation)) {
    relays_.fleet_history = std::make_shared<FleetHistory>(*history);
  } else if (const auto* policy = std::get_if<TrafficPolicy>(&operation)) {
    relays_.policy = std::make_shared<TrafficPolicy>(*policy);
    relays_.policy_version = policy->compute_version();
  } else {
    const size_t shard_index = std::get<CheckpointOperation>(operation).shard_index;
    checkpoint_credit_ -= std::min(checkpoint_credit_, get_checkpoint_cost(shard_index));
    record_checkpoint(shard_index);
  }
}

size_t Ledger::get_checkpoint_cost(size_t shard_index) const {
  return calls_.get_shard_byte_count(shard_index) + released_calls_.get_shard_byte_count(shard_index) +
         kCheckpointBaseCost;
}

void Ledger::record_checkpoint(size_t shard_index) {
  checkpoint_sequences_[shard_index] = std::exchange(last_checkpoint_sequence_, applied_sequence_);
  next_checkpoint_shard_ = (shard_index + 1) % kShardCount;
}

size_t Ledger::add_checkpoints() {
  const size_t budget =
      checkpoint_credit_ > kMaxPostponedBytes ? kUrgentCheckpointBytesPerBatch : kCheckpointBytesPerBatch;
  size_t shard_count = 0;
  for (size_t spent = 0; spent < budget && shard_count < kShardCount / 2; ++shard_count) {
    const size_t shard_index = (next_checkpoint_shard_ + shard_count) % kShardCount;
    const size_t cost = get_checkpoint_cost(shard_index);
    if (unwritten_call_ids_.empty()) {
      if (cost > checkpoint_credit_) break;
      checkpoint_credit_ -= cost;
      for (const auto& entry : released_calls_.get_shard_entries(shard_index))
        unwritten_call_ids_.push_back(entry->call_id);
      const auto& entries = calls_.get_shard_entries(shard_index);
      for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry)
        unwritten_call_ids_.push_back((*entry)->call_id);
    }
    if (!add_shard_part()) break;
    spent += cost;
    if (shard_index == 0) add_relay_tables();
    builder_.add_checkpoint(shard_index);
  }
  return shard_count;
}

void Ledger::add_relay_tables() {
  for (const auto& [id, contact] : *relays_.directory) builder_.add_put_relay(contact);
  if (get_fleet_state() != FleetState()) builder_.add_put_fleet_state(get_fleet_state());
  if (get_fleet_history() != FleetHistory()) {
    builder_.add_put_fleet_history(get_fleet_history(), get_policy());
  } else if (!get_policy().rules.empty()) {
    builder_.add_put_policy(get_policy());
  }
}

// A call that was added since the checkpoint began is in the log already.
bool Ledger::add_shard_part() {
  const size_t max_size = builder_.get_size() + kMaxShardBytesPerBatch;
  for (; !unwritten_call_ids_.empty() && builder_.get_size() < max_size; unwritten_call_ids_.pop_back()) {
    if (const CallEntry* entry = find_by_id(unwritten_call_ids_.back())) builder_.add_put_call(entry->encoded_record);
  }
  return unwritten_call_ids_.empty();
}

}  // namespace wovenline
