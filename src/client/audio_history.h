// The sealed audio that this caller sent last. A relay that acknowledged a packet may not have forwarded it, so the
// links' own retransmission cannot repair every failure.
#pragma once

#include "link/link.h"
#include "wire/packet.h"

namespace wovenline {

class AudioHistory {
 public:
  void add_packet(Instant now, const Packet& packet, const MessageOptions& options) {
    newest_sequence_ = packet.header.sequence;
    Entry& entry = get_entry(newest_sequence_);
    entry.header = packet.header;
    entry.body.assign(packet.body.begin(), packet.body.end());
    entry.options = options;
    entry.send_time = now;
    entry.copy_relays = {};
  }

  void record_copy(uint16_t sequence, RelayId relay) { get_entry(sequence).copy_relays.push_back(relay); }

  // Calls send_packet, oldest first, for the packets after sent_after that can still arrive in time and of which relay
  // has no copy. It returns whether it has sent one.
  template <typename Sender>
  void replay_packets(Instant now, Instant sent_after, RelayId relay, Sender send_packet) {
    for (size_t offset = 1; offset <= entries_.size(); ++offset) {
      Entry& entry = get_entry(newest_sequence_ + offset);
      if (entry.options.latest_departure > now && entry.send_time > sent_after && !entry.copy_relays.contains(relay) &&
          send_packet(Packet{entry.header, entry.body}, entry.options)) {
        entry.copy_relays.push_back(relay);
      }
    }
  }

 private:
  struct Entry {
    PacketHeader header;
    ByteVector body;
    MessageOptions options{.latest_departure = kDistantPast};
    Instant send_time;
    AttachmentList copy_relays;
  };

  Entry& get_entry(size_t sequence) { return entries_[sequence % entries_.size()]; }

  // At 100 packets a second, the deadline minus a short path. The size divides the range of sequence numbers.
  std::array<Entry, 32> entries_;
  uint16_t newest_sequence_ = 0;
};

}  // namespace wovenline
