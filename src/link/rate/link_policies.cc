#include "link/rate/link_policies.h"

#include "link/rate/access_policy.h"
#include "link/rate/standalone_trunk_policy.h"

namespace wovenline {

std::unique_ptr<LinkPolicy> make_link_policy(const LinkConfig& config, Instant now, uint64_t seed) {
  if (config.kind == LinkKind::kAccess) return std::make_unique<AccessPolicy>(config, now, seed);
  return std::make_unique<StandaloneTrunkPolicy>(config, now);
}

}  // namespace wovenline
