#include "relay/lane_path_selector.h"

#include <algorithm>
#include <utility>

namespace wovenline {
namespace {

constexpr Duration kShedMemory = 30s;
// Bridges pauses of speech.
constexpr Duration kAudioMemory = 1s;
// Beyond the first round trip, usual calls have no time for a retransmission. Beyond the second, they are late.
constexpr Duration kMaxAdequateRoundTrip = 190ms;
constexpr Duration kMaxUsableRoundTrip = 400ms;
// The intervals of probes while the other family is silent, and after a slower reply.
constexpr Duration kBusyProbeInterval = 400ms;
constexpr Duration kIdleProbeInterval = 10s;
constexpr Duration kAnsweredProbeInterval = 1min;
constexpr Duration kMinRoundTripGain = 5ms;
// Twice the loss that repair is designed for.
constexpr double kMaxRepairableLoss = 0.3;
constexpr double kMinAudioLossDifference = 0.02;
// Later loss is a new fault, and no evidence that the previous family is better.
constexpr Duration kTrialTime = 10s;
constexpr ValidationTimeouts kFamilyTimeouts{
    .evidence_lifetime = 15s, .failure_timeout = Duration::max(), .min_backoff = 2s, .max_backoff = 16min};
// A reverted trial has cost audio, so it waits this multiple of the validator's backoff, and at least the minimum.
constexpr int kRevertBackoffFactor = 15;
constexpr Duration kMinRevertBackoff = 1min;

// Above the estimate's noise at the 15% that repair is designed for.
constexpr double kMinPortTrialLoss = 0.25;
// A path with kMinPortTrialLoss in one direction answers this many probes in one trial of a hundred.
constexpr uint8_t kRequiredReplyCount = 16;
// A probe is lost if its reply takes this much longer than the lane's round trip.
constexpr Duration kReplyMargin = 50ms;
constexpr ValidationTimeouts kPortTimeouts{
    .evidence_lifetime = 2s, .failure_timeout = 2s, .min_backoff = 4s, .max_backoff = 2min};

bool is_clearly_shorter(Duration round_trip_time, Duration reference, int gain_divisor = 10) {
  return round_trip_time + std::max(kMinRoundTripGain, reference / gain_divisor) < reference;
}

}  // namespace

LanePathSelector::LanePathSelector(Instant now, Duration round_trip_time, bool is_initiator, uint8_t port_index)
    : is_initiator_(is_initiator),
      open_time_(now),
      round_trip_time_(round_trip_time),
      families_{{PathValidator(kFamilyTimeouts), round_trip_time}, {PathValidator(kFamilyTimeouts)}},
      port_index_(port_index),
      trial_port_index_(port_index),
      ports_{PathValidator(kPortTimeouts), PathValidator(kPortTimeouts), PathValidator(kPortTimeouts),
             PathValidator(kPortTimeouts)} {}

void LanePathSelector::record_family_change(Instant now, const LanePathSelector& previous, bool is_outage) {
  families_ = {.current = {previous.families_.other.validator, round_trip_time_},
               .other = previous.families_.current,
               .has_reverted = previous.families_.has_reverted};
  Family& other = families_.other;
  if (is_outage) {
    other.late_fraction = other.loss_fraction = 0;
    other.validator.record_failure(now);
    families_.retry_time = other.validator.get_retry_time();
  } else if (previous.is_on_faster_family()) {
    other.validator.record_failure(now);
    families_.retry_time = now + std::clamp(kRevertBackoffFactor * other.validator.get_backoff(), kMinRevertBackoff,
                                            kFamilyTimeouts.max_backoff);
    families_.has_reverted = true;
  }
  if (!is_outage) other.validator.record_delivery(previous.audio_shed_time_);
  other.validator.advance_time(now);
  if (!is_on_faster_family()) return;
  families_.trial_end_time = now - previous.shed_time_ < kShedMemory ? now + kTrialTime : kNever;
  // The shedding may have been a dip. Only a revert can show that, so the first trial is judged without it.
  if (other.validator.is_valid() && !families_.has_reverted) {
    other.loss_fraction = other.late_fraction;
    families_.trial_end_time = now + kFamilyTimeouts.evidence_lifetime + kTrialTime;
  }
}

void LanePathSelector::measure_family(Instant now, const Sample& sample) {
  Family& current = families_.current;
  current.validator.advance_time(now);
  families_.other.validator.advance_time(now);
  round_trip_time_ = std::min(round_trip_time_, sample.round_trip_time);
  current.round_trip_time = std::min(current.round_trip_time, round_trip_time_);
  if (sample.has_timely_audio) timely_audio_time_ = now;
  if (sample.sheds_media) shed_time_ = now;
  if (sample.has_audio && families_.trial_end_time == kNever) families_.trial_end_time = now + kTrialTime;
  const bool is_delay_avoidable = !is_on_faster_family() && round_trip_time_ > kMaxAdequateRoundTrip;
  if (is_delay_avoidable && round_trip_time_ > kMaxUsableRoundTrip) {
    current.loss_fraction = current.late_fraction = 1;
  } else if (sample.has_audio) {
    current.loss_fraction = current.late_fraction = is_delay_avoidable ? sample.late_audio_fraction : 0;
    if (families_.other.validator.is_valid()) return;
    if (sample.shed_audio_fraction > 0) audio_shed_time_ = now;
    current.loss_fraction =
        std::max({current.late_fraction, sample.shed_audio_fraction, sample.loss_fraction - kMaxRepairableLoss});
  }
}

bool LanePathSelector::poll_family_probe(Instant now, const Sample& sample) {
  measure_family(now, sample);
  const Duration interval = sample.is_busy ? kBusyProbeInterval : kIdleProbeInterval;
  if (now - open_time_ < std::max(interval, is_initiator_ ? 0us : kSimultaneousDialTime)) return false;
  return (needs_revert(now) || (needs_faster_family(now) && now - family_reply_time_ >= kAnsweredProbeInterval)) &&
         families_.other.validator.poll_probe(now, interval);
}

bool LanePathSelector::record_family_reply(Instant now, Duration round_trip_time) {
  if (needs_revert(now)) {
    families_.other.round_trip_time = round_trip_time;
    return round_trip_time <= kMaxUsableRoundTrip;
  }
  if (!needs_faster_family(now)) return false;
  family_reply_time_ = now;
  // The other family may be narrow or unstable, which only a large gain is worth to a lane that carries everything.
  return is_clearly_shorter(round_trip_time, round_trip_time_, now - shed_time_ < kShedMemory ? 10 : 3);
}

bool LanePathSelector::is_on_faster_family() const {
  return is_clearly_shorter(families_.current.round_trip_time, families_.other.round_trip_time);
}

bool LanePathSelector::loses_more_audio() const {
  return families_.current.loss_fraction > families_.other.loss_fraction + kMinAudioLossDifference;
}

bool LanePathSelector::needs_revert(Instant now) const {
  return now < families_.trial_end_time && loses_more_audio() && families_.other.round_trip_time <= kMaxUsableRoundTrip;
}

// Both ends see the same delay, so the initiator alone acts on it. Only that end knows the loss that caused a revert.
bool LanePathSelector::needs_faster_family(Instant now) const {
  const bool has_timely_audio = now - timely_audio_time_ <= kAudioMemory;
  const bool is_too_slow = round_trip_time_ > (has_timely_audio ? kMaxUsableRoundTrip : kMaxAdequateRoundTrip);
  return (now - shed_time_ < kShedMemory || (is_initiator_ && is_too_slow)) &&
         (now >= families_.retry_time || (is_initiator_ && loses_more_audio()));
}

std::optional<uint8_t> LanePathSelector::poll_port_probe(Instant now, double loss_fraction, Duration round_trip_time) {
  const Duration interval = round_trip_time + kReplyMargin;
  if (PathValidator& trial = ports_[trial_port_index_]; probe_count_ > 0) {
    if (!trial.poll_probe(now, interval)) return std::nullopt;
    if (reply_count_ == probe_count_ && probe_count_++ < kRequiredReplyCount) return trial_port_index_;
    trial.record_failure(now);
    probe_count_ = reply_count_ = 0;
  }
  if (loss_fraction < kMinPortTrialLoss) return std::nullopt;
  for (uint8_t index = 0; index < kPortCount; ++index) {
    PathValidator& validator = ports_[index];
    validator.advance_time(now);
    if (index == port_index_ || now < validator.get_retry_time() || !validator.poll_probe(now, interval)) continue;
    probe_count_ = 1;
    return trial_port_index_ = index;
  }
  return std::nullopt;
}

bool LanePathSelector::record_port_reply(Instant now, uint8_t port_index) {
  if (port_index != trial_port_index_ || reply_count_ == probe_count_) return false;
  ports_[port_index].record_delivery(now);
  return ++reply_count_ == kRequiredReplyCount;
}

}  // namespace wovenline
