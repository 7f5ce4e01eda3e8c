#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"
#include "relay/status_board.h"

namespace wovenline {
namespace {

TEST(LoadReportTest, CountsOnlyTheCallersThatWereAssignedElsewhereAsMoved) {
  MemoryMesh mesh({{}, {}});
  mesh.add_caller(mesh.issue_ticket(5, 0, {1, 2}, {2, 1}));
  mesh.add_caller(mesh.issue_ticket(5, 1, {2, 1}, {1, 2}));
  mesh.run_for(3s);
  mesh.get_relay(1).begin_drain();
  mesh.run_for(3s);
  const LoadReport report = mesh.get_relay(2).build_load_report();
  EXPECT_EQ(report.primary_caller_count, 2);
  EXPECT_EQ(report.moved_caller_count, 1);
  EXPECT_TRUE(report.ticket_time);
}

TEST(LoadReportTest, DeletionDoesNotExtendTheSessionOfASilentCaller) {
  MemoryMesh mesh({{}, {}});
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(3s);
  first.client.reset();
  mesh.run_for(8s);
  for (const RelayId relay : {1, 2}) mesh.get_relay(relay).apply_control_update({.revoked_calls = {5}});
  mesh.run_for(100ms);
  const SessionSummary session = mesh.get_relay(1).build_load_report().ended_calls.at(0).session;
  EXPECT_EQ(session.end, SessionEnd::kLost);
  EXPECT_LE(session.duration_ms, 3000);
  EXPECT_EQ(mesh.get_relay(2).build_load_report().ended_calls.at(0).session.end, SessionEnd::kClosed);
}

TEST(LoadReportTest, CallOfARestoredLedgerAttachesAfterItsRevocationIsForgotten) {
  MemoryMesh mesh({{}, {}});
  for (const RelayId relay : {1, 2}) {
    mesh.get_relay(relay).apply_control_update({.revoked_calls = {5}});
    mesh.get_relay(relay).forget_revocations();
  }
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(3s);
  EXPECT_GE(mesh.measure_delivery(first, second, 1s)[0], 0.98);
}

TEST(LoadReportTest, RestoredCallThatDialsBeforeTheLeadersFirstReplyAttaches) {
  MemoryMesh mesh({{}, {}});
  mesh.run_for(3s);
  for (const RelayId relay : {1, 2}) {
    mesh.get_relay(relay).apply_control_update({.revoked_calls = {5}});
    mesh.get_relay(relay).mark_revocations_stale();
  }
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(kLoadReportInterval);
  for (const RelayId relay : {1, 2}) mesh.get_relay(relay).forget_revocations();
  mesh.run_for(3s);
  EXPECT_GE(mesh.measure_delivery(first, second, 1s)[0], 0.98);
}

TEST(LoadReportTest, DeletedCallEndsWithoutAudioIfNoLeaderReturns) {
  MemoryMesh mesh({{}, {}});
  mesh.run_for(3s);
  for (const RelayId relay : {1, 2}) {
    mesh.get_relay(relay).apply_control_update({.revoked_calls = {5}});
    mesh.get_relay(relay).mark_revocations_stale();
  }
  auto [first, second] = mesh.add_call(5);
  mesh.run_for(5s);
  EXPECT_EQ(first.client->get_status_reason(), StatusReason::kCallEnded);
  EXPECT_TRUE(second.deliveries[0].empty());
}

TEST(LoadReportTest, KeepsTheDelayOfANeighbourThatIsGone) {
  StatusBoard board(1);
  board.publish_status(0, {.status = {.links = {{.neighbour = 7, .usable = true, .delay = 20ms}}}});
  EXPECT_TRUE(board.take_load_report().former_neighbours.empty());
  board.publish_status(0, {});
  EXPECT_THAT(board.take_load_report().former_neighbours, testing::ElementsAre(testing::FieldsAre(7, 20ms)));
}

TEST(LoadReportTest, CountsCallersThatAreBothCutOffAsSilent) {
  MemoryMesh mesh({{}, {}});
  const auto callers = mesh.add_call(5);
  mesh.run_for(3s);
  EXPECT_EQ(mesh.get_relay(1).build_load_report().silent_caller_count, 0);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return datagram.source != callers.first.address && datagram.source != callers.second.address;
  };
  mesh.run_for(3s);
  EXPECT_EQ(mesh.get_relay(1).build_load_report().silent_caller_count, 1);
}

TEST(LoadReportTest, TrunkThatStaysCutIsReportedAsDialled) {
  MemoryMesh mesh({{}, {}, {}});
  mesh.run_for(3s);
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    return std::set{datagram.source, datagram.destination} != std::set{mesh.get_address(1), mesh.get_address(2)};
  };
  mesh.get_relay(1).build_load_report();
  mesh.run_for(90s);
  const LoadReport report = mesh.get_relay(1).build_load_report();
  EXPECT_THAT(report.former_neighbours, testing::ElementsAre(testing::FieldsAre(2, testing::_)));
  EXPECT_THAT(report.dialled_neighbours, testing::ElementsAre(2));
}

}  // namespace
}  // namespace wovenline
