#include "relay/callers/caller_session.h"

#include "relay/relay_message_handler.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// The SDK's eight networks, each with UDP and TLS. A further link closes the one that has been silent the longest.
constexpr size_t kMaxLinkCount = 16;
// A caller sends about 10 control messages in its first second and 1 or 2 a second afterwards.
constexpr double kMaxControlMessagesPerSecond = 30;

}  // namespace

CallerSession::CallerSession(WorkerContext& worker, const Parts& parts, const CallerHandshake& handshake,
                             std::shared_ptr<ParticipantState> participant)
    : worker_(worker),
      parts_(parts),
      participant_(std::move(participant)),
      grant_(handshake.grant),
      grant_seal_(handshake.grant_seal),
      rank_{.id = handshake.instance_id},
      open_time_(worker.now) {
  service_ = apply_drain_state(service_);
}

void CallerSession::add_link(CallerLink& link) {
  if (links_.size() == kMaxLinkCount)
    (*std::ranges::max_element(links_, {}, &CallerLink::get_silence_duration))->close_connection(0s);
  links_.push_back(&link);
  if (links_.size() == 1) add_to_participant();
  select_links();
  adopt_grant(link.handshake_.grant, link.handshake_.grant_seal);
  order_instances();
}

void CallerSession::remove_link(CallerLink& link) {
  if (links_.size() == 1) {
    finish_recording(SessionEnd::kLost, worker_.now);
    remove_from_participant();
  }
  std::erase(links_, &link);
  closed_link_bytes_ += link.get_sent_bytes();
  selected_link_ = nullptr;
  if (!links_.empty()) select_links();
}

void CallerSession::close_links() {
  while (!links_.empty()) links_.back()->close_connection(0s);
}

void CallerSession::handle_message(CallerLink& link, const UplinkMessage& message) {
  if (const auto* detach = std::get_if<Detach>(&message)) {
    handle_request(link, *detach);
  } else if (state_ == State::kAttached) {
    // Earlier instances must not keep a new one from attaching.
    const bool opens_link = link.heartbeat_sequence_ == 0 && std::holds_alternative<CallerHeartbeat>(message);
    if (!opens_link && !participant_->control_message_bucket.take_tokens(worker_.now, 1, kMaxControlMessagesPerSecond))
      return;
    std::visit([&](const auto& request) { handle_request(link, request); }, message);
  } else if (state_ == State::kDeleted) {
    link.send_message(CallEnded{});
  } else if (has_reported_final_counts_) {
    link.send_message(DetachConfirmed{});
  }
}

void CallerSession::handle_request(CallerLink& link, const CallerHeartbeat& heartbeat) {
  if (heartbeat.sequence <= link.heartbeat_sequence_) return;
  link.heartbeat_sequence_ = heartbeat.sequence;
  start_bounds_.add_sample(link.handshake_.accept_time, heartbeat.uptime_ms * 1ms, worker_.now);
  update_access_policy(link, heartbeat);
  apply_role(link, heartbeat);
  // Another link may have brought a later one.
  if (heartbeat.uptime_ms >= heartbeat_.uptime_ms) adopt_heartbeat(heartbeat);
  if (state_ != State::kAttached) return;
  if (is_replaced()) link.send_message(replacement_);
  answer_heartbeat(link, heartbeat);
  if (heartbeat.grant_version) compare_grant(*heartbeat.grant_version);
}

void CallerSession::adopt_heartbeat(const CallerHeartbeat& heartbeat) {
  if (heartbeat.introduction) caller_relays_ = heartbeat.introduction->relays;
  if (heartbeat.primary) mark_active();
  const bool was_primary = is_primary();
  // The caller may have left and returned while it could not reach this relay.
  const bool has_moved = heartbeat.quality.failover_count != heartbeat_.quality.failover_count;
  heartbeat_ = heartbeat;
  order_instances();
  if (is_current() && !heartbeat.is_closed)
    parts_.relay_messages.withdraw_stale_close(grant_.call_id, grant_.participant, rank_.id);
  record_heartbeat(!was_primary || has_moved);
}

void CallerSession::mark_active() {
  if (selected_link_->is_unconfirmed_) return;
  if (!is_active()) worker_.shared.board.add_new_call(make_active_call(grant_));
  last_active_time_ = worker_.now;
}

bool CallerSession::is_active() const { return worker_.now - last_active_time_ < kSessionTimeout; }

Duration CallerSession::get_silence_duration() const {
  return std::ranges::min(links_, {}, &CallerLink::get_silence_duration)->get_silence_duration();
}

Instant CallerSession::run_maintenance() {
  if (worker_.now >= record_deadline_) finish_recording(SessionEnd::kLost, worker_.now);
  if (worker_.now >= close_deadline_) {
    close_links();
    return kNever;
  }
  order_instances();
  if (is_current()) {
    // Ranks that changed one by one would move calls across the CPU limit.
    if (worker_.cpu.allows_rank_changes()) participant_->rank.update_rank(worker_.now);
    renew_grant();
    publish_silent_successor();
  }
  return std::min(record_deadline_, close_deadline_);
}

}  // namespace wovenline
