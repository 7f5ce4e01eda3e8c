#pragma once

#include "clock/offset_interval.h"

namespace wovenline {

// A step or a baseline counts against the wall clocks for this long. By then, drift exceeds any error that fits a
// route.
inline constexpr Duration kWallClockDistrustTime = 1h;
// A relay that has just started reports its own kernel until its neighbours answer, so no such report is kept.
inline constexpr Duration kInitialReportTime = 2s;

// Bounds the sum of the steps of an offset that comes from wall clocks. A step that is undone cancels.
class StepTracker {
 public:
  // Records a step if observed contradicts expected.
  void compare_offsets(Instant now, const OffsetInterval& expected, const OffsetInterval& observed) {
    if (!expected.overlaps(observed)) {
      if (!has_step(now)) offset_before_steps_ = {expected, now};
      add_to_sum(now, observed - expected);
    }
    if (!has_step(now)) return;
    // Steps between wide intervals add up to a wide sum, which a later narrow interval reduces.
    if (offset_before_steps_) {
      const OffsetInterval total = observed - offset_before_steps_->get_offset_at(now);
      sum_ = total.overlaps(sum_) ? sum_.intersect_with(total) : total;
      // A wider interval could hide a step.
      if (is_narrower(offset_before_steps_->get_offset_at(now).widen_by(kWidthTolerance), observed)) return;
    }
    if (sum_.contains(0us)) *this = {};
  }
  // For a step that compare_offsets does not see. offset is the one after it.
  void add_step(Instant now, const OffsetInterval& distance, const std::optional<OffsetInterval>& offset = {}) {
    const std::optional<OffsetInterval> earlier = get_offset_before_steps(now);
    add_to_sum(now, distance);
    offset_before_steps_.reset();
    if (offset) offset_before_steps_ = {earlier ? *earlier - distance : *offset - sum_, now};
  }
  // The offset that is true if all steps are false. nullopt without a step, or if it is unknown.
  std::optional<OffsetInterval> get_offset_before_steps(Instant now) const {
    if (!has_step(now) || !offset_before_steps_) return std::nullopt;
    return offset_before_steps_->get_offset_at(now);
  }
  OffsetInterval get_sum(Instant now) const { return has_step(now) ? sum_ : OffsetInterval{}; }
  // When the last step was recorded.
  Instant get_step_time() const { return step_time_; }

  auto tie_fields() { return std::tuple(field<2>(step_time_), field<3>(sum_), field<4>(offset_before_steps_)); }

 private:
  // The error bound of a synchronized kernel varies by this much between updates.
  static constexpr Duration kWidthTolerance = 5ms;

  bool has_step(Instant now) const { return sum_ != OffsetInterval{} && now - step_time_ < kWallClockDistrustTime; }
  void add_to_sum(Instant now, const OffsetInterval& distance) {
    sum_ = get_sum(now) + distance;
    step_time_ = now;
    if (!sum_.is_well_formed()) *this = {};
  }

  OffsetInterval sum_;
  Instant step_time_;
  std::optional<RelativeInterval> offset_before_steps_;
};

}  // namespace wovenline
