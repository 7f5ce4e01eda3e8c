#include "clock/offset_bounds.h"

#include <utility>

namespace wovenline {
namespace {

// Jitter changes a bound by about this much, so a shorter standstill is not told apart from it.
constexpr Duration kJitterTolerance = 2ms;
// The first exchanges of a link are often delayed, and a new call waits for better ones.
constexpr Duration kInitialPeriod = 1s;
// Two exchanges of a trunk, or three of a caller's primary link.
constexpr Duration kMinStableTime = 700ms;
// Fewer samples underestimate the jitter, unless half as many consecutive ones agree.
constexpr size_t kMinStableSampleCount = 8;
// The samples that must precede and equal a shifted one whose reference was not stable.
constexpr size_t kShiftRepeatCount = 2;

}  // namespace

void OffsetBounds::add_exchange(const ClockExchange& exchange) {
  const Instant now = exchange.reply_time;
  const OffsetInterval sample = exchange.get_sample();
  if (!bounds_) {
    if (sample.get_width() < 0us) return;
    bounds_ = {sample, now};
    min_round_trip_time_ = sample.get_width();
    start_time_ = now;
    return;
  }
  const OffsetInterval previous = bounds_->get_offset_at(now);
  update_round_trip_time(exchange, previous);
  OffsetInterval possible = cover_hidden_move(previous, sample);
  shift_reference_.reset();
  if (const std::optional<RecentSample> reference = find_shift_reference(now, sample)) {
    shift_reference_ = {reference->sample, reference->time};
    const Duration shift = sample.get_midpoint() - reference->sample.get_midpoint();
    const OffsetInterval moved = reference->bounds.shift_by(shift);
    // Jitter hides a part of the shift.
    possible = possible.extend_to(moved.shift_by((shift > 0us ? kMoveTolerance : -kMoveTolerance) / 2));
  }
  OffsetInterval next = possible.overlaps(sample) ? possible.intersect_with(sample) : sample;
  // With jitter, the least delays of the two directions come from different exchanges, and add up to slightly less.
  if (next.get_width() < min_round_trip_time_ - std::min(min_round_trip_time_ / 8, 2 * kJitterTolerance)) {
    next.min = std::max(std::min(next.min, sample.max - min_round_trip_time_), sample.min);
    next.max = std::max(next.max, sample.min + min_round_trip_time_);
  }
  if (next.min < previous.min - kJitterTolerance || next.max > previous.max + kJitterTolerance) {
    // A remote standstill ended before the request arrived, and a local one before the reply did.
    record_move(now, next.min < previous.min ? std::min(exchange.request_time + sample.get_width(), now) : now);
  }
  bounds_ = {next, now};
  record_sample(now, sample, next);
}

void OffsetBounds::record_sample(Instant now, const OffsetInterval& sample, const OffsetInterval& bounds) {
  const Duration distance = sample_count_ > 0 ? sample.get_distance_to(recent_samples_.front().sample) : 24h;
  if (sample_count_ > 0) recent_distances_.at(sample_count_ % recent_distances_.size()) = distance;
  if (distance > kMoveTolerance) stable_start_ = {now, sample_count_};
  const auto [start_time, start_count] = stable_start_;
  const bool is_stable =
      (sample_count_ >= kMinStableSampleCount || sample_count_ - start_count >= kMinStableSampleCount / 2) &&
      now - start_time >= kMinStableTime;
  std::shift_right(recent_samples_.begin(), recent_samples_.end(), 1);
  recent_samples_.front() = {sample, now, bounds, find_variation(), is_stable};
  ++sample_count_;
}

// A change of the route, or a standstill, gives up to three long distances.
OffsetBounds::Variation OffsetBounds::find_variation() const {
  auto distances = recent_distances_;
  std::ranges::sort(distances, std::greater{});
  return {distances.at(std::min(sample_count_, distances.size()) * 3 / 8), distances[3]};
}

void OffsetBounds::cover_move(Instant now, const OffsetInterval& move) {
  if (!bounds_ || move == OffsetInterval{}) return;
  record_move(now, now);
  bounds_->offset = bounds_->offset + move;
}

void OffsetBounds::record_move(Instant now, Instant move_time) {
  if (bounds_ && now - move_time_ >= kExchangeLifetime) bounds_before_move_ = *bounds_;
  move_time_ = move_time;
}

// After a delay has grown, a moved sample can still contain the bounds. The last exchanges may span the move, so the
// reference is any three consecutive ones before them.
OffsetInterval OffsetBounds::cover_hidden_move(OffsetInterval bounds, const OffsetInterval& sample) const {
  constexpr size_t kReferenceCount = 3;
  const std::span known = get_recent_samples();
  for (size_t index = 1; index + kReferenceCount <= known.size(); ++index) {
    OffsetInterval best = known[index].sample;
    OffsetInterval worst = best;
    for (const RecentSample& recent : known.subspan(index, kReferenceCount)) {
      best = best.intersect_with(recent.sample);
      worst = worst.extend_to(recent.sample);
    }
    const Duration move = best.get_displacement_to(sample);
    // Queues that vary in both directions often imitate a move.
    const Duration jitter = std::max(worst.get_width() - best.get_width(), 2 * known[index].variation.long_distance);
    if (std::chrono::abs(move) <= kMoveTolerance + jitter) continue;
    const OffsetInterval extended = bounds.extend_to(known[index].bounds.shift_by(move));
    // A move that the bounds already cover must not count again.
    if (extended.get_width() > bounds.get_width() + kMoveTolerance) bounds = extended;
  }
  return bounds;
}

// Queues rarely change by opposite amounts after a stable time, so this test needs no allowance for their usual size.
std::optional<OffsetBounds::RecentSample> OffsetBounds::find_shift_reference(Instant now,
                                                                             const OffsetInterval& sample) const {
  const auto is_shifted = [&](const RecentSample& reference, Duration tolerance) {
    const Duration threshold = std::max(kJitterFactor * reference.variation.usual_distance, kMoveTolerance) +
                               get_max_relative_drift(now - reference.time);
    return std::chrono::abs(sample.get_width() - reference.sample.get_width()) <= tolerance &&
           std::chrono::abs(sample.get_midpoint() - reference.sample.get_midpoint()) > threshold;
  };
  const std::span known = get_recent_samples();
  for (const RecentSample& reference : known) {
    if (reference.is_stable && is_shifted(reference, kMoveTolerance)) return reference;
  }
  // Just after a change of the round trip, one sample must serve. Queues that have begun to vary rarely repeat their
  // delays within little more than the earlier jitter.
  if (sample_count_ < kMinStableSampleCount) return std::nullopt;
  const Duration jitter = known.back().variation.usual_distance;
  const Duration tolerance = std::min(kMoveTolerance / 2 + 2 * jitter, kMoveTolerance);
  const auto equals_sample = [&](const RecentSample& recent) {
    return recent.sample.get_distance_to(sample) <= tolerance;
  };
  if (jitter > kMoveTolerance / 2 || !std::ranges::all_of(known.first(kShiftRepeatCount), equals_sample))
    return std::nullopt;
  for (size_t index = kShiftRepeatCount; index < known.size(); ++index) {
    RecentSample reference = known[index];
    if (is_shifted(reference, tolerance)) return reference;
    // The next request left at about the time at which this reply arrived.
    reference.sample.max = known[index - 1].sample.max;
    if (is_shifted(reference, tolerance)) return reference;
  }
  return std::nullopt;
}

// A standstill of the local clock shortens the round trip that contains it, and improves only the lower bound.
void OffsetBounds::update_round_trip_time(const ClockExchange& exchange, const OffsetInterval& previous) {
  const OffsetInterval sample = exchange.get_sample();
  // The least round trip follows a longer route as fast as drift widens one bound.
  const Duration known = min_round_trip_time_ + get_max_relative_drift(exchange.reply_time - bounds_->time);
  const bool is_independent = exchange.request_time >= independent_exchange_.reply_time;
  Duration plausible = known - kJitterTolerance;
  // A shorter route improves the upper bound by about half of its gain.
  if (is_independent || !needs_confirmation_) plausible -= 3 * std::max(previous.max - sample.max, 0us);
  if (is_independent)
    plausible = std::min(plausible, independent_exchange_.get_sample().get_width() - kJitterTolerance);
  if (exchange.request_time - start_time_ < kInitialPeriod) plausible = 0us;
  const bool needed_confirmation =
      std::exchange(needs_confirmation_, sample.get_width() < plausible - kJitterTolerance);
  // Probes can follow each other within a round trip, and then none would be independent of its predecessor.
  if (is_independent || (needs_confirmation_ && !needed_confirmation)) independent_exchange_ = exchange;
  min_round_trip_time_ = std::clamp(sample.get_width(), std::max(plausible, 0us), known);
}

std::optional<OffsetInterval> OffsetBounds::get_recent_interval() const {
  std::optional<OffsetInterval> interval;
  for (const RecentSample& recent : get_recent_samples())
    interval = interval.value_or(recent.sample).intersect_with(recent.sample);
  return interval;
}

Duration OffsetBounds::get_recent_move(Instant now, Duration max_age) const {
  if (!bounds_ || now - move_time_ >= max_age) return {};
  return bounds_before_move_.get_offset_at(now).get_displacement_to(bounds_->get_offset_at(now));
}

}  // namespace wovenline
