#include "client/peer_tracker.h"

#include <bit>

namespace wovenline {
namespace {

// Replaces kAudioSilenceTime while the peer sends only its four reports a second.
constexpr Duration kReportSilenceTime = 450ms;
// Less than any failover takes, so that the report of a new primary asks for the missing audio.
constexpr Duration kAudioStallTime = 100ms;
// A peer that mutes sends a report later than this after its last audio.
constexpr Duration kMuteReportDelay = 45ms;
// After the first contact, the peer's reports describe the earlier state for up to a round trip.
constexpr Duration kSettlingTime = 1200ms;
// docs/promises.md promises 2 s. The peer's own time starts earlier, if the egress has withheld its first reports.
constexpr Duration kMinRestartDegradationTime = 2050ms;
// A one-way cut soon stops the peer's reports too, because their trunk gets no acknowledgements. So its first report of
// silence decides, unless another one revokes it within this time.
constexpr Duration kPeerSilenceTimeout = 500ms;
// As many packets as kAudioSilenceTime. At 15% loss on each of four hops, fewer are under repair at one time.
constexpr int kLossyMissingCount = 10;
// Below the time in which audio at kMaxAudioPacketsPerSecond uses half of the sequence numbers.
constexpr Duration kAudioWindowLifetime = 1min;

// No audio arrives, although reports may.
bool is_outage(const AudioWindow& window) { return std::countr_one(window.missing_mask) >= kLossyMissingCount; }

// At a first contact, a peer that has been running for longer is degraded only if this caller has restarted in
// mid-call.
bool shows_restart(const PeerReport& report) {
  return report.uptime == UINT8_MAX && report.reception == Reception::kDegraded;
}

}  // namespace

PeerTracker::PeerTracker(const CallContext& context)
    : context_(context), relays_(context.ticket.peer_relays), last_arrival_time_(context.now) {}

bool PeerTracker::record_arrival(const PacketHeader& header, const PacketArrival& arrival) {
  // Video can take another route than audio and reports, so it does not end a silence.
  const Instant now = context_.now;
  if (is_video(header.stream)) {
    last_video_time_ = now;
    return false;
  }
  if (!has_received_from_peer() || get_silence_duration() > kLongSilenceTime) first_arrival_time_ = now;
  if (get_silence_duration() > kAudioWindowLifetime) audio_epoch_.reset();
  last_arrival_time_ = now;
  last_send_time_ = {header.epoch, arrival.uptime, arrival.local_send_time};
  const bool is_late = now - arrival.local_send_time > kDeliveryDeadline;
  newest_send_time_ = std::max(newest_send_time_, arrival.local_send_time);
  if (header.stream == Stream::kAudio) {
    record_audio_sequence(header.epoch, header.sequence, arrival.local_send_time);
    audio_send_time_ = std::max(audio_send_time_, arrival.local_send_time);
    if (!is_late) audio_window_.mark_received(header.sequence);
  }
  std::optional<uint16_t> audio_sequence;
  if (header.stream == Stream::kAudio) {
    audio_sequence = header.sequence;
  } else if (arrival.report || (header.epoch == report_epoch_ && header.sequence == report_sequence_)) {
    audio_sequence = (arrival.report ? *arrival.report : report_).sent_counts[to_index(Layer::kAudio)];
    record_audio_sequence(header.epoch, *audio_sequence, arrival.local_send_time);
  }
  receipts_.record_arrival(now, header, audio_sequence.value_or(audio_window_.newest_sequence - AudioWindow::kSize),
                           now - arrival.local_send_time);
  const bool is_reordered = header.epoch == report_epoch_ && now - report_arrival_time_ < kLongSilenceTime &&
                            static_cast<int16_t>(header.sequence - report_sequence_) < 0;
  if (!arrival.report || is_reordered) return false;
  report_ = *arrival.report;
  is_close_of_other_epoch_ = false;
  if (!report_.closed) close_location_time_.reset();
  peer_silence_start_time_ = report_.peer_silent ? std::min(peer_silence_start_time_, now) : kNever;
  if (std::exchange(report_epoch_, header.epoch) != header.epoch) report_epoch_time_ = now;
  report_sequence_ = header.sequence;
  report_local_send_time_ = arrival.local_send_time;
  report_arrival_time_ = now;
  if (is_report_settling() && report_epoch_time_ >= first_arrival_time_ && shows_restart(report_))
    restart_notice_time_ = std::min(restart_notice_time_, now);
  if (!report_.relays.empty()) {
    relays_ = report_.relays;
    location_time_ = last_send_time_;
  }
  return true;
}

void PeerTracker::record_duplicate(const PacketHeader& header) {
  if (header.epoch == audio_epoch_ && !audio_window_.is_missing(header.sequence))
    receipts_.record_arrival(context_.now, header, header.sequence, std::nullopt);
}

void PeerTracker::record_audio_sequence(uint32_t epoch, uint16_t sequence, Instant send_time) {
  if (std::exchange(audio_epoch_, epoch) != epoch) {
    audio_window_ = {.newest_sequence = sequence};
    receipts_.clear();
  }
  if (!audio_window_.advance_to(sequence)) return;
  audio_advance_time_ = context_.now;
  audio_send_time_ = std::max(audio_send_time_, send_time);
}

void PeerTracker::record_location(const CallerLocation& location) {
  const InstanceTime time = location.get_time(context_.now);
  const bool is_heard_instance = location.instance_id == report_epoch_;
  if (!location.hang_up) {
    if (time.is_after(presence_time_)) presence_time_ = time;
    // Otherwise the call is closed until the next instance is heard, so that the time between them is no loss.
    if (is_close_of_other_epoch_ && close_location_time_ && time.is_after(*close_location_time_)) {
      close_location_time_.reset();
      report_.closed = false;
    }
  } else if (is_heard_instance ||
             (time.is_after(location_time_) && time.is_after(presence_time_) && time.is_after(last_send_time_))) {
    is_close_of_other_epoch_ = !is_heard_instance && (!report_.closed || is_close_of_other_epoch_);
    close_location_time_ = time;
    report_.closed = has_received_from_peer();
  }
  if (location.relays.empty() || !time.is_after(location_time_)) return;
  relays_ = location.relays;
  location_time_ = time;
}

bool PeerTracker::is_report_fresh() const { return context_.now - report_arrival_time_ <= kReportSilenceTime; }

bool PeerTracker::is_report_settling() const { return report_arrival_time_ - first_arrival_time_ < kSettlingTime; }

Reception PeerTracker::get_peer_reception() const {
  if (is_report_settling() && !shows_restart(report_)) {
    // Only an instance of the peer that was heard before the silence can have missed audio in it.
    const bool has_resumed = report_epoch_time_ < first_arrival_time_;
    return has_resumed ? std::min(report_.reception, Reception::kUnreachable) : Reception::kGood;
  }
  if (context_.now - peer_silence_start_time_ >= kPeerSilenceTimeout) return Reception::kUnreachable;
  const bool has_just_restarted =
      restart_notice_time_ != kNever && context_.now - restart_notice_time_ < kMinRestartDegradationTime;
  return std::clamp(report_.reception, has_just_restarted ? Reception::kDegraded : Reception::kGood,
                    Reception::kUnreachable);
}

const AudioWindow* PeerTracker::get_reported_loss() const {
  return is_report_fresh() && report_.audio_loss ? &*report_.audio_loss : nullptr;
}

bool PeerTracker::is_either_caller_silent() const {
  const AudioWindow* loss = get_reported_loss();
  return is_peer_silent() || (is_audio_lossy() && is_outage(audio_window_)) ||
         (is_report_fresh() && report_.peer_silent) || (loss != nullptr && is_outage(*loss));
}

bool PeerTracker::is_either_flow_lossy() const { return is_audio_lossy() || is_sent_audio_lossy(); }

bool PeerTracker::is_sent_audio_lossy() const {
  const AudioWindow* loss = get_reported_loss();
  return loss != nullptr && loss->is_lossy();
}

bool PeerTracker::is_call_settled() const { return last_arrival_time_ - first_arrival_time_ >= kSettlingTime; }

// Send times decide, because repair and detours reorder arrivals.
bool PeerTracker::was_peer_sending_audio() const {
  return audio_send_time_ != kDistantPast && report_local_send_time_ - audio_send_time_ < kMuteReportDelay;
}

bool PeerTracker::is_peer_silent() const {
  // When a link narrows, the video ahead of the audio in its queue keeps arriving.
  const Duration video_silence = context_.now - last_video_time_;
  return context_.now >= get_silence_timeout() ||
         (was_peer_sending_audio() && std::min(get_silence_duration(), video_silence) > kAudioSilenceTime);
}

Instant PeerTracker::get_silence_timeout() const { return last_arrival_time_ + kReportSilenceTime + 1us; }

bool PeerTracker::is_audio_lossy() const {
  return context_.now - audio_advance_time_ <= kReportSilenceTime && audio_window_.is_lossy();
}

std::optional<AudioWindow> PeerTracker::find_audio_loss() const {
  const Duration silence = get_silence_duration();
  const bool has_stalled = was_peer_sending_audio() && silence > kAudioStallTime && silence < kLongSilenceTime;
  return has_stalled || is_audio_lossy() ? std::optional(audio_window_) : std::nullopt;
}

ReceiptList PeerTracker::list_receipts() const {
  return is_peer_silent() ? ReceiptList{}
                          : receipts_.list_receipts(context_.now, audio_window_.newest_sequence, get_primary_relay());
}

}  // namespace wovenline
