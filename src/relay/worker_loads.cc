#include "relay/worker_loads.h"

#include <limits>

namespace wovenline {
namespace {

// The preferred worker of a call is the same on both relays, which saves a handoff per packet on a busy trunk. That is
// worth any imbalance below kMinBalancedLoad, and kMaxPreferredRatio times the mean above it.
constexpr double kMinBalancedLoad = 0.05;
constexpr double kMaxPreferredRatio = 1.01;

}  // namespace

double WorkerLoads::get_load(size_t worker_index) const {
  const Entry& entry = entries_[worker_index];
  // Read first, so that it is at most placed_cost.
  const uint64_t estimated_cost = entry.estimated_placed_cost;
  return entry.estimated_load + static_cast<double>(entry.placed_cost - estimated_cost) * kLoadPerCost;
}

size_t WorkerLoads::choose_worker(size_t preferred_index) const {
  size_t best_index = preferred_index;
  double min_load = std::numeric_limits<double>::infinity();
  double load_sum = 0;
  int running_count = 0;
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (is_stalled(index)) continue;
    const double load = get_load(index);
    if (load < min_load) best_index = index;
    min_load = std::min(min_load, load);
    load_sum += load;
    ++running_count;
  }
  const double max_load = std::max(kMinBalancedLoad, kMaxPreferredRatio * load_sum / std::max(running_count, 1));
  return !is_stalled(preferred_index) && get_load(preferred_index) <= max_load ? preferred_index : best_index;
}

}  // namespace wovenline
