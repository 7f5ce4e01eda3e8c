// Numbers, seals and sends this caller's packets.
#pragma once

#include "client/audio_history.h"
#include "client/path_recovery.h"
#include "wire/flow_cipher.h"

namespace wovenline {

class FlowSender {
 public:
  FlowSender(CallContext& context, AttachmentSet& attachments, const PeerTracker& peer, const PathRecovery& recovery);

  // Returns false if the packet can be neither sent nor kept.
  bool send_payload(Stream stream, Bytes payload);
  // Uses sequence numbers for packets that are not sent, so that the receiver counts them as missed.
  void skip_packets(Layer layer, size_t count) { last_sequences_[to_index(layer)] += count; }
  // Suspends copies of audio: the ingress drops audio above the admitted rate, and other relays would not.
  void record_excess_audio() { excess_time_ = context_.now; }
  // Sends the packets that waited for a relay and for mesh time.
  void flush_pending();
  // Called every few tens of milliseconds, after the recovery's maintenance.
  void run_maintenance();

  bool can_send() const { return attachments_.get_primary() != nullptr && context_.clock.estimate_time(context_.now); }
  std::array<uint16_t, kLayerCount> get_last_sequences() const;
  Duration get_access_round_trip_time() const { return access_round_trip_time_; }

 private:
  struct PendingPacket {
    Instant offer_time;
    Stream stream;
    uint16_t sequence;
    ByteVector payload;
  };

  // Returns nullopt if there is no relay or no time yet, or for media no proven time.
  std::optional<SendResult> seal_and_send(Instant offer_time, Stream stream, uint16_t sequence, Bytes payload);
  void resend_audio_after_move();
  void resend_audio_to_new_standbys();
  void send_copy(const CopyRoute& route, PacketHeader header, Bytes body, const MessageOptions& options);

  CallContext& context_;
  AttachmentSet& attachments_;
  const PeerTracker& peer_;
  const PathRecovery& recovery_;
  FlowCipher cipher_;
  uint32_t epoch_;
  MeshTime newest_send_time_;
  std::array<uint16_t, kSealedStreamCount> last_sequences_{};
  std::vector<PendingPacket> pending_;
  Instant excess_time_ = kDistantPast;
  AudioHistory history_;
  // As of the last maintenance.
  std::pair<RelayId, RelayId> primaries_{};
  RelayIdList audio_relays_;
  Duration access_round_trip_time_{};
};

}  // namespace wovenline
