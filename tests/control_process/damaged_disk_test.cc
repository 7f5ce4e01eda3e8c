// Damage to the files of stopped and running etcd members.
#include <absl/strings/str_replace.h>

#include <csignal>
#include <fstream>

#include "control_process/supervision_fixture.h"
#include "runtime/control/ledger_store.h"
#include "runtime/control/supervisor/etcd_disk.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class DamagedDiskTest : public SupervisionTest {
 protected:
  // Node 0 has the newest disk, so that a restart prefers it.
  void admit_call_and_kill_nodes(const std::string& name) {
    admit_call(name);
    wait_until_each_node_has_all_calls();
    kill_nodes({2, 1, 0});
  }

  // Rewrites each file of the node's member whose name ends with suffix.
  void damage_files(size_t node, const std::string& suffix, const std::function<void(std::string&)>& damage) {
    std::vector<fs::path> paths;
    for (const auto& entry : fs::recursive_directory_iterator(cluster_->get_data_directory(node) / "etcd")) {
      if (entry.path().string().ends_with(suffix)) paths.push_back(entry.path());
    }
    ASSERT_FALSE(paths.empty()) << suffix;
    for (const fs::path& path : paths) {
      std::string bytes = read_file(path, 1 << 30);
      damage(bytes);
      write_file_atomically(path, bytes);
    }
  }

  static void overwrite_header(std::string& bytes) {
    std::fill_n(bytes.begin(), std::min<size_t>(bytes.size(), 8192), 'x');
  }

  void replace_text(size_t node, const std::string& suffix, const std::string& text) {
    damage_files(node, suffix, [&](std::string& bytes) {
      EXPECT_GT(absl::StrReplaceAll({{text, std::string(text.size(), 'x')}}, &bytes), 0);
    });
  }

  // Writes in place, because etcd has mapped the file. It commits its database every 100 ms.
  void replace_in_running_database(size_t node, const std::string& text, const std::string& replacement) {
    // The node may replace its member as soon as the damage is there.
    const fs::path path = get_node_file(node, ".db");
    fs::create_hard_link(cluster_->get_data_directory(node) / "etcd/member/snap/db", path);
    cluster_->wait_until("the database has " + text,
                         [&] { return read_file(path, 1 << 30).find(text) != std::string::npos; });
    // A commit in progress may have copied the text. Each commit changes the file's first pages.
    std::set<std::string> headers_without_text;
    cluster_->wait_until("two commits have kept the replacement", [&] {
      const std::string bytes = read_file(path, 1 << 30);
      headers_without_text.insert(bytes.substr(0, 2 * static_cast<size_t>(getpagesize())));
      for (size_t offset = bytes.find(text); offset != std::string::npos; offset = bytes.find(text, offset + 1)) {
        std::fstream(path).seekp(static_cast<std::streamoff>(offset)) << replacement;
        headers_without_text.clear();
      }
      return headers_without_text.size() > 2 || fs::hard_link_count(path) == 1;
    });
  }

  // Returns that node. A replaced node keeps its vote, so the disk that the next round selects starts alone.
  size_t damage_ledger_of_next_sole_starter() {
    create_cluster();
    admit_call("call-with-a-long-name");
    cluster_->kill_node(2);
    cluster_->rename_node(2);
    for (size_t node : {0, 1}) cluster_->get_process(node).send_signal(SIGHUP);
    cluster_->start_node(2);
    wait_for_voter_count(4);
    // Lets etcd write its database.
    std::this_thread::sleep_for(500ms);
    kill_nodes({2, 1, 0});
    constexpr std::array<size_t, 3> kNodes{0, 1, 2};
    const size_t newest = *std::ranges::max_element(kNodes, {}, [&](size_t node) {
      const RaftDiskState disk = read_disk_state(cluster_->get_data_directory(node) / "etcd").value();
      return std::pair(disk.last_term, disk.last_index);
    });
    replace_text(newest, "/db", "call-with-a-long-name");
    return newest;
  }

  void expect_unaided_recovery() {
    start_nodes({0, 1, 2});
    expect_all_calls_present();
    wait_for_voter_count(3);
  }
};

TEST_F(DamagedDiskTest, SoleStartLeavesOutADatabaseWhoseIndexSkipsAnEntry) {
  create_cluster();
  admit_call("first");
  std::this_thread::sleep_for(500ms);
  // The database of a crashed member lags its log in the same way, by up to 100 ms.
  const size_t leader = cluster_->wait_for_leader();
  const fs::path directory = cluster_->get_data_directory(leader) / "etcd";
  cluster_->signal_node(leader, SIGSTOP);
  std::this_thread::sleep_for(50ms);
  const std::string database = read_file(directory / "member/snap/db", 1 << 30);
  cluster_->signal_node(leader, SIGCONT);
  for (const char* name : {"second", "third", "fourth", "fifth"}) admit_call(name);
  wait_until_each_node_has_all_calls();
  const size_t follower = (leader + 1) % 3;
  kill_nodes({(leader + 2) % 3, follower});
  wait_for_problem(leader, "a restart needs every node");
  cluster_->kill_node(leader);
  write_file_atomically(directory / "member/snap/db", database);
  const RaftDiskState disk = read_disk_state(directory).value();
  ASSERT_EQ(disk.log_damage, "");
  const auto encode_index = [](uint64_t index) {
    const auto bytes = std::bit_cast<std::array<char, sizeof index>>(htobe64(index));
    return "consistent_index" + std::string(bytes.begin(), bytes.end());
  };
  write_file_atomically(
      directory / "member/snap/db",
      absl::StrReplaceAll(database, {{encode_index(disk.database_index), encode_index(disk.database_index + 3)}}));
  start_nodes({leader, follower});
  run_recover_command(leader);
  expect_all_calls_present();
}

TEST_F(DamagedDiskTest, SoleStartOfADamagedLedgerIsFollowedByThatOfAnIntactOne) {
  damage_ledger_of_next_sole_starter();
  start_nodes({0, 1, 2});
  expect_working_cluster();
}

TEST_F(DamagedDiskTest, IntactLedgerStartsIfAllNodesCrashAfterTheSoleStartOfADamagedOne) {
  const size_t damaged_node = damage_ledger_of_next_sole_starter();
  start_nodes({0, 1, 2});
  wait_for_log_text(damaged_node, "the stored ledger is damaged");
  kill_nodes({0, 1, 2});
  start_nodes({0, 1, 2});
  expect_working_cluster();
}

TEST_F(DamagedDiskTest, DatabaseThatDoesNotOpenIsReplaced) {
  create_cluster();
  admit_call_and_kill_nodes("first");
  damage_files(0, "/db", overwrite_header);
  expect_unaided_recovery();
  admit_call("second");
}

TEST_F(DamagedDiskTest, WriteAheadLogWithADamagedHeaderOrRecordIsReplaced) {
  create_cluster();
  admit_call_and_kill_nodes("first");
  damage_files(0, ".wal", overwrite_header);
  expect_unaided_recovery();
  admit_call_and_kill_nodes("second");
  replace_text(0, ".wal", "second");
  expect_unaided_recovery();
  admit_call("third");
}

// etcd's database has no checksums, so etcd runs on it.
TEST_F(DamagedDiskTest, DatabaseWithAChangedValueIsReplaced) {
  create_cluster();
  admit_call("first-call");
  // etcd then does not rebuild the database from its write-ahead log.
  force_raft_snapshot();
  admit_call_and_kill_nodes("second");
  replace_text(0, "/db", "first-call");
  expect_unaided_recovery();
  EXPECT_THAT(read_file(cluster_->get_directory() / "control-0.log"), HasSubstr("replacing the member"));
  admit_call("third");
}

TEST_F(DamagedDiskTest, RecoverLeavesOutADamagedDiskWhileAnotherNodeIsGone) {
  create_cluster();
  admit_call("first");
  // The survivor keeps only what it has recorded as committed, which it does with the next entry.
  admit_call_and_kill_nodes("second");
  admitted_calls_.erase("second");
  damage_files(0, "/db", overwrite_header);
  start_nodes({0, 1});
  for (size_t node : {0, 1}) wait_for_problem(node, "a restart needs every node");
  const CommandResult result = cluster_->run_command({"recover", "--yes"});
  EXPECT_EQ(result.exit_status, 0) << result.output;
  EXPECT_THAT(result.output, HasSubstr("left out: etcd failed on this disk"));
  expect_all_calls_present();
  admit_call("third");
}

TEST_F(DamagedDiskTest, TwoDamagedDisksOfThreeNeedTheOperatorsConsent) {
  create_cluster();
  admit_call_and_kill_nodes("first");
  for (size_t node : {0, 1}) damage_files(node, "/db", overwrite_header);
  start_nodes({0, 1, 2});
  wait_for_problem(0, "only 1 of 3 voting members");
  const CommandResult result = cluster_->run_command({"recover", "--yes"});
  EXPECT_EQ(result.exit_status, 0) << result.output;
  expect_all_calls_present();
}

TEST_F(DamagedDiskTest, DamageInTheRunningLeadersDatabaseIsFoundWhenANodeCopiesIt) {
  create_cluster();
  admit_call("first-call");
  force_raft_snapshot();
  const size_t leader = cluster_->wait_for_leader();
  replace_in_running_database(leader, "first-call", "xxxxx-call");
  cluster_->kill_node((leader + 1) % 3);
  cluster_->start_node((leader + 1) % 3);
  expect_working_cluster();
  kill_nodes({0, 1, 2});
  expect_unaided_recovery();
}

TEST_F(DamagedDiskTest, DamagedKeyInTheRunningLeadersDatabaseIsFoundWhenANodeCopiesIt) {
  create_cluster({.election_timeout = 1s});
  admit_call("first");
  force_raft_snapshot();
  const size_t leader = cluster_->wait_for_leader();
  replace_in_running_database(leader, "wovenline/v1/leader", "vovenline/v1/leader");
  cluster_->kill_node((leader + 1) % 3);
  cluster_->start_node((leader + 1) % 3);
  expect_working_cluster();
}

TEST_F(DamagedDiskTest, IntactCopySurvivesAJoinFromDamagedNodesAndRecoverUsesIt) {
  create_cluster();
  admit_call("first-call");
  force_raft_snapshot();
  wait_until_each_node_has_all_calls();
  cluster_->kill_node(2);
  for (size_t node : {0, 1}) replace_in_running_database(node, "first-call", "xxxxx-call");
  cluster_->start_node(2);
  wait_for_problem(2, "ledger is damaged");
  kill_nodes({0, 1, 2});
  start_nodes({0, 1, 2});
  for (size_t node : {0, 1}) wait_for_problem(node, "ledger is damaged");
  run_recover_command();
  expect_working_cluster();
}

// The replacement is a valid claim, so only the appends that it makes this member reject show it.
TEST_F(DamagedDiskTest, MemberThatMissesAppendsIsReplaced) {
  create_cluster({.election_timeout = 2s});
  admit_call("first");
  wait_until_each_node_has_all_calls();
  const size_t follower = (cluster_->wait_for_leader() + 1) % 3;
  const std::string response = create_etcd_client(follower)->call_method("KV/Range", {"wovenline/v1/leader"});
  const std::string claim(ProtobufMessage(response).get_message(2).get_bytes(5));
  nlohmann::json other_claim{{"incarnation", 1}, {"node", ""}, {"raft_term", 1}};
  other_claim["node"] = std::string(claim.size() - other_claim.dump().size(), 'x');
  replace_in_running_database(follower, claim, other_claim.dump());
  wait_for_log_text(follower, "the same Raft log gave");
  expect_working_cluster();
}

TEST_F(DamagedDiskTest, AppendFailsOnAnotherLogOfTheSameLength) {
  create_cluster({.node_count = 1, .election_timeout = 3s});
  admit_call("first");
  cluster_->get_process(0).send_signal(SIGSTOP);
  LedgerStore store(load_control_config(get_node_file(0, ".toml")).etcd);
  store.claim_leadership({.node_name = "test"});
  const LogPage page = store.read_page(1, 1);
  const auto append_deletion = [&](LogHead& head, CallId call_id) {
    BatchBuilder builder;
    builder.add_delete_call(call_id);
    return store.append_batch(page.leader, head,
                              {head.last_sequence + 1, builder.finish_batch(head.last_sequence + 1)});
  };
  std::array heads{page.head, page.head};
  ASSERT_TRUE(append_deletion(heads[0], 1));
  create_etcd_client(0)->call_method("KV/Put", {"wovenline/v1/head", page.head.stored_value});
  ASSERT_TRUE(append_deletion(heads[1], 2));
  EXPECT_FALSE(append_deletion(heads[0], 3));
}

TEST_F(DamagedDiskTest, HeadThatHidesBatchesIsReportedAsDamage) {
  create_cluster({.node_count = 1});
  for (const char* name : {"first", "second", "third"}) admit_call(name);
  // Earlier releases wrote no checksum.
  for (const char* head :
       {R"({"first":3,"last":3})", R"({"first":1,"last":1})", R"({"checksum":1,"first":1,"last":3})"}) {
    cluster_->get_process(0).send_signal(SIGSTOP);
    create_etcd_client(0)->call_method("KV/Put", {"wovenline/v1/head", head});
    cluster_->kill_node(0);
    cluster_->start_node(0);
    wait_for_problem(0, "ledger is damaged");
    EXPECT_TRUE(cluster_->send_request(0, "GET", "/v1/calls/second").has_status(503)) << head;
  }
  wait_for_log_text(0, "wrong checksum");
}

TEST_F(DamagedDiskTest, ZeroedSectorInsideTheLogIsNotTakenForItsEnd) {
  create_cluster();
  cluster_->kill_node(2);
  for (int index = 0; index < 10; ++index) admit_call("call-" + std::to_string(index));
  kill_nodes({0, 1});
  cluster_->erase_disk(1);
  damage_files(0, ".wal", [](std::string& bytes) { bytes.replace(bytes.find("call-0") / 512 * 512, 512, 512, '\0'); });
  start_nodes({0, 1, 2});
  wait_for_problem(0, ".wal is damaged at offset");
  EXPECT_TRUE(cluster_->send_request(2, "GET", "/v1/calls/call-9").has_status(503));
}

}  // namespace
}  // namespace wovenline
