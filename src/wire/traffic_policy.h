// The operator's rules for relays, regions and links. The ledger stores them, and each relay gets all of them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "wire/relay_contact.h"

namespace wovenline {

// The price of a link between regions that no rule names.
inline constexpr uint32_t kDefaultLinkPrice = 100;

enum class PolicyScope : uint8_t { kRelay, kRegion, kLink };

struct PolicyTarget {
  PolicyScope scope = PolicyScope::kRelay;
  std::string name;
  // For kLink: the second region, which sorts after name. A link's rule applies to both directions.
  std::string other_name;

  auto operator<=>(const PolicyTarget&) const = default;
};

struct PolicyRule {
  PolicyTarget target;
  bool is_drained = false;
  // Only for kRegion.
  bool excludes_transit = false;
  // Only for kLink.
  std::optional<uint32_t> price;

  bool operator==(const PolicyRule&) const = default;
  auto tie_fields() {
    return std::tuple(field<1>(target.scope), field<2>(target.name), field<3>(target.other_name), field<4>(is_drained),
                      field<5>(excludes_transit), field<6>(price));
  }
};

struct TrafficPolicy {
  // In ascending order of target.
  std::vector<PolicyRule> rules;

  bool drains_relay(const RelayContact& relay) const;
  // A hash of the rules; 0 if there are none.
  uint64_t compute_version() const;

  bool operator==(const TrafficPolicy&) const = default;
  auto tie_fields() { return std::tuple(field<1>(rules)); }
};

}  // namespace wovenline
