// A full disk or an exhausted etcd quota refuses admissions, loses none, and recovers without an operator.
#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>

#include "control_support/control_cluster.h"

namespace wovenline {
namespace {

constexpr size_t kClientCount = 16;

class FullStorageTest : public testing::Test {
 protected:
  // Long names make each admission take more space.
  static std::string get_target(size_t number) { return fmt::format("/v1/calls/{:0128}", number); }

  static void run_clients(const std::function<bool()>& send_next_request) {
    std::vector<std::jthread> clients;
    while (clients.size() < kClientCount) {
      clients.emplace_back([&] {
        while (send_next_request()) continue;
      });
    }
  }

  // Offers calls until should_stop is true of a result.
  void offer_calls(ControlCluster& cluster, const std::function<bool(const HttpResult&)>& should_stop) {
    std::atomic<bool> is_stopping = false;
    run_clients([&] {
      const size_t number = offered_count_++;
      const HttpResult result = cluster.send_request(number % 3, "PUT", get_target(number), make_call_body());
      const std::scoped_lock lock(mutex_);
      EXPECT_TRUE(!result.response || result.has_status(201) || result.has_status(503)) << result.response->body;
      if (result.has_status(201)) acknowledged_.push_back(number);
      if (should_stop(result) || number > kMaxOfferedCalls) is_stopping = true;
      return !is_stopping;
    });
    ASSERT_LT(offered_count_, kMaxOfferedCalls);
  }

  void expect_status_of_each_call(ControlCluster& cluster, const std::string& method, int status) {
    std::atomic<size_t> next_index = 0;
    run_clients([&] {
      const size_t index = next_index++;
      if (index >= acknowledged_.size()) return false;
      EXPECT_EQ(cluster.send_until_decided(method, get_target(acknowledged_[index])).status, status);
      return !HasFailure();
    });
  }

  static bool is_refused_for_storage(const HttpResult& result) {
    return result.has_status(503) && result.response->body.find("storage_full") != std::string::npos;
  }

  static ControlClusterOptions make_options(std::string settings, std::string etcd_settings) {
    ControlClusterOptions options{
        .settings = std::move(settings), .etcd_settings = std::move(etcd_settings), .mesh = SyntheticMesh()};
    for (const char* region : {"a", "b"}) options.mesh->add_region(region, 1, kMaxOfferedCalls * 2);
    return options;
  }

  static constexpr size_t kMaxOfferedCalls = 200'000;
  std::mutex mutex_;
  std::atomic<size_t> offered_count_ = 0;
  std::vector<size_t> acknowledged_;
};

TEST_F(FullStorageTest, DiskFillsWithoutWarningAndEtcdCrashes) {
  const TemporaryDirectory mount_point;
  if (unshare(CLONE_NEWNS) != 0 || mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      mount("tmpfs", mount_point.get_path().c_str(), "tmpfs", 0, "size=1g") != 0) {
    GTEST_SKIP() << "mounting a small file system needs CAP_SYS_ADMIN";
  }
  {
    ControlClusterOptions options = make_options("min_free_disk_mib = 0", "");
    options.disk_directory = mount_point.get_path();
    ControlCluster cluster(options);
    cluster.bootstrap_nodes();
    offer_calls(cluster, [&](const HttpResult&) { return acknowledged_.size() >= 200; });

    const std::filesystem::path filler_file = mount_point.get_path() / "filler";
    {
      const FileDescriptor file(open(filler_file.c_str(), O_CREAT | O_WRONLY | O_CLOEXEC, 0600));
      const std::string block(1 << 20, '\0');
      while (write(file.get(), block.data(), block.size()) > 0) continue;
    }
    size_t failure_count = 0;
    offer_calls(cluster, [&](const HttpResult& result) { return (failure_count += !result.has_status(201)) > 200; });
    cluster.wait_until("etcd has crashed", [&] {
      return cluster.read_logs().find("no space left") != std::string::npos ||
             cluster.read_logs().find("etcd exited") != std::string::npos;
    });
    std::this_thread::sleep_for(3s);
    cluster.wait_until("a refusal names the disk", [&] {
      return is_refused_for_storage(cluster.send_request(0, "PUT", "/v1/calls/refused", make_call_body()));
    });
    std::filesystem::remove(filler_file);
    cluster.wait_until_ready();
    expect_status_of_each_call(cluster, "GET", 200);
    EXPECT_LT(cluster.send_until_decided("PUT", "/v1/calls/afterwards", make_call_body()).status, 300);
  }
  umount2(mount_point.get_path().c_str(), MNT_DETACH);
}

TEST_F(FullStorageTest, QuotaRefusesAdmissionsUntilCallsAreDeleted) {
  ControlCluster cluster(make_options("", "quota_mib = 8"));
  cluster.bootstrap_nodes();
  offer_calls(cluster, is_refused_for_storage);
  EXPECT_GT(acknowledged_.size(), 1000);
  expect_status_of_each_call(cluster, "GET", 200);
  expect_status_of_each_call(cluster, "DELETE", 204);
  // The log is truncated by the leader's heartbeats, and etcd then compacts it.
  cluster.wait_until(
      "admissions resume",
      [&] {
        const HttpResult result = cluster.send_request(0, "PUT", "/v1/calls/afterwards", make_call_body());
        return result.has_status(200) || result.has_status(201);
      },
      300s);
}

// Each deletion is then a batch of its own, which takes more space than the call that it frees.
TEST_F(FullStorageTest, SingleDeletionsFitAfterTheQuotaHasStoppedAdmissions) {
  ControlCluster cluster(make_options("", "quota_mib = 1"));
  cluster.bootstrap_nodes();
  offer_calls(cluster, is_refused_for_storage);
  for (size_t number : acknowledged_) {
    ASSERT_EQ(cluster.send_until_decided("DELETE", get_target(number)).status, 204);
    ASSERT_EQ(cluster.read_logs().find("database space exceeded"), std::string::npos);
  }
}

}  // namespace
}  // namespace wovenline
