// Numbers, seals and sends this caller's packets.
#pragma once

#include "client/packet_router.h"
#include "wire/flow_cipher.h"

namespace wovenline {

class FlowSender {
 public:
  FlowSender(CallContext& context, AttachmentSet& attachments, const PeerTracker& peer, PacketRouter& router);

  // Returns false if the packet can be neither sent nor kept.
  bool send_payload(Instant offer_time, Stream stream, Bytes payload);
  // Uses sequence numbers for packets that are not sent, so that the receiver counts them as missed.
  void skip_packets(Layer layer, size_t count) {
    last_sequences_[to_index(layer)] += count;
    packet_counts_[to_index(layer)] += count;
  }
  void send_totals();
  // Sends the packets that waited for a relay and for mesh time.
  void flush_pending();
  // Called every few tens of milliseconds.
  void run_maintenance();

  bool can_send() const { return attachments_.get_primary() != nullptr && context_.clock.estimate_time(context_.now); }
  uint32_t get_epoch() const { return epoch_; }
  std::array<uint16_t, kLayerCount> get_last_sequences() const;
  // The part of the deadline that this caller's link and its clock bound take: at most one round trip in each
  // direction.
  Duration get_uplink_cost() const { return uplink_cost_; }
  Duration get_downlink_cost() const { return downlink_cost_; }

 private:
  struct PendingPacket {
    Instant offer_time;
    Stream stream;
    uint16_t sequence;
    ByteVector payload;
  };

  // Returns nullopt if there is no relay or no time yet, or for media no proven time.
  std::optional<SendResult> seal_and_send(Instant offer_time, Stream stream, uint16_t sequence, Bytes payload);

  CallContext& context_;
  AttachmentSet& attachments_;
  const PeerTracker& peer_;
  PacketRouter& router_;
  FlowCipher cipher_;
  uint32_t epoch_;
  MeshTime newest_send_time_;
  std::array<uint16_t, kSealedStreamCount> last_sequences_{};
  std::array<uint32_t, kLayerCount> packet_counts_{};
  std::vector<PendingPacket> pending_;
  // As of the last maintenance.
  Duration uplink_cost_{};
  Duration downlink_cost_{};
};

}  // namespace wovenline
