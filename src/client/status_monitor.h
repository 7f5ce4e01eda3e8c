// Decides the status and the reason that the application is told.
#pragma once

#include "client/peer_tracker.h"
#include "flow/proof_monitor.h"

namespace wovenline {

// What the status depends on of a caller's own links.
struct AccessView {
  bool is_ticket_rejected = false;
  // The last notice of the primary. Null without a healthy relay.
  const RelayNotice* notice = nullptr;
  Duration uplink_cost{};
  // When the application last offered audio.
  Instant audio_offer_time = kDistantPast;
};

class StatusMonitor {
 public:
  StatusMonitor(const PeerTracker& peer, ReceptionMonitor& monitor, const ProofMonitor& proof)
      : peer_(peer), monitor_(monitor), proof_(proof) {}

  // Called at least every 50 ms. Returns true if the status or the reason has changed. end_reason is set while the
  // call has ended, to kPeerSilent while that is not certain. end_time is kNever unless the time of that end is known.
  bool update_status(Instant now, const AccessView& access, std::optional<StatusReason> end_reason, Instant end_time);

  CallStatus get_status() const { return status_.first; }
  StatusReason get_reason() const { return status_.second; }
  Instant get_update_time() const { return update_time_; }
  // The next two are for the report to the peer.
  Reception get_reception() const { return is_outage_unjudged_ ? Reception::kUnreachable : reception_; }
  bool is_receive_path_too_slow() const { return is_receive_path_too_slow_; }
  bool is_receive_clock_uncertain() const { return is_receive_clock_uncertain_; }

 private:
  using StatusWithReason = std::pair<CallStatus, StatusReason>;

  void update_reception(Instant now);
  // Whether the peer may not have judged the audio that this caller offered during its last outage.
  bool awaits_peer_verdict(Instant now, const AccessView& access, const StatusWithReason& status);
  StatusWithReason compute_status(const AccessView& access) const;
  bool is_send_path_too_slow(const AccessView& access) const;

  const PeerTracker& peer_;
  ReceptionMonitor& monitor_;
  const ProofMonitor& proof_;
  StatusWithReason status_{CallStatus::kConnecting, StatusReason::kNone};
  Reception reception_ = Reception::kGood;
  // The first contact has ended an outage whose losses will degrade the call, unless those packets still arrive.
  bool is_outage_unjudged_ = false;
  bool is_receive_path_too_slow_ = false;
  bool is_receive_clock_uncertain_ = false;
  // The call has had no relay since it became unreachable.
  bool has_lacked_relay_ = false;
  Instant slow_path_time_ = kDistantPast;
  // When a connected call last became unreachable.
  Instant outage_start_time_ = kDistantPast;
  // When this caller last offered audio during an outage.
  Instant exposed_audio_time_ = kDistantPast;
  // When either caller last had no good reception.
  Instant bad_reception_time_ = kDistantPast;
  Instant update_time_ = kNever;
};

}  // namespace wovenline
