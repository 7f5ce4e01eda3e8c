// Reports what a caller has received to the metrics and the control nodes.
#include "relay/callers/caller_session.h"
#include "relay/callers/caller_table.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// Bounds the events that one caller can cause.
constexpr Duration kMinStatusChangeInterval = 1s;

// An instance that returns from an outage has learnt by then whether another has replaced it.
constexpr Duration kMaxStatusHold = 2s;

// Over a round trip. Later counts take a record of their own.
constexpr Duration kFinalCountsTimeout = 500ms;
// The diagnostics name an excess for this long.
constexpr Duration kExcessLifetime = 5s;

// A caller corrects its estimate of an outage afterwards, and the relay's counters must not decrease.
void raise_packet_counts(ReceptionCounts& counts, const ReceptionCounts& other) {
  for (size_t index = 0; index < kLayerCount; ++index) {
    counts.expected_packets[index] = std::max(counts.expected_packets[index], other.expected_packets[index]);
    counts.on_time_packets[index] = std::max(counts.on_time_packets[index], other.on_time_packets[index]);
  }
}

}  // namespace

void CallerSession::record_heartbeat(bool starts_span) {
  const Instant time = get_caller_time(heartbeat_.uptime_ms);
  if (record_deadline_ != kNever) return;
  if (!is_primary() || starts_span) finish_recording(SessionEnd::kMoved, time);
  if (!is_primary()) return;
  if (starts_span)
    start_counting(heartbeat_.introduction ? heartbeat_.introduction->counted_quality : heartbeat_.quality);
  count_quality(heartbeat_.quality);
  if (heartbeat_.is_closed || !is_current()) return;
  // The control nodes would take the end of an earlier session for the end of the participant's call.
  const bool continues_call = heartbeat_.quality.failover_count > 0 || predecessor_ == Predecessor::kEnded ||
                              (predecessor_ == Predecessor::kUnknown && heartbeat_.has_other_instance);
  if (!recorder_) {
    recorder_ = std::make_unique<SessionRecorder>(time, get_details());
    has_reported_start_ = false;
    if (is_degraded() && heartbeat_.reason == StatusReason::kNoRelay && !selected_link_->is_local() &&
        worker_.now >= status_report_time_ + kMinStatusChangeInterval)
      held_status_time_ = time;
    // An instance with an introduction's counts has had a session, which may have ended while it was degraded.
    const bool has_earlier_session =
        heartbeat_.introduction && heartbeat_.introduction->counted_quality != ReceptionCounts();
    const bool has_ended_degraded = parts_.callers.take_degraded_end(grant_);
    reported_degradation_ = has_earlier_session || has_ended_degraded ? std::nullopt : std::optional(false);
    owes_opening_ = reported_degradation_.has_value();
  }
  // The control nodes take an opening for the end of an earlier degradation.
  if (!selected_link_->is_status_pending_ && std::exchange(owes_opening_, false) && !continues_call && !is_degraded()) {
    ActiveCall opening = make_active_call(grant_);
    opening.participant = grant_.participant;
    opening.is_opening = true;
    worker_.shared.board.add_new_call(opening);
  }
  if (continues_call && !std::exchange(has_reported_start_, true)) {
    report_quality({.end = SessionEnd::kOngoing});
    reported_degradation_.reset();
  }
  recorder_->record_state(time, get_details());
  if (selected_link_->is_unconfirmed_ || (selected_link_->is_status_pending_ && !is_degraded())) return;
  if (held_status_time_ != kNever && !heartbeat_.reaches_peer && time - held_status_time_ < kMaxStatusHold) return;
  release_held_status();
  if (reported_degradation_ != is_degraded() && worker_.now >= status_report_time_ + kMinStatusChangeInterval)
    report_status_change(time, is_degraded() ? heartbeat_.reason : StatusReason::kNone);
}

void CallerSession::release_held_status() {
  if (held_status_time_ != kNever)
    report_status_change(std::exchange(held_status_time_, kNever), StatusReason::kNoRelay);
}

void CallerSession::report_status_change(Instant time, StatusReason reason) {
  reported_degradation_ = reason != StatusReason::kNone;
  status_report_time_ = worker_.now;
  worker_.shared.board.add_status_change(
      worker_.now, {grant_.call_id, grant_.participant, reason, static_cast<uint32_t>((worker_.now - time) / 1ms)});
}

Instant CallerSession::get_caller_time(uint32_t uptime_ms) const {
  return start_bounds_.is_known() ? std::min(start_bounds_.earliest + uptime_ms * 1ms, worker_.now) : worker_.now;
}

void CallerSession::await_final_counts(SessionEnd end) {
  close_deadline_ = worker_.now + kSessionTimeout;
  if (!recorder_ || record_deadline_ != kNever) return;
  awaited_end_ = end;
  record_deadline_ = worker_.now + kFinalCountsTimeout;
  selected_link_->request_maintenance(record_deadline_);
}

void CallerSession::report_final_counts(const Detach& detach) {
  if (is_primary()) count_quality(detach.quality);
  heartbeat_.quality = detach.quality;
  heartbeat_.quality.is_final = true;
  heartbeat_.uptime_ms = detach.end_uptime_ms;
  if (!recorder_) return report_quality({.end = final_end_});
  finish_recording(final_end_, get_caller_time(detach.end_uptime_ms));
}

void CallerSession::finish_recording(SessionEnd end, Instant end_time) {
  if (!recorder_) return;
  if (record_deadline_ != kNever) {
    end = awaited_end_;
    end_time = std::exchange(record_deadline_, kNever) - kFinalCountsTimeout;
  }
  SessionSummary summary = recorder_->take_summary(end_time, get_details(), end);
  summary.age_ms += (worker_.now - end_time) / 1ms;
  report_quality(summary);
  // The status of a replaced instance is not that of the participant.
  if (end == SessionEnd::kReplaced || state_ == State::kDeleted) held_status_time_ = kNever;
  release_held_status();
  // A later opening of the call may not know of this one, and would not report that it is healthy.
  if (reported_degradation_.value_or(false) && state_ != State::kDeleted) {
    if (end == SessionEnd::kClosed) report_status_change(end_time, StatusReason::kNone);
    if (end == SessionEnd::kLost) parts_.callers.record_degraded_end(grant_);
  }
  recorder_.reset();
}

void CallerSession::report_quality(const SessionSummary& summary) {
  worker_.shared.board.add_quality_record(worker_.now, {.call_id = grant_.call_id,
                                                        .participant = grant_.participant,
                                                        .counts = heartbeat_.quality,
                                                        .session = summary,
                                                        .instance_id = rank_.id,
                                                        .uptime_ms = heartbeat_.uptime_ms,
                                                        .omits_session = !recorder_});
}

void CallerSession::start_counting(const ReceptionCounts& counted_quality) {
  if (std::exchange(participant_->counted_instance_id, rank_.id) != rank_.id) participant_->counted_quality = {};
  raise_packet_counts(participant_->counted_quality, counted_quality);
}

void CallerSession::count_quality(const ReceptionCounts& quality) {
  if (participant_->counted_instance_id != rank_.id) return;
  const ReceptionCounts previous = participant_->counted_quality;
  raise_packet_counts(participant_->counted_quality, quality);
  parts_.callers.add_received_packets(previous, participant_->counted_quality);
}

CallerDetails CallerSession::get_details() const {
  const LinkStatistics statistics = selected_link_->get_link().get_statistics();
  // TCP hides the network's loss, and a datagram that waits for its window only seems lost.
  const bool uses_tls = selected_link_->get_link().get_path().transport != Transport::kUdp;
  uint64_t downlink_bytes = closed_link_bytes_;
  for (const CallerLink* link : links_) downlink_bytes += link->get_sent_bytes();
  return {.participant = grant_.participant,
          .primary = is_primary(),
          .degraded = is_degraded(),
          .reason = heartbeat_.reason,
          .route = route_,
          .route_delay = route_delay_,
          .rates_kbit_s = grant_.rates_kbit_s,
          .uplink_layer_count = heartbeat_.uplink_layer_count,
          .route_layer_count = service_.route_layer_count,
          .downlink_layer_count =
              count_fitting_layers(heartbeat_.peer_rates_kbit_s, selected_link_->get_policy().get_video_payload_rate()),
          .policed_packets = policed_packets_,
          .downlink_bytes = downlink_bytes,
          .access_round_trip_time = statistics.round_trip_time,
          .downlink_loss_fraction = uses_tls ? 0 : statistics.loss_fraction,
          .quality = heartbeat_.quality,
          .silence_duration = get_silence_duration(),
          .reaches_peer = heartbeat_.reaches_peer,
          .route_alive_time = worker_.paths.find_route_alive_time(route_),
          .exceeds_ticket = worker_.now - excess_time_ < kExcessLifetime};
}

}  // namespace wovenline
