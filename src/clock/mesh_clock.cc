#include "clock/mesh_clock.h"

#include <functional>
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
// An interval from the same region is at most this much wider than at its source.
constexpr Duration kWidthTolerance = 2ms;

// Returns the candidates that the most voters support.
template <typename Predicate>
std::vector<OffsetInterval> select_winners(const std::vector<OffsetInterval>& candidates,
                                           const std::vector<OffsetInterval>& voters, Predicate supports) {
  std::vector<OffsetInterval> winners;
  ptrdiff_t max_vote_count = 0;
  for (const OffsetInterval& candidate : candidates) {
    const ptrdiff_t vote_count =
        std::count_if(voters.begin(), voters.end(), [&](const auto& voter) { return supports(voter, candidate); });
    if (vote_count > max_vote_count) winners.clear();
    if (vote_count >= max_vote_count) winners.push_back(candidate);
    max_vote_count = std::max(max_vote_count, vote_count);
  }
  return winners;
}

// Each interval votes for those that it overlaps, so one from a distant neighbour, which cannot tell two times apart,
// decides nothing. Returns a narrow and central winner, or the hull of the winners if they contradict each other.
//
// Intervals are never intersected: a slightly wrong one would leave a narrow range that excludes the true time.
OffsetInterval vote_on_intervals(const std::vector<OffsetInterval>& intervals) {
  std::vector<OffsetInterval> winners = select_winners(intervals, intervals, std::mem_fn(&OffsetInterval::overlaps));
  const OffsetInterval narrowest = *std::min_element(winners.begin(), winners.end(), is_narrower);
  OffsetInterval hull = narrowest;
  for (const OffsetInterval& winner : winners) {
    if (!winner.overlaps(narrowest)) hull = hull.extend_to(winner);
  }
  if (is_narrower(narrowest, hull)) return hull;
  std::erase_if(winners,
                [&](const auto& other) { return other.get_width() > narrowest.get_width() + kWidthTolerance; });
  winners = select_winners(winners, intervals,
                           [](const auto& voter, const auto& other) { return voter.contains(other.get_midpoint()); });
  return *std::min_element(winners.begin(), winners.end(), is_narrower);
}

}  // namespace

MeshClock::MeshClock(const MeshClockConfig& config, Instant now, MeshTime wall_time)
    : min_error_bound_(config.min_error_bound),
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
  std::erase_if(baselines_, [now](const auto& entry) { return now - entry.second.time > kBaselineLifetime; });
  update_interval(now);
}

void MeshClock::write_probe(Instant now, RelayId neighbour, ByteWriter& writer) {
  ClockClaim claim{.estimate = estimate_, .is_ready = is_ready_, .is_outvoted = is_outvoted_};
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
    probe.baseline = baseline->second.offset;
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
  if (estimate && claim.is_from_own_kernel()) baselines_[neighbour] = {estimate->shift_by(-estimate_), now};
  return probe->requests_reply;
}

std::optional<MeshClockReading> MeshClock::get_reading(Instant now) const {
  if (!is_ready_) return std::nullopt;
  if (!interval_) return MeshClockReading{OffsetInterval::from_point(estimate_), false, estimate_, wall_offset_};
  const OffsetInterval interval = interval_->get_offset_at(now).widen_by(get_max_drift(kReadingLifetime));
  return MeshClockReading{interval, true, std::min(estimate_, interval.min + kMaxSchedulingLead), interval.min};
}

Duration MeshClock::estimate_forward_delay(RelayId neighbour, Duration round_trip_time) const {
  const auto entry = neighbours_.find(neighbour);
  if (entry == neighbours_.end()) return round_trip_time / 2;
  return from_seconds(to_seconds(round_trip_time) * entry->second.get_forward_delay_share(estimate_, round_trip_time));
}

ByteVector MeshClock::save_state() const {
  if (!boot_check_.has_passed() || !host_.has_report()) return {};
  ByteVector state(HostClock::kMaxStateSize + baselines_.size() * (sizeof(RelayId) + kDriftingIntervalSize));
  ByteWriter writer(state);
  host_.write_state(writer);
  for (const auto& [id, baseline] : baselines_) {
    writer.write<RelayId>(id);
    write_interval(writer, baseline);
  }
  state.resize(writer.get_size());
  return state;
}

void MeshClock::restore_state(Instant now, Bytes state) {
  ByteReader reader(state);
  const HostClock host = HostClock::read_state(reader, now);
  std::map<RelayId, DriftingInterval> baselines;
  while (reader.is_valid() && reader.get_remaining_size() > 0) {
    const auto id = reader.read<RelayId>();
    baselines[id] = read_interval(reader, now);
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
  review_step(now);

  std::optional<OffsetInterval> interval = select_interval(now);
  if (interval && baseline_interval && baseline_interval->overlaps(*interval)) {
    interval = std::min(*interval, *baseline_interval, is_narrower);
  }
  is_ready_ = is_ready_ || interval || boot_check_.has_passed() || boot_check_.has_startup_timed_out();
  detect_dispute(now, interval);
  if (interval && interval->get_width() <= kMaxProvenWidth && now >= dispute_end_time_) {
    interval_ = {*interval, now};
    // The wall clock is more accurate than the midpoint of an interval that has crossed an asymmetric link.
    set_estimate(interval->contains(wall_offset_) && !host_.get_step() ? wall_offset_ : interval->get_midpoint());
    return;
  }
  interval_.reset();
  // Relays without a proof converge on the latest of their estimates, which needs no leader.
  for (const auto& [id, neighbour] : neighbours_) {
    const std::optional<OffsetInterval> estimate = neighbour.get_estimate_interval(now);
    if (estimate && estimate->min > estimate_) set_estimate(estimate->get_midpoint());
  }
}

// Two parts of the mesh can each have a majority for another time. A call between them would compare the two, and its
// relays need not be neighbours, so the whole mesh gives up its proof.
void MeshClock::detect_dispute(Instant now, const std::optional<OffsetInterval>& interval) {
  const std::optional<OffsetInterval> host_interval = get_host_interval(now);
  is_outvoted_ = !interval || !host_interval || !interval->overlaps(*host_interval);
  const bool is_contradicted = interval && std::ranges::any_of(claims_, [&](const ClockClaim& claim) {
                                 return claim.interval && claim.is_from_own_kernel() && !claim.is_outvoted &&
                                        !claim.interval->overlaps(*interval);
                               });
  contradiction_start_time_ = is_contradicted ? std::min(contradiction_start_time_, now) : kNever;
  if (now - contradiction_start_time_ >= kMinContradictionDuration) dispute_end_time_ = now + kDisputeDuration;
}

// Baselines are relative to estimate_. Before the boot check has passed it can jump to a wrong wall clock, and they
// would then confirm the same error in a rebooted neighbour.
void MeshClock::set_estimate(Duration estimate) {
  const Duration change = estimate - std::exchange(estimate_, estimate);
  // A smaller change corrects the drift of the local clock.
  if (boot_check_.has_passed() || std::chrono::abs(change) <= get_max_drift(kReadingLifetime)) return;
  for (auto& [id, baseline] : baselines_) baseline.offset = baseline.offset.shift_by(-change);
}

std::optional<OffsetInterval> MeshClock::run_boot_check(Instant now) {
  // No caller depends on the earlier reports.
  host_.accept_step();
  const std::optional<OffsetInterval> report = host_.get_interval(now);
  std::optional<OffsetInterval> result;
  for (const auto& [id, neighbour] : neighbours_) {
    if (!report) break;
    const std::optional<BaselineComparison> comparison = neighbour.compare_with_baseline(now, report->get_midpoint());
    const auto interval = comparison ? boot_check_.compare_report(*report, *comparison) : std::nullopt;
    if (interval) result = interval->extend_to(result.value_or(*interval));
  }
  boot_check_.check_timeouts(claims_.size() < neighbours_.size());
  if (!boot_check_.has_passed()) return result;
  for (const ClockClaim& claim : claims_) {
    // Callers already depend on the time of a running relay, so relays that have just started cannot outvote it.
    if (claim.interval && claim.is_ready) host_.check_report(now, claim.interval->widen_by(min_error_bound_));
  }
  return std::nullopt;
}

void MeshClock::review_step(Instant now) {
  const std::optional<HostClock::Step> step = host_.get_step();
  const std::optional<OffsetInterval> report = host_.get_interval_after_step(now);
  if (!step || now - step->time < kMinSharedStepAge) step_acceptance_time_ = kNever;
  if (!step || !report) return;

  const OffsetInterval previous = step->previous.get_offset_at(now);
  const Duration distance = std::clamp(step->distance, -kMaxClaimedStep, kMaxClaimedStep);
  size_t shared_step_count = 1;
  int vote_balance = 0;
  for (const ClockClaim& claim : claims_) {
    if (2 * std::chrono::abs(claim.step_distance - distance) < std::chrono::abs(distance)) ++shared_step_count;
    if (!claim.interval || !claim.is_from_own_kernel()) continue;
    if (claim.interval->overlaps(*report)) ++vote_balance;
    if (claim.interval->overlaps(previous)) --vote_balance;
  }
  if (now - step->time >= kMinSharedStepAge && 2 * shared_step_count > claims_.size() + 1 &&
      now - remote_step_time_ < kRemoteStepTimeout) {
    // Across a larger step, a packet appears late or from the future, and is dropped either way.
    const Duration transition_duration = std::chrono::abs(distance) < kMaxProvenWidth ? kStepTransitionDuration : 0us;
    step_acceptance_time_ = std::min(step_acceptance_time_, now + transition_duration);
  }
  if (vote_balance > 0 || now >= step_acceptance_time_) host_.accept_step();
}

std::optional<OffsetInterval> MeshClock::get_host_interval(Instant now) const {
  std::optional<OffsetInterval> interval = host_.get_interval(now);
  if (!interval) return std::nullopt;
  const std::optional<OffsetInterval> report = host_.get_interval_after_step(now);
  if (report && step_acceptance_time_ != kNever) interval = interval->extend_to(*report);
  return interval->widen_by(std::max(min_error_bound_ - interval->get_width() / 2, 0us));
}

// While all kernels are truthful, every candidate contains UTC, and the vote only selects the narrowest.
std::optional<OffsetInterval> MeshClock::select_interval(Instant now) const {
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
  // A derived interval would give its kernel a second vote.
  if (candidates.empty()) {
    add_claims(true);
    if (interval_) candidates.push_back(interval_->get_offset_at(now));
  }
  return candidates.empty() ? std::nullopt : std::optional(vote_on_intervals(candidates));
}

}  // namespace wovenline
