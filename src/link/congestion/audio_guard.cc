#include "link/congestion/audio_guard.h"

#include <cmath>

namespace wovenline {
namespace {

// Protected audio and its retransmissions may use these multiples of its rate: usually, while a long queue drains, and
// in a stall, where the multiple applies to its cost.
constexpr double kHeadroom = 2.4;
constexpr double kDrainingHeadroom = 1.3;
constexpr double kStalledHeadroom = 2.5;
constexpr DataRate kControlRate = DataRate::from_kbit_s(30);  // Control messages and acknowledgements.
constexpr double kHeaderFactor = 1.1;                         // Audio travels in small datagrams.
constexpr Duration kStallHalfLife = 250ms;
constexpr DataRate kMinStalledRate = DataRate::from_kbit_s(250);  // Probes and routing messages.
// Other links get this long to shed less important traffic before new, and then established, audio is shed.
constexpr Duration kNewAudioProtectionTime = 900ms;
constexpr Duration kEstablishedAudioProtectionTime = 1500ms;
// New audio beyond this multiple of the usual audio plus three flows is a burst, and is not protected.
constexpr double kMaxProtectedGrowth = 1.5;
constexpr DataRate kProtectedMargin = DataRate::from_kbit_s(250);

}  // namespace

void AudioGuard::average_usual_rate(const LoadShedder& shedder, double weight) {
  usual_cost_ += (shedder.get_cost(std::min(shedder.get_limit(), kAllAudioLimit)) - usual_cost_) * weight;
}

void AudioGuard::update_protection(Instant now, const LoadShedder& shedder, const Backoff* backoff,
                                   bool is_video_carried) {
  if (is_trunk_) {
    const auto lower_limit = [this](Priority limit) { protected_limit_ = std::min(protected_limit_, limit); };
    if (is_video_carried) {
      protected_limit_ = kOriginalAudioLimit;
    } else if (backoff == nullptr) {
      protected_limit_ = kOriginalAudioLimit;
      if (shedder.get_limit() < kOriginalAudioLimit) lower_limit(kEstablishedAudioLimit);
      if (shedder.get_limit() < kEstablishedAudioLimit) lower_limit(0);
    } else {
      const Duration duration = now - backoff->get_start_time();
      if (duration > kNewAudioProtectionTime && backoff->has_failed_to_carry(protected_rate_ * kHeaderFactor)) {
        lower_limit(kEstablishedAudioLimit);
      }
      if (duration > kEstablishedAudioProtectionTime && backoff->has_failed_to_carry(protected_rate_)) lower_limit(0);
    }
    if (!is_video_carried &&
        shedder.get_offered_rate(kOriginalAudioLimit) > usual_cost_ * kMaxProtectedGrowth + kProtectedMargin) {
      lower_limit(kEstablishedAudioLimit);
    }
  }
  protected_rate_ = shedder.get_offered_rate(protected_limit_);
}

DataRate AudioGuard::get_min_pacing_rate(double random_loss_fraction, const Backoff* backoff) const {
  const double headroom =
      backoff != nullptr && backoff->has_long_queue() ? kDrainingHeadroom : kHeadroom / (1 - random_loss_fraction);
  return std::max(protected_rate_ * headroom + kControlRate, kMinPacingRate);
}

DataRate AudioGuard::get_stalled_trunk_rate(Duration stall_duration) const {
  const double decay = std::exp2(-std::max(to_seconds(stall_duration) / to_seconds(kStallHalfLife) - 1, 0.0));
  return std::max(usual_cost_ * (kStalledHeadroom * decay), kMinStalledRate);
}

}  // namespace wovenline
