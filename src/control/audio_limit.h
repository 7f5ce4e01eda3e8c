// How much audio a link between regions may be given, from the noisy and intermittent estimates of its trunks.
//
// Trunks overestimate a bottleneck when they first meet it, and underestimate it, or find one that does not exist, for
// seconds after a loss burst, a pause or a failover. So an estimate must last before it raises the limit, and before it
// refuses the load that the link has just been carrying. See journal/admission-capacity.md.
#pragma once

#include <vector>

#include "control/region_map.h"

namespace wovenline {

// One direction of one link.
class AudioLimit {
 public:
  void record_measurement(Instant now, const MeshLink& link);
  // The audio that the admitted calls have reserved on the link, after record_measurement of the same time.
  void record_reserved_rate(Instant now, double kbit_s);
  // Infinite while no capacity is known.
  double get_kbit_s() const;
  double get_configured_kbit_s() const;

 private:
  struct Sample {
    Instant time;
    double kbit_s = 0;
  };

  // The lowest recent estimate after loss, and when it was last reported.
  std::optional<DataRate> measured_capacity_;
  Instant capacity_time_;
  std::optional<DataRate> configured_capacity_;
  // Since when the trunks have shed audio without interruption.
  Instant shedding_start_time_ = kNever;
  // The loads that the link has recently held within its estimate. The rates fall, so the first is the maximum.
  std::vector<Sample> held_rates_;
};

}  // namespace wovenline
