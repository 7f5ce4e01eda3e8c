// Makes every decision about a caller's relays: which one is the primary, and when further ones are dialled. A standby
// shares each fault of the primary until it disproves it, and replaces the primary when its score is lower. See
// docs/failover.md.
#pragma once

#include "client/interruption_monitor.h"

namespace wovenline {

class RelaySelector {
 public:
  RelaySelector(CallContext& context, AttachmentSet& attachments, const PeerTracker& peer,
                const InterruptionMonitor& interruption);

  // Called every few tens of milliseconds.
  void run_maintenance();
  // Handles the faults that cannot wait for the maintenance, and returns when it must run again.
  Instant poll();

  // Whether the primary has probably crashed, so that audio should take the standbys.
  bool is_primary_down() const { return is_primary_down_; }
  bool has_answered_since_outage(const RelayConnection& standby) const;
  // Whether standby would replace the primary once the peer receives a report through it.
  bool awaits_confirmation(const RelayConnection& standby) const;
  // Asks the primary to route around relay for a while.
  void avoid_relay(RelayId relay);
  // The former primary, for a while after it was left because it did not echo; otherwise kNoRelay.
  RelayId get_black_hole() const;
  // The former primary, for a while after it was left although it carried the call; otherwise kNoRelay.
  RelayId get_fallback_relay() const;
  RelayId get_peer_fallback_relay() const;
  bool is_call_starved_of_cpu() const;

 private:
  RelayScore score_primary(const RelayConnection& primary) const;
  RelayScore score_standby(const RelayConnection& standby, RelayScore primary_score) const;
  bool disproves_fault(const RelayConnection& standby, RelayFault fault) const;
  bool is_last_resort(const RelayConnection& standby) const;
  void select_primary();
  void move_call(RelayConnection& standby, RelayScore avoided_faults);

  void track_outage();

  // The part of the deadline that both callers' links use, without and with the route between them.
  Duration get_access_delay(const RelayConnection& connection) const;
  Duration get_path_delay(const RelayConnection& connection) const;
  void track_path_delay(const RelayConnection& primary);
  Duration get_link_cost(const RelayConnection& connection) const;
  bool expects_audio() const;
  bool carries_call_alone(const RelayConnection& standby) const;
  void track_route_loss(const RelayConnection& primary);
  bool is_return_due(const RelayConnection& standby) const;

  bool is_search_due() const;
  Duration choose_search_delay() const;

  CallContext& context_;
  AttachmentSet& attachments_;
  const PeerTracker& peer_;
  const InterruptionMonitor& interruption_;

  // Since when the primary has had a fault, or from when it counts. Each is kNever without the fault.
  Instant outage_start_time_ = kNever;
  Instant promotion_time_ = kNever;
  Instant not_carrying_start_time_ = kNever;
  Instant no_route_start_time_ = kNever;
  Instant long_path_start_time_ = kNever;
  Instant route_loss_start_time_ = kNever;
  Instant bypass_time_ = kNever;
  Instant last_route_loss_time_ = kDistantPast;
  RelayId fallback_relay_ = kNoRelay;
  RelayId peer_primary_ = kNoRelay;
  RelayId former_peer_primary_ = kNoRelay;
  Instant peer_move_time_ = kDistantPast;
  // When the standbys were last probed, and when that is due again.
  Instant probe_time_ = kDistantPast;
  Instant next_probe_time_ = kNever;
  Instant early_detection_time_ = kDistantPast;
  bool is_shed_ = false;
  bool is_primary_down_ = false;

  Instant next_search_time_ = kDistantPast;
  Instant next_bypass_time_ = kDistantPast;
  Duration bypass_interval_{};
  Instant return_time_ = kDistantPast;
  // Differs between callers, so that they return to a restarted relay gradually.
  const Duration return_delay_;
  RelayId black_hole_ = kNoRelay;
  Instant black_hole_time_ = kDistantPast;
  Instant avoidance_end_time_ = kDistantPast;
};

}  // namespace wovenline
