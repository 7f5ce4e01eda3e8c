#include "clock/mesh_clock.h"

#include <utility>

#include "clock/clock_serialization.h"

namespace wovenline {
namespace {

constexpr Duration kReadingLifetime = 2s;  // Twice what MeshClockReading promises.
// How long a step of most wall clocks must last before it is followed. Intervals widen by 12 ms on each side meanwhile.
constexpr Duration kMinSharedStepAge = 120s;
// Allows for relays whose wall clocks stepped at different times, and for the expiry of callers' samples.
constexpr Duration kStepTransitionDuration = 2 * OffsetFilter::kWindow + 10s;
// Outlasts a reboot. A relay that is absent for longer may be another machine, with other routes.
constexpr Duration kBaselineLifetime = 1h;
// Outlasts several lost probes.
constexpr Duration kRemoteStepTimeout = 6s;
// A vote reaches the neighbours within this time, even if several probes are lost.
constexpr Duration kMinContradictionDuration = 7s;
// A dispute loses up to 2 s of its duration on each hop, so this covers any route.
constexpr Duration kDisputeDuration = 30s;
// The largest distance of MeshClockReading::offset from the earliest possible time.
constexpr Duration kMaxSchedulingLead = 10ms;
// Callers are told of a step for this long before and after it, which covers several heartbeats and other relays'
// steps.
constexpr Duration kStepNoticeDuration = 10s;
// The age of a shared step at its earliest notice.
constexpr Duration kDueStepAge = kMinSharedStepAge - kStepNoticeDuration;
// A smaller change of an unproven estimate makes no packet of a short path appear expired.
constexpr Duration kMinNoticedStep = 100ms;
// The drift between two updates moves the estimate by less.
constexpr Duration kMinEstimateStep = 10ms;
// A narrower interval fits the part of the deadline that routing leaves to the callers.
constexpr Duration kMaxPreciseWidth = 80ms;
// In a saved state, an entry with this ID holds the error of the baseline before it.
constexpr RelayId kBaselineErrorId = kNoRelay;

bool has_same_step(const ClockClaim& claim, Duration distance) {
  distance = std::clamp(distance, -kMaxClaimedStep, kMaxClaimedStep);
  return 2 * std::chrono::abs(claim.step_distance - distance) < std::chrono::abs(distance);
}

}  // namespace

MeshClock::MeshClock(const MeshClockConfig& config, Instant now, MeshTime wall_time)
    : min_error_bound_(config.min_error_bound),
      local_step_time_(now),
      observation_time_(now),
      wall_offset_(wall_time.time_since_epoch() - now.time_since_epoch()),
      boot_check_(config.expects_neighbours, config.expects_other_regions),
      remote_step_time_(config.expects_other_regions ? kDistantPast : kNever),
      estimate_(wall_offset_) {
  restore_state(now, config.saved_state);
  update_interval(now);
}

void MeshClock::observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> error_bound) {
  boot_check_.add_running_time(now - std::exchange(observation_time_, now));
  wall_offset_ = wall_time.time_since_epoch() - now.time_since_epoch();
  std::optional<OffsetInterval> report;
  if (error_bound) report = OffsetInterval::from_point(wall_offset_).widen_by(*error_bound);
  host_.record_report(now, report);
  std::erase_if(baselines_, [now](const auto& entry) { return now - entry.second.delays.time > kBaselineLifetime; });
  update_interval(now);
  update_missed_step(now);
  const Duration max_width = is_precise_ ? kMaxPreciseWidth : kMaxPreciseWidth * 3 / 4;
  is_precise_ = !is_ready_ || (interval_ && interval_->offset.get_width() <= max_width);
}

void MeshClock::write_probe(Instant now, RelayId neighbour, ByteWriter& writer) {
  ClockClaim claim{.estimate = estimate_,
                   .is_ready = is_ready_,
                   .is_outvoted = is_outvoted_,
                   .is_step_due = is_step_due_,
                   .is_step_announced = is_step_announced_};
  if (boot_check_.has_passed() || !is_ready_) claim.interval = get_host_interval(now);
  if (const auto& step = host_.get_step()) claim.step_distance = step->distance;
  if (!claim.interval && interval_) {
    claim.interval = interval_->get_offset_at(now);
    claim.is_derived = true;
  }
  NeighbourClock& clock = neighbours_[neighbour];
  ClockProbe probe = clock.create_probe(now, claim);
  probe.dispute_duration = std::max(dispute_end_time_ - now - 1s, 0us);
  const auto baseline = baselines_.find(neighbour);
  if (baseline != baselines_.end() && !clock.get_claim(now).value_or(ClockClaim{}).is_from_own_kernel()) {
    probe.baseline = baseline->second.delays.offset;
    probe.baseline_error = baseline->second.error;
  }
  write_clock_probe(writer, probe);
}

bool MeshClock::receive_probe(Instant now, RelayId neighbour, Bytes bytes, bool is_from_other_region) {
  const std::optional<ClockProbe> probe = read_clock_probe(bytes);
  if (!probe) return false;
  NeighbourClock& clock = neighbours_[neighbour];
  if (!clock.receive_probe(now, *probe)) return false;
  dispute_end_time_ = std::max(dispute_end_time_, now + probe->dispute_duration);
  if (probe->baseline) boot_check_.record_baseline();
  const std::optional<OffsetInterval> estimate = clock.get_baseline_interval(now);
  const ClockClaim& claim = probe->claim;
  if (is_from_other_region && claim.step_distance != 0us) remote_step_time_ = std::max(remote_step_time_, now);
  if (estimate && (is_from_other_region || claim.is_from_own_kernel())) boot_check_.record_join(claim.is_ready);
  update_interval(now);
  if (estimate && claim.is_from_own_kernel())
    baselines_[neighbour] = {{estimate->shift_by(-estimate_), now}, get_excess_error(claim)};
  return probe->requests_reply;
}

// The boot check allows for min_error_bound_ anyway. A kernel that has stepped or is outvoted excuses no error.
OffsetInterval MeshClock::get_excess_error(const ClockClaim& claim) const {
  if (!claim.interval || claim.step_distance != 0us || claim.is_outvoted) return {};
  const OffsetInterval error = claim.interval->shift_by(-claim.estimate).widen_by(-min_error_bound_);
  const OffsetInterval limited = error.intersect_with({-kMaxProvenWidth, kMaxProvenWidth});
  return limited.get_width() > 0us ? limited : OffsetInterval{};
}

std::optional<MeshClockReading> MeshClock::get_reading(Instant now) const {
  if (!is_ready_) return std::nullopt;
  const bool is_stepping = now < step_notice_end_time_;
  if (!interval_)
    return MeshClockReading{OffsetInterval::from_point(estimate_), false, estimate_, wall_offset_, is_stepping};
  OffsetInterval interval = interval_->get_offset_at(now).widen_by(get_max_drift(kReadingLifetime));
  interval = interval.extend_to(interval.shift_by(get_missed_distance(now)));
  return MeshClockReading{interval, true, std::min(estimate_, interval.min + kMaxSchedulingLead), interval.min,
                          is_stepping};
}

Duration MeshClock::estimate_forward_delay(RelayId neighbour, Duration round_trip_time) const {
  const auto entry = neighbours_.find(neighbour);
  if (entry == neighbours_.end()) return round_trip_time / 2;
  return from_seconds(to_seconds(round_trip_time) * entry->second.get_forward_delay_share(estimate_, round_trip_time));
}

ByteVector MeshClock::save_state() const {
  if (!boot_check_.has_passed() || !host_.has_report()) return {};
  ByteVector state(HostClock::kMaxStateSize + 2 * baselines_.size() * (sizeof(RelayId) + kDriftingIntervalSize));
  ByteWriter writer(state);
  host_.write_state(writer);
  for (const auto& [id, baseline] : baselines_) {
    writer.write<RelayId>(id);
    write_interval(writer, baseline.delays);
    if (baseline.error.get_width() == 0us) continue;
    writer.write<RelayId>(kBaselineErrorId);
    write_interval(writer, {baseline.error, baseline.delays.time});
  }
  state.resize(writer.get_size());
  return state;
}

void MeshClock::restore_state(Instant now, Bytes state) {
  ByteReader reader(state);
  const HostClock host = HostClock::read_state(reader, now);
  std::map<RelayId, Baseline> baselines;
  RelayId neighbour = kNoRelay;
  while (reader.is_valid() && reader.get_remaining_size() > 0) {
    if (const auto id = reader.read<RelayId>(); id == kBaselineErrorId) {
      baselines[neighbour].error = read_interval(reader, now).offset;
    } else {
      neighbour = id;
      baselines[neighbour].delays = read_interval(reader, now);
    }
  }
  if (!reader.is_valid() || !host.get_interval(now)) return;
  host_ = host;
  baselines_ = std::move(baselines);
  boot_check_.skip_check();
}

void MeshClock::update_interval(Instant now) {
  claims_.clear();
  for (const auto& [id, neighbour] : neighbours_) {
    if (const std::optional<ClockClaim> claim = neighbour.get_claim(now)) claims_.push_back(*claim);
  }
  const std::optional<OffsetInterval> baseline_interval = boot_check_.has_passed() ? std::nullopt : run_boot_check(now);
  synchronize_step(now);
  review_step(now);

  const std::optional<IntervalVote> vote = select_interval(now);
  std::optional<OffsetInterval> interval;
  if (vote) interval = vote->interval;
  if (interval && baseline_interval && baseline_interval->overlaps(*interval)) {
    interval = std::min(*interval, *baseline_interval, is_narrower);
  }
  const bool was_unproven = is_ready_ && !interval_;
  is_ready_ = is_ready_ || interval || boot_check_.has_passed() || boot_check_.has_startup_timed_out();
  const std::optional<OffsetInterval> host_interval = get_host_interval(now);
  is_outvoted_ = !vote || !host_interval || !vote->majority_range.overlaps(*host_interval);
  update_opposing_claims(now, host_interval);
  detect_dispute(now, interval);
  if (interval && interval->get_width() <= kMaxProvenWidth && now >= dispute_end_time_) {
    // The wall clock is more accurate than the midpoint of an interval that has crossed an asymmetric link.
    const Duration estimate =
        interval->contains(wall_offset_) && !host_.get_step() ? wall_offset_ : interval->get_midpoint();
    if (was_unproven && std::chrono::abs(estimate - estimate_) >= kMinNoticedStep)
      step_notice_end_time_ = now + kStepNoticeDuration;
    set_estimate(estimate);
    interval_ = {*interval, now};
    return;
  }
  interval_.reset();
  // Relays without a proof converge on the latest of their estimates, which needs no leader.
  for (const auto& [id, neighbour] : neighbours_) {
    const std::optional<OffsetInterval> estimate = neighbour.get_estimate_interval(now);
    if (estimate && estimate->min > estimate_) set_estimate(estimate->get_midpoint());
  }
}

std::optional<ClockClaim> MeshClock::find_claim(Instant now, RelayId neighbour) const {
  const auto entry = neighbours_.find(neighbour);
  return entry != neighbours_.end() ? entry->second.get_claim(now) : std::nullopt;
}

void MeshClock::update_opposing_claims(Instant now, const std::optional<OffsetInterval>& host_interval) {
  const auto is_opposing = [&](const OffsetInterval& interval) {
    return host_interval && !interval.overlaps(*host_interval) && interval.get_width() <= kMaxProvenWidth;
  };
  std::erase_if(opposing_claims_, [&](const auto& entry) {
    return find_claim(now, entry.first) || !is_opposing(entry.second.get_offset_at(now));
  });
  if (!is_outvoted_ || !boot_check_.has_passed()) return;
  for (const auto& [id, neighbour] : neighbours_) {
    const ClockClaim claim = neighbour.get_claim(now).value_or(ClockClaim{});
    if (claim.interval && claim.is_from_own_kernel() && is_opposing(*claim.interval))
      opposing_claims_[id] = {*claim.interval, now};
  }
}

// Two parts of the mesh can each have a majority for another time. A call between them would compare the two, and its
// relays need not be neighbours, so the whole mesh gives up its proof.
void MeshClock::detect_dispute(Instant now, const std::optional<OffsetInterval>& interval) {
  const bool is_contradicted = interval && std::ranges::any_of(claims_, [&](const ClockClaim& claim) {
                                 return claim.interval && claim.is_from_own_kernel() && !claim.is_outvoted &&
                                        !claim.interval->overlaps(*interval);
                               });
  contradiction_start_time_ = is_contradicted ? std::min(contradiction_start_time_, now) : kNever;
  if (now - contradiction_start_time_ >= kMinContradictionDuration) dispute_end_time_ = now + kDisputeDuration;
}

// Baselines are relative to estimate_. Before the boot check has passed it can jump to a wrong wall clock, and they
// would then confirm the same error in a rebooted neighbour. After the check, only a correction within the last
// interval is this relay's alone: the neighbours share an accepted step.
void MeshClock::set_estimate(Duration estimate) {
  const Duration change = estimate - std::exchange(estimate_, estimate);
  if (is_step_due_ || std::chrono::abs(change) >= kMinEstimateStep) local_step_time_ = observation_time_;
  const bool is_correction = interval_ && interval_->offset.contains(estimate) && step_acceptance_time_ == kNever;
  if (boot_check_.has_passed() && !is_correction) return;
  // A smaller change corrects the drift of the local clock.
  if (std::chrono::abs(change) <= get_max_drift(kReadingLifetime)) return;
  for (auto& [id, baseline] : baselines_) baseline.delays.offset = baseline.delays.offset.shift_by(-change);
}

std::optional<OffsetInterval> MeshClock::run_boot_check(Instant now) {
  if (host_.get_step()) boot_check_.record_step();
  // No caller depends on the earlier reports.
  host_.accept_step();
  const std::optional<OffsetInterval> report = host_.get_interval(now);
  std::optional<OffsetInterval> result;
  if (report) {
    std::vector<BaselineComparison> comparisons;
    for (const auto& [id, neighbour] : neighbours_) {
      if (const auto comparison = neighbour.compare_with_baseline(now, report->get_midpoint()))
        comparisons.push_back(*comparison);
    }
    result = boot_check_.compare_report(*report, comparisons, neighbours_.size() - claims_.size());
  }
  boot_check_.check_timeouts(claims_.size() < neighbours_.size());
  if (!boot_check_.has_passed()) return result;
  for (const ClockClaim& claim : claims_) {
    // Callers already depend on the time of a running relay, so relays that have just started cannot outvote it.
    if (claim.interval && claim.is_ready) host_.check_report(now, claim.interval->widen_by(min_error_bound_));
  }
  return std::nullopt;
}

// Wall clocks step at different times, but a call needs both of its relays to follow together. All therefore adopt the
// schedule of the first, unless a neighbour's kernel still vouches for the old time.
void MeshClock::synchronize_step(Instant now) {
  const auto has_no_step = [](const ClockClaim& claim) {
    return claim.is_from_own_kernel() && claim.step_distance == 0us;
  };
  if (std::ranges::any_of(claims_, has_no_step)) return;
  const std::optional<HostClock::Step>& step = host_.get_step();
  for (const ClockClaim& claim : claims_) {
    if (claim.is_step_due && step && has_same_step(claim, step->distance)) host_.backdate_step(now - kDueStepAge);
    if (claim.is_step_announced) step_notice_end_time_ = now + kStepNoticeDuration;
  }
}

void MeshClock::review_step(Instant now) {
  is_step_due_ = is_step_announced_ = false;
  const std::optional<HostClock::Step> step = host_.get_step();
  const std::optional<OffsetInterval> report = host_.get_interval_after_step(now);
  if (!step || now - step->time < kMinSharedStepAge) step_acceptance_time_ = kNever;
  if (!step || !report) return;

  const OffsetInterval previous = step->previous.get_offset_at(now);
  size_t shared_step_count = 1;
  int vote_balance = 0;
  for (const ClockClaim& claim : claims_) {
    if (has_same_step(claim, step->distance)) ++shared_step_count;
    if (!claim.interval || !claim.is_from_own_kernel()) continue;
    if (claim.interval->overlaps(*report)) ++vote_balance;
    if (claim.interval->overlaps(previous)) --vote_balance;
  }
  if (2 * shared_step_count > claims_.size() + 1 && now - remote_step_time_ < kRemoteStepTimeout) {
    // Across a larger step, a packet appears late or from the future, and is dropped either way.
    const Duration transition_duration =
        std::chrono::abs(step->distance) < kMaxProvenWidth ? kStepTransitionDuration : 0us;
    if (now - step->time >= kMinSharedStepAge)
      step_acceptance_time_ = std::min(step_acceptance_time_, now + transition_duration);
    is_step_due_ = now - step->time >= kDueStepAge;
    is_step_announced_ = now - step->time >= kDueStepAge + transition_duration;
    if (is_step_announced_) step_notice_end_time_ = now + kStepNoticeDuration;
  }
  if (vote_balance > 0 || now >= step_acceptance_time_) host_.accept_step();
}

void MeshClock::update_missed_step(Instant now) {
  if (!interval_) return;
  if (std::ranges::none_of(claims_, &ClockClaim::is_step_due)) {
    if (!missed_step_) return;
    const std::optional<ClockClaim> claim = find_claim(now, missed_step_->neighbour);
    const bool is_undone =
        claim && 4 * std::chrono::abs(claim->estimate - estimate_ - missed_step_->estimate_difference) <
                     std::chrono::abs(missed_step_->distance);
    if (is_undone || (get_missed_distance(now) == 0us && !host_.get_step())) missed_step_.reset();
    return;
  }
  // If this relay's time has changed since the neighbour's wall clock stepped, it may have the new time already.
  if (missed_step_ || now - local_step_time_ < kDueStepAge) return;
  const OffsetInterval interval = interval_->get_offset_at(now);
  for (const auto& [id, neighbour] : neighbours_) {
    const ClockClaim claim = neighbour.get_claim(now).value_or(ClockClaim{});
    if (claim.is_step_due && claim.interval && claim.interval->shift_by(claim.step_distance).overlaps(interval))
      missed_step_ = {
          id, claim.estimate - estimate_, claim.step_distance, {interval.shift_by(claim.step_distance), now}};
  }
}

Duration MeshClock::get_missed_distance(Instant now) const {
  if (!missed_step_ || !interval_) return 0us;
  return missed_step_->new_time.get_offset_at(now).overlaps(interval_->get_offset_at(now)) ? 0us
                                                                                           : missed_step_->distance;
}

std::optional<OffsetInterval> MeshClock::get_host_interval(Instant now) const {
  std::optional<OffsetInterval> interval = host_.get_interval(now);
  if (!interval) return std::nullopt;
  const std::optional<OffsetInterval> report = host_.get_interval_after_step(now);
  if (report && step_acceptance_time_ != kNever) interval = interval->extend_to(*report);
  return interval->widen_by(std::max(min_error_bound_ - interval->get_width() / 2, 0us));
}

// While all kernels are truthful, every candidate contains UTC, and the vote only selects the narrowest.
std::optional<IntervalVote> MeshClock::select_interval(Instant now) const {
  std::vector<OffsetInterval> candidates;
  if (const std::optional<OffsetInterval> interval = get_host_interval(now); interval && boot_check_.has_passed())
    candidates.push_back(*interval);
  const bool counts_unchecked = boot_check_.has_passed() && boot_check_.is_starting();
  const auto add_claims = [&](bool is_derived) {
    for (const ClockClaim& claim : claims_) {
      if (claim.interval && claim.is_derived == is_derived && (claim.is_ready || counts_unchecked))
        candidates.push_back(*claim.interval);
    }
  };
  add_claims(false);
  for (const auto& [id, claim] : opposing_claims_) {
    if (!find_claim(now, id)) candidates.push_back(claim.get_offset_at(now));
  }
  // A derived interval would give its kernel a second vote.
  if (candidates.empty()) {
    add_claims(true);
    if (interval_) candidates.push_back(interval_->get_offset_at(now));
  }
  return candidates.empty() ? std::nullopt : std::optional(vote_on_intervals(candidates));
}

}  // namespace wovenline
