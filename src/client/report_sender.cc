#include "client/report_sender.h"

#include "client/reception_summary.h"
#include "wire/peer_messages.h"

namespace wovenline {
namespace {

// The reports of a shed call are most of what it costs its relays. The peer takes a longer interval for silence.
constexpr Duration kShedReportInterval = 400ms;
// While reports probe every path.
constexpr Duration kProbingReportInterval = 100ms;
// Relays police reports to 35 a second.
constexpr Duration kMinReportInterval = 30ms;
// After an outage, reports list the pauses of the audio for this long.
constexpr Duration kPauseListingTime = 3s;
// From the start of an outage until this caller knows that the peer does not hear it.
constexpr Duration kMaxSilenceNoticeDelay = 1s;
// With more, the pauses could take a report beyond the size that relays allow.
constexpr size_t kMaxReceiptCountWithPauses = 3;

}  // namespace

void ReportSender::request_key_frame(Layer layer) {
  ++key_frame_counters_[to_index(layer)];
  receiver_.get_monitor().get_decoder().record_key_frame_request(context_.now, layer);
}

void ReportSender::run_maintenance() {
  const unsigned broken_layer_mask = receiver_.get_monitor().get_decoder().expire_gaps(context_.now);
  for (const Layer layer : kAllLayers) {
    if ((broken_layer_mask >> to_index(layer) & 1) != 0) request_key_frame(layer);
  }
  const uint8_t expiry_counter = get_downlink_service().video_expiry_counter;
  if (std::exchange(video_expiry_counter_, expiry_counter) != expiry_counter) request_key_frame(Layer::kVideo0);
  if (peer_.get_silence_duration() > kLongSilenceTime || peer_.get_report().reception == Reception::kUnreachable)
    outage_time_ = context_.now;
  track_missed_changes();
  if (is_report_due() && sender_.can_send()) send_report(context_.now);
}

void ReportSender::track_missed_changes() {
  const PeerReport video_state{.rates_kbit_s = media_.get_enabled_rates(), .sent_counts = sender_.get_sent_counts()};
  const bool has_video = video_state.has_video();
  if (std::exchange(had_video_, has_video) == !has_video)
    (has_video ? video_start_time_ : video_stop_time_) = context_.now;
  if (!peer_.has_received_from_peer() || (peer_.is_report_fresh() && !peer_.get_report().peer_silent)) return;
  if (context_.now - unheard_end_time_ >= kPauseListingTime)
    unheard_start_time_ = context_.now - kMaxSilenceNoticeDelay;
  unheard_end_time_ = context_.now;
}

std::optional<uint32_t> ReportSender::get_missed_change_age_ms(Instant change_time) const {
  if (change_time < unheard_start_time_ || change_time > unheard_end_time_ ||
      context_.now - unheard_end_time_ >= kPauseListingTime)
    return std::nullopt;
  return static_cast<uint32_t>((context_.now - change_time) / 1ms);
}

ServiceState ReportSender::get_downlink_service() const {
  const RelayConnection* receiving = attachments_.get_receiving();
  return receiving != nullptr ? receiving->get_state().service : ServiceState{};
}

PeerReport ReportSender::build_report() const {
  PeerReport report = start_peer_report(context_, peer_, receiver_, status_);
  report.call_shed = get_primary_service(attachments_).is_call_shed();
  report.downlink_video_limit = get_downlink_service().downlink_video_limit;
  // The peer also takes a limit of zero to forbid duplicates of its audio, so it is set only against video.
  if (context_.is_video_suspended && sum_video_rates(peer_.get_report().rates_kbit_s) > DataRate())
    report.downlink_video_limit = encode_rate_limit(DataRate());
  report.downlink_audio_limit = get_downlink_service().downlink_audio_limit;
  report.rates_kbit_s = media_.get_enabled_rates();
  report.follows_target = media_.has_adaptive_encoder();
  report.access_round_trip_time = sender_.get_downlink_cost();
  report.sent_counts = sender_.get_sent_counts();
  report.key_frame_source = sender_.get_key_frame_source();
  report.declined_layer_mask = declined_layers_.to_ulong();
  report.key_frame_counters = key_frame_counters_;
  router_.fill_report(report);
  const bool follows_outage = context_.now - outage_time_ < kPauseListingTime && peer_.is_report_fresh();
  if (report.receipts.size() <= kMaxReceiptCountWithPauses) {
    if (follows_outage || report.closed) report.audio_pauses = media_.get_audio_pauses().list_pauses(context_.now);
    report.first_pause_age_ms = get_missed_change_age_ms(media_.get_audio_pauses().get_first_short_pause_time());
    report.video_stop_age_ms = get_missed_change_age_ms(video_stop_time_);
    report.video_start_age_ms = get_missed_change_age_ms(video_start_time_);
  }
  if (const RelayConnection* primary = attachments_.get_primary(); primary != nullptr && report.closed) {
    Duration round_trip_time = primary->get_policy().get_base_round_trip_time();
    // A successor on the same network first waits for UDP, and then needs two further round trips.
    if (primary->uses_tls()) round_trip_time = 2 * round_trip_time + kDialTimeout / 2;
    if (round_trip_time > report.access_round_trip_time) report.close_round_trip_time = round_trip_time;
  }
  return report;
}

bool ReportSender::is_report_due() const {
  const Duration elapsed = context_.now - last_report_time_;
  const bool has_muted = context_.now - media_.get_last_audio_time() >= kMuteTime &&
                         last_report_time_ < media_.get_last_audio_time() + kMuteTime;
  if (elapsed < kMinReportInterval) return false;
  Duration interval = media_.is_audio_stopped() ? kShedReportInterval : kReportInterval;
  if (router_.needs_fast_reports()) interval = kProbingReportInterval;
  if (elapsed >= interval - kMaintenanceInterval) return true;
  if (media_.is_audio_stopped() || get_primary_service(attachments_).relay_overloaded) {
    return get_primary_service(attachments_).is_call_shed() != last_report_.call_shed ||
           attachments_.list_relays() != last_report_.relays;
  }
  if (has_muted) return true;
  const auto tie_urgent_fields = [](const PeerReport& report) {
    return std::tie(report.relays, report.reception, report.peer_silent, report.call_shed, report.access_state,
                    report.egresses, report.downlink_video_limit, report.downlink_audio_limit,
                    report.key_frame_counters, report.declined_layer_mask);
  };
  return tie_urgent_fields(build_report()) != tie_urgent_fields(last_report_);
}

void ReportSender::send_report(Instant send_time, Duration close_age) {
  last_report_ = build_report();
  last_report_.close_age = close_age;
  last_report_time_ = context_.now;
  MessageBuffer buffer;
  sender_.send_payload(send_time, Stream::kReport, encode_message(PeerMessage{last_report_}, buffer));
}

}  // namespace wovenline
