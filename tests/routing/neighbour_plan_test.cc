#include "routing/neighbour_plan.h"

#include <gtest/gtest.h>

#include "routing/router_mesh.h"

namespace wovenline {
namespace {

using PairSet = std::set<std::pair<RelayId, RelayId>>;

// Holds each pair in both orders, and checks that both ends plan it.
PairSet plan_pairs(const std::vector<RelayContact>& contacts) {
  PairSet pairs;
  for (const RelayContact& contact : contacts) {
    for (RelayId neighbour : plan_neighbours(contacts, contact.id)) pairs.emplace(contact.id, neighbour);
  }
  for (const auto& [first, second] : pairs) EXPECT_TRUE(pairs.contains({second, first}));
  return pairs;
}

size_t get_max_degree(const PairSet& pairs) {
  std::map<RelayId, size_t> degrees;
  size_t max_degree = 0;
  for (const auto& [first, second] : pairs) max_degree = std::max(max_degree, ++degrees[first]);
  return max_degree;
}

TEST(NeighbourPlanTest, SmallMeshIsAFullMesh) { EXPECT_EQ(plan_pairs(make_contacts({4, 4, 4, 4, 4})).size(), 20 * 19); }

TEST(NeighbourPlanTest, LargeRegionsOfASmallMeshKeepTheirPlanesAndFewOtherTrunks) {
  const PairSet pairs = plan_pairs(make_contacts({16, 16}));
  for (RelayId relay = 1; relay <= 16; ++relay) EXPECT_TRUE(pairs.contains({relay, relay + 16}));
  const size_t local_trunk_count = 16 * 15;
  EXPECT_LE(pairs.size() / 2 - local_trunk_count, 64);
}

TEST(NeighbourPlanTest, EvenRegionsFormPlanes) {
  const PairSet pairs = plan_pairs(make_contacts(std::vector<size_t>(40, 8)));
  EXPECT_EQ(pairs.size(), 2 * 7360);
  for (const auto& [first, second] : pairs)
    EXPECT_TRUE((first - 1) / 8 == (second - 1) / 8 || (first - second) % 8 == 0);
}

TEST(NeighbourPlanTest, LargeRegionSpreadsItsTrunksOverItsRelays) {
  std::vector<size_t> region_sizes(40, 2);
  region_sizes[0] = 77;
  EXPECT_LE(get_max_degree(plan_pairs(make_contacts(region_sizes))), 76 + 6);
}

TEST(NeighbourPlanTest, DegreeIsCappedInOneHugeRegionAndInManyRegions) {
  EXPECT_LE(get_max_degree(plan_pairs(make_contacts({300}))), 130);
  EXPECT_LE(get_max_degree(plan_pairs(make_contacts(std::vector<size_t>(150, 1)))), 90);
}

TEST(NeighbourPlanTest, JoinChangesOnlyTrunksOfTheNewRelaysPlane) {
  auto contacts = make_contacts({6, 6, 6, 6, 6, 6, 21});
  const PairSet pairs_after = plan_pairs(contacts);
  contacts.pop_back();
  size_t removed_count = 0;
  for (const auto& pair : plan_pairs(contacts)) removed_count += !pairs_after.contains(pair);
  EXPECT_LE(removed_count, 2 * 6);
}

}  // namespace
}  // namespace wovenline
