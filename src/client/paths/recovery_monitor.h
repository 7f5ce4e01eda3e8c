// Tells whether the callers have stopped hearing each other, and how much their recovery may send. Congestion is no
// failure, and the recovery of many calls would sustain it.
#pragma once

#include "client/paths/attachment_set.h"
#include "client/paths/candidate_pair_table.h"
#include "client/peer_tracker.h"

namespace wovenline {

class RecoveryMonitor {
 public:
  RecoveryMonitor(const CallContext& context, const AttachmentSet& attachments, const PeerTracker& peer)
      : context_(context), attachments_(attachments), peer_(peer) {}

  // Called every few tens of milliseconds.
  void run_maintenance();
  // The selected link was down, and has returned before any other path of its network answered.
  void record_stall();

  // Whether either direction is silent or loses much of its audio.
  bool is_interrupted() const { return is_interrupted_; }
  CallConditions get_conditions() const;
  DialDemand get_dial_demand() const;
  AccessState get_access_state() const;

 private:
  void track_access(const RelayConnection& primary);
  void track_full_link(const AccessPath& primary);
  bool may_be_stalled() const;
  // For how long either caller has received nothing.
  Duration get_silence_duration() const;
  RecoveryScope choose_scope() const;
  Duration choose_search_delay() const;

  const CallContext& context_;
  const AttachmentSet& attachments_;
  const PeerTracker& peer_;
  bool is_interrupted_ = false;
  bool was_route_overloaded_ = false;
  NetworkId network_id_ = 0;
  RecoveryScope scope_ = RecoveryScope::kNone;
  // The first and the last moment of the interruptions since the call was last whole for a second.
  Instant start_time_ = kNever;
  Instant interruption_time_ = kDistantPast;
  // Since when the peer has heard nothing of this caller.
  Instant unheard_start_time_ = kNever;
  // When each of these was last observed.
  Instant shed_time_ = kDistantPast;
  Instant trunk_congestion_time_ = kDistantPast;
  Instant narrow_route_time_ = kDistantPast;
  Instant access_congestion_time_ = kDistantPast;
  Instant remote_queue_time_ = kDistantPast;
  Instant shared_loss_time_ = kDistantPast;
  Instant stall_time_ = kDistantPast;
  Instant search_time_ = kDistantPast;
  // The first and the last moment at which the link to a remote primary was full, and the search that this started.
  Instant full_link_start_time_ = kDistantPast;
  Instant full_link_time_ = kDistantPast;
  Instant region_search_time_ = kDistantPast;
};

}  // namespace wovenline
