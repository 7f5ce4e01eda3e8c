// The other of a TURN participant's two relays. At most one of them serves the client, and tells the other so.
#pragma once

#include "wire/packet.h"
#include "wire/turn_credential.h"

namespace wovenline {

struct Worker;

struct ServingNotice {
  // The peer's last ICE check. Only the peer can sign one, and the receiver needs one to take the client over.
  ByteVector peer_check;
  // The sender is drained, by its own stop or by the policy.
  bool requests_takeover = false;
  // See IcePairSelector.
  bool is_steered = false;
  bool is_stopping = false;

  auto tie_fields() {
    return std::tuple(field<1>(peer_check), field<2>(requests_takeover), field<3>(is_steered), field<4>(is_stopping));
  }
};

class SiblingRelay {
 public:
  SiblingRelay(Worker& worker, const TurnGrant& grant);

  void send_notice(const ServingNotice& notice);
  // A notice travels like a report to the participant, from the epoch 0 that no instance has.
  static bool is_notice(const PacketHeader& header) { return header.epoch == 0; }
  std::optional<ServingNotice> receive_notice(const Packet& packet);
  // Drops a packet that has crossed the sibling, or cannot reach it.
  void forward_packet(Packet packet);

  bool is_serving() const;
  bool was_crossed(const PacketHeader& header) const { return header.route.contains(id_); }
  // Keeps the paths to the sibling under probes, so a standby calls it several times a second.
  bool detect_failure();

 private:
  Worker& worker_;
  const CallId call_id_;
  const ParticipantIndex peer_index_;
  // kNoRelay if the participant has one relay.
  RelayId id_ = kNoRelay;
  Instant notice_time_ = kDistantPast;
};

}  // namespace wovenline
