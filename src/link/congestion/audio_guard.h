#pragma once

#include "link/congestion/backoff.h"
#include "link/congestion/load_shedder.h"

namespace wovenline {

// One audio flow and control messages.
inline constexpr DataRate kMinPacingRate = DataRate::from_kbit_s(90);

// Decides which audio is carried whatever the estimated capacity. A link's share of a common bottleneck can be less
// than its audio while other links still carry video, so audio yields only once it has failed to arrive for a while.
class AudioGuard {
 public:
  explicit AudioGuard(LinkKind kind) : is_trunk_(kind == LinkKind::kTrunk) {}

  // weight is the share of the average that the present rate replaces.
  void average_usual_rate(const LoadShedder& shedder, double weight);
  // backoff is null outside a backoff. is_video_carried: a trunk between the same regions has a bottleneck and video
  // left to shed.
  void update_protection(Instant now, const LoadShedder& shedder, const Backoff* backoff, bool is_video_carried);

  // Priorities below this are neither shed nor paced below their rate.
  Priority get_protected_limit() const { return protected_limit_; }
  DataRate get_protected_rate() const { return protected_rate_; }
  DataRate get_min_pacing_rate(double random_loss_fraction, const Backoff* backoff) const;
  // Without acknowledgements a trunk sends its usual audio with copies, but not what failover adds, and then ever less.
  DataRate get_stalled_trunk_rate(Duration stall_duration) const;

 private:
  bool is_trunk_;
  Priority protected_limit_ = kAllAudioLimit;
  DataRate protected_rate_;
  DataRate usual_cost_;
};

}  // namespace wovenline
