#include "routing/path_cost.h"

#include <algorithm>
#include <cmath>

#include "common/random.h"

namespace wovenline {
namespace {

// The time from a loss to its retransmission, beyond the round trip.
constexpr float kLossDetectionMs = 10;
// 1% of packets missing the deadline, before parity, is worth 40 ms.
constexpr float kMissCost = 4000;
// The bytes of repair: 15% more traffic on one link is worth 9 ms.
constexpr float kRepairByteCost = 60;
// Delay beyond kMeshBudgetMs makes some callers miss the deadline, so it counts this many times more.
constexpr float kLatenessFactor = 4;
constexpr float kFlapLevelCost = 20;
// Breaks ties towards trunks within a plane, so traffic forms few thick trunks that batch and repair well. A
// large mesh has few trunks across planes, and needs all of them to spread a detour.
constexpr float kCrossPlaneCost = 1.5;
constexpr float kFailedRegionPairRisk = 40;
// Above the extra delay of any timely path. It is no exclusion, because the far end's advert may be stale.
constexpr float kFailedReverseLinkRisk = 300;
// Below kHopCost, so that it adds no hop.
constexpr float kMaxTieBreakCost = 1.4;

}  // namespace

RegionPairList list_region_pairs(const Directory& directory, const Route& route) {
  RegionPairList pairs;
  for (size_t hop = 0; hop + 1 < route.size(); ++hop) {
    const RegionSlot from = directory.find_region(route[hop]);
    const RegionSlot to = directory.find_region(route[hop + 1]);
    if (from != to) pairs.push_back(make_region_pair(from, to));
  }
  return pairs;
}

bool share_region_pair(const RegionPairList& first, const RegionPairList& second) {
  return std::find_first_of(first.begin(), first.end(), second.begin(), second.end()) != first.end();
}

LinkEstimate estimate_link(const Directory& directory, const RegionGraph& regions, NodeIndex from, NodeIndex to,
                           const LinkAdvert& link) {
  LinkEstimate estimate{.delay_ms = decode_delay_ms(link.delay_code),
                        .fixed_cost = kHopCost + kFlapLevelCost * link.flap_level};
  float loss_percent = link.loss_percent;
  const DirectoryEntry& source = directory.nodes[from];
  const DirectoryEntry& target = directory.nodes[to];
  const RegionPairState& siblings = regions.get_link(source.region, target.region);
  estimate.delay_ms = siblings.remove_noise(estimate.delay_ms);
  if (source.region != target.region) {
    if (source.plane != target.plane && directory.nodes.size() <= kMaxSmallMeshSize)
      estimate.fixed_cost += kCrossPlaneCost;
    if (siblings.has_failed_link) estimate.risk += kFailedRegionPairRisk;
    if (!link.carries_media) loss_percent = std::max(loss_percent, siblings.get_loss_percent());
  }
  estimate.loss_fraction = loss_percent / 100;
  return estimate;
}

float get_reverse_link_risk(const Topology& topology, NodeIndex from, NodeIndex to) {
  const auto& nodes = topology.get_directory().nodes;
  if (from == 0 || !topology.get_region_graph().get_link(nodes[to].region, nodes[from].region).has_unusable_link)
    return 0;
  const LinkAdvert* reverse = topology.get_advert(to).find_link(nodes[from].id);
  return reverse != nullptr && !reverse->usable ? kFailedReverseLinkRisk : 0;
}

// The number of rounds is fractional because the slack of real flows varies around slack_ms.
float estimate_miss_probability(const LinkEstimate& link, float slack_ms) {
  if (link.loss_fraction == 0) return 0;
  const float round_count = std::max(0.0F, slack_ms) / (2 * link.delay_ms + kLossDetectionMs);
  return std::pow(link.loss_fraction, 1 + round_count);
}

float compute_link_cost(const LinkEstimate& link, float slack_ms) {
  const float cost = link.delay_ms + link.fixed_cost;
  if (link.loss_fraction == 0) return cost;
  const float retransmission_count = link.loss_fraction / std::max(0.05F, 1 - link.loss_fraction);
  return cost + retransmission_count * (2 * link.delay_ms + kLossDetectionMs + kRepairByteCost) +
         kMissCost * estimate_miss_probability(link, slack_ms);
}

float compute_provable_delay(float delay_ms, const AdvertHeader& source, const AdvertHeader& destination) {
  return source.lacks_precise_clock || destination.lacks_precise_clock ? 2 * delay_ms : delay_ms;
}

float compute_lateness_cost(float delay_ms, const AdvertHeader& source, const AdvertHeader& destination) {
  return kLatenessFactor * std::max(0.0F, compute_provable_delay(delay_ms, source, destination) - kMeshBudgetMs);
}

float get_tie_break_cost(RelayId source, RelayId destination, const AdvertHeader& transit) {
  const uint64_t key = uint64_t{source} << 32 | uint64_t{destination} << 16 | transit.origin;
  const float draw = static_cast<float>(mix_bits(key) >> 40) * 0x1p-24F;
  const float spare_share = 1 - static_cast<float>(transit.cpu_level) / kCpuLevelCount;
  return kMaxTieBreakCost * (1 - (transit.cpu_level == 0 ? draw : std::pow(draw, 1 / spare_share)));
}

PathMetrics evaluate_path(const Topology& topology, const Route& route) {
  const Directory& directory = topology.get_directory();
  PathMetrics metrics;
  float transit_cost = 0;
  float draining_cost = 0;
  InlineVector<LinkEstimate, kMaxRouteLength> links;
  for (size_t hop = 0; hop + 1 < route.size(); ++hop) {
    const NodeIndex from = directory.find_node(route[hop]);
    const NodeIndex to = directory.find_node(route[hop + 1]);
    if (from == kNoNode || to == kNoNode) return metrics;
    const LinkAdvert* link = topology.get_advert(from).find_link(route[hop + 1]);
    if (link == nullptr || !link->usable) return metrics;
    links.push_back(estimate_link(directory, topology.get_region_graph(), from, to, *link));
    metrics.delay_ms += links.back().delay_ms;
    metrics.longest_hop_ms = std::max(metrics.longest_hop_ms, links.back().delay_ms);
    metrics.risk += get_reverse_link_risk(topology, from, to);
    const LinkAdvert* reverse = topology.get_advert(to).find_link(route[hop]);
    metrics.round_trip_ms += links.back().delay_ms + decode_delay_ms((reverse != nullptr ? reverse : link)->delay_code);
    if (hop > 0 && topology.get_advert(from).header.is_saturated) transit_cost += kSaturatedCost;
    transit_cost += topology.get_policy_costs().get_hop_cost(directory.nodes[from].region, directory.nodes[to].region,
                                                             directory.find_region(route.front()),
                                                             directory.find_region(route.back()));
    if (hop > 0) metrics.risk += get_tie_break_cost(route.front(), route.back(), topology.get_advert(from).header);
    if (hop > 0 && topology.get_advert(from).header.draining) {
      draining_cost = kDrainingCost;
      metrics.crosses_draining_relay |= !topology.is_drained_by_policy(topology.get_advert(from));
    }
    metrics.priority_limit = std::min(metrics.priority_limit, link->get_priority_limit());
  }
  metrics.usable = true;
  metrics.crosses_full_region_pair = topology.crosses_full_region_pair(route);
  metrics.region_pairs = list_region_pairs(directory, route);
  metrics.cost = transit_cost + draining_cost;
  if (!links.empty()) {
    metrics.cost +=
        compute_lateness_cost(metrics.delay_ms, topology.get_advert(directory.find_node(route.front())).header,
                              topology.get_advert(directory.find_node(route.back())).header);
  }
  const float slack_ms = kMeshBudgetMs - metrics.delay_ms;
  for (const LinkEstimate& link : links) {
    metrics.cost += compute_link_cost(link, slack_ms);
    metrics.risk += link.risk;
    metrics.max_loss_fraction = std::max(metrics.max_loss_fraction, link.loss_fraction);
    metrics.miss_probability += estimate_miss_probability(link, slack_ms);
  }
  return metrics;
}

}  // namespace wovenline
