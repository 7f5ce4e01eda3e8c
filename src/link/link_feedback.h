#pragma once

#include "common/units.h"

namespace wovenline {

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
  // The newest acknowledged datagram, and the delivered ones before it that were sent at the same time.
  uint32_t burst_bytes = 0;
  // Of the newest acknowledged datagram: the send time on the local clock, and the arrival on the peer's clock, which
  // has an unknown offset, drifts by up to 200 ppm and does not wrap.
  Instant send_time;
  Duration peer_arrival_time{};
  // Without the time that the peer held the acknowledgement.
  Duration round_trip_time{};
  // The mean length of recent outages; near zero for independent loss.
  Duration burst_duration{};
};

}  // namespace wovenline
