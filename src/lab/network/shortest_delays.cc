#include "lab/network/shortest_delays.h"

namespace wovenline {
namespace {

void keep_minimum(std::optional<Duration>& minimum, Duration delay) {
  minimum = std::min(minimum.value_or(delay), delay);
}

// The region's relays, or one of its callers if it has none. With is_uniform, one relay represents all.
std::vector<Endpoint> list_endpoints(const Scenario& scenario, RegionIndex region, bool is_uniform) {
  std::vector<Endpoint> endpoints;
  for (const RelayIndex relay : scenario.list_relays({NodeSelector::Kind::kRegion, region})) {
    if (endpoints.empty() || !is_uniform) endpoints.push_back(Endpoint::for_relay(scenario, relay));
  }
  if (endpoints.empty()) endpoints.push_back(Endpoint::for_caller(region, kNoGroup, 0));
  return endpoints;
}

std::optional<Duration> find_direct_delay(const NetworkState& state, const std::vector<Endpoint>& sources,
                                          const std::vector<Endpoint>& destinations) {
  if (sources.front().is_caller() && destinations.front().is_caller()) return std::nullopt;
  if (sources.front().region == destinations.front().region) return 0us;
  std::optional<Duration> delay;
  for (const Endpoint& source : sources) {
    for (const Endpoint& destination : destinations) {
      if (state.is_reachable(source, destination))
        keep_minimum(delay, state.get_mesh_link(source, destination).conditions.delay);
    }
  }
  return delay;
}

}  // namespace

// The Floyd-Warshall algorithm over regions. A region without relays only starts or ends a path.
std::vector<std::optional<Duration>> compute_shortest_delays(const Scenario& scenario, const NetworkState& state) {
  const size_t count = scenario.regions.size();
  std::vector<std::vector<Endpoint>> endpoints(count);
  for (RegionIndex region = 0; region < count; ++region)
    endpoints[region] = list_endpoints(scenario, region, !state.has_relay_events());
  std::vector<std::optional<Duration>> delays(count * count);
  for (size_t source = 0; source < count; ++source) {
    for (size_t destination = 0; destination < count; ++destination) {
      delays[source * count + destination] = find_direct_delay(state, endpoints[source], endpoints[destination]);
    }
  }
  for (size_t via = 0; via < count; ++via) {
    if (scenario.regions[via].relay_count == 0) continue;
    for (size_t source = 0; source < count; ++source) {
      for (size_t destination = 0; destination < count; ++destination) {
        const std::optional<Duration> first = delays[source * count + via];
        const std::optional<Duration> second = delays[via * count + destination];
        if (first && second) keep_minimum(delays[source * count + destination], *first + *second);
      }
    }
  }
  return delays;
}

}  // namespace wovenline
