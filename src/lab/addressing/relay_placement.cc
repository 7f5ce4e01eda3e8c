#include "lab/addressing/relay_placement.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace wovenline {
namespace {

// Loads are in units of one audio caller. The first is the cost of a relay's wake-ups and idle trunks.
constexpr double kRelayLoad = 40;
constexpr double kLoadPerVideoLayer = 1;

std::vector<double> estimate_region_loads(const Scenario& scenario) {
  std::vector<double> loads;
  for (const Region& region : scenario.regions) loads.push_back(kRelayLoad * region.relay_count);
  for (const CallGroup& group : scenario.groups) {
    const double side_load = group.count * (1 + kLoadPerVideoLayer * group.media.video_kbit_s.size());
    for (const RegionChoice& side : {group.from, group.to.kind == RegionChoice::Kind::kSame ? group.from : group.to}) {
      std::vector<double> weights(loads.size());
      for (RegionIndex region = 0; region < loads.size(); ++region) {
        weights[region] = side.kind == RegionChoice::Kind::kZipf ? std::pow(region + 1, -group.zipf_exponent)
                                                                 : static_cast<double>(region == side.region);
      }
      const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
      for (RegionIndex region = 0; region < loads.size(); ++region) {
        loads[region] += side_load * weights[region] / total_weight;
      }
    }
  }
  return loads;
}

}  // namespace

std::map<RelayIndex, size_t> place_relays(const Scenario& scenario, std::vector<RegionIndex> regions,
                                          size_t machine_count) {
  std::map<RelayIndex, size_t> machines;
  size_t plane_count = 0;
  for (const RegionIndex index : regions) {
    const Region& region = scenario.regions[index];
    plane_count = std::max<size_t>(plane_count, region.relay_count);
    for (size_t plane = 0; plane < region.relay_count; ++plane) {
      machines.emplace(region.first_relay + plane, machines.size() % machine_count);
    }
  }
  const bool is_grid = plane_count * regions.size() == machines.size() && plane_count <= machine_count &&
                       machine_count < machines.size();
  if (!is_grid) return machines;
  const std::vector<double> region_loads = estimate_region_loads(scenario);
  std::ranges::stable_sort(regions, std::greater(), [&](RegionIndex region) { return region_loads[region]; });
  for (size_t plane = 0; plane < plane_count; ++plane) {
    std::vector<double> row_loads((machine_count - plane + plane_count - 1) / plane_count);
    for (const RegionIndex region : regions) {
      const size_t row = std::ranges::min_element(row_loads) - row_loads.begin();
      row_loads[row] += region_loads[region];
      machines[scenario.regions[region].first_relay + plane] = row * plane_count + plane;
    }
  }
  return machines;
}

}  // namespace wovenline
