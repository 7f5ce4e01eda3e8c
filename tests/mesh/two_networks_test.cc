// A caller with an unmetered network 0 and a metered network 1.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

class TwoNetworksTest : public testing::Test {
 protected:
  TwoNetworksTest() {
    mesh_.filter = [this](MemoryMesh::Datagram& datagram) {
      const auto has_port = [&](int port) { return datagram.source.port == port || datagram.destination.port == port; };
      if (has_port(caller_.address.port + MemoryMesh::kNetworkPortStep)) {
        metered_times_.push_back(mesh_.get_time());
        datagram.arrival_time += 25ms;
      }
      return is_first_network_up_ || !has_port(caller_.address.port);
    };
    caller_.payload_sizes = peer_.payload_sizes = {120, 600};
    caller_.client->set_network(1, {.is_metered = true});
    mesh_.run_for(5s);
  }

  // Of both directions, during the next duration.
  size_t count_lost_packets(Layer layer, Duration duration) {
    const size_t index = to_index(layer);
    const std::array first_indexes{caller_.offered_counts[index], peer_.offered_counts[index]};
    mesh_.run_for(duration + kDeliveryDeadline);
    size_t lost_count = 0;
    for (uint32_t offset = 0; offset < duration / 20ms; ++offset) {
      lost_count += !peer_.deliveries[index].contains(first_indexes[0] + offset);
      lost_count += !caller_.deliveries[index].contains(first_indexes[1] + offset);
    }
    return lost_count;
  }

  ClientStatistics get_statistics() const { return caller_.client->get_statistics(); }

  MemoryMesh mesh_{std::vector<RelayConfig>(2)};
  MemoryMesh::Caller& caller_ = mesh_.add_caller(mesh_.issue_ticket(5, 0, {1}, {2}));
  MemoryMesh::Caller& peer_ = mesh_.add_caller(mesh_.issue_ticket(5, 1, {2}, {1}));
  bool is_first_network_up_ = true;
  std::vector<Instant> metered_times_;
};

TEST_F(TwoNetworksTest, MeteredNetworkHasAtMostOneExchangeIn15Seconds) {
  metered_times_.clear();
  mesh_.run_for(65s);
  ASSERT_FALSE(metered_times_.empty());
  Instant exchange_time = metered_times_.front();
  for (const Instant time : metered_times_) {
    if (time - exchange_time >= 15s) exchange_time = time;
    EXPECT_LT(time - exchange_time, 300ms);
  }
  is_first_network_up_ = false;
  EXPECT_EQ(count_lost_packets(Layer::kAudio, 2s), 0);
}

TEST(DormantNetworkTest, SevenNetworksKeepTheirLinks) {
  MemoryMesh mesh{std::vector<RelayConfig>(2)};
  const auto [caller, peer] = mesh.add_call(5);
  for (NetworkId id = 1; id < 7; ++id) caller.client->set_network(id, {});
  mesh.run_for(5s);
  int hello_count = 0;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    ByteReader reader(datagram.bytes);
    const std::optional<DatagramHeader> header = read_datagram_header(reader);
    hello_count += header && header->type == DatagramType::kCallerHello ? 1 : 0;
    return true;
  };
  mesh.run_for(30s);
  EXPECT_EQ(hello_count, 0);
}

// K950. Only the standby has an IPv6 address. With the parameter, the network might reach IPv4 through NAT64.
class Ipv6OnlyNetworkTest : public testing::TestWithParam<bool> {};

TEST_P(Ipv6OnlyNetworkTest, HasADormantPathBesideAnIpv4Primary) {
  const RelayConfig dual_stack_config{
      .self = {.region = "a", .addresses = {*SocketAddress::parse_text("[fd00::3]:7000")}}};
  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, dual_stack_config}};
  MemoryMesh::Caller& caller =
      mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}), {.first_network = {.has_ipv6 = false}});
  const MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
  bool is_first_network_up = true;
  std::set<int64_t> metered_seconds;
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    const auto has_port = [&](int port) { return datagram.source.port == port || datagram.destination.port == port; };
    if (!has_port(caller.address.port + MemoryMesh::kNetworkPortStep))
      return is_first_network_up || !has_port(caller.address.port);
    metered_seconds.insert(mesh.get_time().time_since_epoch() / 1s);
    datagram.arrival_time += 25ms;
    // Every caller of MemoryMesh has an IPv4 address, so the relay would answer from its own.
    if (datagram.source == mesh.get_address(3)) datagram.source = dual_stack_config.self.addresses.front();
    return !datagram.source.ip.is_ipv4() || !datagram.destination.ip.is_ipv4();
  };
  caller.client->set_network(1, {.has_ipv4 = GetParam(), .is_metered = true});
  mesh.run_for(10s);
  metered_seconds.clear();
  mesh.run_for(60s);
  EXPECT_LE(metered_seconds.size(), 8);
  is_first_network_up = false;
  const size_t delivered_count = caller.deliveries[0].size();
  EXPECT_EQ(mesh.measure_delivery(caller, peer, 2s)[0], 1);
  // Of the 120 in that time and one deadline. The last are still on the slower network.
  EXPECT_GE(caller.deliveries[0].size() - delivered_count, 117);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutIpv4Dials, Ipv6OnlyNetworkTest, testing::Bool());

TEST(DormantNetworkTest, LostHelloIsRepeatedWhileTheRadioIsAwake) {
  MemoryMesh mesh{std::vector<RelayConfig>(1)};
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {1}));
  const int metered_port = caller.address.port + MemoryMesh::kNetworkPortStep;
  mesh.run_for(100ms);
  int sent_count = 0;
  int answer_count = 0;
  mesh.filter = [&](MemoryMesh::Datagram& datagram) {
    answer_count += datagram.destination.port == metered_port ? 1 : 0;
    return datagram.source.port != metered_port || ++sent_count > 1;
  };
  caller.client->set_network(1, {.is_metered = true});
  mesh.run_for(2s);
  EXPECT_GT(answer_count, 0);
}

TEST_F(TwoNetworksTest, SilentFailureAndReturnOfTheFirstNetworkLoseNoAudio) {
  for (const Duration outage : {1s, 20s}) {
    is_first_network_up_ = false;
    EXPECT_EQ(count_lost_packets(Layer::kAudio, outage), 0);
    EXPECT_EQ(get_statistics().primary_network, 1);
    is_first_network_up_ = true;
    EXPECT_EQ(count_lost_packets(Layer::kAudio, 5s), 0);
    EXPECT_EQ(get_statistics().primary_network, 0);
  }
  EXPECT_EQ(get_statistics().failover_count, 0);
}

// The other network may be too narrow for the backlog of all layers.
TEST_F(TwoNetworksTest, OnlyTheBaseLayerIsSentAgainOnTheOtherNetwork) {
  caller_.payload_sizes = peer_.payload_sizes = {120, 600, 600};
  mesh_.run_for(3s);
  const size_t index = to_index(Layer::kVideo1);
  const std::array first_indexes{caller_.offered_counts[index], peer_.offered_counts[index]};
  is_first_network_up_ = false;
  EXPECT_EQ(count_lost_packets(Layer::kVideo0, 1s), 0);
  EXPECT_FALSE(peer_.deliveries[index].contains(first_indexes[0] + 1));
  EXPECT_FALSE(caller_.deliveries[index].contains(first_indexes[1] + 1));
  EXPECT_EQ(count_lost_packets(Layer::kVideo1, 1s), 0);
}

TEST_F(TwoNetworksTest, RemovingANetworkLosesNoVideo) {
  caller_.client->remove_network(mesh_.get_time(), 0);
  EXPECT_EQ(count_lost_packets(Layer::kVideo0, 4s), 0);
  EXPECT_EQ(get_statistics().primary_network, 1);
}

TEST_F(TwoNetworksTest, CallWithoutANetworkResumesWhenOneIsAdded) {
  for (const NetworkId id : {0, 1}) caller_.client->remove_network(mesh_.get_time(), id);
  mesh_.run_for(5s);
  EXPECT_EQ(caller_.client->get_status_reason(), StatusReason::kNoRelay);
  caller_.client->set_network(2, {});
  mesh_.run_for(1s);
  EXPECT_EQ(count_lost_packets(Layer::kAudio, 2s), 0);
}

TEST_F(TwoNetworksTest, SilentPeerDoesNotWakeTheMeteredNetwork) {
  peer_.client.reset();
  metered_times_.clear();
  mesh_.run_for(40s);
  std::set<int64_t> active_seconds;
  for (const Instant time : metered_times_) active_seconds.insert(time.time_since_epoch() / 1s);
  EXPECT_LE(active_seconds.size(), 4);
}

// The search on the dead network dials each relay in two IP families over two transports.
TEST(AddedNetworkTest, IsDialledAtOnceAfterASearchHasFilledTheSetOfPaths) {
  for (const Duration outage : {2s, 5s, 12s}) {
    std::vector<RelayConfig> configs(10);
    for (size_t index = 0; index < configs.size(); ++index)
      configs[index].self.addresses = {{IpAddress{{0x20, 0x01, 0x0d, 0xb8}}, static_cast<uint16_t>(index + 1)}};
    MemoryMesh mesh(configs);
    MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 2, 3}, {4}), {.has_tls = true});
    MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {4}, {1, 2, 3}));
    mesh.run_for(3s);
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
      return datagram.source != caller.address && datagram.destination != caller.address;
    };
    mesh.run_for(outage);
    caller.client->set_network(1, {});
    mesh.run_for(700ms);
    EXPECT_EQ(mesh.measure_delivery(caller, peer, 1s)[0], 1) << to_seconds(outage);
  }
}

// The first network reaches only relay 1, which loses its trunks, and the metered one only the others.
TEST(AddedNetworkTest, IsSearchedWhenTheSelectedRelayHasNoRoute) {
  MemoryMesh mesh{std::vector<RelayConfig>(3)};
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}));
  MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
  caller.client->set_network(1, {.is_metered = true});
  mesh.run_for(5s);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    const auto is_isolated = [&](const SocketAddress& address) {
      return address == caller.address || address == mesh.get_address(1);
    };
    return is_isolated(datagram.source) == is_isolated(datagram.destination);
  };
  mesh.run_for(2s);
  EXPECT_EQ(mesh.measure_delivery(caller, peer, 3s)[0], 1);
  EXPECT_EQ(mesh.measure_delivery(peer, caller, 3s)[0], 1);
}

}  // namespace
}  // namespace wovenline
