#include "clock/caller_clock.h"

namespace wovenline {
namespace {

// After mesh time has moved, the other caller may stamp packets on the old scale until its own next sample, which is at
// most a second and a round trip away.
constexpr Duration kTransitionDuration = 1500ms;
// Past this move, a packet stamped on the other scale appears late or from the future, and is dropped either way.
constexpr Duration kMaxTransitionDistance = 2s;

}  // namespace

void CallerClock::add_sample(Instant request_time, const TimeBounds& relay_time, Instant reply_time,
                             SampleRetention retention) {
  if (relay_time.earliest > relay_time.latest || !is_in_clock_range(relay_time.earliest.time_since_epoch()) ||
      !is_in_clock_range(relay_time.latest.time_since_epoch())) {
    return;
  }
  const std::optional<OffsetInterval> old_offset = get_offset(reply_time);
  std::optional<OffsetInterval> old_samples = filter_.get_interval(reply_time);
  if (retention == SampleRetention::kDiscard) filter_ = {};
  filter_.add_exchange(to_exchange(request_time, relay_time, reply_time), retention == SampleRetention::kHold);
  const std::optional<OffsetInterval> new_samples = filter_.get_interval(reply_time);
  if (!old_offset || !old_samples || !new_samples) return;
  if (discarded_offset_ && reply_time - discarded_offset_->time > OffsetFilter::kWindow) discarded_offset_.reset();
  if (retention == SampleRetention::kDiscard && !discarded_offset_) discarded_offset_ = {*old_samples, reply_time};
  if (discarded_offset_ && !discarded_offset_->get_offset_at(reply_time).overlaps(*new_samples)) {
    old_samples = discarded_offset_->get_offset_at(reply_time);
    discarded_offset_.reset();
  }
  const DriftingInterval original = original_offset_.value_or(DriftingInterval{*old_samples, reply_time});
  const bool is_disputed = coverage_ == StepCoverage::kUntilAccepted &&
                           !original.get_offset_at(reply_time).overlaps(*new_samples) &&
                           std::chrono::abs(new_samples->min - original.offset.min) <= kMaxTransitionDistance;
  original_offset_ = is_disputed ? std::optional(original) : std::nullopt;
  if (old_samples->overlaps(*new_samples)) {
    if (retention != SampleRetention::kDiscard) return;
  } else {
    step_time_ = reply_time;
    step_distance_ =
        new_samples->min > old_samples->max ? new_samples->min - old_samples->max : new_samples->max - old_samples->min;
  }
  const bool is_near = std::chrono::abs(new_samples->min - old_offset->min) <= kMaxTransitionDistance;
  previous_offset_ = old_offset->widen_by(2 * get_max_drift(kTransitionDuration));
  transition_end_time_ = is_near ? reply_time + kTransitionDuration : kDistantPast;
}

std::optional<OffsetInterval> CallerClock::get_offset(Instant local_time) const {
  std::optional<OffsetInterval> offset = filter_.get_interval(local_time);
  if (offset && original_offset_) offset = offset->extend_to(original_offset_->get_offset_at(local_time));
  if (!offset || local_time >= transition_end_time_) return offset;
  return offset->extend_to(previous_offset_);
}

std::optional<TimeBounds> CallerClock::get_bounds(Instant local_time) const {
  const std::optional<OffsetInterval> offset = get_offset(local_time);
  return offset ? std::optional(to_time_bounds(local_time, *offset)) : std::nullopt;
}

std::optional<TimeBounds> CallerClock::get_bounds_after_step(Instant local_time) const {
  const std::optional<OffsetInterval> offset = filter_.get_interval(local_time);
  return offset ? std::optional(to_time_bounds(local_time, *offset)) : std::nullopt;
}

}  // namespace wovenline
