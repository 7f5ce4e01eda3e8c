#include "control/policy_change.h"

#include <algorithm>

#include "wire/message_codec.h"

namespace wovenline {
namespace {

std::optional<CallError> check_name(const RelayDirectory& directory, PolicyScope scope, const std::string& name) {
  const bool is_relay = scope == PolicyScope::kRelay;
  const auto has_name = [&](const auto& entry) { return (is_relay ? entry.second.name : entry.second.region) == name; };
  if (std::ranges::any_of(directory, has_name)) return std::nullopt;
  return is_relay ? CallError{"unknown_relay", "no relay is named \"" + name + "\""}
                  : CallError{"unknown_region", "no relay is in the region \"" + name + "\""};
}

}  // namespace

std::optional<CallError> apply_policy_changes(const std::vector<PolicyChange>& changes, const RelayDirectory& directory,
                                              TrafficPolicy& policy) {
  for (const PolicyChange& change : changes) {
    const PolicyTarget& target = change.target;
    auto rule = std::ranges::lower_bound(policy.rules, target, {}, &PolicyRule::target);
    const bool is_new = rule == policy.rules.end() || rule->target != target;
    if (is_new) rule = policy.rules.insert(rule, PolicyRule{target});
    if (change.is_drained) rule->is_drained = *change.is_drained;
    if (change.allows_transit) rule->excludes_transit = !*change.allows_transit;
    if (change.price) rule->price = change.price == kDefaultLinkPrice ? std::nullopt : change.price;
    if (*rule == PolicyRule{target}) {
      policy.rules.erase(rule);
      continue;
    }
    if (!is_new) continue;
    if (auto error = check_name(directory, target.scope, target.name)) return error;
    if (target.scope != PolicyScope::kLink) continue;
    if (auto error = check_name(directory, target.scope, target.other_name)) return error;
  }
  if (encode_message(policy).size() <= kMaxPolicySize) return std::nullopt;
  return CallError{"policy_too_large", "the " + std::to_string(policy.rules.size()) + " rules would take more than " +
                                           std::to_string(kMaxPolicySize) + " bytes"};
}

}  // namespace wovenline
