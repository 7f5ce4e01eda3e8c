#include <gtest/gtest.h>

#include "routing/path_finder.h"
#include "routing/router_mesh.h"

namespace wovenline {
namespace {

using Conditions = RouterMesh::Conditions;

int get_region_number(const RelayContact& contact) { return std::stoi(contact.region.substr(1)); }

Conditions get_world_conditions(const RelayContact& first, const RelayContact& second) {
  const uint64_t hash = combine_hashes(get_region_number(first), get_region_number(second));
  return {.delay = Duration(5'000 + hash % 140'000)};
}

Conditions get_chain_conditions(const RelayContact& first, const RelayContact& second) {
  return {.open = get_region_number(second) - get_region_number(first) <= 1, .delay = 5ms};
}

Duration wait_until_converged(RouterMesh& mesh, Duration limit = 20s) {
  return mesh.run_until([&] { return mesh.is_converged(); }, limit);
}

std::optional<Route> find_route(const RouterMesh& mesh, RelayId source, RelayId destination) {
  PathFinder finder;
  finder.set_topology(mesh.get_topology(source));
  return finder.find_route({source}, destination, {});
}

TEST(RouterTest, ChainWithUnanswerableDialsConvergesWithinASecond) {
  RouterMesh mesh(make_contacts(std::vector<size_t>(9, 1)), get_chain_conditions);
  mesh.start_all_relays();
  EXPECT_LE(wait_until_converged(mesh), 1s);
  EXPECT_EQ(find_route(mesh, 1, 6), (Route{1, 2, 3, 4, 5, 6}));
  EXPECT_EQ(find_route(mesh, 1, 7), std::nullopt);
}

TEST(RouterTest, RandomSparseGraphsConvergeDespiteLostMessages) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const auto get_conditions = [seed](const RelayContact& first, const RelayContact& second) {
      return Conditions{.open =
                            second.id == first.id + 1 || combine_hashes(seed, first.id * 100 + second.id) % 12 == 0};
    };
    RouterMesh mesh(make_contacts(std::vector<size_t>(20, 1)), get_conditions, seed);
    mesh.set_message_loss(0.2);
    mesh.start_all_relays();
    EXPECT_LE(wait_until_converged(mesh), 10s) << "seed " << seed;
  }
}

TEST(RouterTest, OneSeedIsEnoughToFormThePlannedMesh) {
  const auto contacts = make_contacts({6, 6, 6, 6, 6, 6, 6});
  RouterMesh reference(contacts, get_world_conditions);
  reference.start_all_relays();
  reference.run_for(3s);
  RouterMesh mesh(contacts, get_world_conditions);
  for (const RelayContact& contact : contacts) mesh.start_relay(contact.id, {contacts[0]});
  mesh.run_for(10s);
  EXPECT_TRUE(mesh.is_converged());
  EXPECT_EQ(mesh.list_trunks(), reference.list_trunks());
}

TEST(RouterTest, JoinWithALowIdKeepsThePlanesOfOthers) {
  const auto contacts = make_contacts({7, 6, 6, 6, 6, 6});
  const std::vector<RelayContact> founders(contacts.begin() + 1, contacts.end());
  RouterMesh mesh(contacts, get_world_conditions);
  for (const RelayContact& contact : founders) mesh.start_relay(contact.id, founders);
  mesh.run_for(35s);
  const auto trunks_before = mesh.list_trunks();
  mesh.start_relay(1, {contacts[20]});
  mesh.run_for(35s);
  EXPECT_TRUE(mesh.is_converged());
  const auto trunks_after = mesh.list_trunks();
  EXPECT_TRUE(std::includes(trunks_after.begin(), trunks_after.end(), trunks_before.begin(), trunks_before.end()));
}

TEST(RouterTest, RestartedRelaySupersedesItsOldAdverts) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    bool is_cut = false;
    const auto get_conditions = [&](const RelayContact& first, const RelayContact& second) {
      return Conditions{.open = !(is_cut && first.id == 1 && second.id == 3)};
    };
    RouterMesh mesh(make_contacts({2, 2, 2}), get_conditions, seed);
    mesh.start_all_relays();
    mesh.run_for(2s);
    is_cut = true;
    mesh.start_relay(1);
    mesh.run_for(1500ms);
    EXPECT_TRUE(mesh.is_converged()) << "seed " << seed;
    EXPECT_EQ(mesh.get_topology(6)->find_link(1, 3), nullptr) << "seed " << seed;
  }
}

TEST(RouterTest, RequestPathFindsTheOnlyOpenPairOutsideThePlan) {
  // The first pair starts at the requesting relay, the second at another relay of its region.
  for (const auto& open_pair : {std::pair<RelayId, RelayId>(1, 30), std::pair<RelayId, RelayId>(4, 27)}) {
    bool is_cut = false;
    const auto get_conditions = [&](const RelayContact& first, const RelayContact& second) {
      const bool crosses_cut = first.id <= 24 && second.id > 24;
      return Conditions{.open = !is_cut || !crosses_cut || std::pair(first.id, second.id) == open_pair};
    };
    RouterMesh mesh(make_contacts({8, 8, 8, 8, 8}), get_conditions);
    mesh.start_all_relays();
    mesh.run_for(3s);
    is_cut = true;
    mesh.run_for(2s);
    ASSERT_EQ(find_route(mesh, 1, 25), std::nullopt);
    const auto has_route = [&] {
      mesh.request_path(1, 25);
      return find_route(mesh, 1, 25).has_value();
    };
    EXPECT_LE(mesh.run_until(has_route, 5s), 400ms);
    mesh.run_for(45s);
    EXPECT_TRUE(find_route(mesh, 1, 25)) << "the only trunk across the cut was released";
  }
}

TEST(RouterTest, PartitionedMeshReconnectsWithoutARequestAndReturnsToThePlan) {
  bool is_cut = false;
  RouterMesh mesh(make_contacts({8, 8, 8, 8, 8}), [&](const RelayContact& first, const RelayContact& second) {
    const bool is_planned_across_cut = first.id <= 24 && second.id > 24 && first.id % 8 == second.id % 8;
    return Conditions{.open = !is_cut || !is_planned_across_cut};
  });
  mesh.start_all_relays();
  mesh.run_for(3s);
  const auto planned_trunks = mesh.list_trunks();
  is_cut = true;
  mesh.run_for(4s);
  for (int second = 0; second < 40; ++second) {
    ASSERT_TRUE(find_route(mesh, 1, 25)) << "second " << second;
    mesh.run_for(1s);
  }
  is_cut = false;
  mesh.run_for(30s);
  EXPECT_EQ(mesh.list_trunks(), planned_trunks);
}

// The parameter is the last relay of the first side, among 12 regions of 4.
using DensePartitionTest = testing::TestWithParam<RelayId>;

TEST_P(DensePartitionTest, MeshReconnectsOverItsOnlyOpenPairWithinSeconds) {
  const RelayId last_relay = GetParam();
  bool is_cut = false;
  RouterMesh mesh(make_contacts(std::vector<size_t>(12, 4)),
                  [&](const RelayContact& first, const RelayContact& second) {
                    const bool crosses_cut = first.id <= last_relay && second.id > last_relay;
                    return Conditions{.open = !is_cut || !crosses_cut || (first.id == 2 && second.id == 43)};
                  });
  mesh.start_all_relays();
  mesh.run_for(3s);
  const auto planned_trunks = mesh.list_trunks();
  is_cut = true;
  mesh.run_for(6s);
  for (int second = 0; second < 30; ++second) {
    ASSERT_TRUE(find_route(mesh, last_relay, 48)) << "second " << second;
    mesh.run_for(1s);
  }
  is_cut = false;
  mesh.run_for(30s);
  EXPECT_EQ(mesh.list_trunks(), planned_trunks);
}

INSTANTIATE_TEST_SUITE_P(RouterTest, DensePartitionTest, testing::Values(4, 24, 36));

TEST(RouterTest, DeadRelayExpiresAndCanStillReturn) {
  const auto contacts = make_contacts({1, 1, 1});
  RouterMesh mesh(contacts, get_world_conditions);
  for (const RelayContact& contact : contacts) mesh.start_relay(contact.id, {contacts[0]});
  mesh.run_for(3s);
  mesh.kill_relay(3);
  mesh.run_for(30min);
  EXPECT_NE(mesh.get_topology(2)->find_contact(3), nullptr);
  mesh.run_for(35min);
  EXPECT_EQ(mesh.get_topology(2)->find_contact(3), nullptr);
  mesh.start_relay(3, {contacts[0]});
  mesh.run_for(3s);
  EXPECT_TRUE(mesh.is_converged());
  EXPECT_EQ(mesh.list_trunks().size(), 3);
}

TEST(RouterTest, ListedMembersOutlastAPartitionOfHoursAndExpireOnceUnlisted) {
  const auto contacts = make_contacts({1, 1, 1});
  bool is_cut = false;
  RouterMesh mesh(contacts, [&](const RelayContact&, const RelayContact&) { return Conditions{.open = !is_cut}; });
  for (const RelayContact& contact : contacts) {
    mesh.start_relay(contact.id, {});
    mesh.add_members(contact.id, contacts);
  }
  mesh.run_for(3s);
  ASSERT_TRUE(mesh.is_converged());
  is_cut = true;
  mesh.kill_relay(3);
  for (const RelayId relay : {1, 2}) mesh.add_members(relay, std::span(contacts).first(2));
  mesh.run_for(130min);
  is_cut = false;
  mesh.run_for(10s);
  EXPECT_TRUE(mesh.is_converged());
  EXPECT_EQ(mesh.get_topology(1)->find_contact(3), nullptr);
}

TEST(RouterTest, DeadRelayThatTheControlNodesRemoveIsForgottenWithinMinutes) {
  const auto contacts = make_contacts({1, 1, 1});
  RouterMesh mesh(contacts, get_world_conditions);
  for (const RelayContact& contact : contacts) {
    mesh.start_relay(contact.id, {});
    mesh.add_members(contact.id, contacts);
  }
  mesh.run_for(3s);
  mesh.kill_relay(3);
  for (const RelayId relay : {1, 2}) {
    mesh.run_for(10s);
    mesh.add_members(relay, std::span(contacts).first(2));
  }
  mesh.run_for(3min);
  for (const RelayId relay : {1, 2}) EXPECT_EQ(mesh.get_topology(relay)->find_contact(3), nullptr);
}

// Start-up, a lossy region, a flapping region and a restarted region. Returns the peak rate of one relay.
double measure_storm_kbit_s(const std::vector<size_t>& region_sizes) {
  bool is_lossy = false;
  bool is_cut = false;
  const auto get_conditions = [&](const RelayContact& first, const RelayContact& second) {
    Conditions conditions = get_world_conditions(first, second);
    if (first.region == second.region) return conditions;
    conditions.loss_fraction = is_lossy && first.region == "r0" ? 0.15 : 0;
    conditions.open = !(is_cut && (first.region == "r1" || second.region == "r1"));
    return conditions;
  };
  const auto contacts = make_contacts(region_sizes);
  RouterMesh mesh(contacts, get_conditions);
  mesh.start_all_relays();
  mesh.run_for(500ms);
  const Duration start_time = 500ms + wait_until_converged(mesh);
  const Duration max_convergence_time = contacts.size() <= 320 ? 4s : 8s;
  EXPECT_LE(start_time, max_convergence_time);
  mesh.run_for(2s);
  mesh.reset_statistics();
  is_lossy = true;
  for (int flap = 0; flap < 10; ++flap) {
    is_cut = !is_cut;
    mesh.run_for(500ms);
  }
  for (const RelayContact& contact : contacts) {
    if (contact.region == "r3") mesh.kill_relay(contact.id);
  }
  mesh.run_for(6s);
  is_lossy = false;
  for (const RelayContact& contact : contacts) {
    if (contact.region == "r3") mesh.start_relay(contact.id);
  }
  const Duration restart_time = wait_until_converged(mesh);
  EXPECT_LE(restart_time, max_convergence_time);
  std::cout << contacts.size() << " relays: start-up " << to_seconds(start_time) << " s, region restart "
            << to_seconds(restart_time) << " s, peak " << mesh.get_max_kbit_s() << " kbit/s, "
            << mesh.get_message_count() << " messages, " << mesh.get_dialled_pair_count() << " pairs\n";
  return mesh.get_max_kbit_s();
}

TEST(RouterTest, StormStaysWithinTheByteBudget) { EXPECT_LE(measure_storm_kbit_s(std::vector<size_t>(12, 5)), 400); }

// These take up to minutes; run them with --gtest_also_run_disabled_tests for the figures in docs/routing.md.
TEST(RouterTest, DISABLED_StormAt320Relays) { EXPECT_LE(measure_storm_kbit_s(std::vector<size_t>(40, 8)), 1000); }
TEST(RouterTest, DISABLED_StormAt1000Relays) { EXPECT_LE(measure_storm_kbit_s(std::vector<size_t>(40, 25)), 2000); }
TEST(RouterTest, DISABLED_StormInUnevenRegions) {
  std::vector<size_t> region_sizes;
  for (size_t rank = 1; rank <= 40; ++rank) region_sizes.push_back((75 + rank / 2) / rank);
  EXPECT_LE(measure_storm_kbit_s(region_sizes), 1500);
}

}  // namespace
}  // namespace wovenline
