// What the wall clocks at the two ends of a link may claim about its offset, the remote clock minus the local one.
#pragma once

#include "clock/offset_bounds.h"
#include "clock/step_tracker.h"

namespace wovenline {

// A link's delays from before one of its ends lost its clock.
struct LinkBaseline {
  LinkDelays delays;
  Instant expiry_time;

  auto tie_fields() { return std::tuple(field<1>(delays), field<2>(expiry_time)); }
};

// A claim covers the wall clocks and each measurement that disagrees with them: the time before a step of one of them,
// the offset after a standstill, and the offset at which a rebooted end has its earlier delays.
class WallClockClaim {
 public:
  // bounds include exchange.
  void add_exchange(const ClockExchange& exchange, const OffsetBounds& bounds);
  // reported is the offset by the two wall clocks, and measured by causality. earlier_step is the sum of the steps of
  // reported, and is read in the first call.
  void add_report(Instant now, const RelativeInterval& reported, const OffsetInterval& earlier_step,
                  const OffsetInterval& measured);
  // The next report replaces the offset, even if it is wider or contradicted.
  void discard_offset() { accepted_.reset(); }
  std::optional<OffsetInterval> get_offset(Instant now) const {
    return accepted_ ? std::optional(accepted_->get_offset_at(now)) : std::nullopt;
  }
  const std::optional<RelativeInterval>& get_last_report() const { return last_report_; }
  // Whether a measurement disagreed with the last report by more than jitter explains.
  bool is_report_contradicted() const { return is_report_contradicted_; }
  // Whether that measurement is the baseline, and the last report is true if the route has changed since in one
  // direction, or equally in both. A false report can have the same timestamps, so it still gets no credit.
  bool is_explained_by_route_change() const { return is_explained_by_route_change_; }
  // Whether the first report is older than kInitialReportTime, so that a later fault of a clock shows as a change.
  bool has_history(Instant now) const { return last_report_ && now - first_report_time_ >= kInitialReportTime; }
  bool has_local_standstill(Instant now) const {
    return standstill_sum_ < 0us && steps_.get_sum(now) != OffsetInterval{};
  }

  // For the claim that replaces this one after a reboot of either end. current_route is from the last exchanges, if
  // they agree.
  std::optional<LinkBaseline> create_baseline(const OffsetBounds& bounds,
                                              const std::optional<OffsetInterval>& current_route) const;
  void set_baseline(const LinkBaseline& baseline) { baseline_ = baseline; }
  // Present until the wall clocks have reproduced its delays, or it has expired.
  const std::optional<LinkBaseline>& get_baseline() const { return baseline_; }

  auto tie_fields() {
    return std::tuple(field<1>(last_report_), field<2>(accepted_), field<3>(steps_), field<4>(baseline_),
                      field<5>(standstill_sum_), field<6>(is_report_contradicted_),
                      field<7>(is_explained_by_route_change_));
  }

 private:
  std::optional<OffsetInterval> cover_steps(Instant now, const OffsetInterval& reported,
                                            const OffsetInterval& measured);
  std::optional<OffsetInterval> cover_baseline(const LinkDelays& delays, const OffsetInterval& reported,
                                               const OffsetInterval& measured);

  // The narrowest report since the last step.
  std::optional<RelativeInterval> last_report_;
  std::optional<RelativeInterval> accepted_;
  StepTracker steps_;
  std::optional<LinkBaseline> baseline_;
  // The last exchange that had about the least round trip.
  std::optional<RelativeInterval> fast_sample_;
  Instant first_report_time_ = kDistantPast;
  Duration last_round_trip_time_{};
  // The part of steps_ that comes from standstills, which a change of the route can imitate.
  Duration standstill_sum_{};
  bool is_report_contradicted_ = false;
  bool is_explained_by_route_change_ = false;
};

}  // namespace wovenline
