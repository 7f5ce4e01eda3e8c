// Restarts of all nodes after files of etcd have been damaged.
#include <absl/strings/str_replace.h>

#include "control_process/supervision_fixture.h"

namespace wovenline {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class DamagedDiskTest : public SupervisionTest {
 protected:
  // Node 0 has the newest disk, so that a restart prefers it.
  void admit_call_and_kill_nodes(const std::string& name) {
    admit_call(name);
    for (size_t node = 0; node < 3; ++node) {
      cluster_->wait_until("the node has the call",
                           [&] { return cluster_->fetch_status(node)["call_count"] == admitted_calls_.size(); });
    }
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

  void expect_unaided_recovery() {
    start_nodes({0, 1, 2});
    expect_all_calls_present();
    wait_for_voter_count(3);
  }
};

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

}  // namespace
}  // namespace wovenline
