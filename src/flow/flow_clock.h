// The last step of the deadline proof: from a packet's translation to its earliest possible send time.
#pragma once

#include "clock/offset_interval.h"
#include "flow/arrival_gain.h"
#include "flow/credit_monitor.h"
#include "wire/packet.h"

namespace wovenline {

// What one packet proves about the local clock minus the sender time.
struct FlowSample {
  Duration sender_time{};
  // From the translation.
  Duration min_offset{};
  // From the arrival.
  Duration max_offset{};
  Instant time;

  Duration get_age() const { return max_offset - min_offset; }
  Duration get_offset_at(Instant now) const { return min_offset - get_max_relative_drift(now - time); }
  void limit_offset(Instant now, Duration limit) { min_offset -= std::max(get_offset_at(now) - limit, 0us); }
};

// A link can take kExchangeLifetime to notice a move of a clock. Until then, its route can withdraw a bound.
struct PendingFlowSample : FlowSample {
  Route route;
  // When the last packet of route arrived.
  Instant route_time;

  void compare_with(const Route& other_route, const FlowSample& other);
};

// The least age that a packet's own translation has proven. A stale translation lowers it by a move of a clock, so an
// age counts only when its route has had time to correct it.
class MinAgeTracker {
 public:
  void add_sample(const Route& route, const FlowSample& sample);
  Duration get_confirmed_age() const { return confirmed_age_.value_or(min_age_); }
  Duration get_unconfirmed_age() const { return min_age_; }

 private:
  Duration min_age_ = 24h;
  std::optional<Duration> confirmed_age_;
  Instant start_time_ = kNever;
  // The one that is confirmed next, and the best since.
  std::array<std::optional<PendingFlowSample>, 2> pending_;
};

// The greatest lower bound on the local clock minus the sender time that packets have carried, less drift.
class RetainedBound {
 public:
  void add_sample(const Route& route, const FlowSample& sample);
  // No packet counts as younger than the youngest that its own translation proved. One that seems so has taken a
  // shorter route, and needs no earlier bound, or shows that a clock has moved.
  void limit_to_arrival(Instant now, Duration max_offset);
  void lower_offset(Duration distance);
  // The sender's clock may have stood still at any time, so a bound holds only from the sender time that proved it.
  std::optional<Duration> get_offset(Instant now, Duration sender_time) const;
  Duration get_min_age() const { return min_age_.get_unconfirmed_age(); }

 private:
  std::optional<FlowSample> confirmed_;
  // The one that is confirmed next, and the best since. So improvements do not postpone the first confirmation.
  std::array<std::optional<PendingFlowSample>, 2> pending_;
  MinAgeTracker min_age_;
};

// Bounds the local clock minus the sender time of one sending instance. The best bound of any route serves all packets,
// so a failover, a queue or an unmeasured link costs nothing.
class FlowClock {
 public:
  // header is authentic, and its translation is to the local clock. lost_time is the sum of the times that the local
  // clock may have lost before checked_time. Returns the earliest that the packet was sent, or nullopt without a proof.
  std::optional<Instant> prove_send_time(Instant now, const PacketHeader& header, Duration sender_time,
                                         Duration lost_time = {}, Instant checked_time = kNever);
  // Whether the last packet has shown that earlier ones may be older than their proofs.
  bool has_refuted_proofs() const { return has_refuted_proofs_; }
  const ArrivalGain& get_arrival_gain() const { return arrival_gain_; }

 private:
  void discard_bounds();
  // Returns proven, unless an arrival contradicts it.
  std::optional<Duration> check_causality(Instant now, Duration sender_time, std::optional<Duration> proven);

  RetainedBound proven_;
  // Includes the credit.
  RetainedBound trusted_;
  // The least arrival time minus sender time.
  std::optional<RelativeInterval> fastest_arrival_;
  ArrivalGain arrival_gain_;
  CreditMonitor credit_monitor_;
  // When an arrival last contradicted its own translation.
  Instant contradiction_time_ = kDistantPast;
  Duration lost_time_{};
  bool has_refuted_proofs_ = false;
};

}  // namespace wovenline
