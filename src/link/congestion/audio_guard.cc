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
// Rates are averaged over about 200 ms.
constexpr double kRateMemory = 0.5;
constexpr Duration kMinMeasuredDuration = 100ms;
// New audio beyond this multiple of the usual audio plus three flows is a burst, and is not protected.
constexpr double kMaxProtectedGrowth = 1.5;
constexpr DataRate kProtectedMargin = DataRate::from_kbit_s(250);
constexpr double kMaxHarmlessLoss = 0.02;

DataRate get_carried_rate(const LoadShedder& shedder, Priority limit) {
  return shedder.get_offered_rate(std::min(limit, shedder.get_limit()));
}

}  // namespace

void AudioGuard::average_usual_rate(const LoadShedder& shedder, double weight) {
  usual_cost_ += (shedder.get_cost(std::min(shedder.get_limit(), kAllAudioLimit)) - usual_cost_) * weight;
}

void AudioGuard::measure_rates(const LoadShedder& shedder, BottleneckSummary& summary) {
  const DataRate established_rate = get_carried_rate(shedder, kEstablishedAudioLimit);
  summary.established_audio_kbit_s = established_rate.to_kbit_s();
  summary.new_audio_kbit_s = (get_carried_rate(shedder, kOriginalAudioLimit) - established_rate).to_kbit_s();
  summary.sent_kbit_s = recent_span_.get_send_rate().to_kbit_s();
  summary.delivered_kbit_s = recent_span_.get_throughput(0).to_kbit_s();
  if (recent_span_.send_duration > kMinMeasuredDuration) recent_span_.scale_by(kRateMemory);
}

std::optional<DataRate> AudioGuard::check_overload(Instant now, const LoadShedder& shedder,
                                                   const BottleneckSummary& shared) {
  const std::optional<AudioShares> shares = overload_.update_state(now, shared);
  if (!shares) return std::nullopt;
  protected_limit_ = shares->established_share < 1 ? 0 : std::min(protected_limit_, kEstablishedAudioLimit);
  const DataRate established_rate = get_carried_rate(shedder, kEstablishedAudioLimit);
  return established_rate * shares->established_share +
         (get_carried_rate(shedder, kOriginalAudioLimit) - established_rate) * shares->new_share;
}

// Audio that the limit has admitted stays protected until check_overload sheds it.
void AudioGuard::update_protection(Instant now, const LoadShedder& shedder, const BottleneckSummary& shared) {
  if (is_trunk_) {
    const Priority limit = shedder.get_limit();
    const bool protects_all = shared.carries_video || overload_.is_shedding_useless(now) ||
                              (limit >= kOriginalAudioLimit && !is_burst_overloading(shedder));
    protected_limit_ = protects_all ? kOriginalAudioLimit : std::min(limit, kEstablishedAudioLimit);
  }
  protected_rate_ = shedder.get_offered_rate(protected_limit_);
}

// A burst can be many times the link, so it cannot wait for the sums. Delay without loss may be a stalled host.
bool AudioGuard::is_burst_overloading(const LoadShedder& shedder) const {
  return shedder.get_offered_rate(kOriginalAudioLimit) > get_max_usual_rate() &&
         (protected_limit_ < kOriginalAudioLimit || recent_span_.has_more_loss_than(kMaxHarmlessLoss));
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
