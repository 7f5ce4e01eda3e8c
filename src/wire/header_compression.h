// Shortens the routed header on an access link to 6 bytes.
//
// A context is a header without its stream, flags, sequence number and the low bits of its send time. The sender
// prefixes full headers with the ID of their context until the receiver acknowledges that ID, and then sends the ID in
// the context's place. So no loss or reordering makes a packet undecodable before its deadline. A definition that
// arrives seconds late can replace a newer one; the receiver then rejects the unknown ID, and the sender defines it
// again.
#pragma once

#include "common/token_bucket.h"
#include "wire/packet.h"

namespace wovenline {

class HeaderContextTable {
 public:
  static constexpr size_t kSize = 4;

  struct Entry {
    PacketHeader header;
    std::optional<uint8_t> id;
    // Only for sent contexts.
    bool is_acknowledged = false;
    Instant use_time = kDistantPast;
  };

  Entry& get_entry(uint8_t id) { return entries_[id % kSize]; }
  // Parses a message in any form. The body refers to message.
  std::optional<Packet> expand_packet(Bytes message) const;

 private:
  std::array<Entry, kSize> entries_;
};

// The state of one end of a link, for both directions. It starts anew with each link.
class HeaderCompressor {
 public:
  using Reply = std::array<uint8_t, 2>;

  struct Input {
    // Empty for a reply, and if is_malformed.
    std::optional<Packet> packet;
    // To be sent on the link as a control message.
    std::optional<Reply> reply;
    bool is_malformed = false;
  };

  Bytes compress_header(Instant now, const PacketHeader& header, PacketHeaderBuffer& buffer);
  // Parses a message that this end has sent.
  std::optional<Packet> expand_sent_packet(Bytes message) const { return sent_.expand_packet(message); }
  // Takes each received message for which is_packet holds.
  Input receive_message(Instant now, Bytes message);

 private:
  std::optional<uint8_t> find_or_add_context(Instant now, const PacketHeader& header);
  bool store_context(Instant now, uint8_t id, const PacketHeader& header);

  uint8_t last_used_id_ = 0;
  Instant reply_time_ = kDistantPast;
  HeaderContextTable sent_;
  HeaderContextTable received_;
  TokenBucket reply_bucket_;
};

}  // namespace wovenline
