// Moves the call from a primary that answers to a standby that serves it better. AttachmentSet replaces a primary that
// does not answer.
#pragma once

#include "client/route_bypass.h"

namespace wovenline {

class PrimarySelector {
 public:
  PrimarySelector(const CallContext& context, AttachmentSet& attachments, const PeerTracker& peer)
      : context_(context), attachments_(attachments), peer_(peer) {}

  // Called every few tens of milliseconds. is_suspended is set while the route's congestion explains any failure.
  void run_maintenance(bool is_degraded, bool is_suspended);

 private:
  bool needs_other_relays(const RelayConnection& primary, bool is_degraded) const;
  // Whether the primary is in another region, and so slow or lossy a way to the peer that few packets can be on time.
  bool is_primary_too_distant(const RelayConnection& primary) const;
  RelayConnection* find_routing_standby(const RelayConnection& primary) const;
  RelayConnection* find_standby_with_better_link(const RelayConnection& primary) const;
  RelayConnection* find_closer_standby(const RelayConnection& primary) const;
  RelayConnection* find_carrying_standby(const RelayConnection& primary) const;
  bool is_confirmed(const RelayConnection& connection) const;

  const CallContext& context_;
  AttachmentSet& attachments_;
  const PeerTracker& peer_;
  // Since when find_carrying_standby has found a standby.
  Instant bypassed_since_ = kNever;
  RouteBypass bypass_{context_, attachments_, peer_};
};

}  // namespace wovenline
