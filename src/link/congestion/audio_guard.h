#pragma once

#include "link/congestion/backoff.h"
#include "link/congestion/load_shedder.h"

namespace wovenline {

// One audio flow and control messages.
inline constexpr DataRate kMinPacingRate = DataRate::from_kbit_s(90);

// Decides which audio is carried whatever the estimated capacity. A link's share of a common bottleneck can be less
// than its audio while other links still carry video, so only an AudioLimiter sheds audio.
class AudioGuard {
 public:
  explicit AudioGuard(LinkKind kind) : is_trunk_(kind == LinkKind::kTrunk) {}

  // weight is the share of the average that the present rate replaces.
  void average_usual_rate(const LoadShedder& shedder, double weight);
  // max_limit is that of the region pair's AudioLimiter.
  void update_protection(const LoadShedder& shedder, Priority max_limit);

  // Priorities below this are neither shed nor paced below their rate.
  Priority get_protected_limit() const { return protected_limit_; }
  DataRate get_protected_rate() const { return protected_rate_; }
  DataRate get_min_pacing_rate(double random_loss_fraction, const Backoff* backoff) const;
  // Without acknowledgements a trunk sends its usual audio with copies, but not what failover adds, and then ever less.
  DataRate get_stalled_trunk_rate(Duration stall_duration) const;

 private:
  DataRate get_max_usual_rate() const;

  bool is_trunk_;
  Priority protected_limit_ = kAllAudioLimit;
  DataRate protected_rate_;
  DataRate usual_cost_;
};

}  // namespace wovenline
