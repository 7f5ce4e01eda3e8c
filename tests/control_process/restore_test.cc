// Restarts from backups, on other hosts and without some nodes, and operator's commands that do not finish.
#include <fcntl.h>

#include <csignal>

#include "control_process/supervision_fixture.h"
#include "runtime/control/supervisor/membership_editor.h"
#include "runtime/control/supervisor/restart_round.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class RestoreTest : public SupervisionTest {
 protected:
  void create_stopped_cluster(size_t node_count = 3) {
    create_cluster({.node_count = node_count});
    admit_call("first");
    wait_until_each_node_has_all_calls();
    for (size_t node = 0; node < node_count; ++node) cluster_->kill_node(node);
  }

  // As the node would before it crashes in its join.
  LearnerGrant request_learner(size_t node) {
    const LiveConfig config(load_control_config(get_node_file(0, ".toml")));
    PeerClient peers(config);
    LearnerGrant grant;
    cluster_->wait_until("the node has a learner", [&] {
      try {
        grant = peers.send_command(config.get_config()->nodes[cluster_->wait_for_leader()], "add-learner",
                                   {{"name", cluster_->get_name(node)}, {"cluster_id", 0}});
        return true;
      } catch (const ClusterError&) {
        return false;
      }
    });
    return grant;
  }

  fs::path get_saved_directory(size_t node) const { return cluster_->get_data_directory(node).string() + ".saved"; }
};

TEST_F(RestoreTest, NodesThatJoinARecoveredFollowerGetItsLedger) {
  create_cluster();
  admit_call("first");
  wait_until_each_node_has_all_calls();
  const size_t leader = cluster_->wait_for_leader();
  const size_t survivor = (leader + 1) % 3;
  const size_t other = (leader + 2) % 3;
  kill_nodes({leader, other});
  run_recover_command(survivor);
  for (size_t node : {leader, other}) {
    cluster_->erase_disk(node);
    cluster_->start_node(node);
  }
  expect_working_cluster();
  cluster_->kill_node(survivor);
  expect_all_calls_present();
}

TEST_F(RestoreTest, MinorityAcknowledgesNoChange) {
  create_stopped_cluster();
  cluster_->start_node(0);
  run_recover_command();
  cluster_->wait_until_ready();
  const std::map<std::string, std::string> bodies{
      {"DELETE", ""}, {"PATCH", R"({"participants": [{"id": "p1", "video_kbit_s": []}]})"}, {"PUT", make_call_body()}};
  for (const auto& [method, body] : bodies)
    EXPECT_THAT(cluster_->send_request(0, method, "/v1/calls/first", body).response.value().body,
                HasSubstr("no_majority"))
        << method;
  EXPECT_THAT(cluster_->fetch_status(0)["problem"].dump(), HasSubstr("refused, because only 1 of the 3 nodes"));
  expect_all_calls_present();
}

TEST_F(RestoreTest, BackupsWhoseLogsAreOlderThanTheirDatabasesNeedRecoverAndKeepEveryCall) {
  create_cluster();
  for (size_t node : {0, 1, 2}) cluster_->save_disk(node);
  for (int index = 0; index < 20; ++index) admit_call("call-" + std::to_string(index));
  cluster_->wait_until("the database has the last call", [&] {
    return read_file(cluster_->get_data_directory(0) / "etcd/member/snap/db", 1 << 30).find("call-19") !=
           std::string::npos;
  });
  // The file has the call's page before the transaction is committed.
  const uint64_t raft_index = create_etcd_client(0)->fetch_status().raft_index;
  cluster_->wait_until("the database has committed the last call", [&] {
    return read_disk_state(cluster_->get_data_directory(0) / "etcd").value().database_index >= raft_index;
  });
  kill_nodes({0, 1, 2});
  for (size_t node : {0, 1, 2}) {
    const fs::path log_directory = cluster_->get_data_directory(node) / "etcd/member/wal";
    fs::remove_all(log_directory);
    fs::rename(get_saved_directory(node) / "etcd/member/wal", log_directory);
    cluster_->start_node(node);
  }
  wait_for_problem(0, "copies of running nodes");
  run_recover_command();
  expect_working_cluster();
}

TEST_F(RestoreTest, DisksRestartByThemselvesUnderOtherNamesAndAddresses) {
  create_stopped_cluster();
  for (size_t node : {0, 1, 2}) {
    const fs::path old_directory = cluster_->get_data_directory(node);
    cluster_->rename_node(node);
    fs::rename(old_directory, cluster_->get_data_directory(node));
  }
  start_nodes({0, 1, 2});
  expect_working_cluster();
  kill_nodes({0, 1, 2});
  start_nodes({0, 1, 2});
  expect_working_cluster();
}

TEST_F(RestoreTest, RecoverWorksWhileReplacementHostsRun) {
  create_stopped_cluster();
  for (size_t node : {1, 2}) cluster_->rename_node(node);
  start_nodes({0, 1, 2});
  run_recover_command();
  expect_working_cluster();
}

TEST_F(RestoreTest, RecoverWorksWithTheBackupOfOneNodeOnAll) {
  create_stopped_cluster();
  for (size_t node : {0, 2}) {
    cluster_->save_disk(1);
    cluster_->erase_disk(node);
    fs::rename(get_saved_directory(1), cluster_->get_data_directory(node));
  }
  start_nodes({0, 1, 2});
  run_recover_command();
  expect_working_cluster();
}

TEST_F(RestoreTest, ThreeOfFiveNodesAdmitAfterRecover) {
  create_stopped_cluster(5);
  start_nodes({0, 1, 2});
  run_recover_command();
  EXPECT_EQ(create_etcd_client(cluster_->wait_for_leader())->list_members().size(), 4);
  admit_call("second");
  for (size_t node : {3, 4}) cluster_->erase_disk(node);
  kill_nodes({0, 1, 2});
  start_nodes({0, 1, 2, 3, 4});
  expect_working_cluster();
}

TEST_F(RestoreTest, ThreeOfFiveNodesAdmitAfterTheOthersCrashedWhileJoining) {
  create_cluster({.node_count = 5, .election_timeout = 1s});
  kill_nodes({3, 4});
  admit_call("first");
  for (size_t node : {3, 4}) request_learner(node);
  admit_call("second");
}

TEST_F(RestoreTest, FailingJoinsOfTwoNodesKeepAQuorumOfThree) {
  create_cluster({.node_count = 5, .election_timeout = 1s});
  kill_nodes({3, 4});
  for (size_t node : {3, 4}) request_learner(node);
  admit_call("first");
  for (size_t node : {3, 4, 3})
    EXPECT_EQ(std::ranges::count(request_learner(node).members, false, &EtcdMember::is_learner), 4);
}

TEST_F(RestoreTest, ThreeVotersOfFiveNodesSurviveACrashDuringASlowJoin) {
  create_cluster({.node_count = 5, .election_timeout = 1s});
  kill_nodes({3, 4});
  request_learner(4);
  replace_etcd_start(3, "sleep 6; exec etcd \"$@\"");
  cluster_->start_node(3);
  wait_for_log_text(3, "state=\"joining\"");
  // Longer than the delay of a placeholder voter for nodes that are down.
  std::this_thread::sleep_for(5s);
  cluster_->kill_node((cluster_->wait_for_leader() + 1) % 3);
  admit_call("first");
}

TEST_F(RestoreTest, RecoverSucceedsIfANodeThatItLeftOutReturnsMeanwhile) {
  create_stopped_cluster();
  replace_etcd_start(0, "sleep 1; exec etcd \"$@\"");
  cluster_->start_node(0);
  wait_for_problem(0, "a restart needs every node");
  ChildProcess recover(
      {.arguments = {WOVENLINE_BINARY, "control", "recover", "--yes", "--config", get_node_file(0, ".toml")},
       .log_file = get_node_file(0, ".recover.log")});
  cluster_->wait_until("the member starts", [&] { return cluster_->fetch_status(0)["etcd_pid"] > 0; });
  // The command has its reply by then, and polls for the end of the start.
  std::this_thread::sleep_for(500ms);
  recover.send_signal(SIGSTOP);
  start_nodes({1, 2});
  expect_working_cluster();
  recover.send_signal(SIGCONT);
  EXPECT_EQ(recover.wait_for_exit(60s), 0) << read_file(get_node_file(0, ".recover.log"));
}

TEST_F(RestoreTest, ReplaceMemberAcceptsARunningReplacementWithTheSameName) {
  create_cluster();
  admit_call("first");
  cluster_->kill_node(2);
  EXPECT_EQ(cluster_->run_command({"replace-member", "--dead", "control-1"}).exit_status, 1);
  cluster_->erase_disk(2);
  cluster_->start_node(2);
  cluster_->wait_until_ready();
  const CommandResult result = cluster_->run_command({"replace-member", "--dead", "control-2"});
  EXPECT_EQ(result.exit_status, 0) << result.output;
  expect_working_cluster();
}

TEST_F(RestoreTest, ReplaceMemberRepeatsItsRequestAfterAnElection) {
  create_cluster({.node_count = 5});
  cluster_->kill_node(4);
  const size_t leader = cluster_->wait_for_leader();
  const pid_t etcd_pid = cluster_->fetch_status(leader)["etcd_pid"];
  ASSERT_GT(etcd_pid, 0);
  kill(etcd_pid, SIGSTOP);
  const fs::path log_file = get_node_file(0, ".replace.log");
  ChildProcess command({.arguments = {WOVENLINE_BINARY, "control", "replace-member", "--dead", "control-4", "--config",
                                      get_node_file(0, ".toml")},
                        .log_file = log_file});
  cluster_->wait_until("the command has a result", [&] { return read_file(log_file).ends_with('\n'); });
  EXPECT_THAT(read_file(log_file), HasSubstr("Waiting for every node"));
}

TEST_F(RestoreTest, DeclinedRecoverLeavesTheMembersRunning) {
  create_cluster();
  cluster_->kill_node(2);
  cluster_->signal_node(1, SIGSTOP);
  wait_for_problem(0, "a restart needs every node");
  EXPECT_THAT(cluster_->run_command({"recover"}).output, HasSubstr("Cancelled"));
  cluster_->signal_node(1, SIGCONT);
  admit_call("first");
}

TEST_F(RestoreTest, BootstrapThatStartedOneNodeCanBeRepeated) {
  cluster_.emplace();
  wait_for_problem(0, "bootstrap");
  const LiveConfig config(load_control_config(get_node_file(0, ".toml")));
  PeerClient peers(config);
  RestartRound(peers, config.get_config()->nodes, RoundOrigin::kOperator)
      .start_member("control-0", {.mode = StartMode::kBootstrap, .cluster_token = "interrupted"});
  cluster_->wait_until("etcd has a log",
                       [&] { return fs::exists(cluster_->get_data_directory(0) / "etcd/member/wal"); });
  cluster_->kill_node(0);
  cluster_->start_node(0);
  cluster_->bootstrap_nodes();
  admit_call("first");
  kill_nodes({0, 1, 2});
  cluster_->start_node(0);
  EXPECT_THAT(cluster_->run_command({"bootstrap"}).output, HasSubstr("already has data"));
}

TEST_F(RestoreTest, AutomaticRoundDoesNotReplaceThatOfAnOperator) {
  create_stopped_cluster();
  start_nodes({0, 1});
  for (size_t node : {0, 1}) wait_for_problem(node, "a restart needs every node");
  const LiveConfig config(load_control_config(get_node_file(0, ".toml")));
  PeerClient peers(config);
  const std::vector nodes{config.get_config()->nodes[0], config.get_config()->nodes[1]};
  RestartRound round(peers, nodes, RoundOrigin::kOperator);
  EXPECT_THROW(RestartRound(peers, nodes, RoundOrigin::kAutomatic), ClusterError);
  round.execute_plan(plan_restart(round.get_disks()));
  expect_all_calls_present();
}

TEST_F(RestoreTest, CommandThatHasSucceededDelaysNoAutomaticRound) {
  create_cluster();
  admit_call("first");
  kill_nodes({1, 2});
  start_nodes({1, 2});
  expect_working_cluster();
  EXPECT_THAT(read_file(get_node_file(0, ".log")), testing::Not(testing::HasSubstr("command is restarting")));
}

TEST_F(RestoreTest, ReplacedHostDoesNotRestartTheClusterWithoutItsReplacement) {
  create_cluster();
  const fs::path former_config = get_node_file(0, ".toml");
  const fs::path former_log = get_node_file(0, ".former.log");
  cluster_->kill_node(0);
  cluster_->rename_node(0);
  for (size_t node : {1, 2}) cluster_->get_process(node).send_signal(SIGHUP);
  cluster_->start_node(0);
  ASSERT_EQ(cluster_->run_command({"replace-member", "--dead", "control-0"}).exit_status, 0);
  expect_working_cluster();
  cluster_->signal_node(1, SIGSTOP);
  cluster_->save_disk(1);
  cluster_->signal_node(1, SIGCONT);
  cluster_->kill_node(2);
  admit_call("missing-on-the-old-disks");
  kill_nodes({0, 1});
  cluster_->restore_saved_disk(1);
  start_nodes({1, 2});

  const ChildProcess former(
      {.arguments = {WOVENLINE_BINARY, "control", "--config", former_config}, .log_file = former_log});
  cluster_->wait_until("the replaced host begins a round", [&] {
    return testing::Value(read_file(former_log), testing::ContainsRegex("omits node|restarting the cluster"));
  });
  EXPECT_THAT(read_file(former_log), testing::ContainsRegex("omits node ..control-3"));
  ChildProcess recover({.arguments = {WOVENLINE_BINARY, "control", "recover", "--yes", "--config", former_config},
                        .log_file = get_node_file(0, ".recover.log")});
  EXPECT_EQ(recover.wait_for_exit(60s), 2);
  EXPECT_THAT(read_file(get_node_file(0, ".recover.log")), HasSubstr("omits node 'control-3'"));
  cluster_->start_node(0);
  expect_working_cluster();
}

TEST_F(RestoreTest, FirstNodeThatRestartsWithAReplacementInItsListRestartsTheCluster) {
  create_cluster();
  admit_call("first");
  cluster_->kill_node(2);
  cluster_->rename_node(2);
  cluster_->start_node(2);
  cluster_->kill_node(0);
  cluster_->start_node(0);
  admit_call("second");
  cluster_->kill_node(1);
  cluster_->start_node(1);
  expect_working_cluster();
}

TEST_F(RestoreTest, DataThatAppearsAfterTheStartIsUsed) {
  create_stopped_cluster();
  for (size_t node : {0, 1, 2}) fs::rename(cluster_->get_data_directory(node) / "etcd", get_saved_directory(node));
  start_nodes({0, 1, 2});
  for (size_t node : {0, 1, 2}) wait_for_problem(node, "no node has data");
  for (size_t node : {0, 1, 2}) fs::rename(get_saved_directory(node), cluster_->get_data_directory(node) / "etcd");
  expect_working_cluster();
}

TEST_F(RestoreTest, MemberJoinsAgainIfItsEarlierDirectoryReplacesTheRunningOne) {
  create_cluster();
  cluster_->kill_node(2);
  const fs::path directory = cluster_->get_data_directory(2) / "etcd";
  fs::rename(directory, get_saved_directory(2));
  cluster_->start_node(2);
  expect_working_cluster();
  ASSERT_EQ(renameat2(AT_FDCWD, directory.c_str(), AT_FDCWD, get_saved_directory(2).c_str(), RENAME_EXCHANGE), 0);
  wait_for_log_text(2, "mounted over");
  expect_working_cluster();
}

}  // namespace
}  // namespace wovenline
