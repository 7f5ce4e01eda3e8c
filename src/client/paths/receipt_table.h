// The receiver's evidence: what each pair of an ingress and an egress has delivered on time.
#pragma once

#include <vector>

#include "wire/packet.h"
#include "wire/peer_report.h"

namespace wovenline {

class ReceiptTable {
 public:
  // An audio packet, or a report whose sender's newest audio packet was audio_sequence. Duplicates count too. delay is
  // empty for the header of a duplicate whose body the egress has removed.
  void record_arrival(Instant now, const PacketHeader& header, uint16_t audio_sequence, std::optional<Duration> delay);
  // The pairs that have recently delivered on time, those of peer_primary and those with the most audio first.
  // newest_sequence is the newest audio packet that any pair has shown.
  ReceiptList list_receipts(Instant now, uint16_t newest_sequence, RelayId peer_primary) const;
  void clear() { entries_.clear(); }

 private:
  struct Entry {
    PairReceipt receipt;
    Instant timely_arrival_time = kDistantPast;
    // Of that arrival.
    bool has_audio = false;
  };

  std::vector<Entry> entries_;
};

}  // namespace wovenline
