// Moves a caller whose route cannot carry its audio to the peer's own relay, so that the call needs no trunk.
#pragma once

#include "client/attachment_set.h"
#include "client/peer_tracker.h"

namespace wovenline {

class RouteBypass {
 public:
  RouteBypass(const CallContext& context, AttachmentSet& attachments, const PeerTracker& peer)
      : context_(context), attachments_(attachments), peer_(peer) {}

  // Called every few tens of milliseconds. Returns the peer's primary if it should replace primary now, and dials it
  // if this caller is not attached to it.
  RelayConnection* find_replacement(const RelayConnection& primary);

 private:
  bool is_sent_audio_failing(const RelayConnection& primary) const;
  bool is_route_failing(const RelayConnection& primary) const;
  bool is_bypass_allowed(const RelayConnection& primary) const;

  const CallContext& context_;
  AttachmentSet& attachments_;
  const PeerTracker& peer_;
  // The first and the last time at which the route failed, without a pause of kRecoveryTime between them.
  Instant failure_start_time_ = kNever;
  Instant last_failure_time_ = kDistantPast;
  Instant shared_congestion_time_ = kDistantPast;
  Instant last_ineligible_time_ = kDistantPast;
  Instant next_attempt_time_ = kDistantPast;
  Duration attempt_interval_{};
};

}  // namespace wovenline
