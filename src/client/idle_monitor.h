// Decides when a call is idle: muted at both ends, and healthy. It then saves the device's battery by sending
// everything at one tick, and by acknowledging on arrival.
#pragma once

#include "client/paths/attachment_set.h"
#include "client/status_monitor.h"

namespace wovenline {

class IdleMonitor {
 public:
  IdleMonitor(CallContext& context, const AttachmentSet& attachments, const PeerTracker& peer,
              const StatusMonitor& status)
      : context_(context), attachments_(attachments), peer_(peer), status_(status) {}

  // For media and messages in either direction, and for any other event that maintenance may have to act on.
  void record_activity() {
    activity_time_ = context_.now;
    context_.is_idle = false;
    loss_count_.reset();
  }
  void record_fault() {
    if (context_.is_idle) fault_time_ = context_.now;
  }
  // Sets CallContext::is_idle.
  void update_state();
  // A delayed acknowledgement would find no datagram to share, and would take a wake-up of its own.
  void expedite_acks() const;

 private:
  bool is_healthy() const;
  // Needs a primary.
  bool detect_new_loss();

  CallContext& context_;
  const AttachmentSet& attachments_;
  const PeerTracker& peer_;
  const StatusMonitor& status_;
  Instant activity_time_ = context_.now;
  Instant fault_time_ = kDistantPast;
  // Of the datagrams of the primary link, at the last check since any activity.
  std::optional<uint64_t> loss_count_;
};

}  // namespace wovenline
