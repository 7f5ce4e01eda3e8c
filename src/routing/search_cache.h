// The results of path searches in the current topology, so that the workers of a relay run each search once.
// Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "routing/topology.h"

namespace wovenline {

class SearchCache {
 public:
  // All inputs of a search but the topology.
  using Key = std::vector<uint32_t>;

  // Called before the workers get topology. Searches in any other one are not cached.
  void set_topology(std::shared_ptr<const Topology> topology) {
    // Both old values are freed outside the lock.
    absl::flat_hash_map<Key, Route> routes;
    const std::scoped_lock lock(mutex_);
    std::swap(topology_, topology);
    std::swap(routes_, routes);
  }

  // An empty route means that the search found none. Neither method waits for the lock, whose holder may be stalled.
  std::optional<Route> find_route(const Topology& topology, const Key& key) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || &topology != topology_.get()) return std::nullopt;
    const auto entry = routes_.find(key);
    return entry != routes_.end() ? std::optional(entry->second) : std::nullopt;
  }

  void store_route(const Topology& topology, const Key& key, const Route& route) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (lock && &topology == topology_.get() && routes_.size() < kMaxRouteCount) routes_.emplace(key, route);
  }

 private:
  // Five paths and several detours to each of 1,000 relays. Further searches run on each worker.
  static constexpr size_t kMaxRouteCount = 16'384;

  std::mutex mutex_;
  std::shared_ptr<const Topology> topology_;
  absl::flat_hash_map<Key, Route> routes_;
};

}  // namespace wovenline
