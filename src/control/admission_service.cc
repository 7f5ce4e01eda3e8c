#include "control/admission_service.h"

#include <algorithm>
#include <utility>

#include "common/limit_counter.h"
#include "common/prefetch.h"
#include "control/capacity_planner.h"
#include "control/held_calls.h"
#include "control/idle_evidence.h"
#include "control/placement.h"
#include "control/recent_revocations.h"
#include "control/relay_membership.h"
#include "control/relay_outbox.h"
#include "control/released_calls.h"
#include "control/request_validation.h"
#include "control/returning_relay_monitor.h"
#include "control/turn_caller_monitor.h"
#include "wire/caller_cost.h"

namespace wovenline {
namespace {

// About 5,000 admissions, or 100 ms of the largest burst. Past either limit the store is not keeping up.
constexpr size_t kMaxOpenBatchSize = 1 << 20;
constexpr size_t kMaxWaitingRequests = 32'768;
// Every call is examined this many times per idle timeout.
constexpr int kSweepsPerIdleTimeout = 4;
// Released calls are kept for hours, so they are examined less often.
constexpr size_t kSweepsPerPurge = 64;
// Bounds one poll's work after a stall.
constexpr size_t kMaxShardsPerPoll = kShardCount / 4;
// Bounds the time for which list_observations holds the service's lock to about a millisecond.
constexpr size_t kCallsPerObservationPage = 8192;
// A stopped relay is out of contact by then. A node that forwards a request waits at least 3.2 s.
constexpr Duration kMaxRemovalWaitTime = 2800ms;

const LimitCounter kBacklogLimit("unstored_requests", "API requests get 503, because etcd does not keep up");

CallReply make_unavailable_reply(std::string code, std::string message) {
  return make_error_reply(CallOutcome::kUnavailable, std::move(code), std::move(message));
}

CallReply make_not_found_reply() {
  return make_error_reply(CallOutcome::kNotFound, "not_found", "no call has this call_id");
}

RateUpdate make_rate_update(const CallRecord& record) {
  return {record.call_id, record.revision, {record.participants[0].rates_kbit_s, record.participants[1].rates_kbit_s}};
}

using AttachedRelays = InlineVector<RelayId, 2 * AttachmentList::kCapacity + 2>;

// The relays that the callers are probably attached to.
AttachedRelays list_attached_relays(const CallRecord& record, const CallActivity& activity) {
  AttachedRelays relays;
  const auto add_relay = [&](RelayId relay) {
    if (relay != kNoRelay && !relays.contains(relay)) relays.push_back(relay);
  };
  for (const RelayList& list : record.placement) {
    std::for_each_n(list.begin(), std::min(list.size(), AttachmentList::kCapacity), add_relay);
  }
  std::for_each(activity.last_relays.begin(), activity.last_relays.end(), add_relay);
  return relays;
}

// Loads the index for one of the later calls, and the entry of one whose index has been loaded.
void prefetch_later_calls(const CallTable& table, std::span<const ActiveCall> calls) {
  if (calls.size() <= 2 * kCallPrefetchDistance) return;
  table.prefetch_id(calls[2 * kCallPrefetchDistance].call_id);
  if (const CallEntry* entry = table.find_by_id(calls[kCallPrefetchDistance].call_id))
    prefetch_bytes(entry, sizeof *entry);
}

struct RelayRemoval {
  RelayId relay = kNoRelay;
  Instant deadline;
  ReplyCallback callback;
};

// What waits for the confirmation of one batch.
struct BatchWaiters {
  std::vector<ConfirmationCallback> requests;
  // These change the service, and are dropped if the batch is not confirmed.
  std::vector<std::function<void()>> actions;

  size_t get_count() const { return requests.size() + actions.size(); }
};

}  // namespace

class AdmissionService::Implementation {
 public:
  Implementation(const AdmissionConfig& initial_config, Instant now, EntropySource& entropy_source)
      : config(initial_config),
        entropy(entropy_source),
        quality_store(config.max_quality_records),
        call_histories(now, config.max_calls),
        ledger(make_empty_ledger()),
        membership(config, ledger, registry),
        planner(config, ledger, registry, now) {}

  Ledger make_empty_ledger() {
    return Ledger([this](const CallRecord& record, Instant min_admission_time) {
      quality_store.add_call(record);
      // A leader deletes before the batch is stored.
      if (leader_since) return;
      call_histories.add_deletion(record, min_admission_time, false);
      // A load of the ledger replays old deletions.
      if (record.is_released || call_histories.get_ledger_time() == kDistantPast) return;
      for (RelayId relay : list_attached_relays(record, {}))
        recent_revocations.add_revocation(call_histories.get_observed_time(), relay, record.call_id);
    });
  }

  bool is_overloaded() const {
    return ledger.get_open_size() >= kMaxOpenBatchSize || open_waiters.get_count() >= kMaxWaitingRequests;
  }

  bool is_ledger_full() const { return ledger.get_calls().get_call_count() >= config.max_calls; }

  // Answers at once and returns false if this node cannot decide a request now.
  bool check_can_decide(const ReplyCallback& callback) const {
    if (!leader_since) {
      callback(make_unavailable_reply("not_leader", "this control node is not the leader"));
    } else if (is_overloaded()) {
      kBacklogLimit.record_overflow();
      callback(make_unavailable_reply("overloaded", "too many requests are waiting for the store"));
    }
    return leader_since && !is_overloaded();
  }

  // Even an error depends on state that may be unconfirmed or stale, so it waits too.
  void reply_when_confirmed(CallReply reply, ReplyCallback callback) {
    open_waiters.requests.emplace_back(
        [reply = std::move(reply), callback = std::move(callback)](bool confirmed) mutable {
          callback(confirmed
                       ? std::move(reply)
                       : make_unavailable_reply("leader_changed", "the leader changed before the request was stored"));
        });
  }

  void run_when_confirmed(std::function<void()> action) { open_waiters.actions.push_back(std::move(action)); }

  // Restarts the call's idle timeout. What this node saw as an earlier leader is out of date.
  CallActivity& refresh_activity(Instant now, const CallEntry& entry) const {
    if (entry.activity.last_active_time < leader_since) entry.activity = {.hang_up = entry.activity.hang_up};
    entry.activity.last_active_time = now;
    return entry.activity;
  }

  CallReply decide_request(Instant now, MeshTime wall_time, const CallRequest& request) {
    if (write_error && request.method != CallMethod::kGet)
      return {.outcome = CallOutcome::kUnavailable, .error = *write_error};
    const CallEntry* entry = ledger.get_calls().find_by_name(request.call_name);
    if (request.method == CallMethod::kDelete) {
      if (entry != nullptr) release_call(*entry);
      if (const CallEntry* released = ledger.get_released_calls().find_by_name(request.call_name))
        ledger.delete_call(*released);
      return {.outcome = CallOutcome::kDeleted};
    }
    if (entry == nullptr) {
      return request.method == CallMethod::kPut ? create_call(now, wall_time, request) : make_not_found_reply();
    }
    CallReply reply = request.method == CallMethod::kPatch ? change_rates(now, wall_time, *entry, request)
                                                           : fetch_call(now, wall_time, *entry, request);
    if (reply.outcome != CallOutcome::kOk) return reply;
    refresh_ticket_relays(now, reply.record);
    for (const ParticipantIndex index : {0, 1})
      reply.turn_relays[index] = turn_callers.find_serving_relay(reply.record.call_id, index);
    return reply;
  }

  // For a reply only: the reservations stay with the relays of the admission.
  void refresh_ticket_relays(Instant now, CallRecord& record) {
    CallActivity& activity = ledger.get_calls().find_by_id(record.call_id)->activity;
    const Placement placement = planner.choose_ticket_relays(now, record, activity);
    // The stored placement no longer has every relay at which a caller can open the call.
    if (std::exchange(record.placement, placement) != placement) activity.vacancy_time = kDistantPast;
  }

  CallReply fetch_call(Instant now, MeshTime wall_time, const CallEntry& entry, const CallRequest& request) {
    CallRecord record = entry.get_record();
    if (request.method == CallMethod::kPut) {
      if (record.request_hash != hash_participants(request.participants)) {
        return make_error_reply(CallOutcome::kConflict, "conflict", "this call_id was admitted with another body");
      }
      // The backend may only now get the tickets, so ringing starts again.
      refresh_activity(now, entry);
    }
    extend_grants(wall_time, record);
    return make_call_reply(CallOutcome::kOk, std::move(record));
  }

  // Relays check a ticket by their own time, so this node's clock counts only if it is not behind theirs.
  MeshTime correct_wall_time(Instant now, MeshTime wall_time) {
    if (now - relay_sample_time >= kLoadReportInterval || sampled_change_count != registry.get_change_count()) {
      sampled_change_count = registry.get_change_count();
      relay_time = registry.estimate_ticket_time(now);
      relay_sample_time = now;
    }
    return relay_time ? std::max(wall_time, *relay_time + (now - relay_sample_time)) : wall_time;
  }

  // For a reply only. Steps of half a lifetime give equal tickets to repeated requests, on any leader, without a write.
  void extend_grants(MeshTime wall_time, CallRecord& record) const {
    const auto step = std::chrono::ceil<std::chrono::seconds>(config.ticket_lifetime / 2);
    record.key_id = config.keys.get_active_key().id;
    record.expiry_time += std::max<int64_t>((wall_time + config.ticket_lifetime - record.expiry_time) / step, 0) * step;
  }

  CallReply make_call_reply(CallOutcome outcome, CallRecord record) const {
    return {.outcome = outcome, .record = std::move(record), .directory = ledger.get_directory()};
  }

  void renew_grants(MeshTime wall_time, CallRecord& record) const {
    record.key_id = config.keys.get_active_key().id;
    record.expiry_time = std::chrono::ceil<std::chrono::seconds>(wall_time + config.ticket_lifetime);
  }

  CallReply create_call(Instant now, MeshTime wall_time, const CallRequest& request) {
    if (admission_error) return {.outcome = CallOutcome::kUnavailable, .error = *admission_error};
    if (is_ledger_full()) {
      return make_error_reply(CallOutcome::kRefused, "ledger_capacity",
                              "the ledger holds max_calls = " + std::to_string(config.max_calls) + " calls");
    }
    CallRecord record{.call_name = request.call_name,
                      .request_hash = hash_participants(request.participants),
                      .participants = request.participants};
    do {
      record.call_id = entropy.draw_integer();
    } while (record.call_id == 0 || ledger.get_calls().find_by_id(record.call_id) != nullptr);
    if (std::optional<CallReply> denial = planner.admit_call(now, record)) return std::move(*denial);
    entropy.fill_bytes(record.secret);
    renew_grants(wall_time, record);
    ledger.set_min_admission_time(now);
    ledger.put_call(record).activity = {.last_active_time = now, .vacancy_time = now};
    return make_call_reply(CallOutcome::kCreated, std::move(record));
  }

  CallReply change_rates(Instant now, MeshTime wall_time, const CallEntry& entry, const CallRequest& request) {
    const CallRecord current = entry.get_record();
    CallRecord record = current;
    for (size_t index = 0; index < request.rate_changes.size(); ++index) {
      const RateChange& change = request.rate_changes[index];
      auto* participant = std::find_if(record.participants.begin(), record.participants.end(),
                                       [&](const Participant& other) { return other.id == change.participant_id; });
      if (participant == record.participants.end()) {
        return make_error_reply(CallOutcome::kInvalid, "invalid_request",
                                "participants[" + std::to_string(index) + "].id \"" + change.participant_id +
                                    "\" is not a participant of this call");
      }
      if (change.region && change.region != participant->region) {
        return make_error_reply(CallOutcome::kInvalid, "invalid_request",
                                "participants[" + std::to_string(index) + "].region cannot change");
      }
      if (change.max_access_asymmetry && change.max_access_asymmetry != participant->max_access_asymmetry) {
        return make_error_reply(CallOutcome::kInvalid, "invalid_request",
                                "participants[" + std::to_string(index) + "].max_access_asymmetry_ms cannot change");
      }
      if (change.changes_transport(*participant)) {
        return make_error_reply(
            CallOutcome::kInvalid, "invalid_request",
            "participants[" + std::to_string(index) + "].transport and audio_payload_types cannot change");
      }
      change.apply_to(*participant);
      if (participant->rates_kbit_s[1] > kMaxVideoKbitS) {
        return make_error_reply(CallOutcome::kInvalid, "invalid_request",
                                "participants[" + std::to_string(index) + "].video_kbit_s must sum to at most " +
                                    std::to_string(kMaxVideoKbitS));
      }
    }
    renew_grants(wall_time, record);
    if (record.participants == current.participants) {
      if (record != current) ledger.put_call(record);
      return make_call_reply(CallOutcome::kOk, std::move(record));
    }
    if (record.revision == UINT16_MAX) {
      return make_error_reply(CallOutcome::kConflict, "conflict", "the rates of a call can change at most 65535 times");
    }
    if (std::optional<CallReply> denial = planner.admit_rate_change(now, current, record)) return std::move(*denial);
    ++record.revision;
    store_revision(entry, record);
    return make_call_reply(CallOutcome::kOk, std::move(record));
  }

  // Invalidates entry.
  void store_revision(const CallEntry& entry, const CallRecord& record) {
    run_when_confirmed(
        [this, relays = list_attached_relays(record, entry.activity), update = make_rate_update(record)] {
          for (RelayId relay : relays) outbox.add_rate_update(relay, update);
        });
    ledger.put_call(record);
  }

  void release_call(const CallEntry& entry) {
    run_when_confirmed([this, record = entry.get_record(), activity = entry.activity, time = entry.min_admission_time] {
      for (RelayId relay : list_attached_relays(record, activity)) {
        outbox.add_revocation(relay, record.call_id);
        recent_revocations.add_revocation(call_histories.get_observed_time(), relay, record.call_id);
      }
      call_histories.add_deletion(record, time, true);
    });
    ledger.delete_call(entry);
  }

  // No relay is told, because it would end the call if the callers came back from behind a partition.
  void release_restorable_call(MeshTime wall_time, const CallEntry& entry) {
    run_when_confirmed([this, record = entry.get_record(), time = entry.min_admission_time] {
      call_histories.add_deletion(record, time, true);
    });
    retain_released_call(ledger, entry, wall_time, config.max_calls);
  }

  void remove_relay(Instant now, RelayRemoval removal) {
    const RelayId relay = removal.relay;
    const RelayState* state = registry.find_relay(relay);
    // A relay that has just drained may have stopped already.
    if (state != nullptr && state->report.draining && registry.is_in_contact(now, relay) && now < removal.deadline &&
        waiting_removals.size() < kMaxRelayCount) {
      return waiting_removals.push_back(std::move(removal));
    }
    CallReply reply{.outcome = CallOutcome::kDeleted};
    if (write_error) {
      reply = {.outcome = CallOutcome::kUnavailable, .error = *write_error};
    } else if (registry.is_in_contact(now, relay)) {
      reply =
          make_error_reply(CallOutcome::kConflict, "conflict", "relay " + std::to_string(relay) + " is still running");
    } else if (membership.is_last_relay(relay) && ledger.get_calls().get_call_count() > 0) {
      reply = make_error_reply(CallOutcome::kConflict, "conflict", "the tickets of admitted calls need the last relay");
    } else {
      membership.remove_relay(relay);
      planner.invalidate_view();
    }
    reply_when_confirmed(std::move(reply), std::move(removal.callback));
  }

  // A restored ledger lacks the last revisions, and relays ignore any that is not above their own.
  void supersede_lost_revision(const CallEntry& entry, const ActiveCall& call) {
    CallRecord record = entry.get_record();
    const auto has_rates = [&](ParticipantIndex index) {
      return call.rates_hash == hash_rates(index, record.participants[index].rates_kbit_s);
    };
    const bool is_current = call.revision == record.revision && (call.rates_hash == 0 || has_rates(0) || has_rates(1));
    if (is_current || call.revision == UINT16_MAX || write_error || is_overloaded()) return;
    record.revision = call.revision + 1;
    store_revision(entry, record);
  }

  // For an event in the relay's last report.
  Instant get_event_time(RelayId relay, uint32_t age_ms) const {
    const RelayState& state = registry.get_relays().at(relay);
    return state.report_time - state.report_delay - age_ms * 1ms;
  }

  // The call may have been opened again if it was listed later than a close that is reported late.
  void record_close(Instant now, const CallEntry& entry, Instant close_time) const {
    const bool is_newest =
        close_time >= leader_since && entry.activity.last_active_time <= close_time + kLoadReportInterval;
    CallActivity& activity = refresh_activity(now, entry);
    if (is_newest) activity.vacancy_time = close_time;
  }

  void match_hang_ups(Instant now, const LoadReport& report) {
    for (const CallQuality& quality : report.ended_calls) {
      if (quality.session.end != SessionEnd::kClosed) continue;
      if (const CallEntry* entry = ledger.get_calls().find_by_id(quality.call_id)) {
        if (leader_since) record_close(now, *entry, get_event_time(report.contact.id, quality.session.age_ms));
        entry->activity.hang_up = RecentHangUp(quality.participant);
      }
    }
    for (const CallerStatusChange& change : report.status_changes) {
      if (const CallEntry* entry = ledger.get_calls().find_by_id(change.call_id))
        entry->activity.hang_up.record_status_change(now, change);
    }
  }

  // For a follower, which may be the leader by the time that a call is restored.
  void follow_hang_ups(Instant now, const LoadReport& report) {
    for (std::span calls = report.active_calls; !calls.empty(); calls = calls.subspan(1)) {
      prefetch_later_calls(ledger.get_calls(), calls);
      const CallId call_id = calls.front().call_id;
      if (const CallEntry* entry = ledger.get_calls().find_by_id(call_id)) {
        entry->activity.hang_up.count_listing(false);
      } else if (const CallEntry* released = ledger.get_released_calls().find_by_id(call_id)) {
        released->activity.hang_up.count_listing(true);
      }
    }
    match_hang_ups(now, report);
  }

  // A call that the ledger lacks is revoked only after a confirmation: a deposed leader lacks the newest calls.
  void match_active_calls(Instant now, const LoadReport& report) {
    const RelayId relay = report.contact.id;
    ControlUpdate corrections;
    for (std::span calls = report.active_calls; !calls.empty(); calls = calls.subspan(1)) {
      prefetch_later_calls(ledger.get_calls(), calls);
      const ActiveCall& call = calls.front();
      const CallEntry* entry = ledger.get_calls().find_by_id(call.call_id);
      const bool restores_call = entry == nullptr;
      if (restores_call) {
        const CallEntry* released = ledger.get_released_calls().find_by_id(call.call_id);
        if (released == nullptr) corrections.revoked_calls.push_back(call.call_id);
        if (released == nullptr || write_error || is_overloaded()) continue;
        entry = &restore_released_call(ledger, *released);
        ++restored_call_count;
      }
      CallActivity& activity = refresh_activity(now, *entry);
      activity.listing_time = now;
      activity.vacancy_time = kDistantPast;
      if (activity.last_relays[0] != relay) activity.last_relays = {relay, activity.last_relays[0]};
      const bool has_missed_hang_up = activity.hang_up.was_missed(now);
      activity.hang_up.count_listing(restores_call);
      if (has_missed_hang_up && !write_error) {
        release_call(*entry);
      } else if (call.revision < entry->revision) {
        corrections.rate_updates.push_back(make_rate_update(entry->get_record()));
      } else if (call.revision > 0) {
        supersede_lost_revision(*entry, call);
      }
    }
    match_hang_ups(now, report);
    if ((corrections.revoked_calls.empty() && corrections.rate_updates.empty()) || is_overloaded()) return;
    run_when_confirmed([this, relay, corrections = std::move(corrections)] {
      for (CallId call_id : corrections.revoked_calls) outbox.add_revocation(relay, call_id);
      for (const RateUpdate& update : corrections.rate_updates) outbox.add_rate_update(relay, update);
    });
  }

  void release_abandoned_calls(Instant now) {
    const Duration shard_interval =
        std::max(config.idle_timeout / int64_t{kShardCount * kSweepsPerIdleTimeout}, Duration{1});
    const size_t shard_count = std::min<size_t>((now - sweep_time) / shard_interval, kMaxShardsPerPoll);
    if (shard_count == 0) return;
    sweep_time = now - (now - sweep_time) % shard_interval;
    if (write_error || now - *leader_since < config.idle_timeout) return;
    const bool has_recent_expiry = now - membership.get_last_expiry_time() < kReleasedCallRetention;
    const IdleEvidence evidence(now, *leader_since, config.idle_timeout, *ledger.get_directory(), registry,
                                has_recent_expiry);
    const MeshTime wall_time = correct_wall_time(now, MeshTime());
    for (size_t count = 0; count < shard_count && !is_overloaded(); ++count) {
      const size_t shard_index = next_sweep_shard++ % kShardCount;
      if ((next_sweep_shard / kShardCount + shard_index) % kSweepsPerPurge == 0)
        purge_released_calls(ledger, shard_index, wall_time);
      const auto& entries = ledger.get_calls().get_shard_entries(shard_index);
      for (const auto& entry : entries) prefetch_bytes(&entry->activity, sizeof entry->activity);
      // Backwards, because a deletion moves the last entry into the gap.
      for (size_t index = entries.size(); index-- > 0;) {
        const CallEntry& entry = *entries[index];
        if (!evidence.is_abandoned(entry) || held_calls.is_held(entry)) continue;
        const bool may_be_live = has_recent_expiry && !evidence.is_vacant(entry.get_record(), entry.activity);
        may_be_live ? release_restorable_call(wall_time, entry) : release_call(entry);
        ++abandoned_call_count;
      }
    }
  }

  AdmissionConfig config;
  EntropySource& entropy;
  QualityStore quality_store;
  CallHistoryTable call_histories;
  TurnCallerMonitor turn_callers{call_histories};
  ReturningRelayMonitor returning_relays{call_histories};
  Ledger ledger;
  // The last batch that an earlier ledger had applied.
  uint64_t cleared_sequence = 0;
  uint64_t clear_count = 0;
  RelayRegistry registry;
  RelayMembership membership;
  HeldCalls held_calls{config, ledger, registry};
  CapacityPlanner planner;
  RelayOutbox outbox;
  RecentRevocations recent_revocations;
  std::optional<CallError> admission_error;
  std::optional<CallError> write_error;
  std::optional<MeshTime> relay_time;
  Instant relay_sample_time = kDistantPast;
  uint64_t sampled_change_count = 0;

  std::optional<Instant> leader_since;
  // Those that wait for the next batch, and for the batch that is being stored.
  BatchWaiters open_waiters;
  std::optional<BatchWaiters> taken_waiters;
  std::vector<RelayRemoval> waiting_removals;
  bool taken_batch_is_write = false;
  Instant taken_batch_time;
  bool heartbeat_requested = false;

  Instant poll_time = kDistantPast;
  Instant sweep_time;
  size_t next_sweep_shard = 0;
  uint64_t abandoned_call_count = 0;
  uint64_t restored_call_count = 0;
};

AdmissionService::AdmissionService(const AdmissionConfig& config, Instant now, EntropySource& entropy)
    : implementation_(std::make_unique<Implementation>(config, now, entropy)) {}

AdmissionService::~AdmissionService() = default;

bool AdmissionService::apply_batch(Bytes batch) {
  const std::optional<ParsedBatch> parsed_batch = parse_batch(batch);
  return parsed_batch && apply_parsed_batch(*parsed_batch);
}

bool AdmissionService::apply_parsed_batch(const ParsedBatch& batch) {
  Implementation& self = *implementation_;
  if (is_leader()) return false;
  const std::shared_ptr<const RelayDirectory> previous = self.ledger.get_directory();
  const bool starts_load = self.ledger.get_applied_sequence() == 0;
  self.ledger.set_min_admission_time(self.call_histories.get_ledger_time());
  if (!self.ledger.apply_parsed_batch(batch)) return false;
  self.call_histories.record_applied_sequence(batch.sequence);
  self.recent_revocations.record_batch(self.call_histories.get_observed_time());
  if (starts_load && self.ledger.get_applied_sequence() > self.cleared_sequence + 1) self.quality_store.forget_names();
  if (previous == self.ledger.get_directory()) return true;
  if (*previous == *self.ledger.get_directory()) self.membership.forget_unlisted_relays(self.poll_time);
  for (const auto& [id, contact] : *previous) {
    if (!self.ledger.get_directory()->contains(id)) self.registry.remove_relay(id);
  }
  return true;
}

uint64_t AdmissionService::get_applied_sequence() const { return implementation_->ledger.get_applied_sequence(); }

void AdmissionService::clear_ledger() {
  step_down();
  Implementation& self = *implementation_;
  self.cleared_sequence = std::max(self.cleared_sequence, self.ledger.get_applied_sequence());
  self.ledger = self.make_empty_ledger();
  ++self.clear_count;
  self.call_histories.record_ledger_reload();
  // The next ledger may be a backup that has those calls.
  self.recent_revocations = {};
  // The reloaded log has these again, unless they were removed in a part of it that is gone.
  for (const RelayId id : std::set(self.registry.get_reached_relays())) {
    if (self.registry.find_relay(id) == nullptr && !self.registry.is_reachable(self.poll_time, id))
      self.registry.remove_relay(id);
  }
}

void AdmissionService::become_leader(Instant now) {
  Implementation& self = *implementation_;
  if (is_leader()) return;
  self.leader_since = self.sweep_time = now;
  self.held_calls.forget_searches();
  self.recent_revocations.repeat_revocations(self.outbox);
  self.planner.invalidate_view();
  for (const auto& [id, state] : self.registry.get_relays()) {
    self.registry.set_reserved_caller_count(id, self.ledger.get_reservations().get_caller_count(id));
    if (!state.is_silent(now) && !self.membership.is_id_in_use(state.report))
      self.membership.register_report(state.report);
  }
  self.membership.register_unreporting_relays();
  self.membership.forget_unlisted_relays(now);
}

void AdmissionService::step_down() {
  Implementation& self = *implementation_;
  self.leader_since.reset();
  self.heartbeat_requested = false;
  self.ledger.revert_unconfirmed_changes();
  self.outbox.clear_updates();
  for (const RelayRemoval& removal : std::exchange(self.waiting_removals, {})) self.check_can_decide(removal.callback);
  if (auto taken_waiters = std::exchange(self.taken_waiters, std::nullopt)) {
    for (const ConfirmationCallback& waiter : taken_waiters->requests) waiter(false);
  }
  for (const ConfirmationCallback& waiter : std::exchange(self.open_waiters, {}).requests) waiter(false);
}

bool AdmissionService::is_leader() const { return implementation_->leader_since.has_value(); }

void AdmissionService::submit_request(Instant now, MeshTime wall_time, const CallRequest& request,
                                      ReplyCallback callback) {
  Implementation& self = *implementation_;
  if (std::optional<std::string> problem = find_invalid_field(request)) {
    return callback(make_error_reply(CallOutcome::kInvalid, "invalid_request", std::move(*problem)));
  }
  if (!self.check_can_decide(callback)) return;
  self.call_histories.observe_time(now);
  self.reply_when_confirmed(self.decide_request(now, self.correct_wall_time(now, wall_time), request),
                            std::move(callback));
}

void AdmissionService::request_confirmation(ConfirmationCallback callback) {
  if (!is_leader() || implementation_->is_overloaded()) return callback(false);
  implementation_->open_waiters.requests.push_back(std::move(callback));
}

void AdmissionService::remove_relay(Instant now, RelayId relay, ReplyCallback callback) {
  Implementation& self = *implementation_;
  if (!self.check_can_decide(callback)) return;
  self.remove_relay(now, {relay, now + kMaxRemovalWaitTime, std::move(callback)});
}

void AdmissionService::assign_relay_id(Instant now, const RelayContact& contact, AssignmentCallback callback) {
  Implementation& self = *implementation_;
  if (!self.check_can_decide([&](const CallReply& reply) { callback(reply.error); })) return;
  if (self.write_error) return callback(*self.write_error);
  const std::optional<uint32_t> generation = self.membership.assign_generation(now, contact);
  if (!generation)
    return callback(CallError{
        "relay_limit", "the relay directory is full, with " + std::to_string(kMaxRelayCount) + " running relays"});
  self.reply_when_confirmed({.outcome = CallOutcome::kOk},
                            [generation, callback = std::move(callback)](const CallReply& reply) {
                              reply.outcome == CallOutcome::kOk ? callback(*generation) : callback(reply.error);
                            });
}

void AdmissionService::change_policy(const std::vector<PolicyChange>& changes, PolicyCallback callback) {
  Implementation& self = *implementation_;
  if (!self.check_can_decide(callback)) return;
  if (self.write_error) return callback(CallReply{.outcome = CallOutcome::kUnavailable, .error = *self.write_error});
  TrafficPolicy policy = self.ledger.get_policy();
  if (const auto error = apply_policy_changes(changes, *self.ledger.get_directory(), policy))
    return self.reply_when_confirmed({.outcome = CallOutcome::kInvalid, .error = *error}, std::move(callback));
  self.ledger.put_policy(policy);
  self.reply_when_confirmed({.outcome = CallOutcome::kOk},
                            [policy = std::move(policy), callback = std::move(callback)](const CallReply& reply) {
                              reply.outcome == CallOutcome::kOk ? callback(policy) : callback(reply);
                            });
}

void AdmissionService::request_heartbeat() { implementation_->heartbeat_requested = is_leader(); }

void AdmissionService::set_admission_error(std::optional<CallError> error) {
  implementation_->admission_error = std::move(error);
}

void AdmissionService::set_write_error(std::optional<CallError> error) {
  implementation_->write_error = std::move(error);
}

void AdmissionService::set_keys(const MeshKeys& keys) { implementation_->config.keys = keys; }

std::optional<LedgerBatch> AdmissionService::take_batch() {
  Implementation& self = *implementation_;
  const bool is_write = self.ledger.get_open_size() > 0 || self.heartbeat_requested;
  if (self.taken_waiters || (!is_write && self.open_waiters.get_count() == 0)) return std::nullopt;
  self.taken_waiters = std::exchange(self.open_waiters, {});
  self.taken_batch_is_write = is_write;
  self.taken_batch_time = self.call_histories.get_observed_time();
  self.heartbeat_requested = false;
  return is_write ? self.ledger.take_batch() : LedgerBatch{.sequence = get_applied_sequence() + 1};
}

void AdmissionService::confirm_batch() {
  for (const ConfirmationCallback& waiter : confirm_batch_and_take_waiters()) waiter(true);
}

std::vector<ConfirmationCallback> AdmissionService::confirm_batch_and_take_waiters() {
  Implementation& self = *implementation_;
  std::optional<BatchWaiters> waiters = std::exchange(self.taken_waiters, std::nullopt);
  if (!waiters) return {};
  record_ledger_head(self.taken_batch_time, get_applied_sequence());
  if (self.taken_batch_is_write) self.ledger.confirm_batch();
  for (const auto& action : waiters->actions) action();
  self.recent_revocations.record_batch(self.call_histories.get_observed_time());
  self.call_histories.record_applied_sequence(get_applied_sequence());
  return std::move(waiters->requests);
}

std::optional<ControlUpdate> AdmissionService::receive_load_report(Instant now, const LoadReport& report) {
  Implementation& self = *implementation_;
  const auto reject_report = [&](ReportRejection rejection) {
    return is_leader() ? std::optional(ControlUpdate{.rejection = rejection}) : std::nullopt;
  };
  if (self.membership.is_id_in_use(report)) return reject_report(ReportRejection::kIdInUse);
  if (is_leader() && !self.ledger.get_directory()->contains(report.contact.id) &&
      !self.membership.reserve_directory_entry(now))
    return reject_report(ReportRejection::kDirectoryFull);
  const uint32_t reserved_caller_count = self.ledger.get_reservations().get_caller_count(report.contact.id);
  const RelayState* state = self.registry.find_relay(report.contact.id);
  const bool is_first_report = state == nullptr || state->report.incarnation != report.incarnation;
  if (!self.registry.record_report(now, report, reserved_caller_count))
    return reject_report(ReportRejection::kDirectoryFull);
  self.call_histories.add_report(now, report, self.registry);
  for (const CallQuality& quality : report.ended_calls)
    add_session(now, {report.contact.id, self.get_event_time(report.contact.id, quality.session.age_ms), quality});
  self.turn_callers.record_report(now, report);
  self.returning_relays.record_report(now, report, is_first_report);
  self.held_calls.record_report(now, report);
  // A follower discards them, since it would otherwise send them at a much later election.
  std::vector<Route> earlier_suspects = self.registry.take_earlier_suspects(now, report.contact.id);
  if (!is_leader()) {
    self.follow_hang_ups(now, report);
    return std::nullopt;
  }
  self.membership.register_report(report);
  self.match_active_calls(now, report);
  // A deposed leader has an older policy, and gets no confirmation.
  if (report.policy_version != self.ledger.get_policy_version() && !self.is_overloaded()) {
    self.run_when_confirmed(
        [&self, relay = report.contact.id] { self.outbox.set_policy(relay, self.ledger.get_confirmed_policy()); });
  }
  // A relay that has just started has no rules to lose, and should not call itself ready if it is drained.
  if (is_first_report && report.policy_version == 0)
    self.outbox.set_policy(report.contact.id, self.ledger.get_confirmed_policy());
  ControlUpdate update = self.outbox.take_update(report, self.ledger.get_directory());
  update.suspect_groups = std::move(earlier_suspects);
  // The policy may have changed while the relay was cut off.
  if (update.policy && *update.policy != self.ledger.get_confirmed_policy()) update.policy.reset();
  return update;
}

void AdmissionService::record_refused_report(Instant now, std::optional<RelayId> sender, const IpAddress& source_ip) {
  for (const auto& [id, contact] : *get_ledger().get_directory()) {
    if (sender ? id == *sender : std::ranges::count(contact.addresses, source_ip, &SocketAddress::ip) > 0)
      implementation_->registry.record_refused_report(now, id);
  }
}

void AdmissionService::poll(Instant now) {
  implementation_->poll_time = now;
  implementation_->call_histories.observe_time(now);
  // A follower keeps its view too, so that it knows the recent bottlenecks when it becomes the leader.
  implementation_->planner.refresh_view(now);
  implementation_->membership.observe_relays(now);
  implementation_->turn_callers.report_failures(now, implementation_->registry);
  if (!is_leader()) return;
  implementation_->membership.register_unreporting_relays();
  if (!implementation_->write_error) {
    implementation_->membership.store_region_delays(implementation_->planner.get_map());
    implementation_->held_calls.update_lists(
        now, implementation_->membership.list_absent_relays(implementation_->config.idle_timeout));
    implementation_->membership.expire_absent_relays(now);
  }
  for (RelayRemoval& removal : std::exchange(implementation_->waiting_removals, {}))
    implementation_->remove_relay(now, std::move(removal));
  implementation_->release_abandoned_calls(now);
}

EndedCalls AdmissionService::take_ended_calls(Instant now, bool has_current_ledger) {
  Implementation& self = *implementation_;
  self.call_histories.observe_time(now);
  self.call_histories.set_ledger_current(has_current_ledger);
  EndedCalls ended = self.call_histories.take_ended_calls(now, self.ledger, self.registry);
  // The last primary of a participant may have crashed, or reported before this node had loaded the call.
  for (const CallHistory& call : ended.calls) {
    for (const ParticipantIndex index : {0, 1}) {
      if (const auto total = call.get_total(index)) self.quality_store.add_record(call.record->call_id, index, *total);
    }
  }
  return ended;
}

void AdmissionService::add_session(Instant now, const ReportedSession& session) {
  Implementation& self = *implementation_;
  const CallId call_id = session.quality.call_id;
  const CallEntry* entry = self.ledger.get_calls().find_by_id(call_id);
  const auto totals = self.call_histories.add_session(now, session, entry);
  if (!totals[0] && !totals[1]) return;
  if (entry != nullptr) self.quality_store.add_call(entry->get_record());
  for (const ParticipantIndex index : {0, 1}) {
    if (const auto& total = totals[index]) self.quality_store.add_record(call_id, index, *total);
  }
}

LiveSessionPage AdmissionService::list_live_sessions(CallId first_call_id) {
  return implementation_->call_histories.list_live_sessions(first_call_id);
}

void AdmissionService::record_ledger_head(Instant time, uint64_t sequence) {
  implementation_->call_histories.record_ledger_head(time, sequence);
}

CallHistoryTable& AdmissionService::get_call_histories() { return implementation_->call_histories; }

CallObservations AdmissionService::list_observations(Instant now, size_t first_shard_index) {
  Implementation& self = *implementation_;
  CallObservations page;
  size_t end_index = first_shard_index;
  for (size_t count = 0; count < kCallsPerObservationPage && end_index < kShardCount; ++end_index) {
    for (const CallTable* table : {&self.ledger.get_calls(), &self.ledger.get_released_calls()}) {
      const auto& entries = table->get_shard_entries(end_index);
      count += entries.size();
      for (const auto& entry : entries) prefetch_bytes(&entry->activity, sizeof entry->activity);
      for (const auto& entry : entries) {
        if (entry->activity.hang_up.is_recent()) page.hang_ups.push_back({entry->call_id, entry->activity.hang_up});
      }
    }
  }
  constexpr CallId kIdsPerShard = UINT64_MAX / kShardCount + 1;
  // On the last page, the product wraps to 0.
  const CallIdRange range{first_shard_index * kIdsPerShard, end_index * kIdsPerShard - 1};
  page.degradations = self.call_histories.get_degraded_callers().list_degradations(now, range);
  page.listings = self.held_calls.list_observations(now, range);
  page.next_shard_index = end_index % kShardCount;
  return page;
}

void AdmissionService::add_observations(Instant request_time, const CallObservations& page) {
  Implementation& self = *implementation_;
  for (const auto& [call_id, hang_up] : page.hang_ups) {
    const CallEntry* entry = self.ledger.find_by_id(call_id);
    if (entry != nullptr && !entry->activity.hang_up.is_recent()) entry->activity.hang_up = hang_up;
  }
  for (const ObservedDegradation& degradation : page.degradations)
    self.call_histories.get_degraded_callers().add_degradation(request_time, degradation);
  for (const ObservedListing& listing : page.listings) self.held_calls.add_observation(request_time, listing);
}

uint64_t AdmissionService::get_clear_count() const { return implementation_->clear_count; }

size_t AdmissionService::get_call_count() const { return get_ledger().get_calls().get_call_count(); }

bool AdmissionService::is_ledger_full() const { return implementation_->is_ledger_full(); }

std::vector<ConfiguredLinkUsage> AdmissionService::list_configured_links() const {
  return implementation_->planner.list_configured_links();
}

bool AdmissionService::accepts_callers(Instant now, const RelayState& state) const {
  return get_relay_registry().accepts_callers(now, state) &&
         !get_ledger().get_policy().drains_relay(state.report.contact);
}

size_t AdmissionService::count_live_relays(Instant now) const {
  const RelayRegistry& registry = get_relay_registry();
  return std::count_if(registry.get_relays().begin(), registry.get_relays().end(),
                       [&](const auto& relay) { return accepts_callers(now, relay.second); });
}

AdmissionService::RelayCapacity AdmissionService::estimate_capacity(RelayId relay) const {
  const LoadReport& report = get_relay_registry().get_relays().at(relay).report;
  const Reservations& reservations = get_ledger().get_reservations();
  const uint32_t caller_count = reservations.get_caller_count(relay);
  const uint32_t caller_cost =
      caller_count > 0 ? reservations.get_caller_cost(relay) / caller_count : estimate_caller_cost({}, {});
  RelayCapacity capacity{static_cast<uint32_t>(
      std::min<uint64_t>(report.capacity_callers, report.cpu_capacity.value_or(UINT64_MAX) / caller_cost))};
  const RegionMap& map = implementation_->planner.get_map();
  if (map.find_region_of_relay(relay) && map.get_relay(relay).live)
    capacity.spare_count = count_spare_callers(map.get_relay(relay), reservations, caller_cost);
  return capacity;
}

size_t AdmissionService::count_relays_without_policy(Instant now) const {
  const RelayRegistry& registry = get_relay_registry();
  return std::ranges::count_if(*get_ledger().get_directory(), [&](const auto& entry) {
    const RelayState* state = registry.find_relay(entry.first);
    if (state == nullptr || registry.is_refused(now, entry.first)) return registry.is_in_contact(now, entry.first);
    return registry.is_running(now, *state) && state->report.policy_version != get_ledger().get_policy_version();
  });
}

uint64_t AdmissionService::get_abandoned_call_count() const { return implementation_->abandoned_call_count; }
uint64_t AdmissionService::get_restored_call_count() const { return implementation_->restored_call_count; }

const Ledger& AdmissionService::get_ledger() const { return implementation_->ledger; }
const RelayRegistry& AdmissionService::get_relay_registry() const { return implementation_->registry; }
const QualityStore& AdmissionService::get_quality_store() const { return implementation_->quality_store; }

}  // namespace wovenline
