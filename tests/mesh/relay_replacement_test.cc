// A call outlives all the relays of its tickets.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

// All relays are in one region. Those outside running_relays_ exchange no datagram.
class RelayReplacementTest : public testing::Test {
 protected:
  void start_call(RelayId relay_count, const AttachmentList& ticket_relays, RelayId running_count) {
    mesh_.emplace(std::vector<RelayConfig>(relay_count, {.self = {.region = "a"}}));
    for (RelayId id = running_count + 1; id <= relay_count; ++id) stop_relay(id);
    mesh_->filter = [this](const MemoryMesh::Datagram& datagram) {
      return !stopped_addresses_.contains(datagram.source) && !stopped_addresses_.contains(datagram.destination);
    };
    mesh_->run_for(5s);
    for (const ParticipantIndex participant : {0, 1}) {
      Ticket ticket = mesh_->issue_ticket(5, participant, ticket_relays, ticket_relays);
      ticket.region = "a";
      callers_[participant] = &mesh_->add_caller(ticket);
    }
    mesh_->run_for(3s);
  }

  void start_relay(RelayId id) {
    mesh_->restart_relay(id, mesh_->get_address(id));
    stopped_addresses_.erase(mesh_->get_address(id));
  }

  void stop_relay(RelayId id) { stopped_addresses_.insert(mesh_->get_address(id)); }

  double measure_audio(Duration duration) { return mesh_->measure_delivery(*callers_[0], *callers_[1], duration)[0]; }

  std::optional<MemoryMesh> mesh_;
  std::set<SocketAddress> stopped_addresses_;
  std::array<MemoryMesh::Caller*, 2> callers_{};
};

// The assigned relay goes last, when the callers have learnt of more relays than their tables hold.
TEST_F(RelayReplacementTest, CallSurvivesMoreReplacementsThanItsTableHolds) {
  constexpr RelayId kRelayCount = 24;
  start_call(kRelayCount, {1, 2}, 2);
  for (RelayId id = 3; id <= kRelayCount; ++id) {
    start_relay(id);
    mesh_->run_for(3s);
    const RelayId removed_id = id == kRelayCount ? 1 : id - 1;
    mesh_->get_relay(removed_id).begin_drain();
    if (id == kRelayCount) stop_relay(id - 1);
    ASSERT_EQ(measure_audio(id == kRelayCount ? 4s : 1s), 1) << id;
    stop_relay(removed_id);
  }
  EXPECT_EQ(measure_audio(2s), 1);
  EXPECT_EQ(callers_[0]->client->get_statistics().primary_relay, kRelayCount);
}

// Nothing makes the callers request a list, so this also holds for an SDK that never repeats its request.
TEST_F(RelayReplacementTest, CallSurvivesTheCrashOfItsOnlyRelayAfterAnotherWasAdded) {
  start_call(2, {1}, 1);
  start_relay(2);
  mesh_->run_for(8s);
  stop_relay(1);
  EXPECT_GE(measure_audio(5s), 0.9);
}

TEST_F(RelayReplacementTest, HangUpAfterALongOutageReachesARelayThatTheTicketLacks) {
  start_call(2, {1}, 2);
  mesh_->run_for(5s);
  stop_relay(1);
  mesh_->run_for(5s);
  stopped_addresses_.insert(callers_[0]->address);
  mesh_->begin_close(*callers_[0]);
  mesh_->run_for(13s);
  stopped_addresses_.erase(callers_[0]->address);
  mesh_->run_for(25s);
  EXPECT_EQ(callers_[1]->client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(RelayReplacementTest, CallSurvivesAScaleInToRelaysThatItDoesNotKnow) {
  constexpr RelayId kRelayCount = 14;
  for (const RelayId remaining_id : {4, 9, 14}) {
    start_call(kRelayCount, {1, 2, 3}, kRelayCount);
    for (RelayId id = 1; id <= kRelayCount; ++id) {
      if (id != remaining_id) mesh_->get_relay(id).begin_drain();
    }
    EXPECT_EQ(measure_audio(5s), 1);
    for (const MemoryMesh::Caller* caller : callers_)
      EXPECT_EQ(caller->client->get_statistics().primary_relay, remaining_id);
  }
}

// Only the relays of dual_stack_ids have IPv6, and the callers have nothing else. Relay 1 crashes.
double measure_audio_after_ipv6_crash(std::vector<RelayConfig> configs, const AttachmentList& dual_stack_ids,
                                      const ClientConfig& client_config) {
  const IpAddress ipv6{{0x20, 0x01, 0x0d, 0xb8}};
  for (const RelayId id : dual_stack_ids) configs[id - 1].self.addresses = {{ipv6, id}};
  MemoryMesh mesh(configs);
  std::vector<MemoryMesh::Caller*> callers;
  for (const ParticipantIndex participant : {0, 1}) {
    Ticket ticket = mesh.issue_ticket(5, participant, {1, 2, 3}, {1, 2, 3});
    ticket.region = "a";
    MemoryMesh::Caller& caller = mesh.add_caller(ticket, client_config);
    caller.address = {ipv6, static_cast<uint16_t>(1000 + participant)};
    callers.push_back(&caller);
  }
  mesh.filter = [](const MemoryMesh::Datagram& datagram) {
    return datagram.source.ip.is_ipv4() == datagram.destination.ip.is_ipv4();
  };
  mesh.run_for(10s);
  mesh.pause_relay(1, 1h);
  return mesh.measure_delivery(*callers[0], *callers[1], 5s)[0];
}

TEST(RelayFamilyTest, RelaysOfAFamilyThatTheNetworkLacksTakeNoDials) {
  std::vector<RelayConfig> configs(4, {.self = {.region = "a"}});
  configs.push_back({.self = {.region = "b"}});
  EXPECT_GE(measure_audio_after_ipv6_crash(configs, {1, 5}, {.first_network = {.has_ipv4 = false}}), 0.9);
}

TEST(RelayFamilyTest, RelayListNamesStandbysOfTheCallersFamily) {
  for (const RelayId standby_id : {9, 12, 16}) {
    std::vector<RelayConfig> configs(8, {.self = {.region = "a"}});
    configs.resize(16, {.self = {.region = "b"}});
    EXPECT_GE(measure_audio_after_ipv6_crash(configs, {1, standby_id}, {}), 0.9) << standby_id;
  }
}

}  // namespace
}  // namespace wovenline
