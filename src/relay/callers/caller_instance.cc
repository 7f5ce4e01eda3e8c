// Orders the instances of a participant, and ends their sessions. See docs/instances.md.
#include "relay/callers/caller_session.h"
#include "relay/callers/caller_table.h"
#include "relay/relay_message_handler.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// A further instance closes the session that has been silent the longest.
constexpr size_t kMaxSessionsPerParticipant = 8;
// A closing caller notices the failure of its primary within this time.
constexpr Duration kClosedLingerTime = 2s;
// The link repairs a query for kControlMessageLifetime.
constexpr Duration kQueryInterval = 500ms;
// A predecessor that answers stops within two round trips, unless it is faulty.
constexpr Duration kMaxHandoverTime = 1s;

}  // namespace

void CallerSession::add_to_participant() {
  std::vector<CallerSession*>& sessions = participant_->sessions;
  if (sessions.size() == kMaxSessionsPerParticipant)
    std::ranges::max(sessions, {}, &CallerSession::get_silence_duration)->close_links();
  sessions.push_back(this);
}

void CallerSession::remove_from_participant() {
  if (is_current()) participant_->reception_end_time = worker_.now;
  state_ = State::kClosed;
  std::erase(participant_->sessions, this);
  order_instances();
}

void CallerSession::order_instances() {
  const auto get_preference = [](const CallerSession* session) {
    return std::tuple(!session->heartbeat_.is_closed, session->selected_link_->is_answering(),
                      session->get_start_order());
  };
  CallerSession* preferred = nullptr;
  for (CallerSession* session : participant_->sessions) {
    if (session->is_candidate() && (preferred == nullptr || get_preference(session) > get_preference(preferred)))
      preferred = session;
  }
  if (CallerSession* former = std::exchange(participant_->current_session, preferred); former != preferred) {
    if (former != nullptr) parts_.callers.remove_session(*former);
    if (preferred != nullptr) preferred->take_over_call();
  }
  if (preferred == nullptr || !preferred->is_current()) return;
  for (CallerSession* session : participant_->sessions) {
    if (session != preferred && session->is_candidate()) preferred->replace_if_older(*session);
  }
  preferred->update_reception_start();
}

void CallerSession::take_over_call() {
  takeover_time_ = worker_.now;
  service_ = apply_drain_state(service_);
  const InstanceId former_id = std::exchange(participant_->current_instance_id, rank_.id);
  if (former_id != 0 && former_id != rank_.id) {
    const bool is_alone = std::ranges::count_if(participant_->sessions, &CallerSession::is_candidate) == 1;
    predecessor_ = is_alone ? Predecessor::kEnded : Predecessor::kAttached;
    reception_start_time_ = kNever;
    PredecessorState state{.instance_id = former_id};
    for (const Layer layer : std::span(kAllLayers).subspan(1))
      state.used_bytes[to_index(layer)] = participant_->policer.get_used_bytes(worker_.now, layer, grant_.rates_kbit_s);
    send_message(state);
  }
  parts_.callers.add_session(*this);
}

void CallerSession::replace_if_older(CallerSession& other) {
  if (heartbeat_.is_closed || !other.start_bounds_.is_known() || get_start_order() < other.get_start_order()) return;
  // Overlapping bounds decide only once an exchange has narrowed those of the instance that would stop.
  if (start_bounds_.earliest <= other.start_bounds_.latest && other.answered_query_time_ < open_time_)
    return other.send_query(0);
  // This instance may have ended long ago, with its first messages still in this relay's socket.
  if (answered_query_time_ < other.open_time_ || rank_ < other.rank_) return send_query(other.rank_.generation + 1);
  other.replacement_ = {rank_, static_cast<uint32_t>((start_bounds_.earliest - other.start_bounds_.earliest) / 1ms)};
  other.send_message(other.replacement_);
  other.await_final_counts(SessionEnd::kReplaced);
}

void CallerSession::send_query(uint32_t offered_generation) {
  if (answered_query_time_ < query_time_ && worker_.now - query_time_ < kQueryInterval) return;
  query_time_ = worker_.now;
  send_message(InstanceQuery{worker_.shared.config.self.id, query_time_.time_since_epoch(), offered_generation});
}

void CallerSession::handle_request(CallerLink& /*link*/, const InstanceAnswer& answer) {
  rank_.generation = std::max(rank_.generation, answer.generation);
  if (!is_replaced()) close_deadline_ = kNever;
  const Instant query_time{answer.query.time};
  if (answer.query.relay == worker_.shared.config.self.id && query_time >= open_time_ && query_time <= query_time_) {
    start_bounds_.add_sample(query_time, answer.uptime_ms * 1ms, worker_.now);
    answered_query_time_ = std::max(answered_query_time_, query_time);
  }
  order_instances();
}

// A predecessor can receive through its other relays until it stops.
void CallerSession::update_reception_start() {
  if (reception_start_time_ != kNever) return;
  Instant start_time = participant_->reception_end_time;
  for (const CallerSession* other : participant_->sessions) {
    if (other == this || other->state_ != State::kAttached || other->takeover_time_ == kNever) continue;
    const bool is_running = !other->heartbeat_.is_closed && !other->selected_link_->get_link().is_suspect();
    if (is_running && worker_.now - takeover_time_ < kMaxHandoverTime) return;
    start_time = worker_.now;
  }
  reception_start_time_ = start_time;
}

bool CallerSession::may_have_reached_predecessor(const PacketHeader& header) {
  update_reception_start();
  // A local predecessor has stopped before its successor starts, and that refuses earlier packets itself.
  if (selected_link_->is_local()) return false;
  return !header.translation ||
         header.translation->get_trusted_send_time(header.send_time_ms, worker_.now) <= reception_start_time_;
}

void CallerSession::handle_request(CallerLink& /*link*/, const CallerLocation& location) {
  if (!is_current() || !worker_.cpu.recovery.try_spend(worker_.now, CpuWork::kRendezvous)) return;
  LocationRequest request{location};
  request.location.instance_id = rank_.id;
  request.location.age_ms = (worker_.now - get_caller_time(location.uptime_ms)) / 1ms;
  parts_.relay_messages.publish_location(grant_.call_id, grant_.participant, request);
}

// This relay is about to forget the instance. A predecessor's late hang-up would then end the call of a peer that has
// restarted, and so knows of neither.
void CallerSession::publish_silent_successor() {
  const bool is_due = is_primary() && !heartbeat_.is_closed && get_silence_duration() > kSessionTimeout / 2 &&
                      (heartbeat_.has_other_instance || predecessor_ != Predecessor::kUnknown);
  if (!std::exchange(has_published_silence_, is_due) && is_due)
    handle_request(*selected_link_, CallerLocation{.uptime_ms = heartbeat_.uptime_ms});
}

// An instance that attaches only to close replaces nobody. It repeats its hang-up until the older one has answered, or
// has timed out.
bool CallerSession::awaits_silent_predecessor() const {
  const CallerSession* current = participant_->current_session;
  return is_candidate() && current != nullptr && get_start_order() > current->get_start_order() &&
         current->get_silence_duration() >= worker_.now - open_time_;
}

void CallerSession::handle_request(CallerLink& link, const Detach& detach) {
  if (detach.end == InstanceEnd::kNone) {
    if (links_.size() == 1) finish_recording(SessionEnd::kMoved, worker_.now);
    return link.close_connection(0s);
  }
  if (detach.hang_up && awaits_silent_predecessor()) return;
  if (state_ != State::kClosed) {
    const bool has_left =
        detach.end == InstanceEnd::kClosed && (is_current() || participant_->current_session == nullptr);
    final_end_ = has_left ? SessionEnd::kClosed : SessionEnd::kReplaced;
    // A standby publishes it too, because the primary may have just failed.
    if (detach.hang_up) {
      const HangUp hang_up{detach.hang_up->sent_counts, worker_.now - get_caller_time(detach.end_uptime_ms)};
      // It follows a location of the same millisecond.
      handle_request(link, CallerLocation{.uptime_ms = detach.end_uptime_ms + 1, .hang_up = hang_up});
    }
    if (takeover_time_ != kNever) participant_->reception_end_time = worker_.now;
    state_ = State::kClosed;
    close_deadline_ = worker_.now + kClosedLingerTime;
    order_instances();
  }
  // A standby reports them too, because the primary may crash between its confirmation and its next load report.
  if (!std::exchange(has_reported_final_counts_, true)) report_final_counts(detach);
  if (is_primary() || detach.confirming_relay == worker_.shared.config.self.id) link.send_message(DetachConfirmed{});
}

void CallerSession::end_call() {
  state_ = State::kDeleted;
  send_message(CallEnded{});
  // A session that is silent when its call is deleted had ended before.
  if (is_silent()) finish_recording(SessionEnd::kLost, worker_.now);
  await_final_counts(SessionEnd::kClosed);
  order_instances();
}

}  // namespace wovenline
