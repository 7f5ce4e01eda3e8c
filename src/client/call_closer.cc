#include "client/call_closer.h"

#include "client/client.h"

namespace wovenline {
namespace {

// At 15% loss, all are lost in 3 of 1,000 closes.
constexpr int kCloseCopyCount = 3;
// Until the hang-up arrives, the peer cannot tell it from an outage. A ticket that a relay has renewed expires by then.
constexpr Duration kHangUpTimeout = 1h;
// Covers a dial over UDP and then over TLS, at a round trip of 300 ms.
constexpr Duration kRedialDuration = 4s;
// The pause between two attempts is a fifth of the outage so far, up to this.
constexpr Duration kMaxRedialPause = 30s;
// A relay that works has answered by then over UDP, and the selected one has been dialled over TLS.
constexpr Duration kSearchDelay = 700ms;
// After an outage of the caller, its own relays answer within this time after the first other one.
constexpr Duration kOwnRelayTimeout = 750ms;

}  // namespace

void CallCloser::stop_instance(InstanceEnd end) {
  end_ = end;
  context_.has_ended = true;
  context_.heartbeat.is_closed = true;
  close_time_ = next_close_time_ = context_.now;
  standbys_at_close_ = attachments_.list_standbys();
  context_.dials_for_close = context_.confirmed_primary != kNoRelay && !attachments_.empty();
  if (sender_.can_send() || context_.dials_for_close) close_deadline_ = context_.now + kCloseTimeout;
}

void CallCloser::close_call(DatagramSink& sink) {
  stop_instance(InstanceEnd::kClosed);
  is_hang_up_ = true;
  if (context_.dials_for_close) {
    redial_time_ = close_deadline_;
  } else if (!attachments_.get_ticket_rejection()) {
    // There is no session to return to, so a running dial is the first attempt of update_redial.
    context_.dials_for_close = true;
    redial_count_ = attachments_.empty() ? 0 : 1;
    redial_time_ = attachments_.empty() ? close_time_ : close_time_ + kRedialDuration;
  }
  if (context_.dials_for_close) {
    close_deadline_ = close_time_ + kHangUpTimeout;
    search_time_ = close_time_ + kSearchDelay;
  }
  // The process may end at once, so the copies do not wait for the time for which a link defers or paces them.
  for (int copy_index = 0; copy_index < kCloseCopyCount; ++copy_index) {
    send_close_messages(close_time_, sink);
    attachments_.poll(sink);
    context_.now += kDeferralLimit;
    attachments_.poll(sink);
  }
}

Instant CallCloser::poll_close(DatagramSink& sink) {
  // No relay accepts a new link of a deleted call.
  if (context_.now >= close_deadline_ || (context_.revocation_time != kNever && !attachments_.has_healthy_relay()))
    return kNever;
  update_search();
  if (context_.now >= redial_time_) update_redial();
  if (attachments_.empty() && redial_time_ != kNever) return std::min(redial_time_, close_deadline_);
  if (context_.now >= next_close_time_) {
    // After an outage of the caller, a standby may just answer first. So the primary gets one more interval.
    const std::optional<RelayId> standby = find_confirming_standby();
    if (std::exchange(had_confirming_standby_, standby.has_value()) && !confirming_relay_) confirming_relay_ = standby;
    // A new session first needs a heartbeat, by which the relay orders this instance.
    RelayConnection* primary = attachments_.get_primary();
    if (primary != nullptr && primary->get_state().sequence == 0 && !confirming_relay_) {
      primary->send_heartbeat();
      next_close_time_ = context_.now + kReportInterval;
    } else {
      send_close_messages(context_.now, sink);
    }
  }
  return std::min({attachments_.poll(sink), next_close_time_, redial_time_, search_time_, close_deadline_});
}

void CallCloser::update_search() {
  if (is_searching_) found_relay_ = attachments_.find_close_search_result();
  if (context_.now < search_time_ && !(is_searching_ && found_relay_)) return;
  search_time_ = kNever;
  if (std::exchange(is_searching_, false)) {
    attachments_.stop_close_search();
    if (found_relay_) search_time_ = context_.now + kOwnRelayTimeout;
    return;
  }
  if (std::ranges::any_of(attachments_.list_paths(), [this](const AccessPath* path) {
        return path->is_valid() && path->receive_time > close_time_;
      })) {
    found_relay_.reset();
  } else if (found_relay_) {
    redial_count_ = 0;
    redial_time_ = context_.now;
  } else if (!attachments_.empty()) {
    is_searching_ = true;
    search_time_ = close_time_ + kRedialDuration;
    attachments_.start_close_search();
  }
}

// The primary may have gone too, so the attempts take the known relays in turn.
void CallCloser::update_redial() {
  const bool ends_attempt = redial_count_ > 0 && !attachments_.empty();
  remove_connections();
  confirming_relay_.reset();
  if (ends_attempt) {
    redial_time_ = context_.now + std::min((context_.now - close_time_) / 5, kMaxRedialPause);
  } else {
    redial_time_ = context_.now + kRedialDuration;
    attachments_.dial_for_close(redial_count_++, found_relay_.value_or(context_.confirmed_primary));
  }
}

// Returns a standby that has acknowledged the close, if the primary has not and is suspect.
std::optional<RelayId> CallCloser::find_confirming_standby() const {
  const auto has_acknowledged = [this](const RelayConnection* connection) {
    return connection->get_link()->get_last_acknowledged_send_time() > close_time_;
  };
  const RelayConnection* primary = attachments_.get_primary();
  if (primary != nullptr && (primary->is_healthy() || has_acknowledged(primary))) return std::nullopt;
  for (const RelayConnection* standby : standbys_at_close_) {
    if (has_acknowledged(standby)) return standby->get_contact().id;
  }
  return std::nullopt;
}

void CallCloser::send_close_messages(Instant send_time, DatagramSink& sink) {
  next_close_time_ = context_.now + kReportInterval;
  if (is_hang_up_ && sender_.can_send()) reports_.send_report(send_time, send_time - close_time_);
  // In one datagram, the Detach would come first.
  attachments_.poll(sink);
  Detach detach{.quality = context_.heartbeat.quality,
                .confirming_relay = confirming_relay_,
                .end = end_,
                .end_uptime_ms = static_cast<uint32_t>((close_time_ - context_.start_time) / 1ms)};
  if (is_hang_up_) detach.hang_up = {sender_.get_sent_counts()};
  attachments_.send_to_all(detach);
}

}  // namespace wovenline
