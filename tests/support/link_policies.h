#pragma once

#include "link/rate/access/access_policy.h"
#include "link/rate/trunk/region_pair_controller.h"
#include "link/rate/trunk/trunk_policy.h"

namespace wovenline {

// A trunk outside a relay: the only lane of a controller of its own.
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

// The policy for a link of config.kind that shares no state with other links.
inline std::unique_ptr<LinkPolicy> make_link_policy(const LinkConfig& config, Instant now, uint64_t seed) {
  if (config.kind == LinkKind::kAccess) return std::make_unique<AccessPolicy>(config, now, seed);
  return std::make_unique<StandaloneTrunkPolicy>(config, now);
}

}  // namespace wovenline
