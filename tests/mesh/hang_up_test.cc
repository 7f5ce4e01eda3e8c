#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"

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

TEST_F(HangUpTest, ReachesAPeerThatWasOfflineForAMinute) {
  mesh.begin_close(caller);
  mesh.block_address(peer.address, 60s);
  mesh.run_for(5s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(HangUpTest, LateArrivalIsExpectedToCountUnsentAudio) {
  mesh.begin_close(caller);
  const uint32_t offered_count = caller.offered_counts[0];
  mesh.block_address(peer.address, 10s);
  mesh.run_for(5s);
  ASSERT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
  report_expected_failure(peer.client->get_statistics().expected_packets[0] > offered_count,
                          "a peer that learns of a hang-up late expects audio that was never sent");
}

TEST_F(HangUpTest, IsRevokedByARejoinThatTheOfflinePeerHasMissed) {
  mesh.begin_close(caller);
  mesh.block_address(peer.address, 5s);
  MemoryMesh::Caller& rejoined = mesh.add_caller(mesh.issue_ticket(5, 0, {1}, {2}));
  mesh.block_address(peer.address, 5s);
  rejoined.client.reset();
  mesh.block_address(peer.address, 20s);
  mesh.run_for(5s);
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kPeerSilent);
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

class HangUpAtStandbyTest : public testing::Test {
 protected:
  HangUpAtStandbyTest() { mesh.run_for(3s); }

  void close_after_crash_of_primary() {
    mesh.filter = [&](const MemoryMesh::Datagram& datagram) { return datagram.destination != mesh.get_address(1); };
    mesh.begin_close(caller);
    mesh.block_address(mesh.get_address(1), 2s);
  }

  MemoryMesh mesh{{{.self = {.region = "a"}}, {}, {.self = {.region = "a"}}}};
  MemoryMesh::Caller& caller = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}));
  MemoryMesh::Caller& peer = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
};

TEST_F(HangUpAtStandbyTest, ReachesThePeerIfThePrimaryHasJustCrashed) {
  close_after_crash_of_primary();
  EXPECT_EQ(peer.client->get_status_reason(), StatusReason::kCallEnded);
}

TEST_F(HangUpAtStandbyTest, RecordsTheFinalCountsIfThePrimaryHasJustCrashed) {
  const uint64_t delivered_count = caller.client->get_statistics().delivered_packets[0];
  close_after_crash_of_primary();
  const std::vector<CallQuality> records = mesh.get_relay(3).build_load_report().ended_calls;
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].session.end, SessionEnd::kClosed);
  EXPECT_EQ(records[0].counts.on_time_packets[0], delivered_count);
  EXPECT_EQ(records[0].counts.failover_count, 1);
}

TEST_F(HangUpAtStandbyTest, RecordsNothingIfThePrimaryConfirms) {
  mesh.begin_close(caller);
  mesh.run_for(3s);
  EXPECT_THAT(mesh.get_relay(3).build_load_report().ended_calls, testing::IsEmpty());
}

}  // namespace
}  // namespace wovenline
