// Decides the status and the reason that the application is told.
#pragma once

#include "client/flow_sender.h"

namespace wovenline {

class StatusMonitor {
 public:
  StatusMonitor(const AttachmentSet& attachments, const PeerTracker& peer, const FlowSender& sender,
                ReceptionMonitor& monitor)
      : attachments_(attachments), peer_(peer), sender_(sender), monitor_(monitor) {}

  // Called at least every 50 ms. Returns true if the status or the reason has changed. end_reason is set while the
  // call has ended. end_time is kNever unless the time of that end is known.
  bool update_status(Instant now, std::optional<StatusReason> end_reason, Instant end_time);

  CallStatus get_status() const { return status_.first; }
  StatusReason get_reason() const { return status_.second; }
  // The next two are for the report to the peer.
  Reception get_reception() const { return reception_; }
  bool is_receive_path_too_slow() const { return is_receive_path_too_slow_; }

 private:
  using StatusWithReason = std::pair<CallStatus, StatusReason>;

  void update_reception(Instant now);
  StatusWithReason compute_status() const;
  bool is_send_path_too_slow() const;

  const AttachmentSet& attachments_;
  const PeerTracker& peer_;
  const FlowSender& sender_;
  ReceptionMonitor& monitor_;
  StatusWithReason status_{CallStatus::kConnecting, StatusReason::kNone};
  Reception reception_ = Reception::kGood;
  bool is_receive_path_too_slow_ = false;
  Instant slow_path_time_ = kDistantPast;
  // When a connected call last became unreachable.
  Instant outage_start_time_ = kDistantPast;
  Instant update_time_ = kNever;
};

}  // namespace wovenline
