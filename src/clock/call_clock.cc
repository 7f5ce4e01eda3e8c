#include "clock/call_clock.h"

#include <utility>

namespace wovenline {
namespace {

// A narrower interval of a relay costs less than the offers.
constexpr Duration kMinWideInterval = 40ms;
// Holdover and offers continue for this long after a wide sample or a request, which outlasts several lost heartbeats.
constexpr Duration kWideSampleLifetime = 3s;
// Of both directions together. A shorter queue costs the proof little.
constexpr Duration kMinHoldoverQueueDelay = 80ms;
// A lost offer delays the start of audio by this long.
constexpr Duration kOfferInterval = 200ms;
// A peer that has restarted opens no packet on its former clock, so mesh time replaces it after five missing offers.
constexpr Duration kOfferTimeout = 1100ms;
// The peer's clock replaces mesh time only if it saves more of the deadline than the bounds vary by.
constexpr Duration kMinStampGain = 20ms;
// Relays schedule a packet by its stamp, so an offered clock is replaced when it is this far from their time.
constexpr Duration kMaxOfferedClockError = 20ms;
// The peer's clock costs its delay a second time, so it bridges a step of mesh time only if that leaves time for
// repair.
constexpr Duration kMaxBridgedRoundTrip = 360ms;
// An offer that appears older was made on the other side of a step too large for CallerClock to cover both times.
constexpr Duration kMaxOfferDelay = 1500ms;
// Above the delay of any route that carries audio, and below a leap second.
constexpr Duration kMaxProvenOfferDelay = 500ms;
// From the notice of a step to the step, and as long again for other relays.
constexpr Duration kMaxStepDelay = 20s;
// A relay follows its neighbours' step, and its callers sample the new time, within this long.
constexpr Duration kMaxStepPropagationDelay = 3s;
// Relays follow a shared step only after two minutes, so a notice this soon after a step is for that same step.
constexpr Duration kMinStepInterval = 2min;
// Jitter moves a sample's bounds apart, and drift moves them by less than this.
constexpr Duration kMinShiftDistance = 10ms;
// Outlasts the time between two relays' steps.
constexpr Duration kShiftLifetime = 1min;

// nullopt if second is absent or contradicts first.
std::optional<TimeBounds> intersect_bounds(const TimeBounds& first, const std::optional<TimeBounds>& second) {
  if (!second) return std::nullopt;
  const TimeBounds bounds{std::max(first.earliest, second->earliest), std::min(first.latest, second->latest)};
  return bounds.earliest <= bounds.latest ? std::optional(bounds) : std::nullopt;
}

}  // namespace

void CallClock::add_sample(const ClockSample& sample) {
  const Instant now = sample.reply_time;
  if (sample.is_from_primary || !estimate_time(now)) {
    primary_clock_.add_exchange(to_exchange(sample.request_time, sample.relay_time, now));
  }
  if (sample.is_stepping) {
    if (now - step_notice_time_ > kWideSampleLifetime) {
      step_access_cost_ = get_uncertainty(now);
      if (peer_clock_) peer_clock_->matches_time_before_step = false;
    }
    step_notice_time_ = wide_bounds_time_ = now;
  }
  const bool is_wide = !sample.is_proven || sample.relay_time.get_width() >= kMinWideInterval;
  if (is_wide) wide_sample_time_ = now;
  if (sample.is_from_primary) has_steady_primary_ = !is_wide && !sample.is_stepping;
  update_staggered_step(sample, is_wide);
  const bool completes_step = sample.is_from_primary && !is_wide && completed_step_time_ < pending_step_time_ &&
                              now - pending_step_time_ <= kMinStepInterval;
  if (completes_step) completed_step_time_ = now;
  // A long round trip can hide the step, so the samples of the old time must not wait for a contradiction.
  const bool may_have_stepped = sample.is_from_primary && !is_wide && detect_hidden_step(sample);
  const bool has_outdated_samples =
      (completes_step || may_have_stepped) && now - mesh_clock_.get_step_time() > kMaxStepDelay;
  const SampleRetention retention = has_outdated_samples ? SampleRetention::kDiscard : SampleRetention::kExpire;
  if (const std::optional<TimeBounds> known = mesh_clock_.get_bounds(now);
      known && sample.is_from_primary && now - sample.request_time >= known->get_width() + kMinHoldoverQueueDelay &&
      now - step_notice_time_ > kMinStepInterval)
    queued_sample_time_ = now;
  if (!is_wide) has_precise_sample_ = true;
  // The period starts only when the peer is heard, so that a peer that was offline receives the flag too.
  if (!has_heard_peer_with_precise_time_) {
    missed_step_end_time_ =
        std::max(missed_step_end_time_,
                 now + (has_precise_sample_ && !sample.is_stepping ? kMaxStepPropagationDelay : kMaxStepDelay));
  }
  if (sample.is_proven) {
    // Samples from before a relay's reboot, or a standing queue, remain the best ones for minutes.
    const auto add_to_clock = [&](CallerClock& clock, Instant holdover_time) {
      const bool is_holdover = !has_outdated_samples && now - holdover_time <= kWideSampleLifetime;
      clock.add_sample(sample.request_time, sample.relay_time, now, is_holdover ? SampleRetention::kHold : retention);
    };
    add_to_clock(mesh_clock_, std::max(wide_sample_time_, queued_sample_time_));
    add_to_clock(expiring_clock_, wide_sample_time_);
    // A wide interval may precede a step. Only an offer shows whether the peer would cover the held samples' time.
    if (is_wide && !peer_clock_ && now - queued_sample_time_ <= kWideSampleLifetime) wide_bounds_time_ = now;
  }
  if (const Duration delay = sample.min_one_way_delay - max_local_delay_ / 2; sample.is_proven && delay > 0us) {
    asserted_clock_.add_sample(sample.request_time + delay, sample.relay_time, now - delay, retention);
  }
  if (!mesh_clock_.is_disputed()) asserted_clock_.accept_step();
  // Until a relay takes a shared step, its interval covers both times.
  if (sample.is_from_primary && sample.is_stepping && sample.is_proven && is_wide) pending_step_time_ = now;
  if (mesh_clock_.is_disputed()) wide_bounds_time_ = now;
  // With a precise interval, this relay would have bounded mesh time to about one round trip.
  const std::optional<TimeBounds> bounds = get_bounds(kMeshScale, now);
  if (bounds && sample.is_from_primary && now - step_notice_time_ > kWideSampleLifetime) {
    const MeshTime origin{now.time_since_epoch()};
    offset_before_notice_ = {{bounds->earliest - origin, bounds->latest - origin}, now};
    if (!is_wide) steady_offset_ = offset_before_notice_;
  }
  if (is_wide && (!bounds || bounds->get_width() >= now - sample.request_time + kMinWideInterval)) {
    wide_bounds_time_ = now;
  }
}

// A queue hides the standby's step, so the held samples keep the old time while the peer may have the new one.
void CallClock::update_staggered_step(const ClockSample& sample, bool is_wide) {
  const Instant now = sample.reply_time;
  if (!sample.is_from_primary) {
    if (sample.is_stepping && !is_wide && now - queued_sample_time_ <= kMaxStepDelay) is_step_staggered_ = true;
  } else if (!is_wide) {
    is_step_staggered_ = false;
    wide_primary_clock_ = {};
  } else if (sample.is_proven) {
    wide_primary_clock_.add_exchange(to_exchange(sample.request_time, sample.relay_time, now));
  }
}

// A step that is smaller than the round trip only shifts both bounds of a sample. So does a queue that changes its
// direction, so a shift counts only where a step is to be expected: during a notice, or after the wide intervals.
bool CallClock::detect_hidden_step(const ClockSample& sample) {
  const Instant now = sample.reply_time;
  const bool ends_wide_period = now - std::exchange(precise_primary_time_, now) >= kMaxStepDelay;
  if (!steady_offset_ || (!ends_wide_period && now - step_notice_time_ > kWideSampleLifetime)) return ends_wide_period;
  const OffsetInterval known = steady_offset_->get_offset_at(now);
  const OffsetInterval offset = to_exchange(sample.request_time, sample.relay_time, now).get_offset();
  // A change of the round trip can hide even the shift.
  if (ends_wide_period && std::chrono::abs(offset.get_width() - known.get_width()) >= kMinWideInterval)
    missed_step_end_time_ = now + kShiftLifetime;
  const auto [least, greatest] = std::minmax({offset.min - known.min, offset.max - known.max});
  if (least < kMinShiftDistance && greatest > -kMinShiftDistance) return ends_wide_period;
  shift_distance_ = least > 0us ? least : greatest;
  shift_time_ = now;
  steady_offset_.reset();
  return true;
}

void CallClock::add_application_sample(Instant start_time, const TimeBounds& utc, Instant end_time) {
  application_clock_.add_sample(start_time, utc, end_time);
}

void CallClock::discard_holdover(Instant now) {
  if (now - wide_sample_time_ > kWideSampleLifetime) return;
  mesh_clock_ = asserted_clock_ = CallerClock(StepCoverage::kUntilAccepted);
  offset_before_notice_ = steady_offset_ = std::nullopt;
  wide_bounds_time_ = now;
}

std::optional<TimeBounds> CallClock::get_bounds_before_step(Instant now) const {
  if (!offset_before_notice_ || is_after_step(now) || now - pending_step_time_ > kWideSampleLifetime ||
      now - mesh_clock_.get_step_time() <= kMinStepInterval) {
    return std::nullopt;
  }
  return to_time_bounds(now, offset_before_notice_->get_offset_at(now));
}

std::optional<TimeBounds> CallClock::get_mesh_bounds(Instant local_time) const {
  std::optional<TimeBounds> proven = mesh_clock_.get_bounds(local_time);
  const std::optional<TimeBounds> application_time = application_clock_.get_bounds(local_time);
  if (!proven) return application_time;
  // A peer that reports steps covers both times itself.
  if (peer_clock_ && !peer_clock_->reports_steps) {
    const std::optional<OffsetInterval> offset = wide_primary_clock_.get_interval(local_time);
    const std::optional<TimeBounds> recent = expiring_clock_.get_bounds(local_time);
    if (is_step_staggered_ && offset) {
      proven = to_time_bounds(local_time, *offset);
    } else if (recent && local_time - wide_sample_time_ <= kMinStepInterval) {
      proven = proven->extend_to(*recent);
    }
  }
  const std::optional<TimeBounds> by_backend = intersect_bounds(*proven, asserted_clock_.get_bounds(local_time));
  const std::optional<TimeBounds> by_application = intersect_bounds(*proven, application_time);
  if (!by_backend || !by_application) return by_backend.value_or(by_application.value_or(*proven));
  // If the two assertions contradict each other, either can be the true one.
  return intersect_bounds(*by_backend, by_application).value_or(by_backend->extend_to(*by_application));
}

ClockSavings CallClock::get_savings(Instant now) const {
  const std::optional<TimeBounds> bounds = get_mesh_bounds(now);
  if (!bounds) return {};
  if (const std::optional<TimeBounds> proven = mesh_clock_.get_bounds(now)) {
    return {std::max(bounds->earliest - proven->earliest, 0us), std::max(proven->latest - bounds->latest, 0us)};
  }
  const Duration savings = std::max(estimate_time(now).value_or(*bounds).get_width() - bounds->get_width(), 0us) / 2;
  return {savings, savings};
}

std::optional<TimeBounds> CallClock::estimate_time(Instant local_time) const {
  const std::optional<OffsetInterval> offset = primary_clock_.get_interval(local_time);
  return offset ? std::optional(to_time_bounds(local_time, *offset)) : std::nullopt;
}

std::optional<TimeBounds> CallClock::get_bounds(TimeScaleId scale, Instant local_time) const {
  if (scale == kMeshScale) return get_mesh_bounds(local_time);
  for (const OfferedClock& clock : offered_clocks_) {
    if (clock.scale == scale) return to_time_bounds(local_time, OffsetInterval::from_point(clock.offset));
  }
  return std::nullopt;
}

Duration CallClock::get_uncertainty(Instant now) const {
  return get_bounds(kMeshScale, now).value_or(estimate_time(now).value_or(TimeBounds{})).get_width();
}

std::optional<SendStamp> CallClock::create_stamp(Instant now, Instant offer_time) {
  const std::optional<TimeBounds> bounds = get_bounds(kMeshScale, offer_time);
  if (bounds && (!peer_clock_ || now - peer_clock_->receive_time > kOfferTimeout)) {
    uses_peer_clock_ = false;
    return SendStamp{kMeshScale, bounds->earliest};
  }
  const std::optional<TimeBounds> estimate = estimate_time(offer_time);
  if (!estimate) return std::nullopt;
  const SendStamp mesh_stamp =
      bounds ? SendStamp{kMeshScale, bounds->earliest} : SendStamp{kUnprovenScale, estimate->latest};
  if (!peer_clock_) return mesh_stamp;
  const SendStamp peer_stamp{peer_clock_->scale, peer_clock_->get_earliest_time(offer_time)};
  // The callers learn of a step at different times, so their mesh times cannot be compared until it is over.
  const bool is_stepping = now - step_notice_time_ <= kWideSampleLifetime;
  const bool is_bridging = is_stepping && uses_peer_clock_;
  // The relays' estimate has moved since the offer, so they would misjudge the age of packets on the old time.
  if (!is_bridging && !estimate->widen_by(kMaxEstimateError / 2).contains(peer_stamp.time)) return mesh_stamp;
  if (bounds && peer_clock_->mesh_lead) {
    const Duration gain = peer_stamp.time + *peer_clock_->mesh_lead - mesh_stamp.time;
    const Duration min_gain = uses_peer_clock_ ? 0us : kMinStampGain;
    // A step replaces the samples from before a queue, which lowers the gain of mesh time but not the round trip.
    const Duration access_cost = std::min(bounds->get_width(), estimate->get_width());
    const Duration queue_cost = is_stepping ? std::max(access_cost - step_access_cost_, 0us) : 0us;
    if (gain > -kMaxOfferDelay) peer_clock_cost_ = std::max(-gain, 0us) + queue_cost;
    if (peer_clock_->is_before_step && get_bounds_before_step(now) && gain >= -kClockErrorAllowance)
      peer_clock_->matches_time_before_step = true;
    // Behind a queue, the bound from before the step stays better than any new sample, so the offers continue.
    if (peer_clock_->matches_time_before_step && gain >= kMinWideInterval) wide_bounds_time_ = now;
    // The offers are recent by the relays' estimate and very old by mesh time, so the callers disagree on mesh time.
    const bool is_contradicted = gain <= -kMaxOfferDelay && estimate->earliest - peer_stamp.time < kDeliveryDeadline;
    uses_peer_clock_ = gain > min_gain || is_contradicted || (is_stepping && can_bridge_step(now, min_gain));
  } else {
    uses_peer_clock_ = true;
  }
  return uses_peer_clock_ ? peer_stamp : mesh_stamp;
}

bool CallClock::can_bridge_step(Instant now, Duration margin) const {
  if (!peer_clock_ || (is_after_step(now) && peer_clock_->is_after_step)) return false;
  if (peer_clock_->matches_time_before_step) return true;
  // If only one primary steps, its caller covers both times. That needs no bridge, and lowers the sum of the costs.
  if (mesh_clock_.is_disputed() || has_steady_primary_) return false;
  return peer_clock_cost_ && peer_clock_->return_cost &&
         *peer_clock_cost_ + *peer_clock_->return_cost + 2 * step_access_cost_ + margin <= kMaxBridgedRoundTrip;
}

CallClock::ScaleList CallClock::list_scales() const {
  ScaleList scales{kMeshScale};
  for (const OfferedClock& clock : offered_clocks_) scales.push_back(clock.scale);
  if (auto* entry = std::find(scales.begin(), scales.end(), peer_scale_); entry != scales.end()) {
    std::iter_swap(scales.begin(), entry);
  }
  scales.push_back(kUnprovenScale);
  return scales;
}

std::optional<ClockOffer> CallClock::create_offer(Instant now, Random& random) {
  if (now < next_offer_time_ || now - std::max(wide_bounds_time_, peer_request_time_) > kWideSampleLifetime) {
    return std::nullopt;
  }
  const std::optional<OffsetInterval> relay_offset = primary_clock_.get_interval(now);
  if (!relay_offset) return std::nullopt;
  next_offer_time_ = now + kOfferInterval;
  if (offered_clocks_.empty()) {
    offered_clocks_ = {{to_offered_scale(random()), relay_offset->max}};
  } else if (!relay_offset->widen_by(kMaxOfferedClockError).contains(offered_clocks_.front().offset)) {
    offered_clocks_ = {{to_offered_scale(random()), relay_offset->max}, offered_clocks_.front()};
  }
  const bool reports_shift = shift_time_ > std::max(mesh_clock_.get_step_time(), now - kShiftLifetime);
  const Duration step_distance = reports_shift ? shift_distance_ : mesh_clock_.get_step_distance();
  ClockOffer offer{.scale = offered_clocks_.front().scale,
                   .time = MeshTime{now.time_since_epoch() + offered_clocks_.front().offset},
                   .requests_offer = now - wide_bounds_time_ <= kWideSampleLifetime,
                   .has_stepped_back = step_distance<0us, .has_stepped_forward = step_distance> 0us,
                   .reports_steps = true,
                   .may_have_missed_step = now < missed_step_end_time_,
                   .is_after_step = is_after_step(now)};
  if (const std::optional<TimeBounds> bounds = get_bounds(kMeshScale, now)) offer.latest_mesh_time = bounds->latest;
  if (const std::optional<TimeBounds> bounds = get_bounds_before_step(now); bounds && offer.latest_mesh_time) {
    offer.is_before_step = true;
    offer.latest_mesh_time = std::max(*offer.latest_mesh_time, bounds->latest);
  }
  if (offer.latest_mesh_time) offer.peer_clock_cost = peer_clock_cost_;
  // Covering two times lowers the sum of both callers' costs by their distance, but not the round trip.
  if (const std::optional<TimeBounds> new_time = mesh_clock_.get_bounds_after_step(now);
      new_time && offer.peer_clock_cost && mesh_clock_.is_disputed())
    *offer.peer_clock_cost += std::max(get_uncertainty(now) - new_time->get_width(), 0us);
  if (const OfferedClock& previous = offered_clocks_.back(); offer.peer_clock_cost && previous.scale != offer.scale)
    offer.previous_clock = ClockOffer::Reading{previous.scale, MeshTime{now.time_since_epoch() + previous.offset}};
  return offer;
}

MeshTime CallClock::get_offer_send_time(Instant now, const SendStamp& stamp) const {
  const std::optional<TimeBounds> estimate = estimate_time(now);
  const bool is_disputed = mesh_clock_.is_disputed() && stamp.scale == kMeshScale;
  return is_disputed && estimate ? std::clamp(estimate->earliest, stamp.time, stamp.time + kMaxProvenWidth)
                                 : stamp.time;
}

bool CallClock::is_after_step(Instant now) const {
  return completed_step_time_ > pending_step_time_ && now - completed_step_time_ <= kMaxStepDelay;
}

bool CallClock::has_peer_followed_step(Instant now, const ClockOffer& offer) const {
  const Duration distance = mesh_clock_.get_step_distance();
  if (!offer.reports_steps || (distance < 0us ? offer.has_stepped_back : offer.has_stepped_forward)) return true;
  if (offer.is_after_step && is_after_step(now)) return true;
  // A peer that joined after the step has seen none. Across a large step, the offer's age shows which time it has.
  // Across a small one, it can only refute that the peer has the new time.
  if (std::chrono::abs(distance) < kMaxProvenOfferDelay && !offer.may_have_missed_step) return false;
  const std::optional<TimeBounds> bounds = mesh_clock_.get_bounds_after_step(now);
  if (!bounds || !offer.latest_mesh_time) return false;
  const Duration age = bounds->latest + kMinWideInterval - *offer.latest_mesh_time;
  return age >= 0us && age < kMaxProvenOfferDelay;
}

void CallClock::receive_offer(Instant now, const ClockOffer& offer) {
  if (offer.scale == kMeshScale || offer.scale == kUnprovenScale) return;
  if (has_peer_followed_step(now, offer)) mesh_clock_.accept_step();
  if (offer.requests_offer) peer_request_time_ = now;
  const bool is_new_clock = !peer_clock_ || peer_clock_->scale != offer.scale;
  // A peer that has just joined has missed the earlier offers.
  if (is_new_clock) next_offer_time_ = now;
  if (peer_clock_ && offer.previous_clock && offer.previous_clock->scale == peer_clock_->scale) {
    peer_clock_->scale = offer.scale;
    peer_clock_->min_offset += offer.time - offer.previous_clock->time;
    if (!is_in_clock_range(peer_clock_->min_offset)) peer_clock_.reset();
  }
  // While both callers have the mesh time from before a step, it proves a part of the offer's delay.
  MeshTime earliest_time = offer.time;
  if (offer.is_before_step && offer.latest_mesh_time) {
    if (const std::optional<TimeBounds> bounds = get_bounds_before_step(now)) {
      const Duration min_delay = bounds->earliest - *offer.latest_mesh_time;
      if (min_delay > 0us && min_delay < kMaxProvenOfferDelay) earliest_time += min_delay;
    }
  }
  // The offer with the least unproven delay gives the best bound.
  if (!peer_clock_ || peer_clock_->scale != offer.scale || earliest_time > peer_clock_->get_earliest_time(now)) {
    if (!peer_clock_ || peer_clock_->scale != offer.scale) peer_clock_ = PeerClock{offer.scale};
    peer_clock_->min_offset = earliest_time.time_since_epoch() - now.time_since_epoch();
    peer_clock_->min_offset_time = now;
  }
  peer_clock_->mesh_lead = offer.latest_mesh_time ? std::optional(*offer.latest_mesh_time - offer.time) : std::nullopt;
  peer_clock_->receive_time = now;
  peer_clock_->return_cost = offer.peer_clock_cost;
  peer_clock_->is_before_step = offer.is_before_step;
  peer_clock_->is_after_step = offer.is_after_step;
  peer_clock_->reports_steps = offer.reports_steps;
}

MeshTime CallClock::PeerClock::get_earliest_time(Instant local_time) const {
  // Both clocks drift.
  return MeshTime{local_time.time_since_epoch() + min_offset - 2 * get_max_drift(local_time - min_offset_time)};
}

}  // namespace wovenline
