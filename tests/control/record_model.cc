#include "record_model.h"

#include <fmt/format.h>

namespace wovenline {
namespace {

// A participant has at most one change in a step.
std::string name_status_event(const CallerStatusChange& change, Instant time) {
  return fmt::format("status {} {} {}", change.call_id, change.participant, time.time_since_epoch() / 1ms);
}

}  // namespace

RecordModel::RecordModel(uint64_t seed) : random(seed), entropy_(seed) {
  config_.max_quality_records = 16;
  config_.idle_timeout = 1h;
  mesh_.add_region("a", 2);
  mesh_.add_region("b", 2);
  mesh_.link_regions("a", "b", 30ms);
  for (RelayId id = 1; id <= kRelayCount; ++id) start_relay(id);
  for (size_t index = 0; index < kNodeCount; ++index) start_node(index);
  run_for(3s);
  admits_calls_ = true;
}

void RecordModel::start_node(size_t index) {
  Node& node = nodes[index];
  if (node.service) return;
  AdmissionService& service = node.service.emplace(config_, now, entropy_);
  node.events.emplace(get_directory(index), 100 << 20, std::to_string(index));
  for (const ReportedSession& session : node.saved_sessions) service.add_session(now, session);
  HistoryCheckpoint checkpoint = decode_message<HistoryCheckpoint>(node.saved_checkpoint).value();
  checkpoint.shift_times(checkpoint.time);
  service.get_call_histories().restore_checkpoint(checkpoint);
}

void RecordModel::stop_node(size_t index, bool is_orderly) {
  Node& node = nodes[index];
  if (!node.service) return;
  if (is_orderly && now >= node.stall_end_time) {
    node.service->get_call_histories().stop_waiting();
    while (write_events(index)) continue;
  }
  node.service.reset();
  node.events.reset();
  node.stop_time = now;
}

void RecordModel::erase_disk(size_t index) {
  stop_node(index, false);
  nodes[index].saved_sessions.clear();
  nodes[index].saved_checkpoint.clear();
  std::filesystem::remove_all(get_directory(index));
}

void RecordModel::reload_ledger(size_t index) {
  if (nodes[index].service) nodes[index].service->clear_ledger();
}

void RecordModel::start_relay(RelayId id) {
  Relay& relay = relays[id];
  if (relay.log) return;
  relay.log.emplace(kNodeCount);
  mesh_.set_running(id, true);
  mesh_.get_report(id).incarnation = entropy_.draw_integer();
  // A relay reports before it accepts callers.
  send_reports(id);
}

void RecordModel::crash_relay(RelayId id) {
  Relay& relay = relays[id];
  if (!relay.log) return;
  for (const auto& events : relay.undelivered_events) {
    for (const std::string& event : events) {
      const auto lacks_event = [&](const auto& other) { return other.contains(event); };
      if (has_node_faults || std::ranges::all_of(relay.undelivered_events, lacks_event)) expected_events_.erase(event);
    }
  }
  relay = {.cut_end_times = relay.cut_end_times};
  mesh_.set_running(id, false);
  for (auto& [call_id, call] : calls_) {
    for (const ParticipantIndex participant : {0, 1}) {
      Caller& caller = call.callers[participant];
      if (caller.relay != id) continue;
      caller.relay = kNoRelay;
      // Otherwise the application ends, and nothing else tells of its instance.
      if (call.deletion_time != kNever || random.draw_below(2) == 0) continue;
      ++caller.failover_count;
      start_session(call, participant);
    }
  }
}

void RecordModel::start_session(Call& call, ParticipantIndex participant) {
  const RelayList& ticket_relays = call.record.placement[participant];
  const auto* const relay = std::ranges::find_if(ticket_relays, [&](RelayId id) { return relays[id].log.has_value(); });
  if (relay == ticket_relays.end()) return;
  Caller& caller = call.callers[participant];
  caller.relay = *relay;
  caller.session_start_time = now;
  ++call.session_count;
  relays[*relay].next_report.active_calls.push_back({call.record.call_id});
  if (caller.failover_count > 0) report_session(call, participant, SessionEnd::kOngoing);
}

void RecordModel::report_session(const Call& call, ParticipantIndex participant, SessionEnd end) {
  const Caller& caller = call.callers[participant];
  relays[caller.relay].next_report.ended_calls.push_back(
      {.call_id = call.record.call_id,
       .participant = participant,
       .counts = {.failover_count = caller.failover_count, .is_final = end == SessionEnd::kClosed},
       .session = {.end = end,
                   .duration_ms = static_cast<uint32_t>((now - caller.session_start_time) / 1ms),
                   .failover_index = caller.failover_count},
       .instance_id = caller.instance_id,
       .uptime_ms = static_cast<uint32_t>((now - caller.open_time) / 1ms)});
}

void RecordModel::move_caller(Call& call, ParticipantIndex participant) {
  Caller& caller = call.callers[participant];
  if (caller.relay == kNoRelay) {
    if (!call.is_answered || call.deletion_time != kNever || call.session_count >= 6 || random.draw_below(8) != 0)
      return;
    caller = {.open_time = now, .instance_id = caller.instance_id + 1};
    start_session(call, participant);
  } else if (random.draw_below(25) == 0) {
    report_session(call, participant, SessionEnd::kClosed);
    caller.relay = kNoRelay;
  } else if (call.deletion_time == kNever && random.draw_below(10) == 0) {
    Relay& relay = relays[caller.relay];
    const std::string event = name_status_event(
        relay.next_report.status_changes.emplace_back(CallerStatusChange{call.record.call_id, participant}), now);
    expected_events_.insert(event);
    for (auto& events : relay.undelivered_events) events.insert(event);
  }
}

void RecordModel::revoke_call(RelayId relay, CallId call_id) {
  Call& call = calls_.at(call_id);
  for (const ParticipantIndex participant : {0, 1}) {
    if (call.callers[participant].relay != relay) continue;
    report_session(call, participant, SessionEnd::kClosed);
    call.callers[participant].relay = kNoRelay;
  }
}

// Returns null without a quorum.
AdmissionService* RecordModel::find_leader() {
  const auto can_lead = [&](const Node& node) { return node.service && now >= node.lag_end_time; };
  const bool has_quorum = std::ranges::count_if(nodes, can_lead) >= 2;
  AdmissionService* leader = nullptr;
  for (Node& node : nodes) {
    if (!node.service || !node.service->is_leader()) continue;
    if (has_quorum && can_lead(node)) return &*node.service;
    node.service->step_down();
  }
  for (Node& node : nodes) {
    if (has_quorum && can_lead(node) && node.service->get_applied_sequence() == log_.size()) leader = &*node.service;
  }
  if (leader != nullptr) leader->become_leader(now);
  return leader;
}

void RecordModel::store_batches(AdmissionService& leader) {
  while (std::optional<LedgerBatch> batch = leader.take_batch()) {
    if (!batch->bytes.empty()) log_.push_back(std::move(batch->bytes));
    leader.confirm_batch();
  }
}

void RecordModel::change_calls(AdmissionService& leader) {
  const MeshTime wall_time{1'800'000'000s};
  if (admits_calls_ && random.draw_below(3) == 0) {
    const CallRequest request{CallMethod::kPut, std::to_string(step_count_), {{{"p1", "a"}, {"p2", "b"}}}};
    leader.submit_request(now, wall_time, request, [&](const CallReply& reply) {
      if (reply.outcome == CallOutcome::kCreated)
        calls_[reply.record.call_id] = {.record = reply.record, .is_answered = random.draw_below(4) != 0};
    });
  }
  for (auto& [call_id, call] : calls_) {
    if (call.deletion_time != kNever || (admits_calls_ && random.draw_below(60) != 0)) continue;
    leader.submit_request(now, wall_time, {CallMethod::kDelete, call.record.call_name}, [](const CallReply&) {});
    call.deletion_time = now;
    expected_events_.insert(fmt::format("ended {}", call_id));
  }
  leader.request_heartbeat();
  store_batches(leader);
}

void RecordModel::send_report(RelayId id, size_t node_index) {
  Relay& relay = relays[id];
  Node& node = nodes[node_index];
  const LoadReport report = relay.log.value().build_report(now, node_index);
  if (!node.service || now < relay.cut_end_times[node_index])
    return relay.log->record_result(now, node_index, ReportResult::kFailed);
  const std::optional<ControlUpdate> update = node.service->receive_load_report(now, report);
  relay.log->record_result(now, node_index, update ? ReportResult::kAcceptedByLeader : ReportResult::kAccepted);
  for (const CallerStatusChange& change : report.status_changes)
    relay.undelivered_events[node_index].erase(name_status_event(change, now - change.age_ms * 1ms));
  for (const CallId call_id : update.value_or(ControlUpdate()).revoked_calls) revoke_call(id, call_id);
}

void RecordModel::send_reports(RelayId id) {
  Relay& relay = relays[id];
  std::vector<ActiveCall>& active_calls = mesh_.get_report(id).active_calls;
  active_calls.clear();
  for (const auto& [call_id, call] : calls_) {
    if (call.callers[0].relay == id || call.callers[1].relay == id) active_calls.push_back({call_id});
  }
  LoadReport report = mesh_.build_report(id).value();
  const LoadReport lists = std::exchange(relay.next_report, {});
  std::ranges::copy(lists.active_calls, std::back_inserter(report.active_calls));
  report.ended_calls = lists.ended_calls;
  report.status_changes = lists.status_changes;
  relay.log.value().add_report(now, std::move(report));
  for (size_t index = 0; index < kNodeCount; ++index) send_report(id, index);
}

void RecordModel::follow_log(Node& node) {
  AdmissionService& service = node.service.value();
  service.poll(now);
  if (service.is_leader()) return store_batches(service);
  if (now < node.lag_end_time) return;
  service.record_ledger_head(now, log_.size());
  while (service.get_applied_sequence() < log_.size())
    ASSERT_TRUE(service.apply_batch(log_[service.get_applied_sequence()]));
}

void RecordModel::check_record(const CallHistory& history) {
  Call& call = calls_.at(history.record->call_id);
  call.has_complete_record |= history.is_complete;
  if (history.is_complete) {
    EXPECT_EQ(history.sessions.size(), call.session_count) << "call " << call.record.call_name;
  }
  if (!history.is_deletion_time_estimated) {
    EXPECT_LE(std::chrono::abs(history.deletion_time - call.deletion_time), 2s) << "call " << call.record.call_name;
  }
}

// Returns EndedCalls::has_more.
bool RecordModel::write_events(size_t index) {
  Node& node = nodes[index];
  AdmissionService& service = node.service.value();
  node.events.value().announce_peer_records(service.get_call_histories());
  // A follower that lags takes its own etcd member's head for current.
  const EndedCalls ended = service.take_ended_calls(now, service.get_applied_sequence() > 0);
  std::string events;
  for (const ReportedStatusChange& reported : ended.status_changes)
    events += name_status_event(reported.change, reported.time) + ",";
  for (const CallHistory& history : ended.calls) {
    check_record(history);
    events += fmt::format("ended {},", history.record->call_id);
  }
  node.events->write_events(now, events, ended.progress);
  std::ranges::copy(ended.unsaved_sessions, std::back_inserter(node.saved_sessions));
  node.saved_checkpoint = encode_message(ended.checkpoint);
  return ended.has_more;
}

// As EventApi does.
EventPage RecordModel::query_node(const EventQuery& query) {
  const Node& node = nodes[std::stoul(query.position.node_name)];
  if (node.events && now >= node.isolation_end_time) return node.events->answer_query(now, query);
  return {node.events || now - node.stop_time < 10s ? EventReadResult::kStalled : EventReadResult::kLost};
}

void RecordModel::read_events() {
  for (bool has_more = true; has_more;) {
    const auto page = read_event_page(cursor_, std::to_string(random.draw_below(kNodeCount)),
                                      std::bind_front(&RecordModel::query_node, this), {"0", "1", "2"});
    if (!page) return;
    for (const auto event : absl::StrSplit(page->events, ',', absl::SkipEmpty())) received_events_.emplace(event);
    cursor_ = page->next_cursor;
    gap_count += page->has_gap ? 1 : 0;
    has_more = page->has_more;
  }
}

void RecordModel::run_for(Duration duration) {
  for (const Instant end_time = now + duration; now < end_time;) {
    now += kStep;
    const bool has_reports = ++step_count_ % 2 == 0;
    if (AdmissionService* leader = find_leader()) change_calls(*leader);
    for (auto& [call_id, call] : calls_) {
      for (const ParticipantIndex participant : {0, 1}) {
        if (has_reports) move_caller(call, participant);
      }
    }
    for (const auto& [id, relay] : relays) {
      if (has_reports && relay.log) send_reports(id);
    }
    for (size_t index = 0; index < kNodeCount; ++index) run_node(index);
    if (is_reader_present) read_events();
  }
}

void RecordModel::run_node(size_t index) {
  Node& node = nodes[index];
  if (!node.events) return;
  follow_log(node);
  if (now >= node.stall_end_time) write_events(index);
  for (size_t other = 0; other < kNodeCount; ++other) {
    if (other != index && now >= node.isolation_end_time)
      node.events->add_peer_end(now, query_node({EventReadMode::kSeekEnd, {std::to_string(other)}}));
  }
}

void RecordModel::finish_calls() {
  run_for(kStep);
  for (auto& [id, relay] : relays) {
    relay.cut_end_times = {};
    start_relay(id);
  }
  for (size_t index = 0; index < kNodeCount; ++index) {
    nodes[index].stall_end_time = nodes[index].lag_end_time = nodes[index].isolation_end_time = now;
    start_node(index);
  }
  admits_calls_ = false;
  is_reader_present = true;
  run_for(40s);
  EXPECT_GT(expected_events_.size(), 0);
}

size_t RecordModel::count_missing_events() const {
  return std::ranges::count_if(expected_events_, [&](const auto& event) { return !received_events_.contains(event); });
}

size_t RecordModel::count_incomplete_calls() const {
  return std::ranges::count_if(calls_, [](const auto& entry) { return !entry.second.has_complete_record; });
}

}  // namespace wovenline
