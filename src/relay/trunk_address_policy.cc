#include "relay/trunk_address_policy.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

constexpr Duration kShedMemory = 30s;
// Bridges pauses of speech.
constexpr Duration kAudioMemory = 1s;
// A longer round trip leaves usual calls no retransmission.
constexpr Duration kMaxAdequateRoundTrip = 190ms;
// A longer round trip makes usual calls late.
constexpr Duration kMaxUsableRoundTrip = 400ms;
// The intervals of probes while the other address is silent, and after a slower reply.
constexpr Duration kBusyProbeInterval = 400ms;
constexpr Duration kIdleProbeInterval = 10s;
constexpr Duration kAnsweredProbeInterval = 1min;
constexpr Duration kMinRoundTripGain = 5ms;
// Twice the loss that repair is designed for.
constexpr double kMaxRepairableLoss = 0.3;
constexpr double kMinAudioLossDifference = 0.02;
// Later loss is a new fault, and no evidence that the previous family is better.
constexpr Duration kTrialTime = 10s;
// The region pair's controller applies the capacity of the previous family for up to this long.
constexpr Duration kCapacityRecoveryTime = 15s;
// The backoff after a second outage, and after a first reverted move. Each further one multiplies it.
constexpr Duration kMinOutageBackoff = 2s;
constexpr Duration kMinRevertBackoff = 1min;
constexpr Duration kMaxBackoff = 16min;
constexpr int kBackoffFactor = 4;
// An outage of a family that has worked for this long counts as its first.
constexpr Duration kStableTime = 30s;

bool is_clearly_shorter(Duration round_trip_time, Duration reference, int gain_divisor = 10) {
  return round_trip_time + std::max(kMinRoundTripGain, reference / gain_divisor) < reference;
}

}  // namespace

void TrunkAddressPolicy::record_family_change(Instant now, const TrunkAddressPolicy& previous, bool is_outage) {
  history_ = previous.history_;
  history_.change_time = now;
  history_.other_round_trip_time = std::exchange(history_.lowest_round_trip_time, lowest_round_trip_time_);
  history_.other_audio_loss_fraction = is_outage ? 0 : previous.audio_loss_fraction_;
  history_.other_audio_shed_time = is_outage ? kDistantPast : previous.audio_shed_time_;
  history_.trial_start_time = now - previous.shed_time_ < kShedMemory ? now : kNever;
  // The shedding may have been a dip. Only a revert can show that, so the first move is judged without it.
  if (history_.backoff < kMinRevertBackoff && is_on_faster_family() &&
      now - history_.other_audio_shed_time < kCapacityRecoveryTime) {
    history_.other_audio_loss_fraction = previous.late_audio_fraction_;
    history_.trial_start_time = history_.other_audio_shed_time + kCapacityRecoveryTime;
  }
  if (is_outage && (!previous.is_on_faster_family() || now - previous.history_.change_time >= kStableTime)) {
    history_.backoff = 0s;
  } else if (previous.is_on_faster_family()) {
    history_.backoff =
        std::clamp(kBackoffFactor * history_.backoff, is_outage ? kMinOutageBackoff : kMinRevertBackoff, kMaxBackoff);
  }
}

void TrunkAddressPolicy::add_sample(Instant now, const Sample& sample) {
  lowest_round_trip_time_ = std::min(lowest_round_trip_time_, sample.round_trip_time);
  history_.lowest_round_trip_time = std::min(history_.lowest_round_trip_time, lowest_round_trip_time_);
  is_busy_ = sample.is_busy;
  if (sample.has_timely_audio) timely_audio_time_ = now;
  if (sample.sheds_media) shed_time_ = now;
  if (sample.has_audio && history_.trial_start_time == kNever) history_.trial_start_time = now;
  const bool is_delay_avoidable = !is_on_faster_family() && lowest_round_trip_time_ > kMaxAdequateRoundTrip;
  if (is_delay_avoidable && lowest_round_trip_time_ > kMaxUsableRoundTrip) {
    audio_loss_fraction_ = late_audio_fraction_ = 1;
  } else if (sample.has_audio) {
    audio_loss_fraction_ = late_audio_fraction_ = is_delay_avoidable ? sample.late_audio_fraction : 0;
    if (now - history_.other_audio_shed_time < kCapacityRecoveryTime) return;
    if (sample.shed_audio_fraction > 0) audio_shed_time_ = now;
    audio_loss_fraction_ =
        std::max({audio_loss_fraction_, sample.shed_audio_fraction, sample.loss_fraction - kMaxRepairableLoss});
  }
}

bool TrunkAddressPolicy::try_start_probe(Instant now) {
  if (!is_initiator_ && now - open_time_ < kSimultaneousDialTime) return false;
  if (now - probe_time_ < (is_busy_ ? kBusyProbeInterval : kIdleProbeInterval)) return false;
  if (!needs_revert(now) && (!needs_faster_family(now) || now - reply_time_ < kAnsweredProbeInterval)) return false;
  probe_time_ = now;
  return true;
}

bool TrunkAddressPolicy::record_reply(Instant now, Duration round_trip_time) {
  if (needs_revert(now)) {
    history_.other_round_trip_time = round_trip_time;
    return round_trip_time <= kMaxUsableRoundTrip;
  }
  if (!needs_faster_family(now)) return false;
  reply_time_ = now;
  // The other address may be narrow or unstable, which only a large gain is worth to a lane that carries everything.
  return is_clearly_shorter(round_trip_time, lowest_round_trip_time_, now - shed_time_ < kShedMemory ? 10 : 3);
}

bool TrunkAddressPolicy::is_on_faster_family() const {
  return history_.other_round_trip_time &&
         is_clearly_shorter(history_.lowest_round_trip_time, *history_.other_round_trip_time);
}

bool TrunkAddressPolicy::loses_more_audio() const {
  return audio_loss_fraction_ > history_.other_audio_loss_fraction + kMinAudioLossDifference;
}

bool TrunkAddressPolicy::needs_revert(Instant now) const {
  return is_on_faster_family() && now - history_.trial_start_time < kTrialTime && loses_more_audio() &&
         history_.other_round_trip_time <= kMaxUsableRoundTrip;
}

// Both ends see the same delay, so the initiator alone acts on it. Only that end knows the loss that caused a revert.
bool TrunkAddressPolicy::needs_faster_family(Instant now) const {
  const bool has_timely_audio = now - timely_audio_time_ <= kAudioMemory;
  const bool is_too_slow = lowest_round_trip_time_ > (has_timely_audio ? kMaxUsableRoundTrip : kMaxAdequateRoundTrip);
  return (now - shed_time_ < kShedMemory || (is_initiator_ && is_too_slow)) &&
         (now - history_.change_time >= history_.backoff || (is_initiator_ && loses_more_audio()));
}

}  // namespace wovenline
