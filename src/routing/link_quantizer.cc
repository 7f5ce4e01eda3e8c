#include "routing/link_quantizer.h"

#include <algorithm>
#include <cmath>

namespace wovenline {
namespace {

// Longer than the time that idle links to the same relay or region need to notice the same failure.
constexpr Duration kMediaHoldTime = 3s;
// A shorter outage is a loss burst or a scheduling delay, which repair covers.
constexpr Duration kMinFlapOutage = 200ms;
// An idle link on a lossy path is often suspect for a few probes. Nothing depends on it, so the mesh is not told.
constexpr Duration kMinIdleOutage = 400ms;
constexpr Duration kFlapHalfLife = 10s;
// Loss bursts make a lossy link suspect every few seconds. Its own relay detours packets meanwhile.
constexpr Duration kMinLossyOutage = 250ms;

// A delay is advertised again once it is off by 1.5 ms and 5%, or twice that on an idle link.
bool is_delay_changed(const LinkAdvert& state, Duration delay) {
  const double advertised_ms = decode_delay_ms(state.delay_code);
  const double tolerance_ms = std::max(1.5, advertised_ms / 20) * (state.carries_media ? 1 : 2);
  return std::abs(to_milliseconds(delay) - advertised_ms) > tolerance_ms;
}

// An idle link has about one sample a second, so its estimate is much noisier.
bool is_loss_changed(const LinkAdvert& state, int loss_percent) {
  const int difference = std::abs(loss_percent - state.loss_percent);
  const int larger = std::max<int>(loss_percent, state.loss_percent);
  if (state.carries_media) return difference >= 2 && difference * 3 >= larger;
  return difference >= 5 && difference * 2 >= larger;
}

}  // namespace

Instant LinkQuantizer::get_confirmation_time(bool expects_loss) const {
  if (state_.usable) return kDistantPast;
  if (usability_urgency_ != Urgency::kUrgent) return outage_start_ + kMinIdleOutage;
  return outage_start_ + (expects_loss || is_lossy() ? kMinLossyOutage : 0ms);
}

double LinkQuantizer::get_flap_score(Instant now) const {
  return flap_score_ == 0 ? 0 : flap_score_ * std::exp2(-to_seconds(now - flap_time_) / to_seconds(kFlapHalfLife));
}

Urgency LinkQuantizer::record_measurement(Instant now, const LinkMeasurement& measurement, bool is_trial) {
  const LinkAdvert previous = state_;
  state_.neighbour = measurement.neighbour;
  if (measurement.usable && measurement.audio_rate > DataRate()) last_media_time_ = now;
  state_.carries_media = now - last_media_time_ < kMediaHoldTime;
  Urgency urgency = update_usability(now, measurement.usable, is_trial);
  if (state_.usable) {
    if (!previous.usable) state_.delay_code = encode_delay(measurement.delay);
    urgency = std::max(urgency, update_metrics(measurement));
    // One outage alone decays below 1 at once, so only repeated outages raise the cost.
    state_.flap_level = static_cast<uint8_t>(std::clamp<double>(get_flap_score(now) - 0.1, 0, kMaxFlapLevel));
  }
  return state_ == previous ? Urgency::kNone : std::max(urgency, Urgency::kRoutine);
}

Urgency LinkQuantizer::update_usability(Instant now, bool usable, bool is_trial) {
  if (usable == state_.usable) return Urgency::kNone;
  state_.usable = usable;
  if (!usable) {
    outage_start_ = now;
  } else if (outage_start_ != kDistantPast && now - outage_start_ >= kMinFlapOutage) {
    flap_score_ = std::min<double>(get_flap_score(now) + 1, kMaxFlapLevel + 1);
    flap_time_ = now;
  }
  // A link that failed under media may be the last path, however long the outage was.
  const bool resumes_media =
      usable && last_media_time_ + kMediaHoldTime > outage_start_ && last_media_time_ != kDistantPast;
  const bool is_urgent = state_.carries_media || resumes_media || is_trial;
  return usability_urgency_ = is_urgent ? Urgency::kUrgent : Urgency::kStructural;
}

Urgency LinkQuantizer::update_metrics(const LinkMeasurement& measurement) {
  const LinkAdvert previous = state_;
  if (is_delay_changed(state_, measurement.delay)) state_.delay_code = encode_delay(measurement.delay);

  const auto loss_percent = static_cast<int>(std::lround(100 * std::clamp(measurement.loss_fraction, 0.0, 1.0)));
  if (is_loss_changed(state_, loss_percent) || (loss_percent == 0 && measurement.loss_fraction < 0.001)) {
    state_.loss_percent = loss_percent;
  }

  const int limit_code = std::min(measurement.priority_limit, kNoPriorityLimit) / kPriorityLimitStep;
  if (std::abs(limit_code - state_.limit_code) >= 2 || limit_code == kNoLimitCode ||
      state_.limit_code == kNoLimitCode) {
    state_.limit_code = limit_code;
  }

  // Repair covers a smaller loss until the next routine update.
  const bool is_worse = state_.limit_code < previous.limit_code ||
                        state_.loss_percent >= std::max(previous.loss_percent * 3 / 2 + 5, 25) ||
                        decode_delay_ms(state_.delay_code) >= decode_delay_ms(previous.delay_code) + 50;
  return is_worse && state_.carries_media ? Urgency::kUrgent : Urgency::kNone;
}

}  // namespace wovenline
