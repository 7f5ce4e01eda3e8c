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

// Relay 1 is in region a, relay 2 in b and relay 3 in c. Callers have the region of their ticket's first relay.
class PolicyDeadlineTest : public testing::Test {
 protected:
  // trunk_delays are those of the pairs a and b, a and c, and b and c.
  void set_delays(const std::array<Duration, 3>& trunk_delays) {
    for (RelayId id = 1; id <= 3; ++id) nodes_[mesh_.get_address(id)] = {id, 0ms};
    mesh_.filter = [=, this](MemoryMesh::Datagram& datagram) {
      const auto [source, source_delay] = nodes_[datagram.source];
      const auto [destination, destination_delay] = nodes_[datagram.destination];
      datagram.arrival_time = mesh_.get_time() + source_delay + destination_delay +
                              (source == destination ? 0ms : trunk_delays[source + destination - 3]);
      return true;
    };
    mesh_.run_for(10s);
  }

  MemoryMesh::Caller& add_caller(CallId call_id, ParticipantIndex participant, const AttachmentList& relays,
                                 const AttachmentList& peer_relays, Duration access_delay) {
    Ticket ticket = mesh_.issue_ticket(call_id, participant, relays, peer_relays);
    ticket.region = ticket.relays.front().region;
    MemoryMesh::Caller& caller = mesh_.add_caller(ticket);
    nodes_[caller.address] = {relays.front(), access_delay};
    return caller;
  }

  void apply_rules(const std::vector<PolicyRule>& rules) {
    for (RelayId id = 1; id <= 3; ++id) mesh_.get_relay(id).apply_control_update({.policy = TrafficPolicy{rules}});
  }

  std::vector<Route> list_routes() {
    std::vector<Route> routes;
    for (const RouteUsage& usage : mesh_.get_relay(1).build_load_report().routes) routes.push_back(usage.route);
    return routes;
  }

  MemoryMesh mesh_{{{.self = {.region = "a"}}, {.self = {.region = "b"}}, {.self = {.region = "c"}}}};
  // The relay of each address's region, and the delay of a caller's link.
  std::map<SocketAddress, std::pair<RelayId, Duration>> nodes_;
};

TEST_F(PolicyDeadlineTest, OnlyTheCallThatHasTimeForTheDetourLeavesADrainedLink) {
  set_delays({60ms, 120ms, 120ms});
  const auto& slow_sender = add_caller(5, 0, {1}, {2}, 50ms);
  const auto& slow_receiver = add_caller(5, 1, {2}, {1}, 50ms);
  add_caller(6, 0, {1}, {2}, 5ms);
  add_caller(6, 1, {2}, {1}, 5ms);
  mesh_.run_for(5s);
  apply_rules({drain_target(make_link("a", "b"))});
  EXPECT_EQ(mesh_.measure_delivery(slow_sender, slow_receiver, 45s)[0], 1);
  EXPECT_THAT(list_routes(), testing::UnorderedElementsAre(Route{1, 2}, Route{1, 3, 2}));
}

TEST_F(PolicyDeadlineTest, CallKeepsADrainedTransitRegionIfTheDirectLinkIsTooSlow) {
  set_delays({300ms, 50ms, 50ms});
  const auto& sender = add_caller(5, 0, {1}, {2}, 35ms);
  const auto& receiver = add_caller(5, 1, {2}, {1}, 35ms);
  mesh_.run_for(30s);
  apply_rules({drain_target({PolicyScope::kRegion, "c"})});
  EXPECT_EQ(mesh_.measure_delivery(sender, receiver, 20s)[0], 1);
  EXPECT_THAT(list_routes(), ElementsAre(Route{1, 3, 2}));
}

// The parameter is the delay to the other regions in milliseconds.
class DrainedRegionTest : public PolicyDeadlineTest, public testing::WithParamInterface<int> {};

TEST_P(DrainedRegionTest, CallersLeaveOnlyAsFarAsTheDeadlineAllows) {
  set_delays({GetParam() * 1ms, GetParam() * 1ms, 20ms});
  const auto add_call = [this](CallId call_id) {
    return std::pair(&add_caller(call_id, 0, {1, 2}, {1, 2}, 20ms), &add_caller(call_id, 1, {1, 2}, {1, 2}, 20ms));
  };
  const auto [first, second] = add_call(5);
  mesh_.run_for(5s);
  apply_rules({drain_target({PolicyScope::kRegion, "a"})});
  const auto count_missing = [](const MemoryMesh::Caller* sender, const MemoryMesh::Caller* receiver) {
    return receiver->deliveries[0].rbegin()->first + 1 - receiver->deliveries[0].begin()->first -
           receiver->deliveries[0].size() +
           (sender->offered_counts[0] - receiver->deliveries[0].rbegin()->first > 20 ? 1 : 0);
  };
  mesh_.run_for(5s);
  const auto [late_first, late_second] = add_call(6);
  mesh_.run_for(40s);
  EXPECT_EQ(count_missing(first, second) + count_missing(second, first), 0);
  EXPECT_EQ(count_missing(late_first, late_second) + count_missing(late_second, late_first), 0);
  EXPECT_TRUE(GetParam() > 50 || mesh_.get_relay(1).get_status().primary_caller_count == 0);
}

INSTANTIATE_TEST_SUITE_P(Distances, DrainedRegionTest, testing::Values(30, 50, 75, 90, 120));

TEST_F(PolicyDeadlineTest, AudioThatFitsNowhereElseKeepsADrainedTransitRegion) {
  set_delays({20ms, 20ms, 20ms});
  Instant idle_time;
  // 500 kbit/s, half of the audio.
  mesh_.filter = [&, delay_datagram = mesh_.filter](MemoryMesh::Datagram& datagram) {
    // Callers reach only their own region, and so bypass no trunk.
    if (nodes_[datagram.source].second > 0ms && nodes_[datagram.source].first != nodes_[datagram.destination].first)
      return false;
    return datagram.source == mesh_.get_address(1) && datagram.destination == mesh_.get_address(2)
               ? mesh_.pass_bottleneck(datagram, 16us, idle_time)
               : delay_datagram(datagram);
  };
  std::vector<std::pair<MemoryMesh::Caller*, MemoryMesh::Caller*>> calls;
  for (CallId call_id = 1; call_id <= 16; ++call_id)
    calls.emplace_back(&add_caller(call_id, 0, {1}, {2}, 5ms), &add_caller(call_id, 1, {2}, {1}, 5ms));
  mesh_.run_for(15s);
  apply_rules({drain_target({PolicyScope::kRegion, "c"})});
  for (const auto& [sender, receiver] : calls) EXPECT_GE(mesh_.measure_delivery(*sender, *receiver, 2s)[0], 0.98);
  EXPECT_THAT(list_routes(), testing::Contains(Route{1, 3, 2}));
}

TEST_F(PolicyDeadlineTest, CallersOfADrainedRegionDoNotOverloadItsLinks) {
  set_delays({20ms, 40ms, 40ms});
  std::map<std::pair<RelayId, RelayId>, Instant> idle_times;
  // Region a has 800 kbit/s to b and 400 to c. Its 24 callers need about twice their sum.
  mesh_.filter = [&, delay_datagram = mesh_.filter](MemoryMesh::Datagram& datagram) {
    delay_datagram(datagram);
    const std::pair regions(nodes_[datagram.source].first, nodes_[datagram.destination].first);
    if ((regions.first == 1) == (regions.second == 1)) return true;
    const Duration delay = datagram.arrival_time - mesh_.get_time();
    const bool has_passed =
        mesh_.pass_bottleneck(datagram, 10us * (regions.first + regions.second - 2), idle_times[regions]);
    datagram.arrival_time += delay;
    return has_passed;
  };
  std::vector<std::pair<MemoryMesh::Caller*, MemoryMesh::Caller*>> calls;
  for (CallId call_id = 1; call_id <= 12; ++call_id)
    calls.emplace_back(&add_caller(call_id, 0, {1, 2}, {1, 2}, 10ms), &add_caller(call_id, 1, {1, 2}, {1, 2}, 10ms));
  mesh_.run_for(5s);
  apply_rules({drain_target({PolicyScope::kRegion, "a"})});
  mesh_.run_for(60s);
  for (const auto& [first, second] : calls) {
    for (const auto& [sender, receiver] : {std::pair(first, second), std::pair(second, first)})
      EXPECT_GE(static_cast<double>(receiver->deliveries[0].size()) / sender->offered_counts[0], 0.98);
  }
}

TEST_F(PolicyDeadlineTest, EarlierDrainsDoNotDelayTheMoveOutOfARegion) {
  set_delays({20ms, 20ms, 20ms});
  std::vector<MemoryMesh::Caller*> callers;
  for (CallId call_id = 1; call_id <= 4; ++call_id) {
    for (const ParticipantIndex participant : {0, 1})
      callers.push_back(&add_caller(call_id, participant, {1, 2, 3}, {1, 2, 3}, 10ms));
  }
  mesh_.run_for(5s);
  // The callers' own region stays drained, and they alternate between the other two.
  for (const auto& [region, expected_relay] : {std::pair("c", 2), {"b", 3}, {"c", 2}, {"b", 3}}) {
    apply_rules({drain_target({PolicyScope::kRegion, "a"}), drain_target({PolicyScope::kRegion, region})});
    mesh_.run_for(15s);
    for (const MemoryMesh::Caller* caller : callers)
      ASSERT_EQ(caller->client->get_statistics().primary_relay, expected_relay) << "drain of " << region;
    mesh_.run_for(20s);
  }
}

TEST_F(PolicyDeadlineTest, TransitLeavesADrainedRelayWhenItStops) {
  set_delays({190ms, 30ms, 30ms});
  const auto& sender = add_caller(5, 0, {1}, {2}, 40ms);
  const auto& receiver = add_caller(5, 1, {2}, {1}, 40ms);
  mesh_.run_for(20s);
  apply_rules({drain_target({PolicyScope::kRegion, "c"})});
  mesh_.run_for(5s);
  ASSERT_THAT(list_routes(), ElementsAre(Route{1, 3, 2}));
  mesh_.get_relay(3).begin_drain();
  EXPECT_EQ(mesh_.measure_delivery(sender, receiver, 3s)[0], 1);
  EXPECT_THAT(list_routes(), ElementsAre(Route{1, 2}));
}

// Relays 1 and 2 are in region a, and relay 3 is 130 ms away.
class DrainedSiblingTest : public testing::Test {
 protected:
  DrainedSiblingTest() {
    mesh_.filter = [this](MemoryMesh::Datagram& datagram) {
      const bool is_far = datagram.source == mesh_.get_address(3) || datagram.destination == mesh_.get_address(3);
      datagram.arrival_time += is_far ? 140ms : 15ms;
      return true;
    };
    mesh_.run_for(5s);
  }

  MemoryMesh::Caller& add_caller(ParticipantIndex participant) {
    Ticket ticket = mesh_.issue_ticket(5, participant, {1, 2, 3}, {1, 2, 3});
    ticket.region = "a";
    return mesh_.add_caller(ticket);
  }

  void apply_drain(const PolicyTarget& target) {
    mesh_.run_for(3s);
    for (RelayId id = 1; id <= 3; ++id)
      mesh_.get_relay(id).apply_control_update({.policy = TrafficPolicy{{drain_target(target)}}});
    mesh_.run_for(10s);
  }

  MemoryMesh mesh_{{{.self = {.region = "a"}}, {.self = {.region = "a"}}, {.self = {.region = "b"}}}};
};

TEST_F(DrainedSiblingTest, StopInADrainedRegionMovesTheCallToTheSibling) {
  const auto& first = add_caller(0);
  const auto& second = add_caller(1);
  apply_drain({PolicyScope::kRegion, "a"});
  mesh_.get_relay(1).begin_drain();
  EXPECT_EQ(mesh_.measure_delivery(first, second, 10s)[0], 1);
  EXPECT_EQ(mesh_.get_relay(2).get_status().primary_caller_count, 2);
}

// The ticket of a call that is admitted during the drain names one relay of the region.
TEST(DrainedRegionOfALargeMeshTest, StopMovesTheCallToASiblingThatItsTicketLacks) {
  constexpr RelayId kRelayCount = 11;
  std::vector<RelayConfig> configs(kRelayCount, {.self = {.region = "b"}});
  configs[0].self.region = configs[1].self.region = "a";
  MemoryMesh mesh(configs);
  std::set<SocketAddress> far_addresses;
  for (RelayId id = 3; id <= kRelayCount; ++id) far_addresses.insert(mesh.get_address(id));
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    const bool is_far = far_addresses.contains(datagram.source) != far_addresses.contains(datagram.destination);
    datagram.arrival_time += is_far ? 160ms : 5ms;
    return true;
  };
  for (RelayId id = 1; id <= kRelayCount; ++id)
    mesh.get_relay(id).apply_control_update({.policy = TrafficPolicy{{drain_target({PolicyScope::kRegion, "a"})}}});
  mesh.run_for(5s);
  const auto add_caller = [&](ParticipantIndex participant) -> const MemoryMesh::Caller& {
    Ticket ticket = mesh.issue_ticket(5, participant, {3, 4, 1}, {3, 4, 1});
    ticket.region = "a";
    return mesh.add_caller(ticket);
  };
  const auto& first = add_caller(0);
  const auto& second = add_caller(1);
  mesh.run_for(15s);
  ASSERT_EQ(mesh.measure_delivery(first, second, 2s)[0], 1);
  mesh.get_relay(1).begin_drain();
  EXPECT_EQ(mesh.measure_delivery(first, second, 12s)[0], 1);
  EXPECT_EQ(mesh.get_relay(2).get_status().primary_caller_count, 2);
}

TEST_F(DrainedSiblingTest, CallerWithoutAPeerLeavesADrainedRelay) {
  const auto& caller = add_caller(0);
  apply_drain({PolicyScope::kRelay, "relay-1"});
  EXPECT_EQ(caller.client->get_statistics().primary_relay, 2);
}

}  // namespace
}  // namespace wovenline
