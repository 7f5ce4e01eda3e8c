// Shortens the routed header on a trunk to 10 or 11 bytes, without changing any field.
//
// A context holds the fields that are constant for one flow on one route. The sender defines it in a control message,
// and sends full headers until the receiver has acknowledged that. So no loss or reordering makes a packet undecodable.
// Both tables belong to one link session, whose keys exclude the messages of any other. See journal/trunk-bytes.md.
#pragma once

#include <vector>

#include "wire/packet.h"

namespace wovenline {

// One cache line, which is all that a packet reads of either table.
struct alignas(64) TrunkHeaderContext {
  CallId call_id = 0;
  uint32_t epoch = 0;
  // The bits of PacketHeader::send_time_ms that a compressed header omits.
  uint32_t send_time_high_bits = 0;
  ClockTranslation translation;
  // These two are for the sender: the low bits of its clock.
  uint32_t use_time_ms = 0;
  uint32_t next_definition_time_ms = 0;
  // Empty in a slot that has never held a context.
  Route route;
  AttachmentList alternates;
  // Counts the contexts that the slot has held.
  uint16_t generation = 0;
  ParticipantIndex sender = 0;
  uint8_t hop_index = 0;
  uint8_t delay_ahead_units = 0;
  bool has_translation = false;
  bool has_extension = false;
  bool is_acknowledged = false;
};

class TrunkHeaderTable {
 public:
  // 1 MiB. A flow that finds no slot keeps its full headers.
  static constexpr size_t kMaxSlotCount = 1 << 14;

  // Parses a packet with a full or a compressed header. The body refers to message.
  std::optional<Packet> expand_packet(Bytes message) const;
  // Loads the context that expand_packet reads into the cache.
  void prefetch_context(Bytes message) const;

 protected:
  std::vector<TrunkHeaderContext> slots_;
};

// The sending direction of a lane. Its expand_packet parses the messages of the last 10 s.
class TrunkHeaderEncoder : public TrunkHeaderTable {
 public:
  struct Output {
    Bytes header;
    // Unless empty, to be sent to the peer's TrunkHeaderDecoder::receive_definition. Valid until the next call.
    Bytes definition;
  };

  // header.route is not empty.
  Output compress_header(Instant now, const PacketHeader& header, PacketHeaderBuffer& buffer);
  // Returns false if message is malformed.
  bool receive_acknowledgement(Bytes message);

 private:
  std::optional<size_t> find_or_add_context(uint32_t now_ms, const PacketHeader& header);
  Bytes encode_definition(size_t slot_index);

  std::array<uint8_t, 2 * sizeof(uint16_t) + kMaxPacketHeaderSize> definition_buffer_{};
};

// The receiving direction of a lane.
class TrunkHeaderDecoder : public TrunkHeaderTable {
 public:
  // Returns the acknowledgement, which is a prefix of message, or nullopt if message is malformed. It is empty if the
  // slot holds a newer context.
  std::optional<Bytes> receive_definition(Bytes message);
};

}  // namespace wovenline
