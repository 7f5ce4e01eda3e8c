#include "link/rate/link_policies.h"

#include "link/rate/default_link_policy.h"

namespace wovenline {

std::unique_ptr<LinkPolicy> make_link_policy(const LinkConfig& config, Instant now, uint64_t seed) {
  return std::make_unique<DefaultLinkPolicy>(config, now, seed);
}

}  // namespace wovenline
