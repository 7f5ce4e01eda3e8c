// Sends each sealed packet to the primary, and while the call recovers sends copies of audio and reports through the
// standbys, within the budget of the caller's last mile. The copies are also the probes from which the peer learns
// which relays carry the call.
#pragma once

#include "client/audio_history.h"
#include "client/relay_selector.h"

namespace wovenline {

class PacketRouter {
 public:
  PacketRouter(const CallContext& context, AttachmentSet& attachments, const PeerTracker& peer,
               const InterruptionMonitor& interruption, const RelaySelector& selector)
      : context_(context), attachments_(attachments), peer_(peer), interruption_(interruption), selector_(selector) {}

  // Needs a primary, and sets the packet's alternates. Returns false if no link accepts the packet.
  bool send_packet(Packet packet, const MessageOptions& options);
  // Sends recent audio again if the primary has just failed or either caller has moved. Returns true if so.
  bool replay_audio();
  // Called every few tens of milliseconds.
  void run_maintenance();
  // Set while reports are probes that should follow each other sooner than usual.
  std::optional<Duration> get_probe_interval() const;

 private:
  bool allows_speculative_copies() const;
  ConnectionList list_probed_standbys() const;
  ConnectionList list_failover_standbys() const;
  RelayConnection* find_trial_standby() const;
  RelayConnection* find_common_standby() const;
  ConnectionList list_audio_standbys() const;
  ConnectionList list_report_standbys(uint16_t sequence) const;
  AttachmentList list_targets() const;
  AttachmentList list_copy_targets(const RelayConnection& connection, size_t attempt) const;
  bool send_copy(const RelayConnection& connection, Packet packet, const MessageOptions& options);
  void replay_missing_audio(const RelayConnection& connection, Instant sent_after);

  const CallContext& context_;
  AttachmentSet& attachments_;
  const PeerTracker& peer_;
  const InterruptionMonitor& interruption_;
  const RelaySelector& selector_;
  AudioHistory history_;
  // As of the last replay_audio.
  std::pair<RelayId, RelayId> primaries_{};
  RelayId failover_relay_ = kNoRelay;
  // The primary of both callers, and when it was last down.
  RelayId failed_relay_ = kNoRelay;
  Instant failure_time_ = kDistantPast;
  // The send time of the last datagram that a failed primary acknowledged, or kNever.
  Instant acknowledged_time_ = kNever;
  // As of the last maintenance.
  RelayId audio_relay_ = kNoRelay;
  bool was_recovering_ = false;
  bool has_recovery_started_ = false;
};

}  // namespace wovenline
