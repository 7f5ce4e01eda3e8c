// What a caller knows of its peer: where it is attached, what it reports, and whether the two still hear each other.
#pragma once

#include "client/flow_receiver.h"
#include "client/paths/receipt_table.h"

namespace wovenline {

// After this much silence the peer has probably left, and its return counts as a first contact.
inline constexpr Duration kLongSilenceTime = 2s;
// Silence is suspicious after this long while the peer sends audio.
inline constexpr Duration kAudioSilenceTime = 200ms;
// Replaces kReportInterval in an idle call. Each interval takes three wake-ups: the tick, the relay's answer and the
// peer's report. One lost report does not make the peer unreachable.
inline constexpr Duration kIdleReportInterval = 375ms;

class PeerTracker {
 public:
  explicit PeerTracker(const CallContext& context);

  // Returns true if arrival holds a report that is now the newest.
  bool record_arrival(const PacketHeader& header, const PacketArrival& arrival);
  // The egress has removed the body of this audio packet, because another pair has delivered it.
  void record_duplicate(const PacketHeader& header);
  void record_location(const CallerLocation& location);

  // The peer's relays, its primary first.
  const AttachmentList& get_relays() const { return relays_; }
  RelayId get_primary_relay() const { return relays_.empty() ? kNoRelay : relays_.front(); }
  // The instance of the newest report; 0 before the first, and while the peer has closed the call.
  InstanceId get_running_instance() const { return report_.closed ? 0 : report_epoch_; }
  // For a packet to egress.
  Recipient select_recipient(Stream stream, RelayId egress) const {
    if (stream >= Stream::kReport) return {};
    const InstanceId instance_id = get_running_instance();
    return {instance_id, instance_id == 0 ? egress : kNoRelay};
  }
  const PeerReport& get_report() const { return report_; }
  bool is_report_fresh() const;
  // Whether the relays report a close of a peer that this caller has never heard. It may have opened the call again
  // beyond a partition.
  bool has_unheard_close() const { return close_location_time_ && !has_received_from_peer(); }
  // Whether the relays report another instance that was in the call after the close that they report.
  bool is_close_superseded() const { return close_location_time_ && presence_time_.is_after(*close_location_time_); }
  // The peer's view of this caller, once it has had time to hear it.
  Reception get_peer_reception() const;
  // What the peer lacks of this caller's audio; null unless a fresh report says so.
  const AudioWindow* get_reported_loss() const;

  bool has_received_from_peer() const { return first_arrival_time_ != kNever; }
  // Whether the peer has been heard for long enough that both callers have seen each other's reports.
  bool is_call_settled() const;
  // Since the last audio packet or report, or since the client started.
  Duration get_silence_duration() const { return context_.now - last_arrival_time_; }
  // How long ago the peer may have sent the newest audio packet or report that has arrived; zero before it is heard.
  Duration get_newest_packet_age() const {
    return has_received_from_peer() ? context_.now - newest_send_time_ : Duration{};
  }
  // Whether the peer was sending audio when it was last heard.
  bool was_peer_sending_audio() const;
  bool is_peer_silent() const;
  // When the absence of reports makes is_peer_silent true.
  Instant get_silence_timeout() const;
  // Whether nothing arrives in one direction, or none of its audio.
  bool is_either_caller_silent() const;
  // Whether about a third of the newest audio is missing: of the peer's, of this caller's, or of either.
  bool is_audio_lossy() const;
  bool is_sent_audio_lossy() const;
  bool is_either_flow_lossy() const;
  // The peer's audio that has arrived, if its packets have stopped or many are missing.
  std::optional<AudioWindow> find_audio_loss() const;
  // Empty while the peer is silent.
  ReceiptList list_receipts() const;

 private:
  // Whether the newest report may still describe the time before the contact.
  bool is_report_settling() const;
  void record_audio_sequence(uint32_t epoch, uint16_t sequence, Instant send_time);

  const CallContext& context_;
  AttachmentList relays_;
  InstanceTime location_time_;
  // Of the newest location that is no close. Unlike location_time_, it includes the withdrawal of a close.
  InstanceTime presence_time_;
  PeerReport report_;
  // Set while the peer's newest location is a close.
  std::optional<InstanceTime> close_location_time_;
  // The instance that was last heard is not known to have closed.
  bool is_close_of_other_epoch_ = false;
  uint32_t report_epoch_ = 0;
  // When the first report of that epoch arrived.
  Instant report_epoch_time_ = kNever;
  uint16_t report_sequence_ = 0;
  Instant report_local_send_time_ = kDistantPast;
  Instant report_arrival_time_ = kDistantPast;
  // Since when the peer has reported that it does not hear this caller.
  Instant peer_silence_start_time_ = kNever;
  // When a report first showed that this caller has restarted in mid-call.
  Instant restart_notice_time_ = kNever;
  Instant first_arrival_time_ = kNever;
  Instant last_arrival_time_;
  // The send time of the packet of last_arrival_time_.
  InstanceTime last_send_time_;
  Instant last_video_time_ = kDistantPast;
  Instant newest_send_time_ = kDistantPast;
  // When the peer sent its newest audio packet, or the first report that counted it.
  Instant audio_send_time_ = kDistantPast;
  ReceiptTable receipts_;
  std::optional<uint32_t> audio_epoch_;
  AudioWindow audio_window_;
  Instant audio_advance_time_ = kDistantPast;
};

}  // namespace wovenline
