// Finds a pair of relays that carries the call when the callers stop hearing each other. Reports are the probes: they
// go through other relays too, and the peer's reports list the relays that it hears. See docs/failover.md.
#pragma once

#include "client/attachment_set.h"
#include "client/peer_tracker.h"

namespace wovenline {

enum class RecoveryState : uint8_t {
  // Packets take the primaries only.
  kNormal,
  // The route sheds audio, or the mesh has not had time to end a congestion or a loss. Copies would add to that.
  kSuspended,
  // One direction is interrupted. Reports go through every standby, and audio through one.
  kProbing,
  // The standbys have not helped, so further relays are dialled.
  kSearching,
  // The peer has probably left, or no relay avoids the loss. Some reports go through the standbys, and a search starts
  // now and then.
  kWaiting,
  // Audio flows again. It is copied only until the primaries carry it.
  kSettling,
};

// A copy of a packet goes to connection, and names targets as the peer's relays.
struct CopyRoute {
  const RelayConnection* connection = nullptr;
  AttachmentList targets;
};

using CopyRouteList = InlineVector<CopyRoute, kMaxConnectionCount>;
using RelayIdList = InlineVector<RelayId, kMaxConnectionCount>;

class PathRecovery {
 public:
  PathRecovery(const CallContext& context, AttachmentSet& attachments, const PeerTracker& peer)
      : context_(context), attachments_(attachments), peer_(peer) {}

  // Called every few tens of milliseconds.
  void run_maintenance();

  RecoveryState get_state() const { return state_; }
  // Whether the primary's trunks shed, or an access link carries at most one video layer.
  bool is_locally_congested() const;
  // Whether either caller has recently been so.
  bool is_path_congested() const;
  // False while the call is new or its path is congested.
  bool has_spare_capacity() const;
  // Set while reports are probes that should follow each other sooner than usual.
  std::optional<Duration> get_probe_interval() const;
  // The peer's relays for a packet through the primary: the peer's primary first, unless only another one is heard.
  AttachmentList list_targets() const;
  CopyRouteList list_report_copies(uint16_t sequence) const;
  // The relays that get copies of audio, as of the last maintenance.
  const RelayIdList& get_audio_relays() const { return audio_relays_; }
  CopyRouteList list_audio_copies() const;

 private:
  RecoveryState choose_state() const;
  bool is_failure_lasting() const;
  bool is_search_due() const;
  bool is_primary_bypassed() const;
  bool may_guess() const;
  // How many layers, counted from audio, all known directions of both access links carry.
  uint8_t count_access_layers() const;
  ConnectionList list_probed_standbys() const;
  void check_forwarding();
  RelayIdList choose_audio_relays() const;
  bool can_copy_through_primary() const;
  CopyRoute make_copy_route(const RelayConnection& connection, size_t attempt) const;
  bool is_copying() const { return state_ >= RecoveryState::kProbing; }

  const CallContext& context_;
  AttachmentSet& attachments_;
  const PeerTracker& peer_;
  RecoveryState state_ = RecoveryState::kNormal;
  bool is_interrupted_ = false;
  // Whether the last maintenance began to copy reports.
  bool has_started_ = false;
  Instant update_time_;
  // For how long the call has been interrupted without a pause of kSettlingTime.
  Duration interruption_duration_{};
  // When the call was last interrupted, or depended on copies.
  Instant last_failure_time_ = kDistantPast;
  Instant congestion_time_ = kDistantPast;
  Instant overload_time_ = kDistantPast;
  RelayIdList audio_relays_;
};

}  // namespace wovenline
