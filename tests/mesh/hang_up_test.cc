#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"

namespace wovenline {
namespace {

class HangUpTest : public testing::Test {
 protected:
  HangUpTest() { mesh.run_for(3s); }

  void expect_call_ended() {
    mesh.run_for(1500ms);
    EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
    const std::vector<CallQuality> records = mesh.get_relay(1).build_load_report().ended_calls;
    EXPECT_TRUE(std::ranges::any_of(records, [](const CallQuality& record) {
      return record.participant == 0 && record.session.end == SessionEnd::kClosed;
    }));
  }

  MemoryMesh mesh{{{}, {}}};
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1}));
};

TEST_F(HangUpTest, SurvivesTwoLostDatagramsIfTheProcessEndsAtOnce) {
  int datagram_count = 0;
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return datagram.source != caller.address || (datagram.destination == mesh.get_address(1) && ++datagram_count > 2);
  };
  mesh.close_caller(caller);
  expect_call_ended();
}

TEST_F(HangUpTest, SurvivesAnOutageOfTheCaller) {
  mesh.filter = [](const MemoryMesh::Datagram&) { return false; };
  mesh.begin_close(caller);
  mesh.block_address(caller.address, 1200ms);
  expect_call_ended();
}

TEST_F(HangUpTest, SurvivesAnOutageOfThePeer) {
  mesh.begin_close(caller);
  mesh.block_address(peer.address, 3s);
  expect_call_ended();
}

TEST_F(HangUpTest, IsFinishedAfterOneRoundTrip) {
  mesh.begin_close(caller);
  mesh.run_for(50ms);
  EXPECT_EQ(caller.client, nullptr);
}

TEST_F(HangUpTest, DoesNotEndTheCallAfterTheCallerHasRejoined) {
  mesh.begin_close(caller);
  const MemoryMesh::Caller& rejoined = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.run_for(2s);
  mesh.block_address(rejoined.address, 3s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kPeerSilent);
}

TEST(HangUpAtStandbyTest, ReachesThePeerIfThePrimaryHasJustCrashed) {
  MemoryMesh mesh({{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}});
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}));
  const MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
  mesh.run_for(3s);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return datagram.destination != mesh.get_address(1); };
  mesh.begin_close(caller);
  mesh.block_address(mesh.get_address(1), 2s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
}

}  // namespace
}  // namespace wovenline
