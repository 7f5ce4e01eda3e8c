#pragma once

#include "link/rate/trunk/ack_delay_detector.h"
#include "link/rate/trunk/capacity_estimator.h"

namespace wovenline {

// Decides one send rate and one priority limit for all lanes from one region to another that share a bottleneck.
class RegionPairController {
 public:
  void add_report(Instant now, LaneId lane, const TrunkReport& report);
  // Called every kTrunkReportInterval while the allocation requests reports or a sample may be congested, and otherwise
  // every kSlowTrunkReportInterval. The allocation applies to the lanes that are not exempt.
  const TrunkAllocation& update_allocation(Instant now);
  // The lanes that have reported within kTrunkMessageLifetime.
  std::vector<PooledLane> list_lanes() const { return pool_.list_lanes(); }

 private:
  DataRate get_admitted_audio_rate(const PoolLoad& load) const {
    return load.offered.get_rate_below(std::min(allocation_.priority_limit, kOriginalAudioLimit));
  }
  bool follows_outage(Instant now) const;
  void track_carried_audio(Instant now);
  bool has_transient_overload_ended(Instant now, const PoolLoad& load) const;
  bool has_call_burst(const PoolLoad& load) const;
  // In the bottleneck's queue and in the lanes' backlogs.
  Duration get_audio_delay(const PoolLoad& load) const;
  // Media below the result is carried whatever the capacity.
  Priority find_protected_limit(Instant now, const PoolLoad& load);
  Priority choose_priority_limit(Instant now, const PoolLoad& load);

  LanePool pool_;
  CapacityEstimator estimator_;
  AckDelayDetector ack_delay_;
  TrunkAllocation allocation_;
  bool has_report_ = false;
  Instant outage_time_ = kDistantPast;
  Instant shed_time_ = kDistantPast;
  Instant evidence_time_ = kDistantPast;
  Instant deficit_time_ = kDistantPast;
  Instant deficit_start_time_ = kNever;
  Instant pacing_start_time_ = kNever;
  // Since when a known bottleneck has shed no audio.
  Instant carried_start_time_ = kNever;
  // When it had last carried all audio for kMinCarriedDuration, and its capacity then.
  Instant carried_time_ = kDistantPast;
  DataRate carried_capacity_;
};

}  // namespace wovenline
