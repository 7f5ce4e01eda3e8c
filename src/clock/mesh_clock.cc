#include "clock/mesh_clock.h"

#include <functional>
#include <utility>

namespace wovenline {
namespace {

// A relay with no state waits for a neighbour that is ready: for a handshake on the longest path, and longer while a
// probe exchange is under way.
constexpr Duration kMinStartupDuration = 900ms;
constexpr Duration kMaxStartupDuration = 2s;
// In a longer interval the process was paused, and its neighbours had no chance to answer.
constexpr Duration kMaxObservationInterval = 400ms;
constexpr Duration kReadingLifetime = 2s;  // Twice what MeshClockReading promises.
// How long a step of most wall clocks must last before it is followed. Intervals widen by 12 ms on each side meanwhile.
constexpr Duration kMinSharedStepAge = 120s;
// Allows for relays whose wall clocks stepped at different times, and for the expiry of callers' samples.
constexpr Duration kStepTransitionDuration = 2 * OffsetFilter::kWindow + 10s;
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
// decides nothing. Returns a narrow and central winner, or nullopt if two winners contradict each other.
//
// Intervals are never intersected: a slightly wrong one would leave a narrow range that excludes the true time.
std::optional<OffsetInterval> vote_on_intervals(const std::vector<OffsetInterval>& intervals) {
  std::vector<OffsetInterval> winners = select_winners(intervals, intervals, std::mem_fn(&OffsetInterval::overlaps));
  const OffsetInterval narrowest = *std::min_element(winners.begin(), winners.end(), is_narrower);
  if (std::any_of(winners.begin(), winners.end(), [&](const auto& other) { return !other.overlaps(narrowest); })) {
    return std::nullopt;
  }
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
      is_ready_(host_.restore_state(now, config.saved_state) || !config.expects_neighbours),
      estimate_(wall_offset_) {
  update_interval(now);
}

void MeshClock::observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> error_bound) {
  running_duration_ += std::min(now - std::exchange(observation_time_, now), kMaxObservationInterval);
  wall_offset_ = wall_time.time_since_epoch() - now.time_since_epoch();
  std::optional<OffsetInterval> report;
  if (error_bound) report = OffsetInterval::from_point(wall_offset_).widen_by(*error_bound);
  host_.record_report(now, report);
  update_interval(now);
}

void MeshClock::write_probe(Instant now, RelayId neighbour, ByteWriter& writer) {
  ClockClaim claim{.estimate = estimate_, .interval = get_host_interval(now), .is_ready = is_ready_};
  if (const auto& step = host_.get_step()) claim.step_distance = step->distance;
  if (!claim.interval && interval_) {
    claim.interval = interval_->get_offset_at(now);
    claim.is_derived = true;
  }
  write_clock_probe(writer, neighbours_[neighbour].create_probe(now, claim));
}

bool MeshClock::receive_probe(Instant now, RelayId neighbour, Bytes bytes) {
  const std::optional<ClockProbe> probe = read_clock_probe(bytes);
  if (!probe || !neighbours_[neighbour].receive_probe(now, *probe)) return false;
  update_interval(now);
  return probe->requests_reply;
}

std::optional<MeshClockReading> MeshClock::get_reading(Instant now) const {
  if (!is_ready_) return std::nullopt;
  if (!interval_) return MeshClockReading{OffsetInterval::from_point(estimate_), false, estimate_, wall_offset_};
  const OffsetInterval interval = interval_->get_offset_at(now).widen_by(get_max_drift(kReadingLifetime));
  return MeshClockReading{interval, true, std::min(estimate_, interval.min + kMaxSchedulingLead), interval.min};
}

double MeshClock::get_forward_delay_share(RelayId neighbour) const {
  const auto entry = neighbours_.find(neighbour);
  return entry == neighbours_.end() ? 0.5 : entry->second.get_forward_delay_share(estimate_);
}

void MeshClock::update_interval(Instant now) {
  claims_.clear();
  for (const auto& [id, neighbour] : neighbours_) {
    if (const std::optional<ClockClaim> claim = neighbour.get_claim(now)) claims_.push_back(*claim);
  }
  if (!is_ready_) check_readiness(now);
  review_step(now);

  const std::optional<OffsetInterval> interval = select_interval(now);
  if (interval && interval->get_width() <= kMaxProvenWidth) {
    interval_ = {*interval, now};
    // The wall clock is more accurate than the midpoint of an interval that has crossed an asymmetric link.
    estimate_ = interval->contains(wall_offset_) && !host_.get_step() ? wall_offset_ : interval->get_midpoint();
    return;
  }
  interval_.reset();
  // Relays without a proof converge on the latest of their estimates, which needs no leader.
  for (const auto& [id, neighbour] : neighbours_) {
    const std::optional<OffsetInterval> estimate = neighbour.get_estimate_interval(now);
    if (estimate && estimate->min > estimate_) estimate_ = estimate->get_midpoint();
  }
}

void MeshClock::check_readiness(Instant now) {
  is_ready_ = running_duration_ >= (claims_.size() < neighbours_.size() ? kMaxStartupDuration : kMinStartupDuration);
  for (const ClockClaim& claim : claims_) {
    if (!claim.is_ready) continue;
    is_ready_ = true;
    // Callers already depend on the time of a running relay, so relays that have just started cannot outvote it.
    if (claim.interval) host_.check_report(now, *claim.interval);
  }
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
    if (!claim.interval || !claim.is_ready || claim.is_derived) continue;
    if (claim.interval->overlaps(*report)) ++vote_balance;
    if (claim.interval->overlaps(previous)) --vote_balance;
  }
  if (now - step->time >= kMinSharedStepAge && 2 * shared_step_count > claims_.size() + 1) {
    step_acceptance_time_ = std::min(step_acceptance_time_, now + kStepTransitionDuration);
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
  if (const std::optional<OffsetInterval> interval = get_host_interval(now)) candidates.push_back(*interval);
  const bool is_starting = running_duration_ < 2 * kMaxStartupDuration;
  const auto add_claims = [&](bool is_derived) {
    for (const ClockClaim& claim : claims_) {
      if (claim.interval && claim.is_derived == is_derived && (claim.is_ready || is_starting))
        candidates.push_back(*claim.interval);
    }
  };
  add_claims(false);
  // A derived interval would give its kernel a second vote.
  if (candidates.empty()) {
    add_claims(true);
    if (interval_) candidates.push_back(interval_->get_offset_at(now));
  }
  return candidates.empty() ? std::nullopt : vote_on_intervals(candidates);
}

}  // namespace wovenline
