#include "runtime/control/supervisor/restart_plan.h"

#include <gmock/gmock.h>

namespace wovenline {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

NodeDisk make_disk(const std::string& name, MemberId id, uint64_t term, uint64_t index,
                   std::set<MemberId> voters = {1, 2, 3}) {
  return {name, RaftDiskState{7, id, term, index, std::move(voters)}};
}

TEST(RestartPlanTest, StartsExactlyAQuorumByTermBeforeIndex) {
  const RestartPlan plan =
      plan_restart({make_disk("a", 1, 2, 900), make_disk("b", 2, 3, 50), make_disk("c", 3, 3, 60)});
  EXPECT_THAT(plan.starter_names, ElementsAre("c", "b"));
  EXPECT_EQ(plan.empty_starter_count, 0);
  EXPECT_EQ(plan.problem, "");
}

TEST(RestartPlanTest, SkipsARetiredMemberIdAndNeverLeadsWithALearner) {
  const std::set<MemberId> voters{2, 3, 4};
  EXPECT_THAT(
      plan_restart({make_disk("a", 1, 3, 55), make_disk("b", 2, 3, 60, voters), make_disk("c", 3, 2, 9)}).starter_names,
      ElementsAre("b", "c"));
  EXPECT_THAT(plan_restart(
                  {make_disk("a", 9, 3, 99, {2, 3}), make_disk("b", 2, 3, 60, {2, 3}), make_disk("c", 3, 3, 9, {2, 3})})
                  .starter_names,
              ElementsAre("b", "c"));
}

TEST(RestartPlanTest, HalfOfTheVotersSufficeWithOneEmptyStarterButFewerDoNot) {
  const RestartPlan half = plan_restart({{"a"}, {"b"}, make_disk("c", 3, 3, 60, {2, 3})});
  EXPECT_EQ(half.problem, "");
  EXPECT_EQ(half.empty_starter_count, 1);
  EXPECT_THAT(plan_restart({{"a"}, {"b"}, make_disk("c", 3, 3, 60)}).problem, HasSubstr("only 1 of 3"));
}

// The member at the address of c may still run, and would elect itself or b with the vote of b.
TEST(RestartPlanTest, NewestDiskStartsAloneIfAVoterIsOutsideTheRound) {
  std::vector disks{make_disk("a", 1, 3, 60), make_disk("b", 2, 3, 20), NodeDisk{"c"}};
  for (NodeDisk& disk : disks) {
    disk.peer_url = "http://" + disk.node_name;
    if (disk.state) disk.state->peer_urls = {{1, "http://a"}, {2, "http://b"}, {3, "http://c"}};
  }
  EXPECT_THAT(plan_restart(disks).starter_names, ElementsAre("a", "b"));
  disks[2].peer_url = "http://replacement";
  for (const bool is_empty : {false, true}) {
    if (is_empty) disks[1].state.reset();
    const RestartPlan plan = plan_restart(disks);
    EXPECT_THAT(plan.starter_names, ElementsAre("a"));
    EXPECT_TRUE(plan.starts_alone);
  }
}

TEST(RestartPlanTest, IntactDisksRestartIfTheCoordinatorCrashedDuringTheSoleStartOfADamagedOne) {
  NodeDisk damaged = make_disk("a", 1, 4, 90, {1});
  damaged.damage = "its copy of the ledger is damaged";
  damaged.state.value().commit_index = 90;
  damaged.state.value().commit_index_before_sole_start = 60;
  const RestartPlan plan = plan_restart({damaged, make_disk("b", 2, 3, 60), make_disk("c", 3, 3, 60)});
  ASSERT_THAT(plan.starter_names, ElementsAre("b", "c"));
  EXPECT_EQ(plan.problem, "");
  damaged.state.value().commit_index_before_sole_start = 61;
  EXPECT_THAT(plan_restart({damaged, make_disk("b", 2, 3, 60), make_disk("c", 3, 3, 60)}).problem,
              HasSubstr("only the damaged disk of a has the committed entry 61"));
}

TEST(RestartPlanTest, EmptyStarterOfAnEarlierRoundDoesNotCountAsData) {
  EXPECT_THAT(plan_restart({{"a"}, make_disk("b", 2, 0, 0, {}), make_disk("c", 3, 3, 60)}).problem,
              HasSubstr("only 1 of 3"));
}

TEST(RestartPlanTest, DisksThatCouldElectWithoutTheNewestStartEmpty) {
  const RestartPlan plan = plan_restart(
      {make_disk("a", 1, 2, 20), make_disk("b", 2, 2, 21), {"c"}, make_disk("d", 4, 5, 90, {1, 2, 3, 4, 5}), {"e"}});
  EXPECT_THAT(plan.starter_names, ElementsAre("d"));
  EXPECT_EQ(plan.empty_starter_count, 2);
}

TEST(RestartPlanTest, DamagedDiskIsLeftOutUnlessOnlyItHasACommittedEntry) {
  NodeDisk damaged = make_disk("a", 1, 3, 61);
  damaged.damage = "etcd failed";
  damaged.state->commit_index = 60;
  const RestartPlan plan = plan_restart({damaged, make_disk("b", 2, 3, 60), make_disk("c", 3, 3, 40)});
  EXPECT_THAT(plan.starter_names, ElementsAre("b", "c"));
  EXPECT_EQ(plan.problem, "");
  EXPECT_THAT(plan_restart({damaged, make_disk("b", 2, 3, 59), make_disk("c", 3, 3, 40)}).problem,
              HasSubstr("only the damaged disk of a"));
  EXPECT_EQ(plan_restart({damaged, {"b"}, {"c"}}).problem, "no node has usable data; a: etcd failed");
}

TEST(RestartPlanTest, NewestLogCountsIfItHoldsItsMembersPromotionWithoutTheCommit) {
  NodeDisk promoted = make_disk("c", 3, 3, 61, {1, 2});
  NodeDisk voter = make_disk("b", 2, 3, 60, {1, 2});
  promoted.state->last_voters = voter.state->last_voters = {1, 2, 3};
  const RestartPlan plan = plan_restart({{"a"}, voter, promoted});
  EXPECT_THAT(plan.starter_names, ElementsAre("c"));
  EXPECT_TRUE(plan.starts_alone);
  EXPECT_EQ(plan.problem, "");
  EXPECT_THAT(plan_restart({{"a"}, voter, {"c"}}).problem, HasSubstr("only 1 of 3"));
}

// The first leader commits the change, and then needs a quorum of the new voters.
TEST(RestartPlanTest, StartersAreAlsoAQuorumAfterAnUncommittedChangeOfTheVoters) {
  NodeDisk newest = make_disk("b", 2, 3, 61);
  const NodeDisk other = make_disk("c", 3, 3, 60);
  newest.state->last_voters = {1, 2};
  EXPECT_THAT(plan_restart({make_disk("a", 1, 3, 50), newest, other}).starter_names, ElementsAre("b", "a"));
  for (const std::set<MemberId>& last_voters : {std::set<MemberId>{1, 2}, {1, 2, 3, 4}}) {
    newest.state->last_voters = last_voters;
    const RestartPlan plan = plan_restart({{"a"}, newest, other});
    EXPECT_THAT(plan.starter_names, ElementsAre("b"));
    EXPECT_TRUE(plan.starts_alone);
    EXPECT_EQ(plan.problem, "");
  }
}

TEST(RestartPlanTest, StartersOfFailedRoundsAreAvoidedUnlessOneHasTheNewestLog) {
  std::vector disks{make_disk("a", 1, 3, 60), make_disk("b", 2, 3, 60), make_disk("c", 3, 3, 40)};
  disks[0].failed_start_count = 1;
  EXPECT_THAT(plan_restart(disks).starter_names, ElementsAre("b", "c"));
  ++disks[0].state->last_index;
  EXPECT_THAT(plan_restart(disks).starter_names, ElementsAre("a", "b"));
}

TEST(RestartPlanTest, DatabaseAheadOfItsLogNeverStartsInAQuorum) {
  std::vector disks{make_disk("a", 1, 3, 50), make_disk("b", 2, 3, 60), make_disk("c", 3, 3, 40)};
  disks[0].state->database_index = 60;
  EXPECT_THAT(plan_restart(disks).starter_names, ElementsAre("b", "c"));
  EXPECT_EQ(plan_restart(disks).problem, "");
  disks[0].state->database_index = 61;
  disks[1].state->database_index = 58;
  disks[1].state->database_revision = 30;
  disks[0].state->database_revision = 32;
  EXPECT_THAT(plan_restart(disks).starter_names, ElementsAre("b", "c")) << "the revision contradicts the index";
  EXPECT_EQ(plan_restart(disks).problem, "");
  disks[0].state->database_revision = 33;
  EXPECT_THAT(plan_restart(disks).starter_names, ElementsAre("a"));
  EXPECT_THAT(plan_restart(disks).problem, HasSubstr("copies of running nodes"));
}

TEST(RestartPlanTest, RefusesWithoutDataOrWithDisksOfTwoClusters) {
  EXPECT_THAT(plan_restart({{"a"}, {"b"}, {"c"}}).problem, HasSubstr("bootstrap"));
  NodeDisk foreign = make_disk("b", 2, 9, 9);
  foreign.state->cluster_id = 8;
  const RestartPlan plan = plan_restart({make_disk("a", 1, 2, 20), foreign, make_disk("c", 3, 2, 20)});
  EXPECT_THAT(plan.problem, HasSubstr("different clusters"));
  EXPECT_THAT(plan.starter_names, ElementsAre());
}

}  // namespace
}  // namespace wovenline
