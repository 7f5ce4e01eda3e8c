// The peer's ingress relays whose audio and reports have recently arrived on time.
#pragma once

#include <vector>

#include "client/call_context.h"

namespace wovenline {

class IngressTable {
 public:
  // send_time is on this caller's clock. Duplicates count too.
  void record_arrival(Instant now, RelayId ingress, Instant send_time, bool is_report);
  // The relays that are heard: peer_primary first, then the others by latency. The peer sends every packet through its
  // primary, so that relay is left out when it lacks a report that another one has delivered.
  AttachmentList list_delivering_relays(Instant now, RelayId peer_primary) const;
  bool is_delivering(Instant now, RelayId ingress) const;

 private:
  struct Entry {
    RelayId relay = kNoRelay;
    Instant arrival_time = kDistantPast;
    Instant newest_send_time = kDistantPast;
    // The oldest report that has arrived only through other relays: when it was sent, and when it arrived.
    Instant awaited_send_time = kNever;
    Instant lag_start_time = kNever;
    // Of the newest packet.
    Duration latency{};
  };

  std::vector<Entry> entries_;
};

}  // namespace wovenline
