// The operator's traffic policy as costs of hops. They are finite, so no rule removes a call's last path.
#pragma once

#include "routing/directory.h"
#include "wire/traffic_policy.h"

namespace wovenline {

class PolicyCosts {
 public:
  PolicyCosts() = default;
  PolicyCosts(const TrafficPolicy& policy, const Directory& directory);

  // Of a hop between the regions from and to, on a route that leads from source to destination.
  float get_hop_cost(RegionSlot from, RegionSlot to, RegionSlot source, RegionSlot destination) const {
    if (link_costs_.empty() || from == to) return 0;
    return link_costs_[from * transit_costs_.size() + to] +
           (to == source || to == destination ? 0 : transit_costs_[to]);
  }

 private:
  // A matrix by region, and a list by region. Both are empty without rules.
  std::vector<float> link_costs_;
  std::vector<float> transit_costs_;
};

}  // namespace wovenline
