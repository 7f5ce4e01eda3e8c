#include "link/congestion/audio_guard.h"

#include <cmath>

namespace wovenline {
namespace {

// Protected audio and its retransmissions may use these multiples of its rate: usually, while a long queue drains, and
// in a stall, where the multiple applies to its cost.
constexpr double kHeadroom = 2.4;
constexpr double kDrainingHeadroom = 1.3;
constexpr double kStalledHeadroom = 2.5;
// Lower, since a policer of 200 kbit/s drops every second datagram that is paced just above its rate.
constexpr double kAccessHeadroom = 1.7;
constexpr DataRate kControlRate = DataRate::from_kbit_s(30);  // Control messages and acknowledgements.
constexpr Duration kStallHalfLife = 250ms;
constexpr DataRate kMinStalledRate = DataRate::from_kbit_s(250);  // Probes and routing messages.
// New audio beyond this multiple of the usual audio plus three flows is a burst.
constexpr double kMaxProtectedGrowth = 1.5;
constexpr DataRate kProtectedMargin = DataRate::from_kbit_s(250);

}  // namespace

void AudioGuard::average_usual_rate(const LoadShedder& shedder, double weight) {
  usual_cost_ += (shedder.get_cost(std::min(shedder.get_limit(), kAllAudioLimit)) - usual_cost_) * weight;
}

void AudioGuard::update_protection(const LoadShedder& shedder, Priority max_limit) {
  if (is_trunk_) protected_limit_ = std::min(max_limit, kOriginalAudioLimit);
  protected_rate_ = shedder.get_offered_rate(protected_limit_);
}

DataRate AudioGuard::get_max_usual_rate() const { return usual_cost_ * kMaxProtectedGrowth + kProtectedMargin; }

DataRate AudioGuard::get_min_pacing_rate(double random_loss_fraction, const Backoff* backoff) const {
  const double headroom = backoff != nullptr && backoff->has_long_queue()
                              ? kDrainingHeadroom
                              : (is_trunk_ ? kHeadroom : kAccessHeadroom) / (1 - random_loss_fraction);
  // A burst of new audio gets no room for repair.
  const DataRate rate = is_trunk_ ? std::min(protected_rate_, get_max_usual_rate()) : protected_rate_;
  return std::max(rate * headroom + kControlRate, kMinPacingRate);
}

DataRate AudioGuard::get_stalled_trunk_rate(Duration stall_duration) const {
  const double decay = std::exp2(-std::max(to_seconds(stall_duration) / to_seconds(kStallHalfLife) - 1, 0.0));
  return std::max(usual_cost_ * (kStalledHeadroom * decay), kMinStalledRate);
}

}  // namespace wovenline
