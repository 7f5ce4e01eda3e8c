// The other of a TURN participant's two relays. At most one of them serves the client, and tells the other so.
#pragma once

#include "client/rtp_loss_meter.h"
#include "wire/packet.h"
#include "wire/turn_credential.h"

namespace wovenline {

struct Worker;

struct ServingNotice {
  // Release 0.3.0 takes each for kServing.
  enum class Kind : uint8_t {
    kServing,
    // The sender is the primary and has a new session, as after its restart. A sibling that serves says so at once.
    // With former_relay, the client has begun an ICE restart there.
    kJoining,
    // The client has used no allocation of the sender, and has released them, or the sender stops. A sibling that has
    // one serves it.
    kLeaving,
  };

  // The peer's last ICE check. Only the peer can sign one, and the receiver needs one to take the client over.
  ByteVector peer_check;
  // The sender is drained, by its own stop or by the policy.
  bool requests_takeover = false;
  // See IcePairSelector.
  bool is_steered = false;
  bool is_stopping = false;
  Kind kind = Kind::kServing;
  // Of the sender's instance.
  std::optional<uint32_t> uptime_ms;
  // As the sender knows them, the peer's primary first.
  AttachmentList peer_relays;
  // The client does not answer the sender. A sibling that it answers takes over.
  bool is_client_unreachable = false;
  // TurnTerms::former_relay of the sender, or a standby that a later credential has replaced. That relay takes the
  // sender for its sibling.
  RelayId former_relay = kNoRelay;
  // The sender has left the client while it reported a degradation.
  bool requests_status = false;
  // The first RTP audio that the sender's instance has delivered.
  std::optional<RtpDelivery> first_audio;
  // See IcePairSelector::get_network_cost.
  std::optional<uint16_t> network_cost;
  // The client has sent data through the sender's instance, and has stopped.
  bool has_lost_data = false;

  auto tie_fields() {
    return std::tuple(field<1>(peer_check), field<2>(requests_takeover), field<3>(is_steered), field<4>(is_stopping),
                      field<5>(kind), field<6>(uptime_ms), field<7>(peer_relays), field<8>(is_client_unreachable),
                      field<9>(former_relay), field<10>(requests_status), field<11>(first_audio),
                      field<12>(network_cost), field<13>(has_lost_data));
  }
};

class SiblingRelay {
 public:
  SiblingRelay(Worker& worker, const TurnGrant& grant);

  // A later credential can name another sibling.
  void set_terms(const TurnTerms& terms);
  bool has_relay() const { return id_ != kNoRelay; }

  void send_notice(ServingNotice notice);
  // A notice travels like a report to the participant, from the epoch 0 that no instance has.
  static bool is_notice(const PacketHeader& header) { return header.epoch == 0; }
  // serving_time is when this relay began to serve the client, or kNever. With is_client_silent, any relay with a newer
  // instance becomes the sibling.
  std::optional<ServingNotice> receive_notice(const Packet& packet, Instant serving_time, bool is_client_silent);
  // Drops a packet that has crossed the sibling, or cannot reach it.
  void forward_packet(const Packet& packet);
  // These two are for a relay that has a predecessor.
  void announce_succession() {
    send_notice_to(predecessor_id_, {.kind = ServingNotice::Kind::kJoining, .former_relay = predecessor_id_});
  }
  void forward_to_predecessor(const Packet& packet) { forward_packet_to(predecessor_id_, packet); }
  // The client has allocated at a relay whose credential replaces this one's, and has not used it yet.
  bool has_waiting_successor() const;
  // That relay then takes the place of the sibling in forward_packet.
  void send_notice_to_successor(const ServingNotice& notice);
  bool has_asked_successor() const { return has_asked_successor_ && has_waiting_successor(); }

  bool is_serving() const;
  bool has_served_since(Instant time) const { return notice_time_ > time; }
  // Whether the client is being served by a relay of an earlier credential, which its ICE restart will leave.
  bool has_predecessor();
  // It serves, but refuses the allocations of an ICE restart.
  bool is_stopping() const { return is_serving() && is_stopping_; }
  // When the instance with which it serves has started; kDistantPast if there is none, or that is unknown.
  Instant get_start_time() const { return is_serving() ? start_time_ : kDistantPast; }
  bool was_crossed(const PacketHeader& header) const { return header.route.contains(id_); }
  // Whether this relay cannot reach the sibling, or that has restarted while it served.
  bool detect_failure() { return id_ == kNoRelay || is_unreachable(id_) || has_restarted(); }
  // Whether that is not this relay's own isolation. It keeps the paths under probes, so a standby calls it several
  // times a second.
  bool confirm_failure();
  // Whether the sibling has been unreachable since about data_time, when the client's last data arrived here. It may
  // then serve the client, and cannot say so. The serving relay calls it several times a second.
  // A client on hold sends little but its checks, the last of which has arrived at check_time.
  bool may_have_taken_over(Instant data_time, Instant check_time);

 private:
  void forward_packet_to(RelayId relay, Packet packet);
  void send_notice_to(RelayId relay, const ServingNotice& notice);
  bool has_restarted() const;
  std::optional<uint16_t> find_incarnation() const;
  bool is_unreachable(RelayId relay);

  Worker& worker_;
  const CallId call_id_;
  const ParticipantIndex peer_index_;
  // kNoRelay if the participant has one relay.
  RelayId id_ = kNoRelay;
  // It gets notices for a while after it was replaced, because it may be the one that serves.
  RelayId former_id_ = kNoRelay;
  // So does TurnTerms::former_relay.
  RelayId predecessor_id_ = kNoRelay;
  Instant replacement_time_ = kDistantPast;
  // See has_waiting_successor.
  RelayId successor_id_ = kNoRelay;
  Instant successor_time_ = kDistantPast;
  bool has_asked_successor_ = false;
  AttachmentList peer_relays_;
  bool peer_uses_turn_ = false;
  // When may_have_taken_over last checked the sibling, and last found it reachable.
  Instant contact_check_time_ = kDistantPast;
  Instant contact_time_ = kDistantPast;
  Instant notice_time_ = kDistantPast;
  Instant start_time_ = kDistantPast;
  bool is_stopping_ = false;
  // Of the sibling's advert at its last notice.
  std::optional<uint16_t> incarnation_;
  // A failure of the sibling counts from this time on.
  Instant confirmation_time_ = kDistantPast;
};

}  // namespace wovenline
