#include "routing/policy_costs.h"

#include <absl/container/flat_hash_map.h>

namespace wovenline {
namespace {

// Above the extra delay of nearly every timely detour, and below the cost of one that misses the deadline.
constexpr float kAvoidanceCost = 250;
// The cost of the most expensive link, and so the delay that a caller pays at most to avoid one link.
constexpr float kMaxPriceCost = 25;

}  // namespace

PolicyCosts::PolicyCosts(const TrafficPolicy& policy, const Directory& directory) {
  if (policy.rules.empty()) return;
  const size_t region_count = directory.region_names.size();
  absl::flat_hash_map<std::string_view, size_t> slots;
  for (size_t slot = 1; slot < region_count; ++slot) slots[directory.region_names[slot]] = slot;
  uint32_t max_price = 0;
  for (const PolicyRule& rule : policy.rules) {
    if (rule.price) max_price = std::max({max_price, *rule.price, kDefaultLinkPrice});
  }
  const float unit_cost = max_price == 0 ? 0 : kMaxPriceCost / static_cast<float>(max_price);
  link_costs_.assign(region_count * region_count, unit_cost * kDefaultLinkPrice);
  transit_costs_.assign(region_count, 0);
  for (const PolicyRule& rule : policy.rules) {
    const auto first = slots.find(rule.target.name);
    const auto second = slots.find(rule.target.other_name);
    if (first == slots.end()) continue;
    if (rule.excludes_transit) transit_costs_[first->second] = kAvoidanceCost;
    if (second == slots.end()) continue;
    const float cost =
        unit_cost * static_cast<float>(rule.price.value_or(kDefaultLinkPrice)) + (rule.is_drained ? kAvoidanceCost : 0);
    link_costs_[first->second * region_count + second->second] = cost;
    link_costs_[second->second * region_count + first->second] = cost;
  }
}

}  // namespace wovenline
