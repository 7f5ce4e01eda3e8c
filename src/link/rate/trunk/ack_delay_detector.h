#pragma once

#include "link/rate/trunk/lane_pool.h"

namespace wovenline {

// Derives the AckDelayState of a region pair from its lanes' reports.
class AckDelayDetector {
 public:
  AckDelayState update_state(Instant now, const PoolLoad& load);

 private:
  // At the last step.
  Duration round_trip_rise_{};
  int step_count_ = 0;
  Instant growth_time_ = kDistantPast;
};

}  // namespace wovenline
