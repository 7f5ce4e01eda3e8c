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
  std::optional<OffsetInterval> get_offset(Instant now) const;
  const std::optional<RelativeInterval>& get_last_report() const { return last_report_; }
  // Whether a measurement disagreed with the last report by more than jitter explains.
  bool is_report_contradicted() const { return is_report_contradicted_; }
  // Whether that measurement is the baseline, and the last report is true if the route has changed since in one
  // direction, or equally in both. A false report can have the same timestamps, so it still gets no credit.
  bool is_explained_by_route_change() const { return is_explained_by_route_change_; }
  // Whether the first report is older than kInitialReportTime, so that a later fault of a clock shows as a change.
  bool has_history(Instant now) const { return last_report_ && now - first_report_time_ >= kInitialReportTime; }
  // Whether the only evidence against the reports is a shift of the delays that queues explain as well, as on a host
  // that is short of CPU. The claim covers it all the same.
  bool is_explained_by_queues() const { return has_only_queue_shifts_; }
  // When a report last stepped.
  Instant get_step_time() const { return step_time_; }
  // When the exchanges last showed a standstill.
  Instant get_standstill_time() const { return standstill_time_; }
  bool has_local_standstill(Instant now) const { return standstill_sum_ < 0us && !steps_.get_sum(now).contains(0us); }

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
                      field<7>(is_explained_by_route_change_), field<8>(confirmed_offset_),
                      field<9>(covers_last_report_), field<10>(standstill_range_), field<11>(deferred_standstill_));
  }

 private:
  Duration get_last_round_trip_time() const { return last_sample_.value_or(OffsetInterval{}).get_width(); }
  std::optional<OffsetInterval> cover_steps(Instant now, const OffsetInterval& reported,
                                            const OffsetInterval& measured);
  std::optional<OffsetInterval> cover_baseline(Instant now, const LinkDelays& delays, const OffsetInterval& reported,
                                               const OffsetInterval& measured);
  // By how much the delays disagree with reported, or nullopt unless they are those of the baseline.
  std::optional<Duration> match_baseline(const LinkDelays& delays, const OffsetInterval& reported,
                                         const OffsetInterval& measured) const;
  bool has_baseline_route(const LinkDelays& delays) const;
  // nullopt after too few exchanges.
  std::optional<Duration> find_jitter() const;
  // For a step or a standstill. If the report before it had reproduced the baseline, that is the only fault to cover.
  void end_confirmed_baseline(Instant now);
  // Records the part of the shift from reference to sample that no earlier exchange has shown.
  void record_shift(Instant now, RelativeInterval reference, const OffsetInterval& sample);
  // Whether shift would cancel steps_ on one exchange alone, which may have taken a part of each of two routes.
  bool needs_repetition(Instant now, Duration shift) const;
  void record_standstill(Instant now, const RelativeInterval& previous, const OffsetInterval& sample);
  void add_standstill(Instant now, Duration distance, const OffsetInterval& reported);
  // Whether queues can explain the last exchange if reported is true.
  bool may_be_queued(const OffsetInterval& reported) const;
  // Whether the last exchange has delays at the midpoint of reported.
  bool has_delays(const std::optional<LinkDelays>& delays, const OffsetInterval& reported) const;
  // While the sum of the steps is empty. Records a step if one has just cancelled it without restoring stable_delays_.
  void compare_delays(Instant now, const OffsetInterval& reported, const OffsetInterval& measured);

  // The narrowest report since the last step.
  std::optional<RelativeInterval> last_report_;
  std::optional<RelativeInterval> accepted_;
  StepTracker steps_;
  std::optional<LinkBaseline> baseline_;
  // The offset at which baseline_ was reproduced by a report that is too wide to end it. It outlasts a change of the
  // route, but not a step.
  std::optional<RelativeInterval> confirmed_offset_;
  // Of the last stable exchange before any step or standstill. excess_error is the whole error of the reports.
  std::optional<LinkDelays> stable_delays_;
  // Those with the least round trip, because stable ones can include a queue.
  std::optional<LinkDelays> fastest_delays_;
  // The last exchange that had about the least round trip, and the last that repeated earlier ones.
  std::array<std::optional<RelativeInterval>, 2> references_;
  // When each was found, and by how much it moved the offset.
  std::array<std::pair<Instant, Duration>, 3> recent_standstills_{};
  // Between consecutive samples, as a ring.
  std::array<Duration, 11> recent_distances_{};
  size_t distance_count_ = 0;
  // Of the last samples, each of which was near its predecessor.
  size_t repeat_count_ = 0;
  Instant first_report_time_ = kDistantPast;
  Instant step_time_ = kDistantPast;
  Instant standstill_time_ = kDistantPast;
  // The sample of that time, and how many of the last ones equal it.
  OffsetInterval standstill_sample_;
  size_t shifted_sample_count_ = 0;
  std::optional<OffsetInterval> last_sample_;
  // The part of steps_ that comes from standstills, which a change of the route can imitate.
  Duration standstill_sum_{};
  // The longest of those that lowered the offset, and of those that raised it.
  OffsetInterval standstill_range_;
  // Causality has proven one of those, so standstill_range_ has the sums of each direction.
  bool has_proven_standstill_ = false;
  // One that would have cancelled an earlier step. It counts when that step is undone.
  Duration deferred_standstill_{};
  // Causality allows the time after a step, which may be the correction of the time that accepted_ has.
  bool covers_last_report_ = false;
  // The bounds have just moved, as by a standstill that the next exchanges will measure.
  bool has_recent_move_ = false;
  bool has_only_queue_shifts_ = false;
  bool is_report_contradicted_ = false;
  bool is_explained_by_route_change_ = false;
};

}  // namespace wovenline
