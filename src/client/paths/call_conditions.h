// What the RecoveryMonitor tells the choice of a pair about the whole call.
#pragma once

#include "client/paths/access_path.h"

namespace wovenline {

// How much traffic the recovery of an interrupted call may add.
enum class RecoveryScope : uint8_t {
  // The call is whole, or an overload explains its loss.
  kNone,
  // A few probes a second, and duplicates only on a valid pair.
  kReduced,
  // Probes on every path, and duplicates on pairs that may work.
  kFull,
};

struct CallConditions {
  RecoveryScope scope = RecoveryScope::kNone;
  // Either direction is silent or loses much of its audio.
  bool is_interrupted = false;
  bool is_peer_silent = false;
  // The peer lacks some of the newest audio, or is not heard.
  bool is_audio_missing = false;
  // The peer reports that this caller's packets arrive after their deadline.
  bool is_audio_late = false;
  // Either direction has under 98% of its audio on time.
  bool is_degraded = false;
  // Both callers are assigned to one relay.
  bool is_local = false;
  // When both callers leave their relays by choice, this one goes second, so that its trial includes the peer's move.
  bool moves_after_peer = false;
  // The selected network has little room beside the audio.
  bool is_narrow = false;
  // It has proven to have much room. Neither holds before it has been measured.
  bool has_spare_rate = true;
  // The other paths of the selected carrier share its queue or its loss.
  bool is_carrier_congested = false;
  // The peer's link has no queue, loss or stall that would explain late audio.
  bool is_peer_link_clear = true;
  // Both callers' links hold the audio twice.
  bool has_room_for_duplicates = true;
  // All paths of the selected network have recently been silent together, and have returned.
  bool expects_stalls = false;
  // A trunk sheds. The link to a remote relay may cross the same bottleneck.
  bool is_mesh_congested = false;
  // The selected route sheds this call's audio.
  bool is_audio_shed = false;
  // The selected route crosses a bottleneck that so few calls share that they may bypass it.
  bool is_route_narrow = false;
  // The selected route is known to be no detour through a third region.
  bool is_route_direct = false;
  // The selected relay's own probes of its route are unanswered.
  bool is_route_suspect = false;
  // The selected relay sheds or loses the call for lack of CPU.
  bool is_starved_of_cpu = false;
};

struct SendPlan {
  // Carries the video. Its relay is the caller's primary.
  CandidatePair selected;
  // Carry audio and reports. original differs from selected only while the link of selected is down.
  CandidatePair original;
  std::optional<CandidatePair> duplicate;
  // Of a valid pair that may be selected next.
  RelayId second_egress = kNoRelay;
  // The duplicates test whether the network limits only the selected carrier, so its budget does not apply.
  bool is_duplicate_exempt = false;
  // The audio that was sent after this time, and that the peer may lack, is sent on both again.
  Instant replay_start_time = kNever;
};

}  // namespace wovenline
