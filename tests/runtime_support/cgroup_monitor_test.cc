#include "runtime/support/cgroup_monitor.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace wovenline {
namespace {

void write_fixture(const std::filesystem::path& path, const std::string& text) {
  std::filesystem::create_directories(path.parent_path());
  std::ofstream(path) << text;
}

// Returns whether a process with these memberships notices a throttled period of cgroup_directory.
bool detect_throttling(const std::string& memberships, const std::string& cgroup_directory) {
  const TemporaryDirectory root;
  const std::filesystem::path statistics_path = root.get_path() / "sys/fs/cgroup" / cgroup_directory / "cpu.stat";
  write_fixture(root.get_path() / "proc/self/cgroup", memberships);
  write_fixture(statistics_path, "nr_periods 20\nnr_throttled 7\nthrottled_usec 900\n");
  CgroupMonitor monitor(root.get_path());
  EXPECT_FALSE(monitor.check_throttling(Instant{1s}));
  write_fixture(statistics_path, "nr_periods 21\nnr_throttled 8\nthrottled_usec 950\n");
  const bool is_throttled = monitor.check_throttling(Instant{1050ms});
  EXPECT_EQ(monitor.check_throttling(Instant{1100ms}), is_throttled);
  write_fixture(statistics_path, "nr_periods 22\nnr_throttled 8\nthrottled_usec 950\n");
  EXPECT_FALSE(monitor.check_throttling(Instant{1150ms}));
  return is_throttled;
}

TEST(CgroupMonitor, NoticesTheThrottlingOfItsCgroupAndOfAncestors) {
  EXPECT_TRUE(detect_throttling("0::/system.slice/relay.service\n", "system.slice/relay.service"));
  EXPECT_TRUE(detect_throttling("0::/system.slice/relay.service\n", "system.slice"));
  EXPECT_TRUE(detect_throttling("0::/\n", ""));
}

TEST(CgroupMonitor, ReadsVersion1) {
  EXPECT_TRUE(detect_throttling("3:cpuset:/other\n2:cpu,cpuacct:/relay\n0::/\n", "cpu/relay"));
  EXPECT_TRUE(detect_throttling("1:cpu:/docker/0123\n", "cpu"));
}

TEST(CgroupMonitor, ReadsTheLowestQuotaOfEitherVersion) {
  const TemporaryDirectory root;
  const std::filesystem::path mount_directory = root.get_path() / "sys/fs/cgroup";
  write_fixture(mount_directory / "slice/cpu.max", "150000 100000\n");
  write_fixture(mount_directory / "slice/relay/cpu.max", "max 100000\n");
  for (const auto& [directory, quota] : {std::pair{"cpu/limited", "25000"}, {"cpu/unlimited", "-1"}}) {
    write_fixture(mount_directory / directory / "cpu.cfs_quota_us", quota);
    write_fixture(mount_directory / directory / "cpu.cfs_period_us", "100000");
  }
  for (const auto& [memberships, expected_cores] :
       {std::pair{"0::/slice/relay", 1.5}, {"1:cpu:/limited", 0.25}, {"1:cpu:/unlimited", HUGE_VAL}}) {
    write_fixture(root.get_path() / "proc/self/cgroup", memberships);
    CgroupMonitor monitor(root.get_path());
    monitor.check_throttling(Instant{1s});
    EXPECT_EQ(monitor.get_quota_cores(), expected_cores) << memberships;
  }
}

TEST(CgroupMonitor, IgnoresOtherCgroupsAndMalformedMemberships) {
  EXPECT_FALSE(detect_throttling("0::/system.slice/relay.service\n", "system.slice/other.service"));
  EXPECT_FALSE(detect_throttling("3:cpuset:/other\n1:cpu:/relay\n", "cpu/other"));
  EXPECT_FALSE(detect_throttling("no colons\n", ""));
}

}  // namespace
}  // namespace wovenline
