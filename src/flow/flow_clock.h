// The last step of the deadline proof: from a packet's translation to its earliest possible send time.
#pragma once

#include "clock/offset_interval.h"
#include "wire/packet.h"

namespace wovenline {

// The greatest lower bound on the local clock minus the sender time that packets have carried, less drift.
class RetainedBound {
 public:
  // A packet on route has proven min_offset. Its arrival proves max_offset.
  void add_sample(Instant now, const Route& route, Duration min_offset, Duration max_offset);
  // No packet counts as younger than the youngest that its own translation proved. One that seems so has taken a
  // shorter route, and needs no earlier bound, or shows that a clock has moved.
  void limit_to_arrival(Instant now, Duration max_offset);
  std::optional<Duration> get_offset(Instant now) const;
  Duration get_min_age() const { return min_age_; }

 private:
  struct Sample {
    Duration offset{};
    Instant time;

    Duration get_offset_at(Instant now) const { return offset - get_max_relative_drift(now - time); }
    void limit_offset(Instant now, Duration max_offset) { offset -= std::max(get_offset_at(now) - max_offset, 0us); }
  };

  // A link can take kExchangeLifetime to notice a standstill. Until then, its route can withdraw a bound.
  struct PendingSample : Sample {
    Route route;
    // When the last packet of route arrived.
    Instant route_time;
  };

  std::optional<Sample> confirmed_;
  // The one that is confirmed next, and the best since. So improvements do not postpone the first confirmation.
  std::array<std::optional<PendingSample>, 2> pending_;
  Duration min_age_ = 24h;
};

// Bounds the local clock minus the sender time of one sending instance. The best bound of any route serves all packets,
// so a failover, a queue or an unmeasured link costs nothing.
class FlowClock {
 public:
  // header is authentic, and its translation is to the local clock. Returns the earliest that the packet was sent, or
  // nullopt without a proof.
  std::optional<Instant> prove_send_time(Instant now, const PacketHeader& header, Duration sender_time);

 private:
  RetainedBound proven_;
  // Includes the credit.
  RetainedBound trusted_;
  // Only its max is used: the least arrival time minus sender time.
  std::optional<RelativeInterval> fastest_arrival_;
};

}  // namespace wovenline
