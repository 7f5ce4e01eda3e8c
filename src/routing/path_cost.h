// The cost of links and paths, in milliseconds of latency or their equivalent.
#pragma once

#include "routing/topology.h"
#include "wire/route.h"

namespace wovenline {

// Each hop costs one more relay's CPU, bytes and batching delay.
inline constexpr float kHopCost = 3;
// The part of the deadline that is left for the mesh after two typical access links and the clock bound.
inline constexpr float kMeshBudgetMs = 290;
// The cost of transit through a draining relay: above that of any timely detour.
inline constexpr float kDrainingCost = 500;
// The cost of transit through a saturated relay: above that of crossing to another plane.
inline constexpr float kSaturatedCost = 30;
// A link that sheds all video costs 150 ms more, so the search offers the ways around it.
inline constexpr float kCostPerShedRank = 50.0F / kRanksPerLayer;
// Capacity is unknown until a link is full, so displaced traffic is spread over the routes within this of the cheapest.
inline constexpr float kSpreadTolerance = 30;

// Twice the loss that repair is designed for. Such a link is worse for audio than one that sheds all video.
inline constexpr float kUnrepairableLossFraction = 0.3;

// The regions at the two ends of a link.
using RegionPair = uint16_t;
constexpr RegionPair make_region_pair(RegionSlot from, RegionSlot to) { return from * kRegionIndexCount + to; }

using RegionPairList = InlineVector<RegionPair, kMaxRouteLength>;

// The region pairs of the links of route that join two regions.
RegionPairList list_region_pairs(const Directory& directory, const Route& route);
bool share_region_pair(const RegionPairList& first, const RegionPairList& second);

struct LinkEstimate {
  float delay_ms = 0;
  float loss_fraction = 0;
  // The cost of the hop itself and of flapping.
  float fixed_cost = 0;
  // The cost of signs that the link may have failed unnoticed. It counts against moving flows onto a link, and is no
  // reason to move flows off it.
  float risk = 0;
};

// link is a usable link from one node to another. Its own state is combined with that of its region pair.
LinkEstimate estimate_link(const Directory& directory, const RegionGraph& regions, NodeIndex from, NodeIndex to,
                           const LinkAdvert& link);

// The chance that repair on this link takes longer than slack_ms.
float estimate_miss_probability(const LinkEstimate& link, float slack_ms);
// Without risk.
float compute_link_cost(const LinkEstimate& link, float slack_ms);
// Without a precise clock at both ends of the path, delay_ms counts a second time, for the return.
float compute_provable_delay(float delay_ms, const AdvertHeader& source, const AdvertHeader& destination);
float compute_lateness_cost(float delay_ms, const AdvertHeader& source, const AdvertHeader& destination);
// Weighted rendezvous hashing: of equal transit relays, each is cheapest for a share of the pairs of source and
// destination that is proportional to its spare CPU. It counts as risk.
float get_tie_break_cost(RelayId source, RelayId destination, const AdvertHeader& transit);

struct PathMetrics {
  // False if any link is advertised as unusable; the other fields then cover only the links before it.
  bool usable = false;
  // One that will exit. A drain by policy is only a cost, so flows leave as far as other paths have room.
  bool crosses_draining_relay = false;
  bool crosses_full_region_pair = false;
  float delay_ms = 0;
  float round_trip_ms = 0;
  float longest_hop_ms = 0;
  float cost = 0;
  float risk = 0;
  float miss_probability = 0;
  float max_loss_fraction = 0;
  Priority priority_limit = kNoPriorityLimit;
  RegionPairList region_pairs;
};

PathMetrics evaluate_path(const Topology& topology, const Route& route);

// A link needs both directions, and its far end may notice a failure first. This relay knows its own links.
float get_reverse_link_risk(const Topology& topology, NodeIndex from, NodeIndex to);

}  // namespace wovenline
