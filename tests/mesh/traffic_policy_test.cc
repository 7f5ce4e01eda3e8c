// Relays apply the operator's policy to live calls.
#include <gmock/gmock.h>

#include "memory_mesh.h"

namespace wovenline {
namespace {

using testing::ElementsAre;

PolicyRule drain_target(PolicyTarget target) { return {.target = std::move(target), .is_drained = true}; }
PolicyTarget make_link(const std::string& first, const std::string& second) {
  return {PolicyScope::kLink, first, second};
}

// One call between relay 1 in region a and relay 2 in region b. Regions c and d can carry transit.
class TrafficPolicyTest : public testing::Test {
 protected:
  void SetUp() override {
    first_.payload_sizes = {120, 700};
    mesh_.run_for(3s);
    ASSERT_THAT(get_route(), ElementsAre(1, 2));
  }

  // Each packet of the following settling_time must arrive.
  void apply_policy(std::vector<PolicyRule> rules, Duration settling_time = 5s) {
    const ControlUpdate update{.policy = TrafficPolicy{std::move(rules)}};
    for (RelayId relay = 1; relay <= 4; ++relay) mesh_.get_relay(relay).apply_control_update(update);
    EXPECT_THAT(mesh_.measure_delivery(first_, second_, settling_time), ElementsAre(1, 1, 0, 0));
    EXPECT_EQ(mesh_.get_relay(1).build_load_report().policy_version, update.policy.value().compute_version());
  }

  Route get_route() {
    const auto routes = mesh_.get_relay(first_.client->get_statistics().primary_relay).build_load_report().routes;
    const auto used = std::ranges::find(routes, 1U, &RouteUsage::flow_count);
    return used == routes.end() ? Route() : used->route;
  }

  MemoryMesh mesh_{
      {{.self = {.region = "a"}}, {.self = {.region = "b"}}, {.self = {.region = "c"}}, {.self = {.region = "d"}}}};
  MemoryMesh::Caller& first_ = mesh_.add_caller(mesh_.issue_ticket(5, 0, {1, 3}, {2}));
  MemoryMesh::Caller& second_ = mesh_.add_caller(mesh_.issue_ticket(5, 1, {2}, {1, 3}));
};

TEST_F(TrafficPolicyTest, CallLeavesADrainedLinkAndAvoidsARegionWithoutTransit) {
  for (const auto& [region, transit_relay] : {std::pair("c", 4), std::pair("d", 3)}) {
    apply_policy(
        {{.target = {PolicyScope::kRegion, region}, .excludes_transit = true}, drain_target(make_link("a", "b"))});
    EXPECT_THAT(get_route(), ElementsAre(1, transit_relay, 2));
  }
}

TEST_F(TrafficPolicyTest, RegionWithoutTransitKeepsItsOwnCalls) {
  apply_policy({{.target = {PolicyScope::kRegion, "a"}, .excludes_transit = true},
                {.target = {PolicyScope::kRegion, "b"}, .excludes_transit = true}});
  EXPECT_THAT(get_route(), ElementsAre(1, 2));
}

TEST_F(TrafficPolicyTest, CallTakesTheCheapestOfEquallyGoodPaths) {
  apply_policy({{.target = make_link("a", "b"), .price = 900}, {.target = make_link("a", "c"), .price = 900}}, 60s);
  EXPECT_THAT(get_route(), ElementsAre(1, 4, 2));
}

TEST_F(TrafficPolicyTest, PriceDoesNotMoveACallToASlowerPath) {
  mesh_.filter = [&](MemoryMesh::Datagram& datagram) {
    for (const RelayId relay : {3, 4}) {
      if (datagram.source == mesh_.get_address(relay) || datagram.destination == mesh_.get_address(relay))
        datagram.arrival_time += 15ms;
    }
    return true;
  };
  mesh_.run_for(10s);
  apply_policy({{.target = make_link("a", "b"), .price = 1'000'000}}, 60s);
  EXPECT_THAT(get_route(), ElementsAre(1, 2));
}

TEST_F(TrafficPolicyTest, DrainOfABusyLinkLosesNoAudioOnNarrowDetours) {
  std::map<SocketAddress, Instant> idle_times;
  mesh_.filter = [&](MemoryMesh::Datagram& datagram) {
    const bool is_detour = datagram.destination == mesh_.get_address(3) || datagram.destination == mesh_.get_address(4);
    // Each detour holds 4 Mbit/s, a quarter of the calls.
    return !is_detour || datagram.source != mesh_.get_address(1) ||
           mesh_.pass_bottleneck(datagram, 2us, idle_times[datagram.destination]);
  };
  std::vector<std::pair<MemoryMesh::Caller&, MemoryMesh::Caller&>> calls;
  for (CallId call_id = 10; call_id < 50; ++call_id)
    calls.emplace_back(mesh_.add_call(call_id)).first.payload_sizes = {120, 700};
  mesh_.run_for(3s);
  for (RelayId relay = 1; relay <= 4; ++relay)
    mesh_.get_relay(relay).apply_control_update({.policy = TrafficPolicy{{drain_target(make_link("a", "b"))}}});
  mesh_.run_for(20s);
  for (auto& [sender, receiver] : calls) sender.payload_sizes = {};
  mesh_.run_for(1s);
  for (const auto& [sender, receiver] : calls) {
    EXPECT_EQ(receiver.deliveries[0].size(), sender.offered_counts[0] - receiver.deliveries[0].begin()->first);
  }
}

TEST_F(TrafficPolicyTest, CallerLeavesADrainedRegionUntilItsDrainEnds) {
  apply_policy({drain_target({PolicyScope::kRegion, "a"})}, 40s);
  EXPECT_EQ(first_.client->get_statistics().primary_relay, 3);
  EXPECT_TRUE(mesh_.get_relay(1).build_load_report().draining);
  EXPECT_FALSE(mesh_.get_relay(1).is_drained()) << "the process must not exit";
  apply_policy({}, 60s);
  EXPECT_EQ(first_.client->get_statistics().primary_relay, 1);
  EXPECT_FALSE(mesh_.get_relay(1).build_load_report().draining);
}

TEST_F(TrafficPolicyTest, DrainOfEverythingRemovesNoLastPath) {
  std::vector<PolicyRule> rules;
  for (const char* region : {"a", "b", "c", "d"}) {
    rules.push_back({.target = {PolicyScope::kRegion, region}, .is_drained = true, .excludes_transit = true});
    if (*region != 'a') rules.push_back(drain_target(make_link("a", region)));
  }
  apply_policy(rules, 40s);
  auto [late_caller, late_peer] = mesh_.add_call(6);
  mesh_.run_for(1s);
  EXPECT_THAT(mesh_.measure_delivery(late_caller, late_peer, 5s), ElementsAre(1, 0, 0, 0));
}

}  // namespace
}  // namespace wovenline
