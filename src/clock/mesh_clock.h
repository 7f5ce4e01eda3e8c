// A relay's mesh time: an interval that contains UTC if a kernel vouches for it, and otherwise only an estimate that
// the connected relays share. docs/clocks.md states the rules and their assumptions.
#pragma once

#include <map>
#include <vector>

#include "clock/host_clock.h"
#include "clock/interval_vote.h"
#include "clock/neighbour_clock.h"
#include "clock/time_bounds.h"
#include "common/ids.h"

namespace wovenline {

// How often a relay saves its clock's state. An older state is as valid, but its interval is wider.
inline constexpr Duration kClockStateInterval = 5s;

struct MeshClockConfig {
  // A smaller error bound from the kernel is raised to this.
  Duration min_error_bound{};
  // False for a relay that is configured as the whole mesh, and so has no neighbour to wait for.
  bool expects_neighbours = true;
  // True for a relay with a seed in another region. It proves no time while its region has been isolated since the
  // boot.
  bool expects_other_regions = false;
  // From save_state of an earlier process on the same local clock. Ignored if it is malformed or too old.
  ByteVector saved_state;
};

// Converts local time to mesh time. A copy stays correct for at least a second, so workers can hold their own.
struct MeshClockReading {
  // Mesh time minus local time. A single point unless is_proven.
  OffsetInterval interval;
  bool is_proven = false;
  // For scheduling only. It is near the minimum of a wide interval, so that no packet is dropped for an age that it may
  // not have.
  Duration offset{};
  // For the expiry of tickets: the earliest proven time, or else the wall clock.
  Duration ticket_offset{};
  // Mesh time is about to step, or has just done so. Packets may be stamped with either time.
  bool is_stepping = false;

  TimeBounds get_bounds(Instant now) const { return to_time_bounds(now, interval); }
  MeshTime get_estimate(Instant now) const { return MeshTime{now.time_since_epoch() + offset}; }
  MeshTime get_ticket_time(Instant now) const { return MeshTime{now.time_since_epoch() + ticket_offset}; }
};

class MeshClock {
 public:
  MeshClock(const MeshClockConfig& config, Instant now, MeshTime wall_time);

  // Called a few times a second. error_bound is absent unless the kernel reports the wall clock as synchronized.
  void observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> error_bound);

  // A probe is sent to each neighbour when its trunk comes up and about once a second afterwards. Probes can be lost,
  // delayed and reordered.
  void write_probe(Instant now, RelayId neighbour, ByteWriter& writer);
  // Returns true if a probe should be sent back at once.
  bool receive_probe(Instant now, RelayId neighbour, Bytes bytes, bool is_from_other_region = false);
  void remove_neighbour(RelayId neighbour) { neighbours_.erase(neighbour); }

  // nullopt until the neighbours have had time to answer; the relay accepts no caller until then.
  std::optional<MeshClockReading> get_reading(Instant now) const;
  bool is_proven() const { return interval_.has_value(); }
  // False once the relay is ready with a wide interval or none.
  bool is_precise() const { return is_precise_; }
  // The part of round_trip_time that the way to neighbour takes; half while unknown.
  Duration estimate_forward_delay(RelayId neighbour, Duration round_trip_time) const;
  // Empty until the kernel has reported an error bound and the boot check has passed.
  ByteVector save_state() const;

 private:
  // See ClockProbe::baseline and baseline_error.
  struct Baseline {
    DriftingInterval delays;
    OffsetInterval error;
  };
  // A shared step that a neighbour follows, and that is less than the delay to it, so that no vote shows it.
  struct MissedStep {
    RelayId neighbour = kNoRelay;
    // That neighbour's estimate minus this relay's, before the step.
    Duration estimate_difference{};
    Duration distance{};
    DriftingInterval new_time;
  };

  void restore_state(Instant now, Bytes state);
  void update_interval(Instant now);
  // Returns what the neighbours' baselines prove while the check has not passed.
  std::optional<OffsetInterval> run_boot_check(Instant now);
  void set_estimate(Duration estimate);
  void synchronize_step(Instant now);
  void review_step(Instant now);
  void update_missed_step(Instant now);
  // The distance from interval_ to the time that the other relays follow, or zero if interval_ has that time.
  Duration get_missed_distance(Instant now) const;
  void update_opposing_claims(Instant now, const std::optional<OffsetInterval>& host_interval);
  std::optional<ClockClaim> find_claim(Instant now, RelayId neighbour) const;
  void detect_dispute(Instant now, const std::optional<OffsetInterval>& interval);
  std::optional<OffsetInterval> get_host_interval(Instant now) const;
  std::optional<IntervalVote> select_interval(Instant now) const;
  OffsetInterval get_excess_error(const ClockClaim& claim) const;

  const Duration min_error_bound_;
  HostClock host_;
  // When a step that most relays share is accepted. Until then, the host's interval covers both times.
  Instant step_acceptance_time_ = kNever;
  // See MeshClockReading::is_stepping.
  Instant step_notice_end_time_ = kDistantPast;
  // See the fields of ClockClaim.
  bool is_step_due_ = false;
  bool is_step_announced_ = false;
  // When this relay started, had a step due, or last moved its estimate by kMinEstimateStep.
  Instant local_step_time_;
  std::optional<MissedStep> missed_step_;
  Instant observation_time_;
  Duration wall_offset_;
  BootCheck boot_check_;
  bool is_ready_ = false;
  bool is_precise_ = true;
  // When a relay of another region last reported a step; kNever if no other region is expected.
  Instant remote_step_time_;
  // Since when a neighbour that has won its own vote contradicts the result of this relay's.
  Instant contradiction_start_time_ = kNever;
  // See ClockProbe::dispute_duration.
  Instant dispute_end_time_ = kDistantPast;
  bool is_outvoted_ = false;

  std::map<RelayId, NeighbourClock> neighbours_;
  // They outlive the trunks.
  std::map<RelayId, Baseline> baselines_;
  // The claims that have outvoted this relay's kernel. Each keeps its vote while that neighbour is silent.
  std::map<RelayId, DriftingInterval> opposing_claims_;
  // The results of the last update_interval, on the local clock.
  std::vector<ClockClaim> claims_;
  std::optional<DriftingInterval> interval_;
  Duration estimate_;
};

}  // namespace wovenline
