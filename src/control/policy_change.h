// Validates and applies an operator's changes of the traffic policy.
#pragma once

#include "control/call_reply.h"
#include "wire/traffic_policy.h"

namespace wovenline {

// Of the encoded policy, which is one operation of the ledger. A price for each link of 40 regions takes about half.
inline constexpr size_t kMaxPolicySize = UINT16_MAX;

// A field without a value stays as it is.
struct PolicyChange {
  PolicyTarget target;
  std::optional<bool> is_drained;
  std::optional<bool> allows_transit;
  std::optional<uint32_t> price;
};

// Returns the reason if the changes are invalid, and policy is then unspecified. A rule whose fields all have their
// defaults is removed; a new one must name relays or regions of directory.
std::optional<CallError> apply_policy_changes(const std::vector<PolicyChange>& changes, const RelayDirectory& directory,
                                              TrafficPolicy& policy);

}  // namespace wovenline
