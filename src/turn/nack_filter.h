// libwebrtc answers each gap in its video at once with a NACK, although the mesh is already repairing that gap. This
// drops one NACK for each gap that the mesh has caused. The client repeats a NACK after a round trip, so a packet that
// stays lost is still retransmitted. A NACK's content is encrypted, and only its time tells to which gap it belongs.
#pragma once

#include <algorithm>

#include "common/bytes.h"
#include "common/units.h"

namespace wovenline {

class NackFilter {
 public:
  // The client gets the video packet with this sequence number of the mesh.
  void record_delivery(Instant now, uint16_t sequence) {
    const auto distance = static_cast<int16_t>(sequence - highest_sequence_);
    if (distance <= 0 && distance > -kMaxReorderCount) return;
    highest_sequence_ = sequence;
    if (distance <= 1 || distance > kMaxReorderCount) return;
    gap_count_ = now - gap_time_ <= kResponseTime ? std::min(gap_count_ + 1, kMaxGapCount) : 1;
    gap_time_ = now;
  }

  // payload comes from the client. Returns false if it is to be dropped.
  bool admit_payload(Instant now, Bytes payload) {
    if (gap_count_ == 0 || !is_nack(payload) || now - gap_time_ > kResponseTime) return true;
    --gap_count_;
    return false;
  }

 private:
  // The round trip of the client's own link. It is shorter than the interval at which a NACK is repeated.
  static constexpr Duration kResponseTime = 60ms;
  // Gaps that got no NACK must not add up.
  static constexpr int kMaxGapCount = 4;
  // A larger distance is the start of another instance of the peer.
  static constexpr int kMaxReorderCount = 1024;

  // A generic NACK (RFC 4585, section 6.2.1) that is not part of a compound packet, which starts with a report.
  static bool is_nack(Bytes payload) { return payload.size() >= 16 && payload[0] == 0x81 && payload[1] == 205; }

  uint16_t highest_sequence_ = 0;
  int gap_count_ = 0;
  Instant gap_time_ = kDistantPast;
};

}  // namespace wovenline
