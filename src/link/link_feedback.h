#pragma once

#include <span>

#include "common/units.h"

namespace wovenline {

// A datagram whose arrival time the peer has reported. Sizes are in IP bytes.
struct DatagramDelivery {
  Instant send_time = kDistantPast;
  // On the peer's clock.
  Duration arrival_time{};
  // Totals of the link up to this datagram, modulo 2^32.
  uint32_t sent_bytes = 0;
  uint32_t delivered_bytes = 0;
  uint16_t size = 0;

  // The one-way delay plus the unknown offset between the two clocks.
  Duration get_delay() const { return arrival_time - send_time.time_since_epoch(); }
};

// What one acknowledgement newly told the sender.
struct LinkFeedback {
  // Ack-eliciting datagrams.
  uint32_t delivered_datagrams = 0;
  uint32_t delivered_bytes = 0;
  uint32_t lost_datagrams = 0;
  uint32_t lost_bytes = 0;
  // The others: bare acknowledgements and MTU probes.
  uint32_t delivered_passive_bytes = 0;
  uint32_t lost_passive_bytes = 0;
  // Of the newest acknowledged datagram: the send time on the local clock, and the arrival on the peer's clock, which
  // has an unknown offset, drifts by up to 200 ppm and does not wrap.
  Instant send_time;
  Duration peer_arrival_time{};
  // Without the time that the peer held the acknowledgement.
  Duration round_trip_time{};
  // The mean length of recent outages; near zero for independent loss.
  Duration burst_duration{};
  // The longest time from sending an ack-eliciting datagram to its report.
  Duration feedback_delay{};
  // In sending order, on access links only. Valid until the next acknowledgement.
  std::span<const DatagramDelivery> deliveries;
};

}  // namespace wovenline
