// A caller's choice among relays that differ in ways which scenario files cannot describe.
#include <gtest/gtest.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

// Relays 1 and 2 are in the caller's region, and relay 3 is the peer's.
class RelaySelectionTest : public testing::Test {
 protected:
  MemoryMesh::Caller& add_caller(ParticipantIndex participant, const AttachmentList& relays,
                                 const AttachmentList& peer_relays) {
    Ticket ticket = mesh_.issue_ticket(5, participant, relays, peer_relays);
    ticket.region = ticket.relays.front().region;
    return mesh_.add_caller(ticket);
  }

  // Delays the datagrams from each of relays to the caller.
  void set_downlink_delay(const AttachmentList& relays, Duration delay) {
    mesh_.filter = [=, this](MemoryMesh::Datagram& datagram) {
      for (const RelayId relay : relays) {
        if (datagram.source == mesh_.get_address(relay) && datagram.destination == caller_.address)
          datagram.arrival_time += delay;
      }
      return true;
    };
  }

  // The steps are too small to make a link suspect.
  void ramp_downlink_delay(const AttachmentList& relays, Duration final_delay) {
    for (Duration delay{}; delay <= final_delay; delay += 10ms) {
      set_downlink_delay(relays, delay);
      mesh_.run_for(100ms);
    }
  }

  double measure_received_audio(Duration duration) { return mesh_.measure_delivery(peer_, caller_, duration)[0]; }
  ClientStatistics get_statistics() const { return caller_.client->get_statistics(); }

  MemoryMesh mesh_{{{.self = {.region = "a"}}, {.self = {.region = "a"}}, {.self = {.region = "b"}}}};
  MemoryMesh::Caller& caller_ = add_caller(0, {1, 2, 3}, {3});
  MemoryMesh::Caller& peer_ = add_caller(1, {3}, {1, 2, 3});
};

TEST_F(RelaySelectionTest, CallerReturnsToASlowRelayOnlyWhenItFitsTheDeadlineAgain) {
  mesh_.run_for(3s);
  set_downlink_delay({1}, 450ms);
  mesh_.run_for(2s);
  EXPECT_EQ(measure_received_audio(30s), 1);
  EXPECT_EQ(get_statistics().failover_count, 1U);
  set_downlink_delay({1}, 0ms);
  mesh_.run_for(15s);
  EXPECT_EQ(get_statistics().primary_relay, 1);
}

TEST_F(RelaySelectionTest, CallerLeavesAHomeRelayWhosePathBecomesSlowGradually) {
  mesh_.run_for(3s);
  ramp_downlink_delay({1}, 450ms);
  EXPECT_EQ(measure_received_audio(5s), 1);
  EXPECT_EQ(get_statistics().primary_relay, 2);
}

TEST_F(RelaySelectionTest, DelayOnTheCallersOwnLinkMovesNoCall) {
  mesh_.run_for(3s);
  ramp_downlink_delay({1, 2, 3}, 450ms);
  mesh_.run_for(5s);
  EXPECT_EQ(get_statistics().failover_count, 0U);
}

TEST(OutsideStandbyTest, StandbyThatBecomesTooSlowIsReplacedInAnotherRegion) {
  MemoryMesh mesh({{.self = {.region = "a"}},
                   {.self = {.region = "a"}},
                   {.self = {.region = "b"}},
                   {.self = {.region = "b"}},
                   {.self = {.region = "c"}}});
  Ticket ticket = mesh.issue_ticket(5, 0, {1, 2, 3}, {1});
  ticket.region = "a";
  const MemoryMesh::Caller& caller = mesh.add_caller(ticket);
  mesh.add_caller(mesh.issue_ticket(5, 1, {1, 2, 3}, {1}));
  mesh.run_for(3s);
  ASSERT_EQ(mesh.get_relay(5).get_status().standby_caller_count, 0U);
  for (Duration delay{}; delay <= 400ms; delay += 5ms) {
    mesh.filter = [&, delay](MemoryMesh::Datagram& datagram) {
      if (datagram.source == mesh.get_address(3) && datagram.destination == caller.address)
        datagram.arrival_time += delay;
      return true;
    };
    mesh.run_for(50ms);
  }
  mesh.run_for(8s);
  EXPECT_EQ(mesh.get_relay(5).get_status().standby_caller_count, 1U);
}

}  // namespace
}  // namespace wovenline
