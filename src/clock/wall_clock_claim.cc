#include "clock/wall_clock_claim.h"

#include <utility>

namespace wovenline {
namespace {

// Two fast exchanges on one route differ by less.
constexpr Duration kDelayTolerance = 5ms;
// The sum of the error bounds of two well synchronized kernels.
constexpr Duration kUsualWallClockError = 5ms;
// Wall clocks that are this close to a baseline have reproduced it.
constexpr Duration kBaselineTolerance = 2ms;

bool is_same_route(Duration earlier_round_trip_time, Duration round_trip_time) {
  return std::chrono::abs(round_trip_time - earlier_round_trip_time) <=
         4 * kDelayTolerance + earlier_round_trip_time / 10;
}

// Whether, at the reported offset, one of the two delays or their difference equals that of baseline.
bool matches_route_change(const LinkDelays& baseline, const OffsetInterval& reported, const OffsetInterval& measured) {
  const Duration incoming_offset = measured.min + baseline.incoming;
  const Duration outgoing_offset = measured.max - baseline.outgoing;
  const OffsetInterval tolerated = reported.widen_by(baseline.excess_error + kDelayTolerance);
  return reported.overlaps(measured) && (tolerated.contains(incoming_offset) || tolerated.contains(outgoing_offset) ||
                                         tolerated.contains(incoming_offset + (outgoing_offset - incoming_offset) / 2));
}

}  // namespace

// A standstill stops the wall clock too, so the reports do not show it. It moves the samples and keeps their width.
void WallClockClaim::add_exchange(const ClockExchange& exchange, const OffsetBounds& bounds) {
  const Instant now = exchange.reply_time;
  const OffsetInterval sample = exchange.get_sample();
  last_round_trip_time_ = sample.get_width();
  if (std::chrono::abs(sample.get_width() - bounds.get_min_round_trip_time()) > kDelayTolerance) return;
  const std::optional<RelativeInterval> previous = std::exchange(fast_sample_, RelativeInterval{sample, now});
  if (!previous || !last_report_ ||
      std::chrono::abs(sample.get_width() - previous->offset.get_width()) > 2 * kDelayTolerance) {
    return;
  }
  if (std::chrono::abs(previous->get_offset_at(now).get_displacement_to(sample)) <= 2 * kDelayTolerance) return;
  const Duration distance = sample.get_midpoint() - previous->offset.get_midpoint();
  if (accepted_) accepted_->offset = accepted_->offset.extend_to(accepted_->offset.shift_by(distance));
  const OffsetInterval standstill = OffsetInterval::from_point(-distance).widen_by(kDelayTolerance);
  const OffsetInterval step_sum = steps_.get_sum(now);
  // Only a later step corrects a standstill, so an earlier one of the same size must not cancel.
  const bool has_earlier_step = !step_sum.contains(standstill_sum_) && steps_.get_step_time() <= previous->time;
  if (has_earlier_step && (step_sum + standstill).contains(0us)) return;
  steps_.add_step(now, standstill);
  standstill_sum_ -= distance;
}

void WallClockClaim::add_report(Instant now, const RelativeInterval& reported, const OffsetInterval& earlier_step,
                                const OffsetInterval& measured) {
  const OffsetInterval offset = reported.get_offset_at(now);
  if (!last_report_) {
    steps_.add_step(now, earlier_step);
    first_report_time_ = now;
  }
  const OffsetInterval expected = last_report_.value_or(reported).get_offset_at(now);
  // A step fits within a report that has widened, as in a partition, so only the end that took it has seen it.
  // So does one that exceeds the error bounds of one kernel, but not those of both.
  const bool may_hide_step =
      is_narrower(offset.widen_by(kDelayTolerance), expected) || !expected.contains(offset.get_midpoint());
  if (expected.overlaps(offset) && may_hide_step && steps_.get_sum(now) == OffsetInterval{} &&
      !earlier_step.contains(0us)) {
    steps_.add_step(now, earlier_step);
  }
  steps_.compare_offsets(now, expected, offset);
  if (!last_report_ || !last_report_->supersedes(offset, now)) last_report_ = reported;
  if (accepted_ && !accepted_->get_offset_at(now).overlaps(measured)) accepted_.reset();
  if (baseline_ && now > baseline_->expiry_time) baseline_.reset();

  const std::optional<OffsetInterval> claim =
      baseline_ ? cover_baseline(baseline_->delays, offset, measured) : cover_steps(now, offset, measured);
  if (steps_.get_sum(now) == OffsetInterval{}) standstill_sum_ = {};
  is_report_contradicted_ =
      !claim || !claim->overlaps(offset) || claim->get_width() > offset.get_width() + 2 * kDelayTolerance;
  is_explained_by_route_change_ = baseline_ && matches_route_change(baseline_->delays, offset, measured);
  if (claim && (!accepted_ || !has_history(now) || !accepted_->supersedes(*claim, now))) accepted_ = {*claim, now};
}

// A step that both ends take cancels, whatever the time between the two. Until then, either time can be the true one.
std::optional<OffsetInterval> WallClockClaim::cover_steps(Instant now, const OffsetInterval& reported,
                                                          const OffsetInterval& measured) {
  const OffsetInterval step_sum = steps_.get_sum(now);
  std::optional<OffsetInterval> claim;
  const auto cover_if_possible = [&](const OffsetInterval& offset) {
    if (offset.overlaps(measured)) claim = claim.value_or(offset).extend_to(offset);
  };
  cover_if_possible(reported - step_sum);
  // Of a step and a standstill, either can be the only fault.
  const bool has_standstill = standstill_sum_ != 0us && step_sum != OffsetInterval{};
  if (has_standstill && !step_sum.contains(standstill_sum_)) {
    cover_if_possible(reported.shift_by(-standstill_sum_));
    cover_if_possible(reported.shift_by(standstill_sum_) - step_sum);
  }
  if (claim) return reported.overlaps(measured) || has_standstill ? claim->extend_to(reported) : *claim;
  if (!reported.overlaps(measured)) return std::nullopt;
  steps_ = {};
  return reported;
}

std::optional<OffsetInterval> WallClockClaim::cover_baseline(const LinkDelays& delays, const OffsetInterval& reported,
                                                             const OffsetInterval& measured) {
  // The time before a step was not confirmed either.
  steps_ = {};
  const Duration round_trip_time = delays.incoming + delays.outgoing;
  // measured keeps the width of an earlier, shorter route.
  if (!is_same_route(round_trip_time, measured.get_width()) || !is_same_route(round_trip_time, last_round_trip_time_) ||
      !reported.overlaps(measured)) {
    return std::nullopt;
  }
  // The offsets at which the incoming delay, and the outgoing delay, would be unchanged.
  const auto [min, max] = std::minmax({measured.min + delays.incoming, measured.max - delays.outgoing});
  // Opposite changes of the delays can hide any part of an error, so a contradiction does not bound that error.
  if (max - min > 2 * kDelayTolerance ||
      !reported.overlaps(OffsetInterval{min, max}.widen_by(delays.excess_error + kDelayTolerance))) {
    return std::nullopt;
  }
  const Duration disagreement =
      std::max({reported.min - min - delays.excess_error, max - reported.max - delays.excess_error, 0us});
  // Jitter hides a part of a small error.
  const OffsetInterval claim = reported.widen_by(2 * disagreement);
  if (disagreement <= kBaselineTolerance && reported.get_width() <= 2 * (kUsualWallClockError + delays.excess_error))
    baseline_.reset();
  return claim;
}

std::optional<LinkBaseline> WallClockClaim::create_baseline(const OffsetBounds& bounds,
                                                            const std::optional<OffsetInterval>& current_route) const {
  if (baseline_ || !accepted_) return baseline_;
  std::optional<OffsetInterval> measured = bounds.get_interval(accepted_->time);
  if (!measured) return std::nullopt;
  // The bounds of a shorter route outlast it by many minutes.
  if (current_route && !is_same_route(measured->get_width(), current_route->get_width())) measured = current_route;
  const Duration offset = accepted_->offset.get_midpoint();
  const Duration excess_error = std::max(accepted_->offset.get_width() / 2 - kUsualWallClockError, 0us);
  return LinkBaseline{{offset - measured->min, measured->max - offset, excess_error},
                      accepted_->time + kWallClockDistrustTime};
}

}  // namespace wovenline
