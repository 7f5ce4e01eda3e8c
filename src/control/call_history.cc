#include "control/call_history.h"

#include <utility>

#include "common/limit_counter.h"

namespace wovenline {
namespace {

// A relay ends the session of a silent caller after 10 s, and then reports it.
constexpr Duration kSessionWaitTime = 15s;
// A deletion that is known less precisely has an estimated time.
constexpr Duration kMaxDeletionTimeError = 2s;
// A node whose ledger is older may have missed records that no relay and no peer announces any more.
constexpr Duration kMaxLedgerAge = 10min;
// Four minutes of lag. Dropping the oldest only postpones ledger_time_.
constexpr size_t kMaxLedgerHeadCount = 512;
// A node that reloads its ledger can miss a deletion, so the entry of a live call is checked this often.
constexpr Duration kLiveCheckInterval = 5min;
// A relay that is cut off repeats its sessions for this long.
constexpr Duration kLateSessionWaitTime = 10min;
// Bounds the time for which one take_ended_calls or list_live_sessions holds the service's lock to about a millisecond.
constexpr size_t kMaxChecksPerCall = 1000;

// Twice the calls that end in kSessionWaitTime at 8,000 deletions a second.
constexpr size_t kEndedCallAllowance = 250'000;

// Both participants of a tenth of the calls at the peak.
constexpr size_t kMaxStatusChangeCount = 300'000;

const LimitCounter kStatusChangeLimit("unwritten_status_changes",
                                      "the event stream continues on another node, or has a gap");
const LimitCounter kHistoryLimit("call_histories", "call records or their sessions are lost");
const LimitCounter kRetentionLimit("incomplete_call_records",
                                   "call records are not corrected by sessions that arrive late");

size_t count_expected_sessions(const CallHistory& history) {
  return history.qualities[0].count_sessions() + history.qualities[1].count_sessions();
}

// A primary that a caller has lost may report after the one on which it closed the call.
bool has_all_sessions(const CallHistory& history) {
  std::array<bool, 2> has_closed{};
  for (const ReportedSession& reported : history.sessions)
    has_closed[reported.quality.participant] |= reported.quality.session.end == SessionEnd::kClosed;
  return has_closed[0] && has_closed[1] && count_unreported_sessions(history) == 0;
}

// A relay that was cut off may have a backlog of sessions.
bool has_timely_reports(const CallHistory& history, const RelayRegistry& registry) {
  const auto is_timely = [&](RelayId relay) {
    const RelayState* state = registry.find_relay(relay);
    return state != nullptr && state->overdue_report_time < history.deletion_time;
  };
  return std::ranges::all_of(history.sessions, is_timely, &ReportedSession::relay) &&
         is_timely(history.record->placement[0].front()) && is_timely(history.record->placement[1].front());
}

// A close ends a degradation, and a session that continues another reports its own status.
bool may_have_ended_degraded(const SessionSummary& session) {
  const auto has_reason = [](const Degradation& entry) { return entry.reason != StatusReason::kNone; };
  return session.end == SessionEnd::kLost &&
         (session.omitted_degradation_count > 0 || std::ranges::any_of(session.degradations, has_reason));
}

void estimate_deletion_time(CallHistory& history) {
  const auto [min_time, max_time] = history.deletion_span;
  history.is_deletion_time_estimated = max_time - min_time > kMaxDeletionTimeError;
  if (!history.is_deletion_time_estimated) return;
  Instant time = min_time;
  for (const ReportedSession& session : history.sessions) time = std::max(time, session.end_time);
  if (time != kDistantPast) history.deletion_time = std::min(time, max_time);
}

std::optional<ReceptionCounts> get_known_total(const CallHistory& history, ParticipantIndex participant) {
  return history.qualities[participant].has_left() ? history.get_total(participant) : std::nullopt;
}

}  // namespace

void HistoryCheckpoint::shift_times(Instant new_time) {
  const Duration shift = new_time - std::exchange(time, new_time);
  // The codec limits the magnitude of a time, and so changes kDistantPast.
  const auto shift_time = [&](Instant& value) {
    value = value.time_since_epoch() < kDistantPast.time_since_epoch() / 4 ? kDistantPast : value + shift;
  };
  shift_time(min_admission_time);
  for (RelayCoverage& relay : relays) {
    for (RelayRecordStream& stream : relay.streams) {
      shift_time(stream.position.change_time);
      shift_time(stream.complete_time);
    }
    for (CoverageGap& gap : relay.gaps) {
      shift_time(gap.span.start_time);
      shift_time(gap.span.end_time);
      if (gap.down_time != kNever) shift_time(gap.down_time);
    }
  }
}

// Every live call has an entry once it has failed over. Taken entries are kept only in the first half of the table.
CallHistoryTable::CallHistoryTable(Instant now, size_t max_calls)
    : max_entry_count_(2 * (max_calls + kEndedCallAllowance)), start_time_(now), coverage_(now), observed_time_(now) {}

void CallHistoryTable::observe_time(Instant now) {
  observed_time_ = std::max(observed_time_, now);
  for (const CallId call_id : std::exchange(undated_deletions_, {})) {
    if (const auto entry = entries_.find(call_id); entry != entries_.end())
      entry->second.history.deletion_span.end_time = observed_time_;
  }
}

void CallHistoryTable::add_report(Instant now, const LoadReport& report, const RelayRegistry& registry) {
  observe_time(now);
  const uint64_t first_new_number = coverage_.add_report(now, report, registry);
  const Instant send_time = now - registry.find_relay(report.contact.id)->report_delay;
  for (const CallerStatusChange& change : report.status_changes) {
    add_status_change({.change = change,
                       .time = send_time - change.age_ms * 1ms,
                       .arrival_time = now,
                       .is_repeated = change.record_id - report.incarnation < first_new_number});
  }
  add_openings(now, send_time, report, report.earlier_openings);
  add_openings(now, send_time, report, report.active_calls);
  // A relay that has long had the leader's replies has had the revocation of each deleted call.
  if (report.record_range && report.record_range->leader_contact_duration > 2 * kSessionWaitTime) return;
  for (const ActiveCall& call : report.active_calls) {
    if (get_deleted_ids(call.call_id).contains(call.call_id))
      entries_.at(call.call_id).history.record_listing(report.contact.id, now);
  }
}

void CallHistoryTable::add_openings(Instant now, Instant send_time, const LoadReport& report,
                                    const std::vector<ActiveCall>& calls) {
  for (const ActiveCall& call : calls) {
    // Before any change of the new session.
    const Duration age = std::max<Duration>(call.opening_age_ms * 1ms, kLoadReportInterval);
    const Instant time = send_time - age;
    if (!call.is_opening || !degraded_callers_.was_degraded_before(time, call.call_id, call.participant)) continue;
    // A change has the time of its heartbeat, which can have waited for a paused relay.
    if (std::ranges::any_of(report.status_changes, [&](const CallerStatusChange& change) {
          return change.call_id == call.call_id && change.participant == call.participant;
        }))
      continue;
    // All nodes derive the same event ID.
    const uint64_t stamp =
        combine_hashes(report.incarnation, (report.send_time.value_or(Instant{}) - age).time_since_epoch() / 1s);
    const uint64_t record_id = combine_hashes(combine_hashes(stamp, call.participant), call.call_id);
    add_status_change({{.call_id = call.call_id, .participant = call.participant, .record_id = record_id}, time, now});
  }
}

CallHistoryTable::Entry* CallHistoryTable::find_or_add_entry(CallId call_id) {
  if (entries_.size() < max_entry_count_ || entries_.contains(call_id)) return &entries_[call_id];
  kHistoryLimit.record_overflow();
  record_loss();
  return nullptr;
}

void CallHistoryTable::schedule_check(Instant earliest_time, CallId call_id, Entry& entry) {
  checks_.erase({entry.check_time, entry.deletion_number, call_id});
  const CallHistory& history = entry.history;
  Duration wait_time = has_all_sessions(history) ? kRevocationWaitTime : kSessionWaitTime;
  // A revocation that was lost is repeated within this time, and may then end a session that nothing has announced.
  if (entry.state == RecordState::kTakenComplete) wait_time = kSessionWaitTime;
  if (entry.state == RecordState::kTakenIncomplete) wait_time += kLateSessionWaitTime;
  entry.check_time =
      history.record ? std::max(earliest_time, history.deletion_time + wait_time) : earliest_time + kLiveCheckInterval;
  checks_.emplace(entry.check_time, entry.deletion_number, call_id);
}

std::array<std::optional<ReceptionCounts>, 2> CallHistoryTable::add_session(Instant now, const ReportedSession& session,
                                                                            const CallEntry* call) {
  const CallQuality& quality = session.quality;
  Entry* entry = find_or_add_entry(quality.call_id);
  std::array<std::optional<ReceptionCounts>, 2> totals;
  if (entry == nullptr) {
    coverage_.add_dropped_session(session.relay, session.end_time);
    if (ParticipantQuality().add_record(quality)) totals[quality.participant] = quality.counts;
    return totals;
  }
  // This process has not seen every status of that session.
  if (const Instant start_time = session.end_time - quality.session.duration_ms * 1ms;
      start_time < start_time_ && may_have_ended_degraded(quality.session))
    degraded_callers_.record_change(start_time, {quality.call_id, quality.participant, StatusReason::kPeerSilent});
  const size_t expected_count = count_expected_sessions(entry->history);
  auto& qualities = entry->history.qualities;
  uint32_t& omitted_count = entry->history.dropped_session_counts[quality.participant];
  omitted_count = std::max(omitted_count, session.dropped_session_count);
  qualities[quality.participant].add_record(quality);
  qualities[quality.participant ^ 1].add_peer_counts(quality.counts);
  std::vector<ReportedSession>& sessions = entry->history.sessions;
  const auto is_same_record = [&](const auto& other) {
    return quality.record_id != 0 && other.quality.record_id == quality.record_id;
  };
  if (quality.has_session() && std::ranges::none_of(sessions, is_same_record)) {
    const auto is_same_caller = [&](const auto& other) { return other.quality.participant == quality.participant; };
    if (std::count_if(sessions.begin(), sessions.end(), is_same_caller) == kMaxSessionsPerParticipant) {
      sessions.erase(std::find_if(sessions.begin(), sessions.end(), is_same_caller));
      ++omitted_count;
    }
    sessions.push_back(session);
    // A standby that confirms a close adds nothing to a complete record.
    if (entry->state != RecordState::kTakenComplete || quality.session.failover_index ||
        count_expected_sessions(entry->history) > expected_count)
      entry->state = RecordState::kPending;
  }
  if ((!entry->history.record || entry->needs_event) && unsaved_sessions_.size() < kMaxUnsavedSessionCount)
    unsaved_sessions_.push_back(session);
  schedule_check(now, quality.call_id, *entry);
  CallHistory& history = entry->history;
  if (call != nullptr && (qualities[0].has_left() || qualities[1].has_left())) {
    history.min_admission_time = resolve_admission_time(call->min_admission_time);
    find_missing_instances(history, call->get_record().placement, coverage_);
  }
  return {get_known_total(history, 0), get_known_total(history, 1)};
}

void CallHistoryTable::add_failed_instance(Instant now, CallId call_id, ParticipantIndex participant,
                                           uint32_t instance_id) {
  Entry* entry = find_or_add_entry(call_id);
  if (entry == nullptr) return;
  entry->history.qualities[participant].add_failed_instance(instance_id);
  schedule_check(now, call_id, *entry);
}

LiveSessionPage CallHistoryTable::list_live_sessions(CallId first_call_id) {
  std::vector<ReportedSession> sessions;
  auto next = entries_.lower_bound(first_call_id);
  for (size_t count = 0; count < kMaxChecksPerCall && next != entries_.end(); ++count) {
    const auto& [call_id, entry] = *next++;
    if (entry.history.record && !entry.needs_event) continue;
    for (const ParticipantIndex index : {0, 1}) {
      for (const ParticipantQuality::Instance& instance : entry.history.qualities[index].get_instances()) {
        const CallQuality quality{.call_id = call_id,
                                  .participant = index,
                                  .counts = instance.counts,
                                  .session = {instance.end},
                                  .instance_id = instance.id,
                                  .uptime_ms = instance.uptime_ms,
                                  .omits_session = true};
        sessions.push_back({kNoRelay, observed_time_, quality, entry.history.dropped_session_counts[index]});
      }
    }
    std::ranges::copy(entry.history.sessions, std::back_inserter(sessions));
  }
  const std::optional<CallId> next_id = next != entries_.end() ? std::optional(next->first) : std::nullopt;
  std::erase_if(unsaved_sessions_, [&](const ReportedSession& session) {
    return session.quality.call_id >= first_call_id && (!next_id || session.quality.call_id < *next_id);
  });
  return {std::move(sessions), next_id};
}

void CallHistoryTable::restore_checkpoint(HistoryCheckpoint checkpoint) {
  recorded_sequence_ = checkpoint.complete_sequence;
  if (!coverage_.restore_relays(std::move(checkpoint.relays))) return;
  min_admission_time_ = checkpoint.min_admission_time;
  min_admission_sequence_ = checkpoint.applied_sequence;
}

Instant CallHistoryTable::resolve_admission_time(Instant min_admission_time) const {
  return min_admission_time == kDistantPast ? min_admission_time_ : min_admission_time;
}

void CallHistoryTable::add_deletion(const CallRecord& record, Instant min_admission_time, bool is_leader) {
  const bool is_new =
      is_leader || progress_.sees_all_deletions || (cleared_sequence_ != 0 && applied_sequence_ >= cleared_sequence_);
  Entry* entry = find_or_add_entry(record.call_id);
  // A reload of the ledger replays the deletions that this process has seen.
  if (entry == nullptr || (entry->history.record && !is_new)) return;
  CallHistory& history = entry->history;
  history.record = std::make_shared<CallRecord>(record);
  get_deleted_ids(record.call_id).insert(record.call_id);
  // The sessions of a call that ended before this node's start may have been recorded and discarded.
  history.min_admission_time = is_new ? resolve_admission_time(min_admission_time) : kUnknownAdmissionTime;
  history.deletion_time = observed_time_;
  history.deletion_span = {ledger_time_, kNever};
  history.listings.clear();
  undated_deletions_.push_back(record.call_id);
  // The limit keeps the calls of a long downtime, which other nodes have, from displacing this node's own records.
  const bool is_recovered = !is_new && cleared_sequence_ == 0 && recorded_sequence_ != 0 &&
                            applied_sequence_ >= recorded_sequence_ &&
                            recovered_deletion_count_++ < kEndedCallAllowance;
  entry->is_deletion_new = entry->needs_event = is_new || is_recovered;
  entry->state = RecordState::kPending;
  if (entry->needs_event) untaken_deletions_.emplace_back(applied_sequence_, record.call_id);
  checks_.erase({entry->check_time, entry->deletion_number, record.call_id});
  entry->deletion_number = ++deletion_count_;
  schedule_check(observed_time_, record.call_id, *entry);
}

void CallHistoryTable::add_status_change(const ReportedStatusChange& change) {
  if (!kStatusChangeLimit.check_capacity(status_changes_.size(), kMaxStatusChangeCount)) return record_loss();
  degraded_callers_.record_change(change.time, change.change);
  status_changes_.emplace_back(change).complete_time =
      std::min(change.arrival_time, coverage_.get_peer_complete_time());
}

void CallHistoryTable::set_ledger_current(bool is_current) {
  progress_.has_current_ledger = is_current;
  if (!is_current || std::exchange(progress_.sees_all_deletions, true)) return;
  follow_start_time_ = observed_time_;
  // A restored backup has calls that had ended.
  if (applied_sequence_ < std::max(min_admission_sequence_, cleared_sequence_)) min_admission_time_ = kDistantPast;
}

void CallHistoryTable::record_ledger_head(Instant time, uint64_t sequence) {
  if (ledger_heads_.size() == kMaxLedgerHeadCount) ledger_heads_.pop_front();
  ledger_heads_.emplace_back(time, sequence);
  record_applied_sequence(applied_sequence_);
}

void CallHistoryTable::record_applied_sequence(uint64_t sequence) {
  applied_sequence_ = sequence;
  std::erase_if(ledger_heads_, [&](const auto& head) {
    const auto [time, head_sequence] = head;
    if (head_sequence > sequence) return false;
    if (ledger_time_ != kDistantPast && time - ledger_time_ > kMaxLedgerAge) record_loss();
    ledger_time_ = std::max(ledger_time_, time);
    return true;
  });
}

void CallHistoryTable::record_ledger_reload() {
  if (progress_.sees_all_deletions) cleared_sequence_ = applied_sequence_;
  progress_ = {};
  record_loss();
  applied_sequence_ = 0;
  ledger_heads_.clear();
  ledger_time_ = kDistantPast;
  follow_start_time_ = kNever;
  next_sweep_shard_ = 0;
}

std::shared_ptr<const CallRecord> CallHistoryTable::find_call_record(CallId call_id, const Ledger& ledger) const {
  for (const CallTable* table : {&ledger.get_calls(), &ledger.get_released_calls()}) {
    if (const CallEntry* call = table->find_by_id(call_id)) return std::make_shared<CallRecord>(call->get_record());
  }
  const auto entry = entries_.find(call_id);
  if (entry != entries_.end() && entry->second.history.record) return entry->second.history.record;
  // A leader calls add_deletion only once the deletion is stored.
  std::optional<CallRecord> record = ledger.find_replaced_record(call_id);
  return record ? std::make_shared<CallRecord>(std::move(*record)) : nullptr;
}

// A change waits until the ledger is known to be newer. If its call is still unknown then, the call has been deleted.
void CallHistoryTable::take_status_changes(Instant now, const Ledger& ledger, EndedCalls& ended) {
  if (!progress_.has_current_ledger && !is_stopping_) return;
  progress_.wait_start_time = kNever;
  for (size_t count = 0; !status_changes_.empty(); ++count, status_changes_.pop_front()) {
    if (count == kMaxChecksPerCall) {
      ended.has_more = true;
      break;
    }
    ReportedStatusChange& reported = status_changes_.front();
    reported.record = find_call_record(reported.change.call_id, ledger);
    if (reported.record) {
      ended.status_changes.push_back(reported);
    } else if (ledger_time_ < reported.arrival_time) {
      progress_.wait_start_time = reported.arrival_time;
      break;
    } else {
      degraded_callers_.erase_call(reported.change.call_id);
      // The call may have been live at the time of the change.
      if (!reported.is_repeated && reported.time < std::max(follow_start_time_, forgotten_deletion_time_))
        record_loss();
    }
  }
  progress_.complete_time = std::min(status_changes_.empty() ? now : status_changes_.front().complete_time,
                                     coverage_.get_peer_complete_time());
}

void CallHistoryTable::update_complete_sequence() {
  for (; !untaken_deletions_.empty(); untaken_deletions_.pop_front()) {
    const auto entry = entries_.find(untaken_deletions_.front().second);
    if (entry != entries_.end() && entry->second.needs_event && entry->second.history.record) break;
  }
  progress_.applied_sequence = applied_sequence_;
  progress_.complete_sequence = untaken_deletions_.empty() ? applied_sequence_ : untaken_deletions_.front().first;
}

void CallHistoryTable::sweep_admission_times(const Ledger& ledger) {
  if (!progress_.sees_all_deletions) return;
  if (next_sweep_shard_ == 0) swept_admission_time_ = ledger_time_;
  for (size_t count = 0; count < kMaxChecksPerCall && next_sweep_shard_ < kShardCount; ++next_sweep_shard_) {
    for (const auto& call : ledger.get_calls().get_shard_entries(next_sweep_shard_)) {
      swept_admission_time_ = std::min(swept_admission_time_, resolve_admission_time(call->min_admission_time));
      ++count;
    }
  }
  if (next_sweep_shard_ < kShardCount) return;
  next_sweep_shard_ = 0;
  if (ledger_time_ != kDistantPast && swept_admission_time_ != kDistantPast)
    min_admission_time_ = swept_admission_time_;
}

void CallHistoryTable::take_record(Entry& entry, const RelayRegistry& registry, EndedCalls& ended) const {
  CallHistory& history = entry.history;
  const auto is_recent = [&](const ReportedSession& session) { return session.end_time >= start_time_; };
  entry.needs_event = false;
  // An old deletion without a session from this node's own time has been recorded before.
  if (entry.is_deletion_new || std::ranges::any_of(history.sessions, is_recent)) {
    finalize_history(history, coverage_, registry);
    estimate_deletion_time(ended.calls.emplace_back(history));
  }
  const bool expects_no_session = has_all_reports(history, coverage_, registry) &&
                                  has_timely_reports(history, registry) &&
                                  (history.sessions.empty() || has_all_sessions(history));
  entry.state = expects_no_session ? RecordState::kTakenComplete : RecordState::kTakenIncomplete;
}

void CallHistoryTable::check_entry(Instant now, CallId call_id, const Ledger& ledger, const RelayRegistry& registry,
                                   EndedCalls& ended) {
  Entry& entry = entries_.at(call_id);
  CallHistory& history = entry.history;
  // A ledger that is loading has calls whose deletions follow, and lacks others.
  const bool is_loading = !progress_.sees_all_deletions && cleared_sequence_ != 0;
  const bool is_live = history.record ? !is_loading && ledger.get_calls().find_by_id(call_id) != nullptr
                                      : ledger.get_calls().find_by_id(call_id) != nullptr ||
                                            ledger_time_ < entry.check_time - kLiveCheckInterval ||
                                            ledger.find_replaced_record(call_id).has_value();
  if (is_live) {
    // A released call may have been restored.
    history.record.reset();
    get_deleted_ids(call_id).erase(call_id);
    entry.state = RecordState::kPending;
    return schedule_check(now, call_id, entry);
  }
  if (!history.record || entry.state != RecordState::kPending) return erase_entry(call_id);
  if (!is_stopping_ && now < history.deletion_time + kSessionWaitTime && !has_all_reports(history, coverage_, registry))
    return schedule_check(now + kLoadReportInterval, call_id, entry);
  take_record(entry, registry, ended);
  if (!is_stopping_ && entries_.size() <= max_entry_count_ / 2)
    return schedule_check(now + kLoadReportInterval, call_id, entry);
  if (!is_stopping_ && entry.state == RecordState::kTakenIncomplete) kRetentionLimit.record_overflow();
  erase_entry(call_id);
}

void CallHistoryTable::erase_entry(CallId call_id) {
  const CallHistory history = std::move(entries_.extract(call_id).mapped().history);
  if (history.record) forgotten_deletion_time_ = std::max(forgotten_deletion_time_, history.deletion_time);
  get_deleted_ids(call_id).erase(call_id);
  degraded_callers_.erase_call(call_id);
}

EndedCalls CallHistoryTable::take_ended_calls(Instant now, const Ledger& ledger, const RelayRegistry& registry) {
  EndedCalls ended{.unsaved_sessions = std::exchange(unsaved_sessions_, {})};
  observe_time(now);
  coverage_.observe_directory(ledger_time_, ledger.get_directory());
  coverage_.poll_streams(now, registry);
  // It precedes the checks, which erase the entries that name its calls.
  take_status_changes(now, ledger, ended);
  const Instant due_time = is_stopping_ ? now + kSessionWaitTime : now;
  for (size_t check_count = 0; !checks_.empty() && std::get<0>(*checks_.begin()) <= due_time; ++check_count) {
    if (check_count == kMaxChecksPerCall) {
      ended.has_more = true;
      break;
    }
    check_entry(now, std::get<2>(checks_.extract(checks_.begin()).value()), ledger, registry, ended);
  }
  update_complete_sequence();
  sweep_admission_times(ledger);
  ended.progress = progress_;
  ended.progress.loss_count = loss_count_ + coverage_.get_loss_count();
  ended.progress.are_records_numbered = now - coverage_.get_unnumbered_report_time() > kSessionWaitTime;
  ended.progress.record_positions = coverage_.list_positions();
  ended.progress.is_stopping = is_stopping_;
  if (progress_.sees_all_deletions) {
    min_admission_sequence_ = applied_sequence_;
    recorded_sequence_ = progress_.complete_sequence;
  }
  ended.checkpoint = {now, min_admission_sequence_, min_admission_time_, {}, recorded_sequence_};
  for (const auto& [relay, coverage] : coverage_.get_relays()) ended.checkpoint.relays.push_back(coverage);
  ended.has_unrecorded_calls = ledger.get_calls().get_call_count() > 0 || !untaken_deletions_.empty();
  return ended;
}

}  // namespace wovenline
