// The sealed audio that this caller sent last. A relay that acknowledged a packet may not have forwarded it, so the
// links' own retransmission cannot repair every failure.
#pragma once

#include "client/paths/access_path.h"
#include "link/link_types.h"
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
    entry.pairs = {};
  }

  void remove_packet(uint16_t sequence) { get_entry(sequence).options.latest_departure = kDistantPast; }

  bool is_current(Instant now, uint16_t sequence) { return get_entry(sequence).send_time == now; }
  void record_send(uint16_t sequence, const CandidatePair& pair) { get_entry(sequence).pairs.push_back(pair); }

  // Visits, oldest first, the packets after sent_after that may still leave at departure_time and have not taken pair.
  template <typename Visitor>
  void visit_unsent_packets(Instant departure_time, Instant sent_after, const CandidatePair& pair, Visitor visitor) {
    for (size_t offset = 1; offset <= entries_.size(); ++offset) {
      const Entry& entry = get_entry(newest_sequence_ + offset);
      if (entry.options.latest_departure > departure_time && entry.send_time > sent_after &&
          !entry.pairs.contains(pair) && entry.pairs.size() < kMaxSendCount)
        visitor(Packet{entry.header, entry.body}, entry.options);
    }
  }

 private:
  static constexpr size_t kMaxSendCount = 4;

  struct Entry {
    PacketHeader header;
    ByteVector body;
    MessageOptions options{.latest_departure = kDistantPast};
    Instant send_time;
    InlineVector<CandidatePair, kMaxSendCount> pairs;
  };

  Entry& get_entry(size_t sequence) { return entries_[sequence % entries_.size()]; }

  // At 100 packets a second, the deadline minus a short path. The size divides the range of sequence numbers.
  std::array<Entry, 32> entries_;
  uint16_t newest_sequence_ = 0;
};

}  // namespace wovenline
