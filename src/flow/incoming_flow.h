// Authenticates the packets of one sending instance, proves their age and removes duplicates.
#pragma once

#include "flow/duplicate_filter.h"
#include "flow/flow_clock.h"
#include "wire/flow_cipher.h"

namespace wovenline {

// The last time at which a packet may be handed over. A millisecond covers the time until the application uses it.
constexpr Instant get_latest_handoff_time(Instant earliest_send_time) {
  return earliest_send_time + kDeliveryDeadline - 1ms;
}

class IncomingFlow {
 public:
  // Fills payload. Returns the packet's sender time, or nullopt unless the packet is authentic and for recipient.
  std::optional<Duration> open_packet(const FlowCipher& cipher, const Packet& packet, ByteVector& payload,
                                      const Recipient& recipient = {});
  // See FlowClock::prove_send_time.
  std::optional<Instant> prove_send_time(Instant now, const PacketHeader& header, Duration sender_time,
                                         Duration lost_time, Instant checked_time) {
    return clock_.prove_send_time(now, header, sender_time, lost_time, checked_time);
  }
  const ArrivalGain& get_arrival_gain() const { return clock_.get_arrival_gain(); }
  bool has_refuted_proofs() const { return clock_.has_refuted_proofs(); }
  // True for only the first copy of a packet.
  bool accept_packet(const PacketHeader& header, Duration sender_time) {
    return filters_.at(static_cast<size_t>(header.stream)).accept_packet(header.sequence, sender_time);
  }

 private:
  // Of the last authentic packet. It tells how often PacketHeader::send_time_ms has wrapped.
  std::optional<Duration> last_sender_time_;
  FlowClock clock_;
  std::array<DuplicateFilter, kSealedStreamCount> filters_;
};

}  // namespace wovenline
