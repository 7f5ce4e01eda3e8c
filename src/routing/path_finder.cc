#include "routing/path_finder.h"

#include <algorithm>
#include <bit>

namespace wovenline {

namespace {

// Examining one link takes about 20 ns and is charged 2 us, so searches take about 1% of a core at most.
constexpr Duration kChargePerLink = 2us;
// The depth of the bucket by SearchNeed: about 3, 9 and 16 ms of work.
constexpr std::array<Duration, 3> kBudgetDepths{300ms, 900ms, 1600ms};
// When every route pays a penalty, proving the optimum takes the whole graph. A search that has found a route stops
// after this many links; a typical one examines about 600.
constexpr size_t kMaxExaminedLinkCount = 4000;
// Most links within a region lead to a relay that is already reached, which one comparison shows. At full price, the
// 5,900 links of a region of 77 relays ended every search before it left that region.
constexpr size_t kDominatedLinksPerLink = 8;

}  // namespace

bool PathFinder::has_budget(Instant now, SearchNeed need) {
  const CpuWork work = need == SearchNeed::kEssential ? CpuWork::kDetour : CpuWork::kSearchedLink;
  if (recovery_budget_ != nullptr && !recovery_budget_->has_budget(now, work)) return false;
  budget_full_time_ = std::max(budget_full_time_, now);
  return budget_full_time_ - now < kBudgetDepths[static_cast<size_t>(need)];
}

void SearchPenalties::add_route(const Route& route, float link_cost, float region_pair_cost, float relay_cost) {
  for (size_t hop = 0; hop + 1 < route.size(); ++hop) {
    links.push_back({route[hop], route[hop + 1], link_cost, region_pair_cost, relay_cost});
  }
}

void PathFinder::set_topology(std::shared_ptr<const Topology> topology) {
  topology_ = std::move(topology);
  distances_.clear();
}

bool PathFinder::set_neighbour_usable(RelayId neighbour, bool usable) {
  return usable ? unusable_neighbours_.erase(neighbour) != 0 : unusable_neighbours_.insert(neighbour).second;
}

PathMetrics PathFinder::evaluate_route(const Route& route) const {
  PathMetrics metrics = evaluate_path(*topology_, route);
  metrics.usable = metrics.usable && (route.size() < 2 || !unusable_neighbours_.contains(route[1]));
  return metrics;
}

const std::vector<float>& PathFinder::get_distances(RegionSlot destination) {
  distances_.resize(topology_->get_directory().region_names.size());
  std::vector<float>& distances = distances_[destination];
  if (distances.empty()) distances = topology_->get_region_graph().compute_distances(destination, kHopCost);
  return distances;
}

void PathFinder::prepare_search(const Route& crossed, RelayId destination, const SearchPenalties& penalties) {
  const Directory& directory = topology_->get_directory();
  NodeScratch unvisited{};
  unvisited.best_costs.fill(kInfiniteCost);
  nodes_.assign(directory.nodes.size(), unvisited);
  for (RelayId relay : crossed) {
    if (const NodeIndex node = directory.find_node(relay); node != kNoNode) nodes_[node].best_costs.fill(-1);
  }
  for (const SearchPenalties::Link& link : penalties.links) {
    const NodeIndex node = directory.find_node(link.to);
    if (node != kNoNode && link.to != destination) nodes_[node].penalty += link.relay_cost;
  }
  labels_.assign(1, {.node = 0, .route_length = static_cast<uint8_t>(crossed.size())});
  heap_.assign(1, {0, 0});
  cost_bound_ = kInfiniteCost;
}

size_t PathFinder::expand_label(uint32_t label_index, NodeIndex destination, const SearchPenalties& penalties) {
  const Label label = labels_[label_index];
  const Directory& directory = topology_->get_directory();
  const RegionGraph& regions = topology_->get_region_graph();
  const std::vector<float>& distances = get_distances(directory.nodes[destination].region);
  const Advert& advert = topology_->get_advert(label.node);
  const AdvertHeader& source_header = topology_->get_advert(0).header;
  const AdvertHeader& destination_header = topology_->get_advert(destination).header;
  const RegionSlot region = directory.nodes[label.node].region;
  const auto route_length = static_cast<uint8_t>(label.route_length + 1);
  const float start_cost = label.cost + (label_index != 0 && advert.header.draining ? kDrainingCost : 0) +
                           (label_index != 0 && advert.header.is_saturated ? kSaturatedCost : 0);
  region_penalties_.clear();
  for (const SearchPenalties::Link& penalty : penalties.links) {
    if (directory.find_region(penalty.from) == region) region_penalties_.push_back(penalty);
  }

  size_t dominated_count = 0;
  for (const VersionedLink& advert_link : advert.links) {
    const LinkAdvert& link = advert_link.state;
    const NodeIndex next = directory.find_node(link.neighbour);
    if (!link.usable || next == kNoNode || (route_length == kMaxRouteLength && next != destination)) continue;
    const RegionSlot next_region = directory.nodes[next].region;
    NodeScratch& scratch = nodes_[next];
    if (next_region == region && start_cost >= scratch.best_costs[route_length] - kHopCost) {
      ++dominated_count;
      continue;
    }
    const float remainder = next == destination ? 0 : std::max(kHopCost, distances[next_region]);
    const float min_cost =
        start_cost + regions.get_link(region, next_region).remove_noise(decode_delay_ms(link.delay_code)) + kHopCost;
    if (min_cost >= scratch.best_costs[route_length] || min_cost + remainder >= cost_bound_) continue;
    if (label_index == 0 &&
        (link.neighbour == penalties.excluded_next_hop || unusable_neighbours_.contains(link.neighbour))) {
      continue;
    }

    const LinkEstimate estimate = estimate_link(directory, regions, label.node, next, link);
    const float delay_ms = label.delay_ms + estimate.delay_ms;
    float cost = start_cost + compute_link_cost(estimate, kMeshBudgetMs - delay_ms - remainder) + scratch.penalty +
                 kCostPerShedRank * static_cast<float>(kNoPriorityLimit - link.get_priority_limit()) + estimate.risk +
                 get_reverse_link_risk(*topology_, label.node, next);
    cost += topology_->get_policy_costs().get_hop_cost(region, next_region, directory.nodes[0].region,
                                                       directory.nodes[destination].region);
    if (next != destination)
      cost += get_tie_break_cost(directory.nodes[0].id, directory.nodes[destination].id,
                                 topology_->get_advert(next).header);
    for (const SearchPenalties::Link& penalty : region_penalties_) {
      if (penalty.from == advert.header.origin && penalty.to == link.neighbour) cost += penalty.link_cost;
      if (next_region != region && directory.find_region(penalty.to) == next_region) cost += penalty.region_pair_cost;
    }
    // Without a precise clock, lateness can outweigh loss, so a long clean path must not prune a short lossy one.
    const bool has_precise_clocks = !source_header.lacks_precise_clock && !destination_header.lacks_precise_clock;
    const float pruning_cost =
        has_precise_clocks ? cost : cost + compute_lateness_cost(delay_ms, source_header, destination_header);
    if (pruning_cost >= scratch.best_costs[route_length]) continue;
    for (size_t length = route_length; length <= kMaxRouteLength; ++length) {
      scratch.best_costs[length] = std::min(scratch.best_costs[length], pruning_cost);
    }
    const float total =
        cost + remainder + compute_lateness_cost(delay_ms + remainder, source_header, destination_header);
    if (next == destination && total < cost_bound_) {
      cost_bound_ = total;
      bound_label_index_ = labels_.size();
    }
    heap_.emplace_back(total, labels_.size());
    std::push_heap(heap_.begin(), heap_.end(), std::greater());
    labels_.push_back({cost, delay_ms, next, route_length, label_index});
  }
  return advert.links.size() - dominated_count + dominated_count / kDominatedLinksPerLink;
}

SearchCache::Key PathFinder::make_cache_key(const Route& crossed, RelayId destination,
                                            const SearchPenalties& penalties) const {
  SearchCache::Key key{destination, penalties.excluded_next_hop, static_cast<uint32_t>(crossed.size()),
                       static_cast<uint32_t>(penalties.links.size())};
  key.insert(key.end(), crossed.begin(), crossed.end());
  for (const auto& [from, to, link_cost, region_pair_cost, relay_cost] : penalties.links) {
    key.insert(key.end(), {from, to});
    for (const float cost : {link_cost, region_pair_cost, relay_cost}) key.push_back(std::bit_cast<uint32_t>(cost));
  }
  const auto first_neighbour = key.insert(key.end(), unusable_neighbours_.begin(), unusable_neighbours_.end());
  std::sort(first_neighbour, key.end());
  return key;
}

std::optional<Route> PathFinder::find_route(const Route& crossed, RelayId destination,
                                            const SearchPenalties& penalties) {
  if (!topology_ || !topology_->is_live(destination) || crossed.empty() || crossed.size() >= kMaxRouteLength ||
      crossed.contains(destination)) {
    return std::nullopt;
  }
  SearchCache::Key key;
  std::optional<Route> route;
  if (search_cache_ != nullptr) {
    key = make_cache_key(crossed, destination, penalties);
    route = search_cache_->find_route(*topology_, key);
  }
  if (!route) {
    route = search_route(crossed, destination, penalties);
    if (search_cache_ != nullptr) search_cache_->store_route(*topology_, key, *route);
  }
  return route->empty() ? std::nullopt : route;
}

// A* over (relay, route length), guided by distances between regions. A label that returns to a relay of its own route
// is longer and dearer than the label that first reached it, so it is discarded and no route has a loop.
Route PathFinder::search_route(const Route& crossed, RelayId destination, const SearchPenalties& penalties) {
  const Directory& directory = topology_->get_directory();
  const NodeIndex destination_node = directory.find_node(destination);
  prepare_search(crossed, destination, penalties);
  size_t link_count = 0;
  while (!heap_.empty() && (cost_bound_ == kInfiniteCost || link_count < kMaxExaminedLinkCount)) {
    std::pop_heap(heap_.begin(), heap_.end(), std::greater());
    const uint32_t index = heap_.back().second;
    heap_.pop_back();
    const Label& label = labels_[index];
    if (label.node == destination_node) break;
    if (index == 0 || label.cost <= nodes_[label.node].best_costs[label.route_length]) {
      link_count += expand_label(index, destination_node, penalties);
    }
  }
  link_count += nodes_.size() / 4;
  searched_link_count_ += link_count;
  if (recovery_budget_ != nullptr) recovery_budget_->charge_work(CpuWork::kSearchedLink, link_count);
  budget_full_time_ += kChargePerLink * static_cast<int>(link_count);
  if (cost_bound_ == kInfiniteCost) return {};
  Route route = crossed;
  for (uint32_t index = bound_label_index_; index != 0; index = labels_[index].parent) {
    route.push_back(directory.nodes[labels_[index].node].id);
  }
  std::reverse(route.begin() + crossed.size(), route.end());
  return route;
}

}  // namespace wovenline
