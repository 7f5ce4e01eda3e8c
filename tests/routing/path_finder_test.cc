#include "routing/path_finder.h"

#include <gtest/gtest.h>

#include "routing/router_mesh.h"
#include "routing/topology_builder.h"

namespace wovenline {
namespace {

std::optional<Route> find_route(const TopologyBuilder& builder, RelayId destination) {
  PathFinder finder;
  finder.set_topology(builder.build_topology(1));
  return finder.find_route({1}, destination, {});
}

// Tries every route.
float find_min_cost(const Topology& topology, const Route& route, RelayId destination, RelayId relay_count) {
  const PathMetrics metrics = evaluate_path(topology, route);
  if (!metrics.usable) return kInfiniteCost;
  if (route.back() == destination) return metrics.cost + metrics.risk;
  float min_cost = kInfiniteCost;
  for (RelayId next = 1; next <= relay_count && route.size() < kMaxRouteLength; ++next) {
    if (route.contains(next)) continue;
    Route longer = route;
    longer.push_back(next);
    min_cost = std::min(min_cost, find_min_cost(topology, longer, destination, relay_count));
  }
  return min_cost;
}

TEST(PathFinderTest, EqualTransitRelaysAreChosenInProportionToTheirSpareCpu) {
  std::array<int, kCpuLevelCount> choice_counts{};
  for (RelayId source = 100; source < 200; ++source) {
    for (RelayId destination = 200; destination < 300; ++destination) {
      std::array<float, kCpuLevelCount> costs{};
      for (uint8_t level = 0; level < kCpuLevelCount; ++level) {
        costs[level] =
            get_tie_break_cost(source, destination, {.origin = static_cast<RelayId>(level + 1), .cpu_level = level});
      }
      ++choice_counts[std::min_element(costs.begin(), costs.end()) - costs.begin()];
    }
  }
  for (int level = 0; level < kCpuLevelCount; ++level) EXPECT_NEAR(choice_counts[level], 4000 - 1000 * level, 200);
}

TEST(PathFinderTest, FindersShareOnlySearchesWithEqualInputs) {
  TopologyBuilder builder(make_contacts({1, 1, 1}));
  builder.add_link(1, 2, 10ms);
  builder.add_link(2, 3, 10ms);
  const auto earlier_topology = builder.build_topology(1);
  builder.add_link(1, 3, 10ms);
  const auto topology = builder.build_topology(1);
  SearchCache cache;
  cache.set_topology(topology);
  std::array<PathFinder, 2> finders;
  for (PathFinder& finder : finders) {
    finder.set_search_cache(cache);
    finder.set_topology(topology);
    EXPECT_EQ(finder.find_route({1}, 3, {}), Route({1, 3}));
  }
  EXPECT_GT(finders[0].get_searched_link_count(), 0);
  EXPECT_EQ(finders[1].get_searched_link_count(), 0);
  EXPECT_EQ(finders[1].find_route({1}, 3, {.links = {{1, 3, 1000}}}), Route({1, 2, 3}));
  finders[1].set_neighbour_usable(3, false);
  EXPECT_EQ(finders[1].find_route({1}, 3, {}), Route({1, 2, 3}));
  finders[0].set_topology(earlier_topology);
  EXPECT_EQ(finders[0].find_route({1}, 3, {}), Route({1, 2, 3}));
}

TEST(PathFinderTest, MatchesExhaustiveSearchOnRandomGraphs) {
  constexpr RelayId kRelayCount = 14;
  size_t reachable_count = 0;
  size_t too_far_count = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    Random random(seed);
    TopologyBuilder builder(make_contacts({3, 1, 2, 4, 1, 2, 1}));
    for (RelayId first = 1; first <= kRelayCount; ++first) {
      for (RelayId second = first + 1; second <= kRelayCount; ++second) {
        if (second == first + 1 || random.draw_chance(0.08))
          builder.add_link(first, second, random.draw_duration(0ms, 50ms));
      }
    }
    const auto topology = builder.build_topology(1);
    PathFinder finder;
    finder.set_topology(topology);
    for (RelayId destination = 2; destination <= kRelayCount; ++destination) {
      const float expected_cost = find_min_cost(*topology, {1}, destination, kRelayCount);
      const std::optional<Route> route = finder.find_route({1}, destination, {});
      ASSERT_EQ(route.has_value(), expected_cost < kInfiniteCost) << "seed " << seed;
      ++(route ? reachable_count : too_far_count);
      if (!route) continue;
      EXPECT_EQ(route->back(), destination);
      const PathMetrics metrics = evaluate_path(*topology, *route);
      ASSERT_NEAR(metrics.cost + metrics.risk, expected_cost, 0.01) << "seed " << seed;
    }
  }
  EXPECT_GT(reachable_count, 1000);
  EXPECT_GT(too_far_count, 20);
}

TEST(PathFinderTest, TwoShortLossyHopsBeatOneLongLossyHop) {
  TopologyBuilder builder(make_contacts({1, 1, 1}));
  builder.add_link(1, 3, 100ms);
  builder.add_link(1, 2, 52ms);
  builder.add_link(2, 3, 52ms);
  EXPECT_EQ(find_route(builder, 3), (Route{1, 3}));
  builder.get_link(1, 3).loss_percent = builder.get_link(1, 2).loss_percent = builder.get_link(2, 3).loss_percent = 15;
  EXPECT_EQ(find_route(builder, 3), (Route{1, 2, 3}));
}

TEST(PathFinderTest, IdleLinkInheritsTheLossOfItsRegionPair) {
  TopologyBuilder builder(make_contacts({2, 2, 1}));
  for (auto [first, second] : {std::pair(1, 2), std::pair(3, 4)}) builder.add_link(first, second, 0ms);
  for (auto [first, second] : {std::pair(1, 3), std::pair(2, 4)}) builder.add_link(first, second, 120ms);
  for (auto [first, second] : {std::pair(1, 5), std::pair(5, 3)}) builder.add_link(first, second, 75ms);
  EXPECT_EQ(find_route(builder, 3), (Route{1, 3}));
  builder.get_link(1, 3).loss_percent = 20;
  builder.get_link(1, 3).carries_media = true;
  EXPECT_EQ(find_route(builder, 3), (Route{1, 5, 3}));
}

TEST(PathFinderTest, FlappingAndDrainingRaiseTheCostButKeepTheLastPath) {
  TopologyBuilder builder(make_contacts({1, 1, 1}));
  builder.add_link(1, 2, 10ms);
  builder.add_link(2, 3, 10ms);
  builder.get_link(1, 2).flap_level = kMaxFlapLevel;
  builder.add_link(1, 3, 60ms);
  EXPECT_EQ(find_route(builder, 3), (Route{1, 3}));
  builder.get_link(1, 3).usable = false;
  builder.set_draining(2);
  EXPECT_EQ(find_route(builder, 3), (Route{1, 2, 3}));
}

TEST(PathFinderTest, BackupIsFoundFromARegionOfManyRelays) {
  constexpr RelayId kRegionSize = 80;
  constexpr RelayId kEgress = kRegionSize + 1;
  constexpr RelayId kTransit = kRegionSize + 2;
  TopologyBuilder builder(make_contacts({kRegionSize, 1, 1}));
  for (RelayId first = 1; first <= kRegionSize; ++first) {
    for (RelayId second = 1; second < first; ++second) builder.add_link(first, second, 0ms);
  }
  builder.add_link(1, kEgress, 40ms);
  builder.add_link(1, kTransit, 30ms);
  builder.add_link(kTransit, kEgress, 30ms);
  PathFinder finder;
  finder.set_topology(builder.build_topology(1));
  SearchPenalties penalties;
  penalties.add_route({1, kEgress}, 20, 100, 40);
  EXPECT_EQ(finder.find_route({1}, kEgress, penalties), (Route{1, kTransit, kEgress}));
}

TEST(PathFinderTest, BudgetStopsOptionalSearchesFirstAndRefillsWithTime) {
  TopologyBuilder builder(make_contacts({30}));
  for (RelayId relay = 2; relay <= 30; ++relay) builder.add_link(1, relay, 1ms);
  PathFinder finder;
  finder.set_topology(builder.build_topology(1));
  const auto exhaust_budget = [&](SearchNeed need) {
    size_t search_count = 0;
    for (; finder.has_budget({}, need) && search_count < 100'000; ++search_count) finder.find_route({1}, 2, {});
    return search_count;
  };
  EXPECT_LT(exhaust_budget(SearchNeed::kOptional), 100'000);
  EXPECT_GT(exhaust_budget(SearchNeed::kEssential), 0);
  EXPECT_FALSE(finder.has_budget({}, SearchNeed::kEssential));
  EXPECT_TRUE(finder.has_budget(Instant(2s), SearchNeed::kOptional));
}

TEST(TopologyTest, CandidatesComeFromTheRegionThenTheNearestRegions) {
  TopologyBuilder builder(make_contacts({4, 2, 2}));
  for (RelayId relay = 2; relay <= 8; ++relay) builder.add_link(1, relay, relay <= 4 ? 0ms : relay <= 6 ? 80ms : 20ms);
  builder.set_draining(2);
  const auto topology = builder.build_topology(1);
  std::set<RelayId> first_choices;
  for (uint64_t hash = 0; hash < 50; ++hash) {
    const auto contacts = topology->list_attachment_candidates("r0", hash, 5);
    std::string regions;
    for (const RelayContact& contact : contacts) regions += contact.region;
    ASSERT_EQ(regions, "r0r0r0r2r1");
    first_choices.insert(contacts[0].id);
  }
  EXPECT_EQ(first_choices, (std::set<RelayId>{1, 3, 4}));
  EXPECT_EQ(topology->list_attachment_candidates("unknown", 0, 20).size(), 7);
}

TEST(TopologyTest, CandidatesHaveTheOtherAddressFamilyToo) {
  std::vector<RelayContact> contacts = make_contacts({6, 6, 6});
  for (const RelayId relay : {12, 18})
    contacts[relay - 1].addresses.push_back({*IpAddress::parse_text("2001:db8::1"), relay});
  TopologyBuilder builder(contacts);
  for (RelayId relay = 2; relay <= 18; ++relay) builder.add_link(1, relay, relay <= 6 ? 0ms : 20ms);
  const auto topology = builder.build_topology(1);
  for (uint64_t hash = 0; hash < 50; ++hash) {
    const auto candidates = topology->list_attachment_candidates("r0", hash, 8, /*uses_ipv4=*/true);
    ASSERT_EQ(std::ranges::count_if(candidates, [](const auto& contact) { return contact.has_family(false); }), 2);
  }
}

TEST(TopologyTest, RendezvousRelaysAgreeBetweenOwnersAndSkipDeadRelays) {
  TopologyBuilder builder(make_contacts({6}));
  for (RelayId relay = 2; relay <= 5; ++relay) builder.add_link(1, relay, 0ms);
  for (uint64_t key = 0; key < 20; ++key) {
    const auto relays = builder.build_topology(1)->list_rendezvous_relays(key, 3);
    EXPECT_EQ(relays, builder.build_topology(4)->list_rendezvous_relays(key, 3));
    EXPECT_EQ(std::count(relays.begin(), relays.end(), 6), 0);
  }
}

}  // namespace
}  // namespace wovenline
