// Hop-limited search for the cheapest route in one topology.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>
#include <vector>

#include "common/recovery_budget.h"
#include "routing/path_cost.h"
#include "routing/search_cache.h"

namespace wovenline {

// Extra costs that steer a search away from parts of the mesh without excluding them.
struct SearchPenalties {
  struct Link {
    RelayId from = kNoRelay;
    RelayId to = kNoRelay;
    float link_cost = 0;
    // Applies to every link between the same two regions.
    float region_pair_cost = 0;
    // Applies to every link into `to`, unless it is the destination.
    float relay_cost = 0;
  };

  void add_route(const Route& route, float link_cost, float region_pair_cost, float relay_cost);

  std::vector<Link> links;
  // Excluded as the first hop after the crossed relays.
  RelayId excluded_next_hop = kNoRelay;
};

// How far a search may draw on the work budget.
enum class SearchNeed : uint8_t {
  // The routes work, and the search might find a better one.
  kRoutine,
  // A route has failed or degraded, and another one works.
  kOptional,
  // Packets have no route without the search.
  kEssential,
};

class PathFinder {
 public:
  void set_topology(std::shared_ptr<const Topology> topology);
  // Returns true if that is a change.
  bool set_neighbour_usable(RelayId neighbour, bool usable);
  // Null before set_topology.
  const Topology* get_topology() const { return topology_.get(); }

  // Searches run on the forwarding thread, and an overloaded machine makes links flap, which asks for more searches.
  // So callers skip a search, and keep their earlier result, unless this returns true.
  bool has_budget(Instant now, SearchNeed need);

  // Extends crossed, which ends with this relay, to destination. It finds a route whenever the topology has one within
  // kMaxRouteLength relays.
  std::optional<Route> find_route(const Route& crossed, RelayId destination, const SearchPenalties& penalties);
  // route starts with this relay.
  PathMetrics evaluate_route(const Route& route) const;
  void set_recovery_budget(RecoveryBudget& budget) { recovery_budget_ = &budget; }
  void set_search_cache(SearchCache& cache) { search_cache_ = &cache; }
  uint64_t get_searched_link_count() const { return searched_link_count_; }

 private:
  struct Label {
    float cost = 0;
    float delay_ms = 0;
    NodeIndex node = kNoNode;
    uint8_t route_length = 0;
    uint32_t parent = 0;
  };

  struct NodeScratch {
    // By route length: the lowest cost of a label of that length or less.
    std::array<float, kMaxRouteLength + 1> best_costs;
    float penalty = 0;
  };

  SearchCache::Key make_cache_key(const Route& crossed, RelayId destination, const SearchPenalties& penalties) const;
  // Returns an empty route if there is none.
  Route search_route(const Route& crossed, RelayId destination, const SearchPenalties& penalties);
  const std::vector<float>& get_distances(RegionSlot destination);
  void prepare_search(const Route& crossed, RelayId destination, const SearchPenalties& penalties);
  // Returns the work done, in links.
  size_t expand_label(uint32_t label_index, NodeIndex destination, const SearchPenalties& penalties);

  std::shared_ptr<const Topology> topology_;
  absl::flat_hash_set<RelayId> unusable_neighbours_;
  // By destination region; empty until needed.
  std::vector<std::vector<float>> distances_;
  // Kept between searches to avoid allocation.
  std::vector<Label> labels_;
  std::vector<std::pair<float, uint32_t>> heap_;
  std::vector<NodeScratch> nodes_;
  std::vector<SearchPenalties::Link> region_penalties_;
  // The lowest total cost of a label at the destination.
  float cost_bound_ = kInfiniteCost;
  uint32_t bound_label_index_ = 0;
  RecoveryBudget* recovery_budget_ = nullptr;
  SearchCache* search_cache_ = nullptr;
  uint64_t searched_link_count_ = 0;
  // The state of the token bucket of search work: it is full again at this time.
  Instant budget_full_time_ = kDistantPast;
};

}  // namespace wovenline
