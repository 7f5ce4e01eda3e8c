#include "link/rate/link_policies.h"

#include "link/rate/access_policy.h"
#include "link/rate/default_link_policy.h"

namespace wovenline {

std::unique_ptr<LinkPolicy> make_link_policy(const LinkConfig& config, Instant now, uint64_t seed) {
  if (config.kind == LinkKind::kAccess) return std::make_unique<AccessPolicy>(config, now, seed);
  return std::make_unique<DefaultLinkPolicy>(config, now, seed);
}

}  // namespace wovenline
