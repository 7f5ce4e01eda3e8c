// Tells whether the callers have stopped hearing each other, and whether congestion explains that.
#pragma once

#include "client/attachment_set.h"
#include "client/peer_tracker.h"

namespace wovenline {

// The mesh moves a flow off a lossy path within about this time after the peer has reported the loss.
inline constexpr Duration kRerouteTime = 300ms;

class InterruptionMonitor {
 public:
  InterruptionMonitor(CallContext& context, const AttachmentSet& attachments, const PeerTracker& peer)
      : context_(context), attachments_(attachments), peer_(peer) {}

  // Called every few tens of milliseconds.
  void run_maintenance();

  // Whether either direction is silent or lossy.
  bool is_interrupted() const { return is_interrupted_; }
  // The total of the interruptions since the call was last whole for a second.
  Duration get_duration() const { return duration_; }
  // The peer has probably left, or no relay avoids the fault.
  bool is_lasting() const;
  // Whether other relays should be tried. This outlasts an interruption, until the primaries carry the call again.
  bool needs_recovery() const { return needs_recovery_; }
  // Whether the peer has recently been silent for longer than congestion explains. That ends every hold of recovery but
  // an overload which the primary still reports, until the route whose failure caused it has returned.
  bool is_path_broken() const;
  // Whether that has ended within the last seconds.
  bool has_path_just_returned() const;
  // Whether the primary is short of CPU or its route sheds some calls' audio. Any recovery would add to that overload.
  bool is_overloaded() const;
  Instant get_shed_time() const { return shed_time_; }
  // Whether this caller's own link has recently had a queue in either direction.
  bool has_own_access_congestion() const;
  // The same for the link of either caller.
  bool has_access_congestion() const;
  // Whether that is so, or a trunk of the primary has recently shed.
  bool is_congested() const;
  // Whether either caller receives the other only through a standby.
  bool is_primary_bypassed() const;
  // Whether a search has reached the peer, but nothing arrives from one primary through the other. Each may still
  // deliver through a standby of the other caller.
  bool are_primaries_disconnected() const;

 private:
  void track_harmless_delay(const LinkQuality& quality);
  bool is_route_overloaded(const ServiceState& service) const;
  void track_total_silence();
  bool has_route_returned() const;
  bool are_primaries_connected() const;

  CallContext& context_;
  const AttachmentSet& attachments_;
  const PeerTracker& peer_;
  bool is_interrupted_ = false;
  bool needs_recovery_ = false;
  Duration duration_{};
  Instant update_time_;
  // When the call was last interrupted, or depended on copies.
  Instant failure_time_ = kDistantPast;
  Instant congestion_time_ = kDistantPast;
  Instant access_congestion_time_ = kDistantPast;
  Instant shed_time_ = kDistantPast;
  Instant total_silence_time_ = kDistantPast;
  // When the primary last had no route that answers.
  Instant route_failure_time_ = kDistantPast;
  // Since when the peer has heard nothing of this caller, or kNever.
  Instant unheard_start_time_ = kNever;
  // Of the link to the primary.
  RecentMinimum recent_queue_delay_;
};

}  // namespace wovenline
