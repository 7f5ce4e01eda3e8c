#include "clock/local_clock.h"

#include <utility>

#include "clock/clock_serialization.h"

namespace wovenline {
namespace {

// A larger change between two observations is a step: NTP slews by at most 500 ppm.
constexpr Duration kWallClockStepThreshold = 1ms;
// The wall clock is trusted to within this multiple of the largest change that it implies in a link's one-way delays.
// At 1, any two opposite route changes of up to twice its error could hide it; at 2, both must be within 50% of it.
constexpr int kDelayChangeFactor = 2;

enum StateFlag : uint8_t {
  kTrustsWallClock = 1,
  kHasTrustedEstimate = 2,
  kHasWallClockMargin = 4,
  kMayAssumeWallClock = 8,
  kIsWallClockRefuted = 16,
  kWasSynchronized = 32,
};

}  // namespace

LocalClock::LocalClock(Duration max_wall_clock_error, Instant now, MeshTime wall_time)
    : max_wall_clock_error_(max_wall_clock_error),
      update_time_(now),
      observation_time_(now),
      wall_offset_(wall_time.time_since_epoch() - now.time_since_epoch()) {
  adopt_wall_clock();
}

void LocalClock::advance_time(Instant now) {
  if (now <= update_time_) return;
  interval_ = interval_.widen_by(get_max_drift(now - update_time_));
  update_time_ = now;
}

Duration LocalClock::observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> ntp_error_bound) {
  advance_time(now);
  ntp_error_bound_ = ntp_error_bound;
  was_synchronized_ = was_synchronized_ || is_synchronized();
  const Duration elapsed = now - std::exchange(observation_time_, now);
  const Duration offset = wall_time.time_since_epoch() - now.time_since_epoch();
  const Duration change = std::chrono::abs(offset - std::exchange(wall_offset_, offset));
  const Duration max_slew = 2 * get_max_drift(elapsed);
  if (wall_clock_margin_ && change > max_slew) *wall_clock_margin_ += change - max_slew;
  if (wall_clock_margin_ && lacks_synchronization()) *wall_clock_margin_ += get_max_drift(elapsed);
  if (change > kWallClockStepThreshold && !trusts_wall_clock_) {
    is_wall_clock_refuted_ = false;
    const bool has_stepped_back = trusted_estimate_ && get_wall_clock_interval(0us).contains(*trusted_estimate_);
    if (has_stepped_back && !has_lost_synchronization() && interval_.contains(offset)) adopt_wall_clock();
  }
  // An estimate that has drifted toward a stepped wall clock confirms nothing, so it must be as precise as one.
  trusts_wall_clock_ = (trusts_wall_clock_ || is_precise()) && !has_lost_synchronization() &&
                       get_wall_clock_interval(0us).contains(estimate_);
  if (trusts_wall_clock_) {
    // The limit on the slew leaves behind a wall clock that drifts faster than an oscillator can.
    estimate_ += std::clamp(offset - estimate_, -max_slew, max_slew);
    interval_ = OffsetInterval::from_point(estimate_).widen_by(max_wall_clock_error_);
    trusted_estimate_ = estimate_;
    wall_clock_margin_.reset();
    may_assume_wall_clock_ = false;
  } else if (wall_clock_margin_) {
    intersect_interval(get_wall_clock_interval(*wall_clock_margin_));
  }
  return elapsed;
}

void LocalClock::adopt_wall_clock() {
  trusted_estimate_ = estimate_ = wall_offset_;
  interval_ = get_wall_clock_interval(0us);
  trusts_wall_clock_ = true;
  wall_clock_margin_.reset();
  may_assume_wall_clock_ = false;
}

void LocalClock::adopt_claim(const ClockClaim& claim, bool may_assume_wall_clock) {
  estimate_ = claim.estimate;
  interval_ = claim.interval;
  trusts_wall_clock_ = false;
  trusted_estimate_.reset();
  wall_clock_margin_.reset();
  may_assume_wall_clock_ = may_assume_wall_clock;
  is_wall_clock_refuted_ = false;
}

void LocalClock::narrow_interval(const ClockClaim& claim) {
  // A claim that excludes a precise estimate is a dispute, which the vote decides.
  if (!trusts_wall_clock_ && (!is_precise() || claim.interval.contains(estimate_))) intersect_interval(claim.interval);
}

void LocalClock::check_wall_clock(const NeighbourClaim& claim, bool has_heard_neighbours) {
  if (trusts_wall_clock_) return;
  if (!interval_.contains(wall_offset_)) is_wall_clock_refuted_ = true;
  Duration margin;
  if (claim.has_baseline) may_assume_wall_clock_ = false;
  if (claim.recovered_estimates) {
    const OffsetInterval& estimates = *claim.recovered_estimates;
    const Duration delay_change = std::max(estimates.max - wall_offset_, wall_offset_ - estimates.min);
    margin = kDelayChangeFactor * delay_change + claim.baseline_error;
    if (ntp_error_bound_) {
      // A changed round trip explains a discrepancy of its own size. Only the remainder contradicts NTP.
      const Duration unexplained_change = delay_change - 2 * estimates.get_width() - claim.baseline_error;
      margin = std::min(
          margin, std::max({*ntp_error_bound_ - max_wall_clock_error_, kDelayChangeFactor * unexplained_change, 0us}));
    }
  } else if (may_assume_wall_clock_ && has_heard_neighbours && !is_wall_clock_refuted_ && !lacks_synchronization()) {
    // The neighbour may share the wall clock's error, so the result is no more certain than it is.
    margin = claim.is_precise ? 0us : std::max(claim.source_width / 2 - max_wall_clock_error_, 0us);
  } else {
    return;
  }
  wall_clock_margin_ = std::min(margin, wall_clock_margin_.value_or(margin));
  if (margin <= max_wall_clock_error_ && !has_lost_synchronization() && interval_.contains(wall_offset_)) {
    return adopt_wall_clock();
  }
  intersect_interval(get_wall_clock_interval(*wall_clock_margin_));
}

void LocalClock::intersect_interval(const OffsetInterval& other) {
  const OffsetInterval intersection = interval_.intersect_with(other);
  if (!interval_.overlaps(other) || intersection.get_width() == interval_.get_width()) return;
  estimate_ = intersection.get_midpoint();
  // A wall clock that is slightly wrong overlaps the others by a sliver, which need not contain mesh time.
  interval_ = intersection.extend_to(OffsetInterval::from_point(estimate_).widen_by(max_wall_clock_error_));
}

OffsetInterval LocalClock::get_interval_at(Instant now) const {
  const OffsetInterval interval = trusts_wall_clock_ ? interval_.extend_to(get_wall_clock_interval(0us)) : interval_;
  return interval.widen_by(get_max_drift(now - update_time_));
}

bool LocalClock::is_precise() const {
  return trusts_wall_clock_ || interval_.get_width() <= 2 * (max_wall_clock_error_ + kWallClockStepThreshold);
}

OffsetInterval LocalClock::get_wall_clock_interval(Duration margin) const {
  return OffsetInterval::from_point(wall_offset_).widen_by(max_wall_clock_error_ + margin);
}

void LocalClock::write_state(ByteWriter& writer) const {
  writer.write<uint8_t>(
      (trusts_wall_clock_ ? kTrustsWallClock : 0) | (trusted_estimate_ ? kHasTrustedEstimate : 0) |
      (wall_clock_margin_ ? kHasWallClockMargin : 0) | (may_assume_wall_clock_ ? kMayAssumeWallClock : 0) |
      (is_wall_clock_refuted_ ? kIsWallClockRefuted : 0) | (was_synchronized_ ? kWasSynchronized : 0));
  write_duration(writer, update_time_.time_since_epoch());
  write_duration(writer, estimate_);
  write_interval(writer, interval_);
  write_duration(writer, observation_time_.time_since_epoch());
  write_duration(writer, wall_offset_);
  write_duration(writer, trusted_estimate_.value_or(0us));
  write_duration(writer, wall_clock_margin_.value_or(0us));
}

void LocalClock::read_state(ByteReader& reader) {
  const auto flags = reader.read<uint8_t>();
  trusts_wall_clock_ = (flags & kTrustsWallClock) != 0;
  may_assume_wall_clock_ = (flags & kMayAssumeWallClock) != 0;
  is_wall_clock_refuted_ = (flags & kIsWallClockRefuted) != 0;
  was_synchronized_ = (flags & kWasSynchronized) != 0;
  update_time_ = Instant{read_duration(reader)};
  estimate_ = read_duration(reader);
  interval_ = read_interval(reader);
  observation_time_ = Instant{read_duration(reader)};
  wall_offset_ = read_duration(reader);
  trusted_estimate_ = read_duration(reader);
  wall_clock_margin_ = read_duration(reader);
  if (!interval_.contains(estimate_) || *wall_clock_margin_ < 0us) reader.invalidate();
  if (!(flags & kHasTrustedEstimate)) trusted_estimate_.reset();
  if (!(flags & kHasWallClockMargin)) wall_clock_margin_.reset();
}

}  // namespace wovenline
