// Decides the status and the reason that the application is told.
#pragma once

#include "client/client_types.h"
#include "client/reception_monitor.h"
#include "wire/access_messages.h"
#include "wire/peer_report.h"

namespace wovenline {

// What the other parts of a Client know of the call.
struct CallObservation {
  bool has_ended = false;
  bool is_ticket_rejected = false;
  bool has_healthy_relay = false;
  // Of the primary relay.
  ServiceState service;
  // The part of the deadline that a packet uses up to the peer's relay, without queueing.
  Duration send_delay{};
  bool has_received_from_peer = false;
  // Since the peer's last audio packet or report arrived, or since the client started.
  Duration silence_duration{};
  // Since the peer may have sent the newest of them.
  Duration newest_packet_age{};
  // From the peer's newest report.
  Reception peer_reception = Reception::kGood;
  bool is_send_path_too_slow = false;
};

class StatusMonitor {
 public:
  explicit StatusMonitor(ReceptionMonitor& monitor) : monitor_(monitor) {}

  // Called at least every 50 ms. Returns true if the status or the reason has changed.
  bool update_status(Instant now, const CallObservation& observation);

  CallStatus get_status() const { return status_.first; }
  StatusReason get_reason() const { return status_.second; }
  // The next two are for the report to the peer.
  Reception get_reception() const { return reception_; }
  bool is_receive_path_too_slow() const { return is_receive_path_too_slow_; }

 private:
  using StatusWithReason = std::pair<CallStatus, StatusReason>;

  void update_reception(Instant now, const CallObservation& observation);
  StatusWithReason compute_status(const CallObservation& observation) const;

  ReceptionMonitor& monitor_;
  StatusWithReason status_{CallStatus::kConnecting, StatusReason::kNone};
  Reception reception_ = Reception::kGood;
  bool is_receive_path_too_slow_ = false;
  Instant slow_path_time_ = kDistantPast;
  Instant update_time_ = kNever;
};

}  // namespace wovenline
