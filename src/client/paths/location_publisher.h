// While either caller is silent, publishes this caller's relays at the rendezvous relays, which answer with the peer's.
#pragma once

#include "client/paths/attachment_set.h"
#include "client/peer_tracker.h"

namespace wovenline {

class LocationPublisher {
 public:
  LocationPublisher(const CallContext& context, AttachmentSet& attachments, const PeerTracker& peer)
      : context_(context), attachments_(attachments), peer_(peer) {}

  // Called every few tens of milliseconds. replaced_epoch is published for that instance of the peer, which no packet
  // reaches.
  void run_maintenance(std::optional<uint32_t> replaced_epoch);

 private:
  const CallContext& context_;
  AttachmentSet& attachments_;
  const PeerTracker& peer_;
  Instant next_request_time_ = kDistantPast;
  size_t request_count_ = 0;
  AttachmentList published_relays_;
  Instant change_time_ = kDistantPast;
};

}  // namespace wovenline
