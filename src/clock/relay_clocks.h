// All that a relay knows about time: its host's clock, and the offset to each neighbour's.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "clock/clock_state.h"
#include "clock/report_vote.h"
#include "wire/clock_condition.h"

namespace wovenline {

struct RelayClocksConfig {
  // The least error that the kernel's report claims.
  Duration min_wall_clock_error{};
  // If false, the relay reports no UTC, so the proofs of its links depend on causality alone.
  bool trusts_wall_clock = true;
  // If true, a relay without a saved state waits for a neighbour before it is ready.
  bool expects_neighbours = false;
};

// A copy of the host's state that a thread reads without a lock.
struct HostClockSnapshot {
  RelayClockReading reading;
  ClockCondition condition = ClockCondition::kHealthy;
  // An access link may have no measurement from before the fault, so a disputed report gives it no credit.
  ReportDispute dispute = ReportDispute::kNone;
  // The sum of the times for which the local clock may have stood still.
  Duration lost_time{};

  RelayClockReading create_reading(Instant now) const;
  RelayClockReading create_caller_reading(Instant now) const;
  // A rough UTC, which proves no deadline.
  MeshTime estimate_time(Instant now) const { return MeshTime{now.time_since_epoch() + reading.report.offset}; }
  // The width of the report, or kMaxReportWidth without one.
  Duration get_uncertainty() const { return 2 * reading.report.max_error.value_or(kMaxReportWidth / 2); }
  // Whether the report fits the part of the deadline that routing leaves to the clocks.
  bool is_precise() const { return get_uncertainty() <= 80ms; }
};

// Thread-safe. The lanes of a trunk share its clock, whichever workers they are on; each locks a few times a second,
// and translates packets with a LinkOffset of its own.
class RelayClocks {
 public:
  // saved_state is from save_state, or empty. new_clock_id is random.
  RelayClocks(const RelayClocksConfig& config, Bytes saved_state, uint32_t new_clock_id, Instant now,
              MeshTime wall_time);

  // Called a few times a second. error_bound is absent unless the kernel reports the wall clock as synchronized.
  void observe_wall_clock(Instant now, MeshTime wall_time, std::optional<Duration> error_bound);
  HostClockSnapshot get_snapshot() const;
  // False until a neighbour has answered, or has had time to.
  bool is_ready(Instant now) const { return now >= ready_time_.load(std::memory_order_relaxed); }
  ByteVector save_state() const;

  // The other end of one session of a lane. clock_id is from that session's first probe, and 0 before it.
  struct Remote {
    RelayId neighbour = kNoRelay;
    uint32_t clock_id = 0;
  };

  // Returns a probe if the trunk is due for one, or remote has not named its clock.
  std::optional<ClockProbe> poll_probe(Instant now, const Remote& remote);
  // Sets remote.clock_id. Returns a probe that is to be sent back at once.
  std::optional<ClockProbe> receive_probe(Instant now, Remote& remote, const ClockProbe& probe);
  // Invalid until the clock of remote has been measured.
  LinkOffset get_offset(Instant now, const Remote& remote) const;
  // See LinkClock::estimate_outgoing_delay.
  Duration estimate_outgoing_delay(Instant now, RelayId neighbour, Duration round_trip_time) const;

 private:
  struct Trunk : TrunkClockState {
    Instant probe_time = kDistantPast;
    // The reading.time of the neighbour's last probe.
    std::optional<Instant> remote_send_time;
    int exchange_count = 0;
    // The sum of each end's steps in the last reports that clock received.
    OffsetInterval local_step;
    OffsetInterval remote_step;
    // From the neighbour's last probe.
    OffsetInterval announced_step;
    ReportDispute remote_dispute = ReportDispute::kNone;
    bool is_remote_dispute_inherited = false;
    bool has_dissenting_kernel = false;
    // When either end last announced a step, or a dispute since its boot.
    Instant withdrawal_time = kDistantPast;
    Duration margin_before_withdrawal{};
  };

  // nullptr if the neighbour has named another clock since.
  const Trunk* find_trunk(const Remote& remote) const;
  Trunk& select_trunk(Instant now, RelayId neighbour, const ClockProbe& probe);
  void add_exchange(Instant now, Trunk& trunk, const ClockProbe& probe, Instant request_time);
  bool is_nearest_trunk(Instant now, const Trunk& trunk) const;
  void add_reports(Instant now, Trunk& trunk, const WallClockReport& remote_report) const;
  bool is_disputed_since_boot(const Trunk& trunk) const {
    return std::max(dispute_, trunk.remote_dispute) >= ReportDispute::kSinceBoot;
  }
  // Precedes the change that lowers the trunk's credit.
  void start_withdrawal(Instant now, Trunk& trunk) const;
  LinkOffset get_trunk_offset(Instant now, const Trunk& trunk) const;
  ClockProbe create_probe(Instant now) const;
  ClockProbe create_probe(Instant now, Trunk& trunk);
  std::vector<OffsetInterval> collect_neighbour_reports(Instant now) const;
  void update_snapshot(Instant now);
  TrunkEvidence collect_evidence(Instant now, const Trunk& trunk) const;
  bool is_neighbour_suspect(const Trunk& trunk) const;
  ClockCondition find_condition(Instant now, const ReportVote& vote) const;

  const RelayClocksConfig config_;
  std::atomic<Instant> ready_time_;
  mutable std::mutex mutex_;
  HostClock host_;
  HostClockSnapshot snapshot_;
  ReportDispute dispute_ = ReportDispute::kNone;
  bool is_dispute_inherited_ = false;
  // When the neighbours' baselines have had time to arrive. kNever before the first exchange of this clock.
  Instant vote_time_ = kNever;
  std::map<RelayId, Trunk> trunks_;
};

}  // namespace wovenline
