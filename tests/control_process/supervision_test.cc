// Restarts with kept, old and empty disks, and the operator's commands, on real etcd members.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>

#include "control_process/supervision_fixture.h"
#include "control_support/released_ledger.h"
#include "runtime/control/supervisor/etcd_disk.h"
#include "runtime/support/files.h"

namespace wovenline {
namespace {

using testing::HasSubstr;

TEST_F(SupervisionTest, EmptyNodesAreLiveButWaitForBootstrapWhichWorksOnlyOnce) {
  cluster_.emplace();
  wait_for_problem(1, "bootstrap");
  EXPECT_TRUE(cluster_->send_request(1, "GET", "/healthz").has_status(200));
  EXPECT_TRUE(cluster_->send_request(1, "GET", "/readyz").has_status(503));
  EXPECT_TRUE(cluster_->send_request(1, "PUT", "/v1/calls/early", make_call_body()).has_status(503));
  cluster_->bootstrap_nodes();
  admit_call("first");
  const CommandResult second = cluster_->run_command({"bootstrap"}, 2);
  EXPECT_EQ(second.exit_status, 2);
  EXPECT_THAT(second.output, HasSubstr("already has data"));
  expect_all_calls_present();
}

TEST_F(SupervisionTest, EachNodeInTurnRejoinsWithKeptEmptyOrOldDisk) {
  create_cluster();
  cluster_->save_disk(2);
  for (size_t node = 0; node < 3; ++node) {
    admit_call("before-" + std::to_string(node));
    cluster_->kill_node(node);
    if (node == 1) cluster_->erase_disk(node);
    if (node == 2) cluster_->restore_saved_disk(node);
    admit_call("without-" + std::to_string(node));
    cluster_->start_node(node);
    wait_for_voter_count(3);
  }
  expect_all_calls_present();
}

TEST_F(SupervisionTest, OldDiskDoesNotAnswerWhileTheOnlyOtherHolderIsDown) {
  create_cluster();
  cluster_->save_disk(0);
  cluster_->kill_node(1);
  admit_call("on-0-and-2");
  kill_nodes({0, 2});
  cluster_->restore_saved_disk(0);
  start_nodes({0, 1});
  expect_no_answer("on-0-and-2");
  cluster_->start_node(2);
  expect_all_calls_present();
  wait_for_voter_count(3);
}

TEST_F(SupervisionTest, EmptyDiskDoesNotAnswerWhileTheOnlyOtherHolderIsDown) {
  create_cluster();
  cluster_->kill_node(2);
  admit_call("on-0-and-1");
  kill_nodes({0, 1});
  cluster_->erase_disk(0);
  start_nodes({0, 2});
  expect_no_answer("on-0-and-1");
  cluster_->start_node(1);
  expect_all_calls_present();
  wait_for_voter_count(3);
}

TEST_F(SupervisionTest, FiveNodesRestartTogetherWithOneOldAndOneEmptyDisk) {
  create_cluster({.node_count = 5});
  cluster_->save_disk(0);
  kill_nodes({3, 4});
  admit_call("on-0-1-and-2");
  kill_nodes({0, 1, 2});
  cluster_->restore_saved_disk(0);
  cluster_->erase_disk(1);
  start_nodes({0, 1, 2, 3, 4});
  expect_all_calls_present();
  wait_for_voter_count(5);
}

TEST_F(SupervisionTest, LastOfTwoVotersRestartsTheClusterAfterTheOtherLosesItsDisk) {
  create_cluster();
  cluster_->kill_node(0);
  EXPECT_THAT(cluster_->run_command({"replace-member", "--dead", "control-0", "--timeout", "3"}, 1).output,
              HasSubstr("Removed"));
  admit_call("on-1-and-2");
  kill_nodes({1, 2});
  cluster_->erase_disk(0);
  cluster_->erase_disk(1);
  start_nodes({0, 1, 2});
  expect_all_calls_present();
  wait_for_voter_count(3);
}

TEST_F(SupervisionTest, TwoEmptyDisksOfThreeNeedTheOperatorsConsent) {
  create_cluster();
  admit_call("first");
  cluster_->wait_until("node 2 has the call", [&] { return cluster_->fetch_status(2)["call_count"] == 1; });
  kill_nodes({0, 1, 2});
  cluster_->erase_disk(0);
  cluster_->erase_disk(1);
  start_nodes({0, 1, 2});
  wait_for_problem(2, "only 1 of 3 voting members");
  const CommandResult declined = cluster_->run_command({"recover"});
  EXPECT_EQ(declined.exit_status, 1);
  EXPECT_THAT(declined.output, HasSubstr("An admission or deletion is lost if"));
  expect_no_answer("first");
  const CommandResult accepted = cluster_->run_command({"recover", "--yes"});
  EXPECT_EQ(accepted.exit_status, 0) << accepted.output;
  expect_all_calls_present();
  wait_for_voter_count(3);
}

TEST_F(SupervisionTest, RecoverRestartsWithoutTheCoordinatorWhichIsGoneForGood) {
  create_cluster();
  admit_call("first");
  EXPECT_THAT(cluster_->run_command({"recover", "--yes"}).output, HasSubstr("nothing to recover"));
  kill_nodes({0, 1, 2});
  start_nodes({1, 2});
  wait_for_problem(1, "a restart needs every node");
  wait_for_problem(2, "a restart needs every node");
  const CommandResult result = cluster_->run_command({"recover", "--yes"}, 1);
  EXPECT_EQ(result.exit_status, 0) << result.output;
  admit_call("second");
  expect_all_calls_present();
}

TEST_F(SupervisionTest, SoleSurvivorAnswersAfterRecoverButAdmitsOnlyWithAMajority) {
  create_cluster();
  // The log then has the entries of a learner, which some etcd versions could not force into a new cluster.
  cluster_->kill_node(2);
  cluster_->start_node(2);
  wait_for_voter_count(3);
  admit_call("first");
  // The survivor keeps only what it has recorded as committed, which it does with the next entry.
  admit_call("second");
  cluster_->wait_until("node 2 has both calls", [&] { return cluster_->fetch_status(2)["call_count"] == 2; });
  admitted_calls_.erase("second");
  kill_nodes({0, 1});
  const CommandResult result = cluster_->run_command({"recover", "--yes"}, 2);
  EXPECT_EQ(result.exit_status, 0) << result.output;
  expect_all_calls_present();
  cluster_->wait_until_ready();
  EXPECT_THAT(cluster_->send_request(2, "PUT", "/v1/calls/third", make_call_body()).response->body,
              HasSubstr("no_majority"));
  cluster_->erase_disk(0);
  cluster_->start_node(0);
  admit_call("third");
}

TEST_F(SupervisionTest, ReplaceMemberSwapsADeadNodeForOneAtAnotherAddress) {
  create_cluster();
  admit_call("first");
  EXPECT_THAT(cluster_->run_command({"replace-member", "--dead", "control-1"}).output, HasSubstr("is running"));
  cluster_->kill_node(1);
  cluster_->rename_node(1);
  for (size_t node : {0, 2}) cluster_->get_process(node).send_signal(SIGHUP);
  cluster_->start_node(1);
  const CommandResult result = cluster_->run_command({"replace-member", "--dead", "control-1"});
  EXPECT_EQ(result.exit_status, 0) << result.output;
  wait_for_voter_count(3);
  cluster_->kill_node(0);
  admit_call("second");
  expect_all_calls_present();
}

TEST_F(SupervisionTest, CrashedEtcdIsRestartedAndAHungLeaderProcessIsReplaced) {
  create_cluster();
  admit_call("first");
  const size_t follower = (cluster_->wait_for_leader() + 1) % 3;
  const pid_t etcd_pid = cluster_->fetch_status(follower)["etcd_pid"];
  ASSERT_GT(etcd_pid, 0);
  kill(etcd_pid, SIGKILL);
  cluster_->wait_until("etcd runs again", [&] {
    const nlohmann::json status = cluster_->fetch_status(follower);
    return status.value("etcd_pid", etcd_pid) != etcd_pid && status["state"] == "serving";
  });
  // Its etcd member goes on leading Raft.
  const size_t leader = cluster_->wait_for_leader();
  cluster_->get_process(leader).send_signal(SIGSTOP);
  admit_call("second");
  cluster_->get_process(leader).send_signal(SIGCONT);
  cluster_->wait_until("the old leader answers", [&] {
    const HttpResult result = cluster_->send_request(leader, "GET", "/v1/calls/second");
    EXPECT_FALSE(result.has_status(404));
    return result.has_status(200);
  });
}

TEST_F(SupervisionTest, DiskReaderAgreesWithEtcdAfterSnapshotsAndMembershipChanges) {
  create_cluster();
  cluster_->kill_node(0);
  cluster_->start_node(0);
  wait_for_voter_count(3);
  force_raft_snapshot();
  cluster_->kill_node(2);
  cluster_->start_node(2);
  wait_for_voter_count(3);
  admit_call("first");

  for (size_t node = 0; node < 3; ++node) {
    const auto client = create_etcd_client(node);
    std::set<MemberId> voters;
    // etcd fails a read that meets an election, and the previous save_disk can cause one.
    cluster_->wait_until("the member confirms a quorum", [&] {
      try {
        client->confirm_quorum();
        return true;
      } catch (const ClusterError&) {
        return false;
      }
    });
    for (const EtcdMember& member : client->list_members()) voters.insert(member.id);
    const EtcdStatus status = client->fetch_status();
    cluster_->save_disk(node);
    const std::filesystem::path directory = cluster_->get_data_directory(node).string() + ".saved/etcd";
    const std::optional<RaftDiskState> disk = read_disk_state(directory);
    ASSERT_TRUE(disk);
    EXPECT_EQ(disk->cluster_id, status.cluster_id);
    EXPECT_EQ(read_cluster_id(directory), status.cluster_id);
    EXPECT_EQ(disk->member_id, status.member_id);
    EXPECT_EQ(disk->voters, voters);
    EXPECT_GT(disk->last_index, 5000);
    EXPECT_GE(disk->last_index + 1, status.raft_index);
    EXPECT_LE(disk->last_index, client->fetch_status().raft_index + 1);
    EXPECT_LE(disk->last_term, client->fetch_status().raft_term);
  }
  kill_nodes({0, 1, 2});
  start_nodes({0, 1, 2});
  expect_all_calls_present();
}

TEST_F(SupervisionTest, NodesWorkOverTlsAndExitCleanly) {
  create_cluster({.use_tls = true});
  admit_call("first");
  const size_t leader = cluster_->wait_for_leader();
  const std::string plain_url = "http" + cluster_->get_url(leader).substr(5);
  EXPECT_FALSE(cluster_->get_client().fetch_response(plain_url, {.target = "/healthz"}, 5s).has_status(200));
  EXPECT_EQ(cluster_->get_process(leader).stop_process(60s), 0);
  cluster_->start_node(leader);
  wait_for_voter_count(3);
  expect_all_calls_present();
}

TEST_F(SupervisionTest, SecondProcessOfARunningNodeExitsWithoutRemovingItsMember) {
  create_cluster();
  const size_t follower = (cluster_->wait_for_leader() + 1) % 3;
  // With the same data_directory, the directory's lock would stop the second process.
  insert_setting(follower, ".disk'", ".copy");
  const CommandResult result = cluster_->run_command({}, follower);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.output, HasSubstr("cannot bind"));
  EXPECT_THAT(result.output, testing::Not(HasSubstr("etcd")));
  EXPECT_THAT(cluster_->read_logs(), testing::Not(HasSubstr("removing etcd member")));
}

TEST_F(SupervisionTest, LowDiskSpaceRefusesAdmissionsAndLosesNone) {
  create_cluster();
  admit_call("kept");
  admit_call("deleted");
  admitted_calls_.erase("deleted");
  kill_nodes({0, 1, 2});
  for (size_t node = 0; node < 3; ++node) {
    insert_setting(node, "[etcd]", "min_free_disk_mib = 1000000000\n");
    cluster_->start_node(node);
  }
  wait_for_voter_count(3);
  cluster_->wait_until("admissions are refused", [&] {
    const HttpResult result = cluster_->send_request(0, "PUT", "/v1/calls/new", make_call_body());
    EXPECT_FALSE(result.has_status(201));
    return result.has_status(503) && result.response->body.find("storage_full") != std::string::npos;
  });
  expect_all_calls_present();
  EXPECT_EQ(cluster_->send_until_decided("DELETE", "/v1/calls/deleted").status, 204);
}

TEST_F(SupervisionTest, LeaderWithASlowDiskIsNamedAndHandsOver) {
  // With this election timeout, Raft itself does not notice the delay.
  create_cluster({.election_timeout = 2s});
  const size_t leader = cluster_->wait_for_leader();
  ChildProcess tracer({.arguments = {"strace", "-f", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=400ms",
                                     "-p", cluster_->fetch_status(leader)["etcd_pid"].dump()},
                       .log_file = cluster_->get_directory() / "strace.log"});
  if (tracer.wait_for_exit(1s)) GTEST_SKIP() << read_file(cluster_->get_directory() / "strace.log");
  cluster_->wait_until("another node leads", [&] { return cluster_->wait_for_leader() != leader; });
  cluster_->wait_until("the disk is named", [&] {
    return cluster_->send_until_decided("GET", "/v1/mesh").body.find(cluster_->get_name(leader) + " has a slow disk") !=
           std::string::npos;
  });
  admit_call("first");
  EXPECT_THAT(cluster_->read_logs(), HasSubstr("transferring the leadership"));
}

// Every restart gives a node a new member ID, so the member that raised an alarm may no longer exist.
TEST_F(SupervisionTest, SpaceAlarmOfAFormerMemberIsCleared) {
  create_cluster();
  const MemberId former_id = create_etcd_client(2)->fetch_status().member_id;
  cluster_->kill_node(2);
  cluster_->start_node(2);
  wait_for_voter_count(3);
  // ACTIVATE and NOSPACE are both 1. The response lists the alarm with its member.
  const std::string response = create_etcd_client(0)->call_method("Maintenance/Alarm", {1U, former_id, 1U});
  ASSERT_EQ(ProtobufMessage(response).get_message(2).get_integer(1), former_id);
  admit_call("first");
}

// etcd would refuse to start with the first variable, and would keep its log outside the data directory with the
// second.
TEST_F(SupervisionTest, EtcdVariablesOfTheEnvironmentAreIgnored) {
  const TemporaryDirectory log_directory;
  create_cluster({.environment = {"ETCD_NAME=other", "ETCD_WAL_DIR=" + log_directory.get_path().string()}});
  admit_call("first");
  EXPECT_TRUE(std::filesystem::is_empty(log_directory.get_path()));
  EXPECT_THAT(read_file(cluster_->get_directory() / "control-0.log"), HasSubstr("ETCD_WAL_DIR"));
}

// The keys are spelled out here because they are part of the stored format.
TEST_F(SupervisionTest, ClusterStartsFromTheKeysOfTheReleasedLedger) {
  // With TLS, etcd keeps its quorum while the nodes are paused.
  create_cluster({.use_tls = true});
  const ReleasedLedger released = load_released_ledger();
  const auto etcd = create_etcd_client(0);
  const auto put_value = [&](const std::string& key, const std::string& value) {
    etcd->call_method("KV/Put", {key, value});
  };
  for (size_t node = 0; node < 3; ++node) cluster_->get_process(node).send_signal(SIGSTOP);
  // This fences an append that is still in flight.
  put_value("wovenline/v1/leader", R"({"incarnation":1,"node":"control-0","raft_term":1})");
  uint64_t sequence = released.first_sequence;
  for (const std::string& batch : released.batches)
    put_value(fmt::format("wovenline/v1/log/{:016x}", sequence++), batch);
  put_value("wovenline/v1/head", fmt::format(R"({{"first":{},"last":{}}})", released.first_sequence, sequence - 1));
  kill_nodes({0, 1, 2});
  start_nodes({0, 1, 2});
  for (const auto& [name, tickets] : released.tickets)
    EXPECT_EQ(cluster_->send_until_decided("GET", "/v1/calls/" + encode_percent_escapes(name)).status, 200) << name;
  admit_call("first");
}

// WOVENLINE_NEXT_ETCD names a newer etcd than the one on PATH. Without it, each node restarts with the same program.
TEST_F(SupervisionTest, EtcdIsUpgradedOneNodeAtATimeAndThenRestartsFromItsDisks) {
  const char* program = std::getenv("WOVENLINE_NEXT_ETCD");  // NOLINT(concurrency-mt-unsafe)
  create_cluster();
  for (size_t node = 0; node < 3; ++node) {
    admit_call("before-" + std::to_string(node));
    EXPECT_EQ(cluster_->get_process(node).stop_process(60s), 0);
    insert_setting(node, "client_listen", fmt::format("program = '{}'\n", program != nullptr ? program : "etcd"));
    cluster_->start_node(node);
    wait_for_voter_count(3);
  }
  kill_nodes({0, 1, 2});
  start_nodes({0, 1, 2});
  expect_all_calls_present();
}

TEST_F(SupervisionTest, EtcdVersionsThatLoseDataOrAreUnknownAreRefused) {
  cluster_.emplace(ControlClusterOptions{.node_count = 1});
  cluster_->kill_node(0);
  const std::filesystem::path program = cluster_->get_directory() / "etcd";
  insert_setting(0, "client_listen", fmt::format("program = '{}'\n", program.string()));
  for (const std::string version : {"3.3.27", "3.4.13", "3.5.2", "3.7.0", "4.5.6", "unknown"}) {
    write_file_atomically(program, fmt::format("#!/bin/sh\necho 'etcd Version: {}'\n", version));
    std::filesystem::permissions(program, std::filesystem::perms::owner_all);
    const CommandResult result = cluster_->run_command({});
    EXPECT_EQ(result.exit_status, 2) << version;
    EXPECT_THAT(result.output, HasSubstr("but it reports: etcd Version: " + version));
  }
}

TEST_F(SupervisionTest, NodeRejoinsFromASnapshotRepeatedly) {
  create_cluster();
  admit_call("before");
  force_raft_snapshot();
  const size_t follower = (cluster_->wait_for_leader() + 1) % 3;
  for (int count = 0; count < 4; ++count) {
    cluster_->kill_node(follower);
    cluster_->start_node(follower);
    expect_working_cluster();
  }
  EXPECT_THAT(read_file(get_node_file(follower, ".log")), testing::Not(testing::HasSubstr("etcd exited")));
}

}  // namespace
}  // namespace wovenline
