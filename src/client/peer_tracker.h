// What a caller knows of its peer: where it is attached, what it reports, and whether the two still hear each other.
#pragma once

#include "client/flow_receiver.h"
#include "client/ingress_table.h"

namespace wovenline {

// After this much silence the peer has probably left, and its return counts as a first contact.
inline constexpr Duration kLongSilenceTime = 2s;
// Silence is suspicious after this long while the peer sends audio.
inline constexpr Duration kAudioSilenceTime = 200ms;

class PeerTracker {
 public:
  explicit PeerTracker(const CallContext& context);

  // Returns true if arrival holds a report that is now the newest.
  bool record_arrival(const PacketHeader& header, const PacketArrival& arrival);
  void record_location(const CallerLocation& location);

  // The peer's relays, its primary first.
  const AttachmentList& get_relays() const { return location_.relays; }
  RelayId get_primary_relay() const { return location_.relays.empty() ? kNoRelay : location_.relays.front(); }
  const PeerReport& get_report() const { return report_; }
  bool is_report_fresh() const;
  // Whether the relays report a close of a peer that this caller has never heard. It may have opened the call again
  // beyond a partition.
  bool has_unheard_close() const { return close_location_time_ && !has_received_from_peer(); }
  // When the peer closed the call, on this caller's clock; kNever until its last location has arrived.
  Instant get_close_time() const { return close_location_time_ ? close_time_ : kNever; }
  // When the peer sent its newest report, on this caller's clock.
  Instant get_report_time() const { return report_local_send_time_; }
  // This caller's relays through which the peer receives it on time, best first; empty without a fresh report.
  AttachmentList list_confirmed_relays() const;
  // The peer's view of this caller, once it has had time to hear it.
  Reception get_peer_reception() const;
  // What the peer lacks of this caller's audio; null unless a fresh report says so.
  const AudioLoss* get_reported_loss() const;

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
  // Whether nothing arrives in one direction, or none of its audio.
  bool is_either_caller_silent() const;
  // Whether about a third of the newest audio is missing: of the peer's, of this caller's, or of either.
  bool is_audio_lossy() const;
  bool is_sent_audio_lossy() const;
  bool is_either_flow_lossy() const;
  // The peer's audio that has arrived, if its packets have stopped or many are missing.
  std::optional<AudioWindow> find_audio_loss() const;
  AttachmentList list_delivering_ingress_relays() const;
  // That list holds only the best of them.
  bool is_delivering_ingress(RelayId relay) const { return ingresses_.is_delivering(context_.now, relay); }
  // Whether a packet has recently arrived on time from the peer's primary through this caller's relay egress.
  bool is_primary_delivering_through(RelayId egress) const;

 private:
  struct PrimaryPath {
    RelayId ingress = kNoRelay;
    RelayId egress = kNoRelay;
    Instant arrival_time = kDistantPast;
  };

  void record_primary_path(RelayId egress);
  void record_audio_sequence(uint32_t epoch, uint16_t sequence, Instant send_time);

  const CallContext& context_;
  CallerLocation location_;
  PeerReport report_;
  Instant close_time_ = kNever;
  // Set while the peer's newest location is a close.
  std::optional<MeshTime> close_location_time_;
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
  Instant first_arrival_time_ = kNever;
  Instant last_arrival_time_;
  // The send time of the packet of last_arrival_time_.
  MeshTime last_send_time_;
  Instant last_video_time_ = kDistantPast;
  Instant newest_send_time_ = kDistantPast;
  // When the peer sent its newest audio packet, or the first report that counted it.
  Instant audio_send_time_ = kDistantPast;
  IngressTable ingresses_;
  std::array<PrimaryPath, AttachmentList::kCapacity> primary_paths_;
  std::optional<uint32_t> audio_epoch_;
  AudioWindow audio_window_;
  Instant audio_advance_time_ = kDistantPast;
};

}  // namespace wovenline
