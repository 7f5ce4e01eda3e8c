#include "routing/region_graph.h"

#include <algorithm>
#include <numeric>

namespace wovenline {

RegionGraph::RegionGraph(size_t region_count) : region_count_(region_count), links_(region_count * region_count) {}

void RegionGraph::add_advert(const Directory& directory, const Advert& advert) {
  const RegionSlot region = directory.nodes[directory.find_node(advert.header.origin)].region;
  for (const VersionedLink& advert_link : advert.links) {
    const LinkAdvert& state = advert_link.state;
    const NodeIndex neighbour = directory.find_node(state.neighbour);
    if (neighbour == kNoNode) continue;
    RegionPairState& link = links_[region * region_count_ + directory.nodes[neighbour].region];
    link.has_failed_link |= state.has_failed_under_media();
    link.is_full |= state.carries_media && state.limit_code < kNoLimitCode;
    link.has_unusable_link |= !state.usable;
    if (!state.usable) continue;
    link.min_delay_ms = std::min(link.min_delay_ms, decode_delay_ms(state.delay_code));
    link.delay_sum_ms += decode_delay_ms(state.delay_code);
    ++link.usable_link_count;
    link.media_link_count += state.carries_media;
    (state.carries_media ? link.loss_percent_sum : link.idle_loss_percent_sum) += state.loss_percent;
  }
}

// Dijkstra's algorithm without a heap, because the graph is small and dense.
std::vector<float> RegionGraph::compute_distances(RegionSlot destination, float hop_cost) const {
  std::vector<float> distances(region_count_, kInfiniteCost);
  distances[destination] = 0;
  std::vector<RegionSlot> open(region_count_);
  std::iota(open.begin(), open.end(), 0);
  while (!open.empty()) {
    const auto nearest = std::min_element(open.begin(), open.end(), [&](RegionSlot left, RegionSlot right) {
      return distances[left] < distances[right];
    });
    const RegionSlot to = *nearest;
    open.erase(nearest);
    for (RegionSlot from : open) {
      distances[from] = std::min(distances[from], distances[to] + get_link(from, to).min_delay_ms + hop_cost);
    }
  }
  return distances;
}

}  // namespace wovenline
