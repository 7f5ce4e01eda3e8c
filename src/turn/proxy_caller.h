// Plays the caller's part for a TURN client inside its relay. It is one instance of the participant, and the local link
// of an ordinary CallerSession, which polices, routes and records it.
#pragma once

#include "client/messages/message_channel.h"
#include "client/rtp_loss_meter.h"
#include "client/status_monitor.h"
#include "flow/bundle_classifier.h"
#include "relay/callers/caller_link.h"
#include "turn/client_sink.h"
#include "turn/video_shaper.h"
#include "wire/turn_credential.h"

namespace wovenline {

struct Worker;

// The part of the deadline that is set aside for the link between a TURN client and its relay, in each direction.
// RTP and RTCP get more on a link that is measured to be slower.
inline constexpr Duration kTurnAccessAllowance = 20ms;

class ProxyCaller final : public CallerLink {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // See CallerLink::intercept_packet.
    virtual bool intercept_packet(const Packet& packet) = 0;
    // pop_payload has a result, or has_ended has become true.
    virtual void request_poll() = 0;
    // The relay has closed the link, and will destroy it.
    virtual void handle_caller_close() = 0;
  };

  // How the participant appears to others.
  struct Presence {
    // To the control nodes, this relay is its primary.
    bool is_primary = false;
    // The peer gets reports, and therefore sends to this relay.
    bool sends_reports = false;
    // The client has stopped sending.
    bool is_client_silent = false;
    // The client has used this instance.
    bool has_client = false;
    // The other relay may be the one that serves the client, so the peer's silence here proves no outage.
    bool is_in_doubt = false;
    // The other relay is about to take over if it reaches the client.
    bool is_client_unreachable = false;
    // The client has not answered this instance's takeover, or nothing shows that it has left the other relay.
    bool is_unconfirmed = false;
    // Its data has stopped while the other relay is unreachable. The control nodes expect it where it was last listed.
    bool may_use_sibling = false;
    // The other relay serves it, with a newer instance, which reports the status.
    bool has_successor = false;

    bool operator==(const Presence&) const = default;
  };

  // How an instance follows that of the other relay. kHandover loses no packet.
  enum class Succession : uint8_t { kNone, kFailover, kHandover };

  // The worker's ConnectionTable owns the result. listener is used until detach_caller or handle_caller_close.
  static ProxyCaller& attach_caller(Worker& worker, const TurnGrant& grant, Succession succession, Listener& listener);
  // With is_hang_up, the peer and the control nodes learn that the participant has left. No other call follows.
  void detach_caller(bool is_hang_up);
  // In place of that, if the other relay serves the client. Its instance has started at successor_time.
  // If the client had become unreachable, contact_time is when it last was not, and otherwise kNever.
  void detach_moved_caller(Instant successor_time, Instant contact_time);
  // The client is reachable, so the payloads up to now count as delivered.
  void confirm_deliveries() {
    unconfirmed_counts_ = {};
    has_unconfirmed_audio_ = false;
  }
  // See RtpLossMeter.
  void excuse_next_gaps() { rtp_losses_.excuse_next_gaps(); }
  std::optional<RtpDelivery> get_first_audio() const { return rtp_losses_.get_first_delivery(context_.start_time); }
  // delivery is the result of that function at the instance that has started at successor_time.
  void record_successor_audio(const RtpDelivery& delivery, Instant successor_time) {
    successor_gap_ = rtp_losses_.measure_gap(delivery, successor_time);
  }
  bool is_degraded() const;
  // The control nodes get the status again, with the next heartbeat.
  void repeat_status();
  // delay is that of the client's link in each direction.
  void set_access_delay(Duration delay) { access_delay_ = std::max(delay, kTurnAccessAllowance); }
  void set_relays(const TurnTerms& terms);
  const AttachmentList& get_peer_relays() const { return peer_.get_relays(); }
  // The other relay's instance knows the peer at these relays. If both participants move at once, each new instance
  // hears only the other's old one.
  void introduce_to_peer(const AttachmentList& peer_relays);

  void prefetch_send_state() const;
  void set_presence(const Presence& presence);
  // arrival_time is when the relay received payload, which has 1 to kMaxPayloadSize bytes.
  void send_payload(Instant arrival_time, Bytes payload);
  bool can_open_packet(const Packet& packet) { return receiver_.can_open_packet(packet); }
  // The next payload of the peer that is provably within its deadline, or an empty one. It sets sink's deadline.
  Bytes pop_payload(ClientSink& sink);
  void record_sent_bytes(uint64_t byte_count) { local_sent_bytes_ += byte_count; }
  // A result of pop_payload that begins with payload_start has not left the relay after all.
  void revoke_delivery(Bytes payload_start);
  // Returns the next timeout.
  Instant poll();
  // The backend has deleted the call.
  bool has_ended() const { return context_.has_ended; }
  // The call is degraded, and nothing of the peer has arrived for kSessionTimeout.
  bool has_lost_peer() const;
  Instant get_start_time() const { return context_.start_time; }
  bool has_received_from_peer() const { return peer_.has_received_from_peer(); }

 private:
  ProxyCaller(Worker& worker, const TurnGrant& grant, InstanceId id, const SessionKeys& keys, Listener& listener);

  void send_message(const DownlinkMessage& message) override;
  bool send_compressed_packet(Packet& packet, const MessageOptions& options) override;
  bool intercept_packet(const Packet& packet) override { return listener_->intercept_packet(packet); }
  bool is_recipient(const Packet& packet) override { return presence_.sends_reports && can_open_packet(packet); }
  void handle_close() override;

  void seal_and_send(Instant arrival_time, Stream stream, Bytes payload) {
    seal_and_send_to(peer_.get_relays(), arrival_time, stream, payload);
  }
  void seal_and_send_to(const AttachmentList& peer_relays, Instant arrival_time, Stream stream, Bytes payload);
  Duration get_access_allowance(Bytes payload) const;
  Instant estimate_send_time(Instant arrival_time, Stream stream, Bytes payload);
  bool is_video_declined(Bytes payload) const;
  void skip_video(size_t packet_count);
  void update_status();
  void update_shaper();
  Instant get_reception_end_time() const;
  bool owes_handover_report() const;
  bool is_report_due() const;
  void send_report();
  void send_report_to(const AttachmentList& peer_relays);
  bool is_status_frozen() const;
  void update_heartbeat();
  void send_heartbeat();
  void submit_heartbeat(bool is_primary, Instant time);
  bool is_in_first_contact() const;
  bool awaits_peer_verdict() const;
  void list_caller();
  void exchange_locations();
  void handle_location(const CallerLocation& location);

  Listener* listener_;
  CallContext context_;
  FlowCipher cipher_;
  std::array<uint32_t, kSealedStreamCount> sent_counts_{};
  std::array<uint32_t, kLayerCount> unconfirmed_counts_{};
  // Some of those payloads are RTP audio. STUN, DTLS and RTCP have that layer too.
  bool has_unconfirmed_audio_ = false;
  BundleClassifier classifier_;
  const bool peer_uses_turn_;
  VideoShaper shaper_;
  Presence presence_;
  Duration access_delay_ = kTurnAccessAllowance;
  // The peer's instance as of the last packet, and when it was first addressed.
  InstanceId recipient_id_ = 0;
  Instant recipient_time_ = kDistantPast;
  Instant audio_time_ = kDistantPast;
  Instant status_time_ = kDistantPast;
  Instant first_report_time_ = kNever;
  Instant report_time_ = kDistantPast;
  Instant heartbeat_time_ = kDistantPast;
  // The peer's instance as of the last report to its relays.
  InstanceId informed_peer_id_ = 0;
  Instant location_time_ = kDistantPast;
  Instant listing_time_ = kDistantPast;
  Succession succession_ = Succession::kNone;
  RelayNotice notice_;
  // As of when the other relay may have begun to serve the client.
  ReceptionCounts succeeded_counts_;
  // Of the peer's last packet before Presence::is_in_doubt, if the peer was at this relay too. Otherwise kNever.
  Instant doubt_reception_end_time_ = kNever;
  // Of the last popped payload of each RTP payload type, and of the last of any other protocol.
  std::array<Layer, 129> layers_by_type_{};
  std::array<uint32_t, kLayerCount> revoked_counts_{};
  RtpLossMeter rtp_losses_;
  // Between this instance's last audio and its successor's first.
  RtpLossMeter::Gap successor_gap_;
  // A TURN client takes no messages.
  MessageChannel messages_{/*accepts_messages=*/false};
  PeerTracker peer_{context_};
  FlowReceiver receiver_{context_};
  StatusMonitor status_{peer_, receiver_.get_monitor(), receiver_.get_proof_monitor()};
};

}  // namespace wovenline
