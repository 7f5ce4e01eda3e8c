#include <gmock/gmock.h>

#include "mesh/memory_mesh.h"
#include "support/expected_failure.h"

namespace wovenline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Relay 1 becomes a black hole, and the only call leaves it and then ends.
class BlackHoleStatusTest : public testing::Test {
 protected:
  BlackHoleStatusTest() {
    MemoryMesh::Caller& first = mesh.add_caller(mesh.issue_ticket(5, 0, {1, 3}, {2}));
    MemoryMesh::Caller& second = mesh.add_caller(mesh.issue_ticket(5, 1, {2}, {1, 3}));
    mesh.run_for(3s);
    mesh.get_relay(1).set_black_hole(true);
    mesh.run_for(10s);
    mesh.begin_close(first);
    mesh.begin_close(second);
    mesh.run_for(10s);
  }

  // Those that the healthy relays report.
  std::set<RelayId> list_suspects() {
    std::set<RelayId> suspects;
    for (const RelayId relay : {2, 3, 4}) {
      for (const Route& group : mesh.get_relay(relay).get_status().suspect_groups)
        suspects.insert(group.begin(), group.end());
    }
    return suspects;
  }

  MemoryMesh mesh{{{}, {}, {}, {}}};
};

TEST_F(BlackHoleStatusTest, NamesTheRelayUntilItForwardsAgain) {
  mesh.run_for(150s);
  EXPECT_THAT(list_suspects(), ElementsAre(1));
  mesh.get_relay(1).set_black_hole(false);
  mesh.run_for(7s);
  EXPECT_THAT(list_suspects(), IsEmpty());
}

TEST_F(BlackHoleStatusTest, NamesTheRelayAfterTheTrunksOfItsSilentRoutesAreCut) {
  mesh.filter = [&](const MemoryMesh::Datagram& datagram) {
    const auto joins = [&](RelayId relay) {
      return datagram.source == mesh.get_address(relay) || datagram.destination == mesh.get_address(relay);
    };
    return !joins(1) || joins(4);
  };
  mesh.run_for(90s);
  EXPECT_THAT(list_suspects(), ElementsAre(1));
}

TEST_F(BlackHoleStatusTest, RestartedWitnessNamesOnlyTheEarlierSuspectsThatStillDropPackets) {
  for (const RelayId relay : {2, 3, 4}) mesh.restart_relay(relay, mesh.get_address(relay));
  mesh.run_for(6s);
  mesh.get_relay(2).apply_control_update({.suspect_groups = {{3}, {4, 1}, {}, {2}, {99}}});
  for (int count = 0; count < 300; ++count) {
    mesh.run_for(100ms);
    ASSERT_THAT(list_suspects(), testing::IsSubsetOf({1}));
  }
  EXPECT_THAT(list_suspects(), ElementsAre(1));
  mesh.get_relay(1).set_black_hole(false);
  mesh.run_for(9s);
  EXPECT_THAT(list_suspects(), IsEmpty());
}

TEST_F(BlackHoleStatusTest, IsExpectedToForgetTheRelayIfAllWitnessesRestartWithoutALeader) {
  ASSERT_THAT(list_suspects(), ElementsAre(1));
  for (const RelayId relay : {2, 3, 4}) mesh.restart_relay(relay, mesh.get_address(relay));
  mesh.run_for(30s);
  ASSERT_THAT(list_suspects(), testing::IsSubsetOf({1}));
  report_expected_failure(list_suspects().empty(), "K690: no relay names a black hole that no call has met since");
}

TEST_F(BlackHoleStatusTest, ForgetsARelayThatIsDown) {
  ASSERT_THAT(list_suspects(), ElementsAre(1));
  mesh.block_address(mesh.get_address(1), 20s);
  EXPECT_THAT(list_suspects(), IsEmpty());
}

}  // namespace
}  // namespace wovenline
