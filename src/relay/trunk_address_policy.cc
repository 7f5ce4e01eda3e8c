#include "relay/trunk_address_policy.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

constexpr Duration kShedMemory = 30s;
// Bridges pauses of speech, and a link's attempts to admit shed audio again.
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
// A move is reverted after audio loss for a quarter of the time since the move, or for this long.
constexpr Duration kMaxAudioLossTime = 2s;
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
  history_.was_outage = is_outage;
  history_.was_late = previous.has_late_audio_;
  if (previous.loses_audio_in_both_families(now)) history_.earliest_revert_time = now + kMaxBackoff;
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
  has_late_audio_ = sample.has_late_audio;
  is_busy_ = sample.is_busy;
  if (sample.has_timely_audio) timely_audio_time_ = now;
  if (sample.sheds_media) shed_time_ = now;
  if (!sample.loses_audio) return;
  if (now - last_audio_loss_time_ > kAudioMemory) first_audio_loss_time_ = now;
  last_audio_loss_time_ = now;
}

bool TrunkAddressPolicy::try_start_probe(Instant now) {
  const bool is_urgent = is_busy_ || needs_revert(now);
  if (now - probe_time_ < (is_urgent ? kBusyProbeInterval : kIdleProbeInterval)) return false;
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

// Either end reverts, since each sees only the loss of its own direction.
bool TrunkAddressPolicy::needs_revert(Instant now) const {
  return is_on_faster_family() && !history_.was_late && history_.other_round_trip_time <= kMaxUsableRoundTrip &&
         now >= history_.earliest_revert_time && (is_initiator_ || now - open_time_ >= kSimultaneousDialTime) &&
         now - last_audio_loss_time_ <= kAudioMemory &&
         last_audio_loss_time_ - first_audio_loss_time_ >=
             std::min((first_audio_loss_time_ - history_.change_time) / 4, kMaxAudioLossTime);
}

bool TrunkAddressPolicy::needs_faster_family(Instant now) const {
  if (!is_initiator_) return false;
  const bool is_too_slow = lowest_round_trip_time_ > kMaxAdequateRoundTrip && now - timely_audio_time_ > kAudioMemory;
  // The backoff protects audio, so it does not apply to a lane that loses it anyway.
  if (loses_audio_in_both_families(now) ||
      (is_too_slow && (has_late_audio_ || lowest_round_trip_time_ > kMaxUsableRoundTrip)))
    return true;
  return (is_too_slow || now - shed_time_ < kShedMemory) && now - history_.change_time >= history_.backoff;
}

// A revert has not helped, as on a bottleneck that the families share.
bool TrunkAddressPolicy::loses_audio_in_both_families(Instant now) const {
  return history_.other_round_trip_time && !history_.was_outage && !is_on_faster_family() &&
         now - last_audio_loss_time_ <= kAudioMemory &&
         first_audio_loss_time_ - history_.change_time < kCapacityRecoveryTime &&
         last_audio_loss_time_ - history_.change_time >= kCapacityRecoveryTime;
}

}  // namespace wovenline
