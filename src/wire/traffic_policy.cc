#include "wire/traffic_policy.h"

#include <algorithm>

#include "common/random.h"
#include "wire/message_codec.h"

namespace wovenline {

bool TrafficPolicy::drains_relay(const RelayContact& relay) const {
  return std::ranges::any_of(rules, [&](const PolicyRule& rule) {
    return rule.is_drained && ((rule.target.scope == PolicyScope::kRelay && rule.target.name == relay.name) ||
                               (rule.target.scope == PolicyScope::kRegion && rule.target.name == relay.region));
  });
}

uint64_t TrafficPolicy::compute_version() const { return rules.empty() ? 0 : hash_bytes(encode_message(*this)) | 1; }

}  // namespace wovenline
