#include "clock/wall_clock_claim.h"

#include <span>
#include <utility>

namespace wovenline {
namespace {

// Two fast exchanges on one route differ by less.
constexpr Duration kDelayTolerance = 5ms;
// The sum of the error bounds of two well synchronized kernels.
constexpr Duration kUsualWallClockError = 5ms;
// Wall clocks that are this close to a baseline have reproduced it.
constexpr Duration kBaselineTolerance = 2ms;
// Of two kernels with chrony's default polling. A wider report may cover a true and a false time.
constexpr Duration kMaxKernelError = 35ms;
constexpr size_t kMinDistanceCount = 5;
constexpr size_t kMinRepeatCount = 3;

bool is_same_route(Duration earlier_round_trip_time, Duration round_trip_time) {
  return std::chrono::abs(round_trip_time - earlier_round_trip_time) <=
         4 * kDelayTolerance + earlier_round_trip_time / 10;
}

// The offsets at which the incoming delay, and the outgoing delay, would be unchanged.
OffsetInterval get_unchanged_offsets(const LinkDelays& baseline, const OffsetInterval& measured) {
  const auto [min, max] = std::minmax({measured.min + baseline.incoming, measured.max - baseline.outgoing});
  return {min, max};
}

// Whether, at the reported offset, one of the two delays or their difference equals that of baseline.
bool matches_route_change(const LinkDelays& baseline, const OffsetInterval& reported, const OffsetInterval& measured) {
  const OffsetInterval unchanged = get_unchanged_offsets(baseline, measured);
  const OffsetInterval tolerated = reported.widen_by(baseline.excess_error + kDelayTolerance);
  return reported.overlaps(measured) && (tolerated.contains(unchanged.min) || tolerated.contains(unchanged.max) ||
                                         tolerated.contains(unchanged.get_midpoint()));
}

}  // namespace

// A standstill stops the wall clock too, so the reports do not show it. It moves the samples and keeps their width.
void WallClockClaim::add_exchange(const ClockExchange& exchange, const OffsetBounds& bounds) {
  const Instant now = exchange.reply_time;
  const OffsetInterval sample = exchange.get_sample();
  const std::optional<OffsetInterval> last_sample = std::exchange(last_sample_, sample);
  const Duration distance = last_sample ? last_sample->get_distance_to(sample) : 24h;
  if (last_sample) recent_distances_.at(distance_count_++ % recent_distances_.size()) = distance;
  has_recent_move_ = bounds.needs_confirmation() || bounds.get_recent_move(now, kExchangeLifetime) != 0us;
  shifted_sample_count_ = sample.get_distance_to(standstill_sample_) <= kMoveTolerance ? shifted_sample_count_ + 1 : 0;
  const std::optional<Duration> jitter = find_jitter();
  const Duration tolerance = kDelayTolerance + std::min(jitter.value_or(0us), 2 * kDelayTolerance);
  repeat_count_ = distance <= kDelayTolerance + tolerance ? repeat_count_ + 1 : 0;
  if (bounds.get_shift_reference() && last_report_) record_shift(now, *bounds.get_shift_reference(), sample);
  const bool is_fast = std::chrono::abs(sample.get_width() - bounds.get_min_round_trip_time()) <= tolerance;
  if (!is_fast && jitter > 2 * kDelayTolerance) return;
  const auto has_same_width = [&](const std::optional<RelativeInterval>& reference) {
    return reference && std::chrono::abs(sample.get_width() - reference->offset.get_width()) <= 2 * kDelayTolerance;
  };
  auto& [fast, repeated] = references_;
  const std::optional<RelativeInterval> reference =
      has_same_width(fast) && (is_fast || !has_same_width(repeated)) ? fast : repeated;
  const bool is_comparable = has_same_width(reference);
  if (reference && is_comparable && last_report_ &&
      std::chrono::abs(reference->get_offset_at(now).get_displacement_to(sample)) > 2 * kDelayTolerance) {
    if (!jitter) return;
    // With jitter, even the least round trip so far includes a queue, which can be in either direction.
    if (std::chrono::abs(sample.get_midpoint() - reference->offset.get_midpoint()) > kJitterFactor * *jitter) {
      if (needs_repetition(now, sample.get_midpoint() - reference->offset.get_midpoint())) return;
      record_standstill(now, *reference, sample);
    }
  }
  // The exchanges that span a standstill repeat each other too, but not as often.
  if (is_fast || is_comparable || repeat_count_ >= kMinRepeatCount) (is_fast ? fast : repeated) = {sample, now};
  // The delays of that reference have ended. A later queue of its size can be in the other direction.
  if (is_fast && repeat_count_ >= kMinRepeatCount) repeated.reset();
}

// The median distance between consecutive samples, so that a delayed probe or a change of the route does not count.
std::optional<Duration> WallClockClaim::find_jitter() const {
  if (distance_count_ < kMinDistanceCount) return std::nullopt;
  auto distances = recent_distances_;
  const std::span known = std::span(distances).first(std::min(distance_count_, distances.size()));
  std::ranges::sort(known);
  return known[known.size() / 2];
}

void WallClockClaim::record_shift(Instant now, RelativeInterval reference, const OffsetInterval& sample) {
  for (const auto& [time, distance] : recent_standstills_) {
    if (time > reference.time) reference.offset = reference.offset.shift_by(distance);
  }
  const Duration shift = sample.get_midpoint() - reference.offset.get_midpoint();
  if (std::chrono::abs(shift) > kMoveTolerance && !needs_repetition(now, shift))
    record_standstill(now, reference, sample);
}

bool WallClockClaim::needs_repetition(Instant now, Duration shift) const {
  const OffsetInterval step_sum = steps_.get_sum(now);
  return repeat_count_ == 0 && !step_sum.contains(0us) && step_sum.widen_by(kDelayTolerance).contains(shift);
}

void WallClockClaim::record_standstill(Instant now, const RelativeInterval& previous, const OffsetInterval& sample) {
  standstill_time_ = now;
  standstill_sample_ = sample;
  shifted_sample_count_ = 0;
  end_confirmed_baseline(now);
  const Duration distance = sample.get_midpoint() - previous.offset.get_midpoint();
  for (std::optional<RelativeInterval>& reference : references_) {
    // A later one may include a part of the standstill.
    if (reference && reference->time > previous.time) reference.reset();
    if (reference) reference->offset = reference->offset.shift_by(distance);
  }
  std::shift_right(recent_standstills_.begin(), recent_standstills_.end(), 1);
  recent_standstills_.front() = {now, distance};
  if (accepted_)
    accepted_->offset = accepted_->offset.extend_to(accepted_->offset.shift_by(distance).widen_by(kDelayTolerance));
  const OffsetInterval standstill = OffsetInterval::from_point(-distance).widen_by(kDelayTolerance);
  const OffsetInterval step_sum = steps_.get_sum(now);
  // Only a later step corrects a standstill, so an earlier one of the same size must not cancel.
  const bool has_earlier_step = !step_sum.contains(standstill_sum_) && steps_.get_step_time() <= previous.time;
  // No route imitates one that causality proves. Any of the shifts before and after it may add to it.
  has_proven_standstill_ = (has_proven_standstill_ && standstill_range_ != OffsetInterval{}) ||
                           !previous.get_offset_at(now).overlaps(sample);
  if (has_proven_standstill_) standstill_range_ = standstill_range_.extend_to(standstill_range_.shift_by(distance));
  if (has_earlier_step && (step_sum + standstill).contains(0us)) {
    deferred_standstill_ = distance;
  } else if (last_report_) {
    add_standstill(now, distance, last_report_->get_offset_at(now));
  }
}

void WallClockClaim::add_standstill(Instant now, Duration distance, const OffsetInterval& reported) {
  if (steps_.get_sum(now) == OffsetInterval{}) has_only_queue_shifts_ = true;
  steps_.add_step(now, OffsetInterval::from_point(-distance).widen_by(kDelayTolerance), reported);
  standstill_sum_ -= distance;
  standstill_range_ = standstill_range_.extend_to(OffsetInterval::from_point(distance));
}

void WallClockClaim::end_confirmed_baseline(Instant now) {
  if (confirmed_offset_ && last_report_) {
    const OffsetInterval confirmed = confirmed_offset_->get_offset_at(now);
    const OffsetInterval reported = last_report_->get_offset_at(now);
    if (reported.overlaps(confirmed) && is_narrower(reported, confirmed.widen_by(kMaxKernelError))) {
      // The midpoint of that report can be a false time.
      if (baseline_ && has_baseline_route(baseline_->delays)) {
        stable_delays_ = baseline_->delays;
        stable_delays_->excess_error += kUsualWallClockError;
      }
      baseline_.reset();
    }
  }
  confirmed_offset_.reset();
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
    steps_.add_step(now, earlier_step, std::min(offset, expected + earlier_step, is_narrower));
    // Otherwise the step would count again when the report narrows.
    if (is_narrower(expected + earlier_step, offset)) last_report_ = {expected + earlier_step, now};
  }
  steps_.compare_offsets(now, expected, offset);
  if (deferred_standstill_ != 0us && steps_.get_sum(now) == OffsetInterval{}) {
    const Duration distance = std::exchange(deferred_standstill_, 0us);
    standstill_sum_ = {};
    if (!expected.overlaps(offset)) add_standstill(now, distance, offset);
  }
  if (!expected.overlaps(offset) || !earlier_step.contains(0us)) {
    step_time_ = now;
    if (!expected.overlaps(offset)) end_confirmed_baseline(now);
    confirmed_offset_.reset();
  }
  if (!last_report_ || !last_report_->supersedes(offset, now)) last_report_ = reported;
  if (accepted_ && !accepted_->get_offset_at(now).overlaps(measured)) accepted_.reset();
  if (baseline_ && now > baseline_->expiry_time) baseline_.reset();
  // A route can also return by changes of one delay at a time, which are no standstills.
  if (standstill_sum_ != 0us && steps_.get_sum(now).contains(standstill_sum_) && repeat_count_ >= kMinRepeatCount &&
      (has_delays(stable_delays_, offset) || has_delays(fastest_delays_, offset)))
    steps_ = {};
  if (steps_.get_sum(now) == OffsetInterval{}) compare_delays(now, offset, measured);

  const std::optional<OffsetInterval> claim =
      baseline_ ? cover_baseline(now, baseline_->delays, offset, measured) : cover_steps(now, offset, measured);
  if (steps_.get_sum(now) == OffsetInterval{}) {
    standstill_sum_ = {};
    standstill_range_ = {};
  }
  // A report that is wide enough to include the correction of a standstill does not disagree with it.
  const bool may_be_corrected = standstill_sum_ != 0us && steps_.get_sum(now).contains(0us);
  is_report_contradicted_ = !claim || !claim->overlaps(offset) ||
                            (claim->get_width() > offset.get_width() + 2 * kDelayTolerance && !may_be_corrected);
  has_only_queue_shifts_ =
      has_only_queue_shifts_ && standstill_sum_ != 0us && step_time_ != now && may_be_queued(offset);
  is_explained_by_route_change_ = baseline_ && matches_route_change(baseline_->delays, offset, measured);
  covers_last_report_ = steps_.get_sum(now) != OffsetInterval{} && last_report_->get_offset_at(now).overlaps(measured);
  if (claim && (!accepted_ || !has_history(now) || !accepted_->supersedes(*claim, now))) accepted_ = {*claim, now};
}

// Each step and standstill adds its tolerance to their sum, which can then cancel although one of them is uncorrected.
// The delays by the reports do not depend on that sum.
void WallClockClaim::compare_delays(Instant now, const OffsetInterval& reported, const OffsetInterval& measured) {
  const std::optional<Duration> jitter = find_jitter();
  const bool is_unconfirmed =
      baseline_ && !(confirmed_offset_ && confirmed_offset_->get_offset_at(now).overlaps(reported));
  if (is_unconfirmed) stable_delays_ = fastest_delays_ = std::nullopt;
  if (is_unconfirmed || !last_sample_ || !jitter) return;
  if (!baseline_ && stable_delays_ && now - step_time_ < kExchangeLifetime && has_baseline_route(*stable_delays_)) {
    const OffsetInterval unchanged =
        OffsetInterval::from_point(get_unchanged_offsets(*stable_delays_, *last_sample_).get_midpoint())
            .widen_by(stable_delays_->excess_error);
    const Duration error = unchanged.get_displacement_to(reported);
    if (unchanged.overlaps(measured) &&
        std::chrono::abs(error) > kDelayTolerance + std::max(kDelayTolerance, *jitter)) {
      steps_.add_step(now, OffsetInterval::from_point(error).widen_by(kDelayTolerance), reported);
      standstill_sum_ = {};
      standstill_range_ = {};
      accepted_.reset();
      return;
    }
  }
  if (repeat_count_ < kMinRepeatCount || !last_report_) return;
  // A report that has widened covers two times, so its midpoint is neither.
  const OffsetInterval narrowest = last_report_->get_offset_at(now);
  const OffsetInterval report = is_narrower(narrowest.widen_by(kMaxKernelError), reported) ? narrowest : reported;
  const Duration offset = report.get_midpoint();
  stable_delays_ = {offset - last_sample_->min, last_sample_->max - offset, report.get_width() / 2};
  if (!fastest_delays_ ||
      last_sample_->get_width() <= fastest_delays_->incoming + fastest_delays_->outgoing + kBaselineTolerance)
    fastest_delays_ = stable_delays_;
}

// A queue shortens no delay, and does not keep its size.
bool WallClockClaim::may_be_queued(const OffsetInterval& reported) const {
  if (baseline_ || !last_sample_ || shifted_sample_count_ > kMinRepeatCount) return false;
  const LinkDelays least = fastest_delays_.value_or(LinkDelays{});
  const OffsetInterval tolerated = reported.widen_by(least.excess_error + kDelayTolerance);
  return tolerated.max - last_sample_->min >= least.incoming && last_sample_->max - tolerated.min >= least.outgoing;
}

bool WallClockClaim::has_delays(const std::optional<LinkDelays>& delays, const OffsetInterval& reported) const {
  // A report that has widened covers two times, so its midpoint is neither.
  if (!delays || !last_sample_ || reported.get_width() / 2 > delays->excess_error + kDelayTolerance) return false;
  const OffsetInterval tolerated = OffsetInterval::from_point(reported.get_midpoint()).widen_by(kDelayTolerance);
  return tolerated.get_extension_to(get_unchanged_offsets(*delays, *last_sample_)) == OffsetInterval{};
}

std::optional<OffsetInterval> WallClockClaim::get_offset(Instant now) const {
  if (!accepted_) return std::nullopt;
  const OffsetInterval offset = accepted_->get_offset_at(now);
  return covers_last_report_ && last_report_ ? offset.extend_to(last_report_->get_offset_at(now)) : offset;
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
  cover_if_possible(reported.shift_by(deferred_standstill_) - step_sum);
  // Of a step and a standstill, either can be the only fault.
  const bool has_standstill = standstill_sum_ != 0us && !step_sum.contains(0us);
  if (has_standstill && (!step_sum.contains(standstill_sum_) || step_time_ > standstill_time_)) {
    const OffsetInterval standstills = standstill_range_.extend_to(OffsetInterval::from_point(-standstill_sum_));
    cover_if_possible(reported + standstills);
    cover_if_possible(reported.shift_by(standstill_sum_) - step_sum + standstills);
  }
  // Of two standstills in opposite directions, one can be a change of the route.
  if (has_standstill && standstill_range_.min < 0us && standstill_range_.max > 0us)
    cover_if_possible(reported + standstill_range_);
  // Causality can refute their sum, and allow the last one or those before it.
  const Duration last = recent_standstills_.front().second;
  if (!claim && has_standstill && std::chrono::abs(standstill_sum_ + last) > kMoveTolerance) {
    for (const Duration part : {last, -standstill_sum_ - last})
      cover_if_possible(reported.shift_by(part).widen_by(kDelayTolerance));
  }
  if (claim) return reported.overlaps(measured) || has_standstill ? claim->extend_to(reported) : *claim;
  // A standstill that has yet to be measured makes the time before a step seem impossible.
  if (!reported.overlaps(measured) || has_recent_move_) return std::nullopt;
  steps_ = {};
  return reported;
}

std::optional<OffsetInterval> WallClockClaim::cover_baseline(Instant now, const LinkDelays& delays,
                                                             const OffsetInterval& reported,
                                                             const OffsetInterval& measured) {
  // The time before a step was not confirmed either.
  steps_ = {};
  if (!reported.overlaps(measured)) return std::nullopt;
  const std::optional<Duration> disagreement = match_baseline(delays, reported, measured);
  if (disagreement && *disagreement <= kBaselineTolerance) {
    confirmed_offset_ = {get_unchanged_offsets(delays, measured).widen_by(delays.excess_error + kBaselineTolerance),
                         now};
    if (reported.get_width() <= 2 * (kUsualWallClockError + delays.excess_error)) baseline_.reset();
  } else if (confirmed_offset_ && confirmed_offset_->get_offset_at(now).overlaps(reported)) {
    // A report that covers a false time can end within the confirmed offset.
    const OffsetInterval confirmed = confirmed_offset_->get_offset_at(now);
    return is_narrower(reported, confirmed.widen_by(kMaxKernelError)) ? reported : reported.extend_to(confirmed);
  }
  // Jitter hides a part of a small error.
  return disagreement ? std::optional(reported.widen_by(2 * *disagreement)) : std::nullopt;
}

bool WallClockClaim::has_baseline_route(const LinkDelays& delays) const {
  return std::chrono::abs(get_last_round_trip_time() - delays.incoming - delays.outgoing) <= 2 * kDelayTolerance;
}

std::optional<Duration> WallClockClaim::match_baseline(const LinkDelays& delays, const OffsetInterval& reported,
                                                       const OffsetInterval& measured) const {
  const Duration round_trip_time = delays.incoming + delays.outgoing;
  // measured keeps the width of an earlier, shorter route.
  if (!is_same_route(round_trip_time, measured.get_width()) ||
      !is_same_route(round_trip_time, get_last_round_trip_time()))
    return std::nullopt;
  const OffsetInterval unchanged = get_unchanged_offsets(delays, measured);
  // Opposite changes of the delays can hide any part of an error, so a contradiction does not bound that error.
  if (unchanged.get_width() > 2 * kDelayTolerance ||
      !reported.overlaps(unchanged.widen_by(delays.excess_error + kDelayTolerance))) {
    return std::nullopt;
  }
  return std::max(
      {reported.min - unchanged.min - delays.excess_error, unchanged.max - reported.max - delays.excess_error, 0us});
}

std::optional<LinkBaseline> WallClockClaim::create_baseline(const OffsetBounds& bounds,
                                                            const std::optional<OffsetInterval>& current_route) const {
  if ((baseline_ && (!confirmed_offset_ || has_baseline_route(baseline_->delays))) || !accepted_) return baseline_;
  std::optional<OffsetInterval> measured = bounds.get_interval(accepted_->time);
  if (!measured) return std::nullopt;
  // The bounds of a shorter route outlast it by many minutes.
  if (current_route && current_route->get_distance_to(*measured) > 2 * kDelayTolerance) measured = current_route;
  OffsetInterval claim = accepted_->offset;
  // A baseline that covered both times would confirm either. It has the time before the steps and standstills.
  const OffsetInterval step_sum = steps_.get_sum(accepted_->time);
  if (last_report_ && !step_sum.contains(0us)) {
    const OffsetInterval earlier =
        last_report_->get_offset_at(accepted_->time).shift_by(deferred_standstill_ - step_sum.get_midpoint());
    if (earlier.overlaps(claim) && is_narrower(earlier, claim)) claim = earlier;
  }
  if (const auto earlier = steps_.get_offset_before_steps(accepted_->time); earlier && earlier->overlaps(claim))
    claim = std::min(claim, earlier->shift_by(deferred_standstill_), is_narrower);
  if (baseline_ && confirmed_offset_)
    claim = std::min(claim, confirmed_offset_->get_offset_at(accepted_->time), is_narrower);
  const Duration offset = claim.get_midpoint();
  const Duration excess_error = std::max(claim.get_width() / 2 - kUsualWallClockError, 0us);
  return LinkBaseline{{offset - measured->min, measured->max - offset, excess_error},
                      accepted_->time + kWallClockDistrustTime};
}

}  // namespace wovenline
