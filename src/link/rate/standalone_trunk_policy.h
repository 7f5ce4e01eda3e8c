#pragma once

#include "link/rate/region_pair_controller.h"
#include "link/rate/trunk_policy.h"

namespace wovenline {

// A trunk outside a relay, as in tests and benchmarks: the only lane of a controller of its own.
class StandaloneTrunkPolicy final : public TrunkPolicy {
 public:
  StandaloneTrunkPolicy(const LinkConfig& config, Instant start_time)
      : TrunkPolicy(config, start_time, [this](Instant now, const TrunkReport& report) {
          controller_.add_report(now, 0, report);
          set_allocation(now, controller_.update_allocation(now));
        }) {}

 private:
  RegionPairController controller_;
};

}  // namespace wovenline
