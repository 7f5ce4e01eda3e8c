// The sealed audio that this caller sent last. A relay that acknowledged a packet may not have forwarded it, so the
// links' own retransmission cannot repair every failure.
#pragma once

#include "link/link.h"
#include "wire/packet.h"

namespace wovenline {

class AudioHistory {
 public:
  struct Entry {
    PacketHeader header;
    ByteVector body;
    MessageOptions options{.latest_departure = kDistantPast};
  };

  void add_packet(const PacketHeader& header, Bytes body, const MessageOptions& options) {
    Entry& entry = entries_[next_index_];
    next_index_ = (next_index_ + 1) % entries_.size();
    entry.header = header;
    entry.body.assign(body.begin(), body.end());
    entry.options = options;
  }

  // Visits the packets that can still arrive in time, oldest first.
  template <typename Visitor>
  void visit_packets(Instant now, Visitor visitor) const {
    for (size_t offset = 0; offset < entries_.size(); ++offset) {
      const Entry& entry = entries_[(next_index_ + offset) % entries_.size()];
      if (entry.options.latest_departure > now) visitor(entry);
    }
  }

 private:
  // At 50 packets a second, the deadline minus the shortest usual path of 40 ms.
  std::array<Entry, 18> entries_;
  size_t next_index_ = 0;
};

}  // namespace wovenline
