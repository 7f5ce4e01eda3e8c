#pragma once

#include <memory>

#include "link/link_config.h"
#include "link/link_policy.h"

namespace wovenline {

// The policy for a link of config.kind that shares no state with other links.
std::unique_ptr<LinkPolicy> make_link_policy(const LinkConfig& config, Instant now, uint64_t seed);

}  // namespace wovenline
